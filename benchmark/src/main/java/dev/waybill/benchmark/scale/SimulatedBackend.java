package dev.waybill.benchmark.scale;

import com.google.protobuf.ByteString;
import dev.waybill.common.thread.TaskTimes;
import dev.waybill.metadata.FetchActivity;
import dev.waybill.metadata.LocationTable;
import dev.waybill.metadata.StageId;
import dev.waybill.metadata.WorkerEntry;
import dev.waybill.plan.node.PlanStageId;
import dev.waybill.protocol.AttemptId;
import dev.waybill.protocol.worker.PartitionTotals;
import dev.waybill.protocol.worker.ResourceUsage;
import dev.waybill.protocol.worker.StageContext;
import dev.waybill.protocol.worker.TaskAssignment;
import dev.waybill.protocol.worker.TaskOutcome;
import dev.waybill.protocol.worker.WorkerBackend;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;

/** The backend of a simulated worker: its tasks process no rows and succeed immediately. */
final class SimulatedBackend implements WorkerBackend {
  private static final int ROW_BYTES = 16;
  private static final long TASK_NANOS = 1_000_000;

  private final String clusterId;
  private final long taskOutputBytes;
  private final JoinBarrier joinBarrier;
  private final Map<StageId, Integer> partitionCountsByShuffleId = new HashMap<>();
  private UUID incarnation = UUID.randomUUID();

  SimulatedBackend(String clusterId, long taskOutputBytes, JoinBarrier joinBarrier) {
    this.clusterId = clusterId;
    this.taskOutputBytes = taskOutputBytes;
    this.joinBarrier = joinBarrier;
  }

  @Override
  public UUID getIncarnation() {
    return incarnation;
  }

  @Override
  public void restartIncarnation() {
    incarnation = UUID.randomUUID();
  }

  @Override
  public String readClusterId() {
    return clusterId;
  }

  @Override
  public void launchTasks(
      StageContext stage, Map<PlanStageId, LocationTable> inputTables, List<TaskAssignment> tasks) {
    int partitionCount = stage.stage().output().partitionCount();
    partitionCountsByShuffleId.put(stage.stageId(), partitionCount);
    long outputBytes = partitionCount > 1 ? taskOutputBytes : ROW_BYTES;
    var outcome =
        new TaskOutcome.Succeeded(
            outputBytes / ROW_BYTES,
            outputBytes,
            0,
            0,
            0,
            0,
            TASK_NANOS,
            TASK_NANOS,
            /* hasResultFile= */ false,
            ByteString.EMPTY,
            List.of(),
            TaskTimes.NONE);
    boolean isJoin =
        inputTables.values().stream().filter(table -> table.getPartitionCount() > 1).count() > 1;
    for (TaskAssignment task : tasks) {
      if (isJoin && joinBarrier.isDeferred(task.id().taskIndex())) {
        joinBarrier.deferCompletion(stage.queryId(), () -> task.outcomeListener().accept(outcome));
      } else {
        task.outcomeListener().accept(outcome);
      }
    }
  }

  /** Reports rows in every partition, which gives the reply its largest number of entries. */
  @Override
  public CompletableFuture<PartitionTotals> sealShuffle(
      StageId shuffleId, int[] mapIndexes, int[] attempts) {
    int partitionCount = Objects.requireNonNull(partitionCountsByShuffleId.get(shuffleId));
    long partitionBytes = Math.ceilDiv(taskOutputBytes * mapIndexes.length, partitionCount);
    var totals = new PartitionTotals(new long[partitionCount], new long[partitionCount]);
    Arrays.fill(totals.rowCounts(), Math.ceilDiv(partitionBytes, ROW_BYTES));
    Arrays.fill(totals.byteCounts(), partitionBytes);
    return CompletableFuture.completedFuture(totals);
  }

  @Override
  public void releaseShuffle(StageId shuffleId) {
    partitionCountsByShuffleId.remove(shuffleId);
  }

  @Override
  public CompletableFuture<Boolean> probePeer(WorkerEntry peer) {
    return CompletableFuture.completedFuture(true);
  }

  @Override
  public FetchActivity pollFetchActivity() {
    return FetchActivity.NONE;
  }

  @Override
  public ResourceUsage getResourceUsage() {
    return new ResourceUsage(0, 0, /* isDiskLow= */ false, /* isDiskShared= */ false, Map.of());
  }

  @Override
  public void cancelTask(AttemptId id) {}

  @Override
  public void finishStage(StageId stageId) {}

  @Override
  public void disconnectWorker(WorkerEntry worker) {}
}
