package dev.waybill.coordinator.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.waybill.common.id.Principal;
import dev.waybill.common.id.SubmissionId;
import dev.waybill.common.thread.TaskTimes;
import dev.waybill.coordinator.profile.ProfileNumbers;
import dev.waybill.coordinator.profile.RunProfiles;
import dev.waybill.coordinator.query.QueryState;
import dev.waybill.coordinator.query.RunProfile;
import dev.waybill.coordinator.query.RunProfile.CauseKind;
import dev.waybill.coordinator.record.RunRecord;
import dev.waybill.coordinator.record.RunStatement;
import dev.waybill.coordinator.scheduler.Scheduler;
import dev.waybill.protocol.worker.TaskOutcome;
import java.util.List;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Compares profiles with what simulated workers did. A task computes for 3/4 of its time. */
class ProfileTest {
  private static final int SLOT_COUNT = 8;
  private static final int QUERY_COUNT = 40;
  private static final long TASK_MICROS = 100_000;

  private final SimulatedCluster cluster = SimulatedCluster.start(4, SLOT_COUNT / 4);

  @BeforeEach
  void reportTimes() {
    List<Long> micros = List.of(TASK_MICROS * 3 / 4, 0L, TASK_MICROS / 4, 0L, 0L, 0L, 0L);
    cluster.outcomeReporter =
        (task, outcome) ->
            SimulatedCluster.reportOutcome(
                task,
                outcome instanceof TaskOutcome.Succeeded success
                    ? addTimes(success, new TaskTimes(micros, micros))
                    : outcome);
  }

  @Test
  void attributesEverySlotSecondOfConcurrentRuns() {
    SubmissionId longId = submitRun("long", QUERY_COUNT);
    SubmissionId shortId = submitRun("short", 2);

    RunProfile profile = awaitProfile(longId);

    double taskSeconds = cluster.completedTasks.size() * TASK_MICROS / 1e6;
    double shortSeconds = awaitProfile(shortId).workSeconds().get("useful");
    assertThat(profile.slotSeconds().get("cpu")).isCloseTo(taskSeconds * 3 / 4, within(0.01));
    assertThat(profile.slotSeconds().get("network")).isCloseTo(taskSeconds / 4, within(0.01));
    assertThat(profile.slotSeconds().get("missing_worker")).isZero();
    assertThat(profile.workSeconds().get("discarded")).isZero();
    assertThat(profile.workSeconds().get("other_runs")).isCloseTo(shortSeconds, within(0.01));
    assertThat(shortSeconds).isCloseTo(taskSeconds * 2 / (QUERY_COUNT + 2), within(0.01));
    assertThat(profile.phases().getFirst().workers().count()).isEqualTo(4);
  }

  @Test
  void countsTheSlotsAndOutputsOfALostWorker() {
    SubmissionId submissionId = submitRun("night", QUERY_COUNT);
    cluster.runUntil(() -> cluster.completedTasks.size() >= 100);
    cluster.getWorkers().getFirst().process.crash();

    RunProfile profile = awaitProfile(submissionId);

    long taskCount =
        cluster.completedTasks.stream()
            .map(task -> List.of(task.getId().stageId(), task.getId().taskIndex()))
            .distinct()
            .count();
    RunProfile.Worker lost =
        profile.workers().stream().filter(worker -> worker.lossSeconds() != null).findAny().get();
    assertThat(profile.mainCause().kind()).isEqualTo(CauseKind.LOST_WORKER);
    assertThat(profile.slotSeconds().get("missing_worker"))
        .isCloseTo(2 * (getElapsedSeconds(profile) - lost.finishSeconds()), within(1.0));
    assertThat(profile.workSeconds().get("useful"))
        .isCloseTo(taskCount * TASK_MICROS / 1e6, within(0.01));
    assertThat(profile.discardedSeconds().get("recomputation")).isPositive();
  }

  @Test
  void continuesUnderTheNextLeaderAndIsArchived() {
    SubmissionId submissionId = submitRun("night", QUERY_COUNT);
    cluster.runUntil(() -> cluster.completedTasks.size() >= 300);
    int leaderIndex = cluster.coordinators.indexOf(cluster.findLeader());
    cluster.restartCoordinator(leaderIndex);

    RunProfile profile = awaitProfile(submissionId);

    // The old leader logged its measurements every second.
    double taskSeconds = cluster.completedTasks.size() * TASK_MICROS / 1e6;
    assertThat(profile.workSeconds().get("useful"))
        .isBetween(taskSeconds - 2 * SLOT_COUNT, taskSeconds);
    assertThat(profile.slotSeconds().get("failover")).isPositive();
    cluster.events.runFor(2000);
    cluster.findLeader().process.crash();
    assertThat(awaitProfile(submissionId)).isEqualTo(profile);
  }

  @Test
  void discardsTheWorkOfCanceledQueries() {
    SubmissionId submissionId = submitRun("night", QUERY_COUNT);
    cluster.runUntil(() -> cluster.completedTasks.size() >= 10);
    RunProfile unfinished = loadProfile(submissionId);

    callLeader(scheduler -> scheduler.getRunRequests().cancelRun(submissionId));

    RunProfile canceled = awaitProfile(submissionId);
    assertThat(unfinished.state()).isEqualTo(QueryState.RUNNING);
    assertThat(unfinished.workSeconds().get("useful")).isPositive();
    assertThat(canceled.workSeconds().get("useful")).isZero();
    assertThat(canceled.discardedSeconds().get("abandoned_queries")).isPositive();
  }

  private SubmissionId submitRun(String requestId, int queryCount) {
    RunRecord.Builder run =
        RunRecord.newBuilder()
            .setSubmissionId(Principal.ADMINISTRATOR.deriveId(requestId))
            .setRequestId(requestId)
            .setPrincipal(Principal.ADMINISTRATOR.name())
            .setConcurrency(4);
    for (int index = 0; index < queryCount; index++) {
      run.addStatements(
          RunStatement.newBuilder()
              .setName("q" + index)
              .setSql(
                  cluster.planner.registerQuery(
                      SyntheticQuery.createChain(2, 8, SyntheticQuery.Volume.LARGE))));
    }
    callLeader(scheduler -> scheduler.getRunRequests().submitRun(run.build()));
    return new SubmissionId(run.getSubmissionId());
  }

  private RunProfile awaitProfile(SubmissionId submissionId) {
    callLeader(
        scheduler -> scheduler.getRunRequests().awaitProgress(submissionId, OptionalInt.empty()));
    RunProfile profile = loadProfile(submissionId);
    assertThat(profile.slotCount()).isEqualTo(SLOT_COUNT);
    assertThat(ProfileNumbers.sumSeconds(profile.slotSeconds()))
        .isCloseTo(SLOT_COUNT * getElapsedSeconds(profile), withinPercentage(0.1));
    return profile;
  }

  private RunProfile loadProfile(SubmissionId submissionId) {
    return RunProfiles.createProfile(
        callLeader(
            scheduler -> scheduler.getRunRequests().getRun(submissionId, OptionalInt.empty())),
        callLeader(scheduler -> scheduler.getProfiler().loadMeasurements(submissionId)));
  }

  private <T> T callLeader(Function<Scheduler, CompletableFuture<T>> request) {
    cluster.runUntil(() -> cluster.findLeader() != null);
    SimulatedCoordinator leader = cluster.findLeader();
    var started = new CompletableFuture<CompletableFuture<T>>();
    leader.process.execute(
        () -> leader.deliverEvent(scheduler -> started.complete(request.apply(scheduler))));
    cluster.runUntil(() -> started.isDone() && started.join().isDone());
    return started.join().join();
  }

  private static double getElapsedSeconds(RunProfile profile) {
    return profile.elapsedTime().toMillis() / 1e3;
  }

  private static TaskOutcome addTimes(TaskOutcome.Succeeded success, TaskTimes times) {
    return new TaskOutcome.Succeeded(
        success.outputRowCount(),
        success.outputBytes(),
        success.shuffleReadBytes(),
        success.spilledBytes(),
        success.scannedBytes(),
        success.downloadedBytes(),
        success.elapsedNanos(),
        success.cpuNanos(),
        success.hasResultFile(),
        success.outputSummary(),
        success.operatorCounters(),
        times);
  }
}
