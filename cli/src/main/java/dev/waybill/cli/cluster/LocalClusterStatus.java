package dev.waybill.cli.cluster;

import dev.waybill.coordinator.cluster.WorkerInfo;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** The output of {@code cluster status --json}. The {@code pid} of a stopped process is null. */
public record LocalClusterStatus(
    List<Coordinator> coordinators, List<Worker> workers, String clientSecretFile) {
  /** One coordinator. {@code isReady} means that it answers requests. */
  public record Coordinator(
      @Nullable Long pid,
      boolean isLeader,
      boolean isReady,
      String url,
      int controlPort,
      int flightPort,
      int sparkConnectPort) {}

  /** One worker. Its id, incarnation and status are null unless the leader knows this process. */
  public record Worker(
      @Nullable Long pid,
      @Nullable Integer workerId,
      @Nullable UUID incarnation,
      WorkerInfo.@Nullable Status status,
      int shufflePort,
      String dataDirectory) {}

  public boolean isReady() {
    return coordinators.stream().allMatch(Coordinator::isReady)
        && coordinators.stream().anyMatch(Coordinator::isLeader)
        && workers.stream()
            .allMatch(worker ->
                worker.status() != null && worker.status() != WorkerInfo.Status.DISCONNECTED);
  }
}
