package dev.waybill.coordinator.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waybill.common.error.ErrorCode;
import dev.waybill.coordinator.cluster.Metric;
import dev.waybill.coordinator.query.QueryError;
import dev.waybill.coordinator.query.QueryInfo;
import dev.waybill.coordinator.query.StageInfo;
import dev.waybill.coordinator.scheduler.context.SchedulerOptions;
import dev.waybill.coordinator.simulation.SimulatedNetwork.Frame;
import dev.waybill.coordinator.simulation.SyntheticQuery.Volume;
import dev.waybill.protocol.message.CoordinatorMessage;
import dev.waybill.protocol.message.DirectoryEntry;
import dev.waybill.protocol.message.TableSnapshot;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MetadataDeliveryTest {
  private static final int WIDE_TASK_COUNT = 20_000;

  @Test
  void sendsOneDirectoryEntryToEachWorkerForANewWorker() {
    int workerCount = 40;
    var largeCluster = SimulatedCluster.start(workerCount, 1);
    SyntheticQuery query =
        SyntheticQuery.createChain(2, 4 * workerCount, SyntheticQuery.Volume.LARGE);
    largeCluster.awaitSuccess(largeCluster.submitQuery(query));
    long entryCount = largeCluster.getMetric(Metric.DIRECTORY_ENTRIES_SENT);

    largeCluster.addWorker(1);
    largeCluster.runUntil(largeCluster::isStable);
    largeCluster.awaitSuccess(
        largeCluster.submitQuery(
            SyntheticQuery.createChain(2, 4 * workerCount, SyntheticQuery.Volume.LARGE)));

    assertThat(largeCluster.getMetric(Metric.DIRECTORY_ENTRIES_SENT) - entryCount)
        .as("all entries for the new worker, and its entry for the others")
        .isEqualTo(2 * workerCount + 1);
  }

  @Test
  void boundsMetadataOfWideShufflesOn400SimulatedWorkers() {
    var cluster = SimulatedCluster.start(400, 1);
    cluster.checksSchedulerState = false;
    cluster.taskDurationMillis = _ -> 20;
    cluster.reportedTaskMillis = 1000;
    List<Frame> tableFrames = recordTableFrames(cluster);
    SimulatedClient client =
        cluster.submitQuery(SyntheticQuery.createChain(3, WIDE_TASK_COUNT, Volume.TINY));
    cluster.runUntil(() -> tableFrames.size() > 400);

    cluster.restartWorker(cluster.getWorkers().getFirst());
    cluster.runUntil(() ->
        !cluster.completedTasks.isEmpty()
            && cluster.completedTasks.getLast().getPlanStageId() == 2);
    double bytesPerLocation =
        (double) cluster.getMetric(Metric.SHUFFLE_METADATA_BYTES)
            / cluster.getMetric(Metric.SHUFFLE_LOCATIONS);
    QueryInfo outcome = cluster.awaitSuccess(client);

    System.out.println(
        bytesPerLocation + " B per location; " + cluster.findLeader().getScheduler().getMetrics());
    assertThat(outcome.stages()).extracting(StageInfo::taskCount).containsOnly(WIDE_TASK_COUNT);
    assertThat(bytesPerLocation).isLessThan(0.01);
    assertThat(
            cluster.getMetric(Metric.REDUCE_LAUNCH_BYTES)
                / cluster.getMetric(Metric.REDUCE_TASKS_LAUNCHED))
        .isLessThan(64);
    assertThat(cluster.getMetric(Metric.CONTROL_SENT_BYTES)).isLessThan(150_000_000);
    assertThat(cluster.getMetric(Metric.TABLE_SERIALIZATIONS)).isEqualTo(4);
    Set<byte[]> distinctArrays = Collections.newSetFromMap(new IdentityHashMap<>());
    tableFrames.forEach(frame -> distinctArrays.add(frame.bytes()));
    assertThat(distinctArrays.size())
        .as("all connections share one array per version")
        .isLessThanOrEqualTo(4);
  }

  @Test
  void sendsEachVersionOnceWithOnlyReferencedEntriesThenDelta() {
    var cluster = SimulatedCluster.start(4, 1);
    Map<String, List<CoordinatorMessage>> tablesByHost = new HashMap<>();
    cluster.network.interceptor =
        frame -> {
          CoordinatorMessage message = frame.decodeCommand();
          if (message.hasTableSnapshot() || message.hasTableDelta()) {
            tablesByHost
                .computeIfAbsent(frame.getWorkerHost(), _ -> new ArrayList<>())
                .add(message);
          } else if (message.getLaunchTasks().getTableVersionsCount() > 0) {
            assertThat(Integer.BYTES + frame.bytes().length)
                .isLessThan(64 * message.getLaunchTasks().getTasksCount());
          }
          return false;
        };
    SimulatedClient client = cluster.submitQuery(SyntheticQuery.createChain(2, 100, Volume.LARGE));
    cluster.runUntil(() -> cluster.getMetric(Metric.TABLE_SERIALIZATIONS) == 1);
    cluster.addWorker(1);
    cluster.runUntil(() -> tablesByHost.size() == 5);
    int lostOutputCount = cluster.getWorker("worker-3").outputs.size();

    cluster.getWorker("worker-3").process.crash();
    cluster.awaitSuccess(client);

    tablesByHost.remove("worker-3");
    assertThat(tablesByHost.values())
        .hasSize(4)
        .allSatisfy(messages -> {
          assertThat(messages).hasSize(2);
          assertThat(messages.getFirst().getTableSnapshot().getWorkersList())
              .extracting(DirectoryEntry::getWorkerId)
              .containsExactlyInAnyOrder(1, 2, 3, 4);
          assertThat(messages.getLast().getTableDelta().getAddedWorkersList())
              .extracting(DirectoryEntry::getWorkerId)
              .isEqualTo(
                  messages.getLast().getTableDelta().getWorkerIdsList().stream()
                      .filter(workerId -> workerId > 4)
                      .distinct()
                      .toList());
          assertThat(messages.getLast().getTableDelta().getMapIndexesCount())
              .isEqualTo(lostOutputCount);
        });
  }

  @Test
  void sendsEachDirectoryEntryOncePerConnection() {
    var cluster = SimulatedCluster.start(4, 1);

    cluster.awaitSuccess(cluster.submitQuery(SyntheticQuery.createChain(4, 100, Volume.LARGE)));

    assertThat(cluster.getMetric(Metric.DIRECTORY_ENTRIES_SENT)).isEqualTo(4 * 4);
    assertThat(cluster.getMetric(Metric.TASKS_FAILED)).isZero();
  }

  @Test
  void usesSupersededTableWithoutRecomputingIntactOutputs() {
    var cluster = SimulatedCluster.start(4, 2);
    List<Frame> heldFrames = new ArrayList<>();
    cluster.network.interceptor =
        frame ->
            frame.getWorkerHost().equals("worker-0")
                && frame.isCommand()
                && (frame.decodeCommand().hasTableSnapshot() || !heldFrames.isEmpty())
                && heldFrames.add(frame);
    SimulatedClient client = cluster.submitQuery(SyntheticQuery.createChain(2, 8, Volume.LARGE));
    cluster.runUntil(() -> !heldFrames.isEmpty());
    cluster.getWorker("worker-3").process.crash();
    cluster.runUntil(() -> cluster.getMetric(Metric.TABLE_SERIALIZATIONS) == 2);
    long fetchFailureCount = cluster.getMetric(Metric.FETCH_FAILURES);

    cluster.network.interceptor = _ -> false;
    heldFrames.forEach(Frame::deliver);
    cluster.awaitSuccess(client);

    assertThat(cluster.getMetric(Metric.FETCH_FAILURES)).isGreaterThan(fetchFailureCount);
    assertThat(cluster.getCompletedTasks(0)).hasSize(10);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void rejectsTableWithOmittedOrRepeatedOutput(boolean isRepeated) {
    var cluster = SimulatedCluster.start(1, 4);
    cluster.network.interceptor =
        frame -> {
          if (!frame.decodeCommand().hasTableSnapshot()) {
            return false;
          }
          TableSnapshot table = frame.decodeCommand().getTableSnapshot();
          var corruptTable =
              isRepeated
                  ? table.toBuilder().addRecords(table.getRecords(0))
                  : table.toBuilder()
                      .clearRecords()
                      .addAllRecords(table.getRecordsList().subList(0, 3));
          new Frame(
                  frame.sender(),
                  CoordinatorMessage.newBuilder()
                      .setTableSnapshot(corruptTable)
                      .build()
                      .toByteArray())
              .deliver();
          cluster.network.interceptor = _ -> false;
          return true;
        };
    cluster.taskDurationMillis = _ -> 1;

    QueryInfo outcome =
        cluster.awaitSuccess(cluster.submitQuery(SyntheticQuery.createChain(2, 4, Volume.LARGE)));

    assertThat(outcome.stages().getLast().failedAttemptCount()).isEqualTo(4);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "LAUNCH_TASKS",
        "STAGE_DEFINITION",
        "TABLE_SNAPSHOT",
        "SEAL_REQUEST",
        "FINISHED_STAGE_ID",
        "RELEASED_STAGE_ID"
      })
  void recoversFromDroppedMessageWhileHeartbeatsContinue(CoordinatorMessage.BodyCase droppedType) {
    var cluster = SimulatedCluster.start(1, 2);
    var isDropped = new AtomicBoolean();
    cluster.network.interceptor =
        frame -> frame.decodeCommand().getBodyCase() == droppedType && !isDropped.getAndSet(true);

    cluster.awaitSuccess(cluster.submitQuery(SyntheticQuery.createChain(2, 4, Volume.LARGE)));
    cluster.awaitCleanup();

    assertThat(isDropped).isTrue();
    assertThat(cluster.getMetric(Metric.WORKERS_REMOVED)).isZero();
  }

  @Test
  void splitsLaunchThatExceedsSizeLimit() {
    var cluster = SimulatedCluster.start(createOptions(200), 1, 1);
    List<Integer> launchSizes = new ArrayList<>();
    cluster.network.interceptor =
        frame -> frame.decodeCommand().hasLaunchTasks() && !launchSizes.add(frame.bytes().length);

    cluster.awaitSuccess(cluster.submitQuery(SyntheticQuery.createChain(2, 100, Volume.TINY)));

    assertThat(Collections.max(launchSizes)).isBetween(100, 200);
  }

  @Test
  void failsTaskThatExceedsSizeLimit() {
    var cluster = SimulatedCluster.start(createOptions(60), 1, 1);

    QueryError error =
        cluster
            .awaitOutcome(cluster.submitQuery(SyntheticQuery.createChain(2, 4, Volume.TINY)))
            .error();

    assertThat(error.code()).isEqualTo(ErrorCode.LIMIT_EXCEEDED);
    assertThat(error.message())
        .matches("Task 0 of stage 0 needs a launch message of \\d+ bytes; the limit is 60");
    cluster.awaitCleanup();
  }

  private static SchedulerOptions createOptions(int maxLaunchBytes) {
    return new SchedulerOptions(4, 10, 10, 25, Duration.ofSeconds(10), null, maxLaunchBytes);
  }

  /** Only a complete wide table has more bytes than the stage has tasks. */
  private static List<Frame> recordTableFrames(SimulatedCluster cluster) {
    List<Frame> frames = new ArrayList<>();
    cluster.network.interceptor =
        frame -> frame.decodeCommand().hasTableSnapshot() && !frames.add(frame);
    return frames;
  }
}
