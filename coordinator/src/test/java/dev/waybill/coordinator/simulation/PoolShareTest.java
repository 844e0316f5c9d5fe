package dev.waybill.coordinator.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waybill.coordinator.record.AuditRecord;
import dev.waybill.coordinator.record.LogRecord;
import dev.waybill.coordinator.record.PoolRecord;
import dev.waybill.coordinator.scheduler.context.SchedulerOptions;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Two saturated pools. The first has one query, and the second has six. */
class PoolShareTest {
  private static final int TASK_COUNT = 5000;

  @ParameterizedTest
  @CsvSource({"1, 2, 100, 100", "1, 2, 50, 1500", "4, 2, 2000, 100", "4, 4, 200, 4000"})
  void dividesCpuTimeByWeight(
      int workerCount, int slotCount, int firstTaskMillis, int secondTaskMillis) {
    SimulatedCluster cluster = SimulatedCluster.start(workerCount, slotCount);
    putPool(cluster, PoolRecord.newBuilder().setName("first").setWeight(3));
    putPool(cluster, PoolRecord.newBuilder().setName("second").setWeight(1));

    assertThat(measureRatio(cluster, firstTaskMillis, secondTaskMillis)).isBetween(2.7, 3.3);
  }

  @Test
  void limitsTheSlotsOfAPoolWhateverItsWeight() {
    SimulatedCluster cluster = SimulatedCluster.start(4, 2);
    putPool(
        cluster, PoolRecord.newBuilder().setName("second").setWeight(100).setMaxSlotPercent(25));

    assertThat(measureRatio(cluster, 200, 200)).isGreaterThanOrEqualTo(2.9);
  }

  private static double measureRatio(
      SimulatedCluster cluster, int firstTaskMillis, int secondTaskMillis) {
    cluster.checksSchedulerState = false;
    SimulatedClient first = submitQuery(cluster, "first");
    IntStream.range(0, 6).forEach(_ -> submitQuery(cluster, "second"));
    Predicate<SimulatedWorker.Task> isFirst =
        task -> task.context().queryId().equals(first.queryId.value());
    cluster.taskDurationMillis = task -> isFirst.test(task) ? firstTaskMillis : secondTaskMillis;
    cluster.taskInterceptor =
        task -> {
          cluster.reportedTaskMillis = cluster.taskDurationMillis.applyAsLong(task);
          return null;
        };
    cluster.events.runFor(60_000);
    Map<Boolean, Long> cpuMillis =
        cluster.completedTasks.stream()
            .collect(
                Collectors.partitioningBy(
                    isFirst, Collectors.summingLong(cluster.taskDurationMillis)));
    return (double) cpuMillis.get(true) / cpuMillis.get(false);
  }

  private static SimulatedClient submitQuery(SimulatedCluster cluster, String poolName) {
    SyntheticQuery query = SyntheticQuery.createChain(2, TASK_COUNT, SyntheticQuery.Volume.TINY);
    query.settings.put("query.pool", poolName);
    return cluster.submitQuery(query);
  }

  private static void putPool(SimulatedCluster cluster, PoolRecord.Builder pool) {
    var _ =
        cluster
            .findLeader()
            .getScheduler()
            .getAuditRecorder()
            .recordChange(
                AuditRecord.newBuilder(), _ -> LogRecord.newBuilder().setPoolChanged(pool));
  }

  @Test
  void acceptsAQueryWhileAnotherPoolHasFilledTheQueue() {
    var options = new SchedulerOptions(1, 3, 10, 25, Duration.ofSeconds(10), null, 1 << 20);
    SimulatedCluster cluster = SimulatedCluster.start(options, 1, 1);
    List<SimulatedClient> clients =
        Stream.generate(() -> submitQuery(cluster, "second")).limit(8).toList();
    cluster.events.runFor(3000);

    SimulatedClient first = submitQuery(cluster, "first");
    cluster.events.runFor(3000);

    assertThat(cluster.describeQuery(first)).isNotNull();
    assertThat(clients).filteredOn(client -> cluster.describeQuery(client) != null).hasSize(4);
  }
}
