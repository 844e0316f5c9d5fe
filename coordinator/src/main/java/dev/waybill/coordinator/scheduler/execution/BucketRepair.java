package dev.waybill.coordinator.scheduler.execution;

import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.error.WaybillException;
import dev.waybill.coordinator.cluster.Metric;
import dev.waybill.coordinator.planning.ExecutablePlan;
import dev.waybill.coordinator.scheduler.context.SchedulerContext;
import dev.waybill.coordinator.scheduler.stage.Attempt;
import dev.waybill.plan.bucket.BucketLayout;
import dev.waybill.plan.stage.StageOutput;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One recomputation of some buckets of a layout, and the tasks that wait for it. It is not logged:
 * after a failover, those tasks miss their buckets again.
 */
final class BucketRepair {
  private static final Logger LOGGER = LoggerFactory.getLogger(BucketRepair.class);

  /** The buckets that a repair covers. Each miss without a known cause widens the scope. */
  enum Scope {
    /** Those that the log lists as missing. */
    MOVED,
    /** Also all buckets of one owner, whose cache has evicted or lost an entry. */
    OWNER,
    ALL,
    /** No further repair starts, because the caches do not keep the buckets. */
    EXHAUSTED
  }

  /**
   * The lifecycle of a repair.
   *
   * <pre>
   * RUNNING -> SUCCEEDED  the owners have cached the buckets
   * RUNNING -> FAILED     planning or a stage has failed, or the disks have no space for it
   * </pre>
   */
  enum State {
    RUNNING,
    SUCCEEDED,
    FAILED
  }

  final Scope scope;

  private final SchedulerContext context;
  private final BucketLayout layout;
  private final List<Integer> bucketIndexes;
  private final List<Attempt> waitingAttempts = new ArrayList<>();
  private State state = State.RUNNING;
  private long endMillis = Long.MAX_VALUE;

  /** Null during planning and after the end. */
  private @Nullable QueryExecution execution;

  BucketRepair(
      SchedulerContext context, BucketLayout layout, List<Integer> bucketIndexes, Scope scope) {
    this.context = context;
    this.layout = layout;
    this.bucketIndexes = bucketIndexes;
    this.scope = scope;
  }

  State getState() {
    return state;
  }

  @Nullable QueryExecution findExecution() {
    return execution;
  }

  /** Returns whether {@code attempt} may have missed its bucket because it started too early. */
  boolean overlapsAttempt(Attempt attempt) {
    return state != State.FAILED && attempt.launchMillis() <= endMillis;
  }

  void startExecution(StageScheduler stages, ExecutablePlan plan) {
    if (state == State.RUNNING) {
      execution = stages.startUnloggedQuery(plan);
      execution.hasDependents = true;
    }
  }

  /** Defers the task of {@code failedAttempt} until this repair has ended. */
  void deferTask(Attempt failedAttempt) {
    if (failedAttempt.stage().tasks.deferTask(failedAttempt.getTaskIndex())) {
      waitingAttempts.add(failedAttempt);
    }
  }

  void update() {
    // After the tick of the end, a launch no longer overlaps this repair.
    if (context.getTickMillis() > endMillis) {
      resumeTasks();
    }
    if (execution == null) {
      return;
    }
    try {
      execution.update();
    } catch (RuntimeException e) {
      execution.fail(WaybillException.from(e));
    }
    WaybillException failure = execution.getFailure();
    if (failure != null) {
      fail(failure);
    } else if (execution.isLastStageComplete()) {
      LOGGER.info("Recomputed {} buckets of {}", bucketIndexes.size(), layout.tableUri());
      context.addToCounter(Metric.BUCKETS_RECOMPUTED, bucketIndexes.size());
      context.appendRecord(
          context
              .state
              .getBuckets()
              .createRepairRecord(
                  (StageOutput.Buckets) execution.getPlan().stages().getFirst().stage().output(),
                  context.environment.buildId()));
      finish(State.SUCCEEDED);
    }
  }

  /** Makes the waiting queries run without buckets, since they may not select what has failed. */
  void fail(WaybillException error) {
    LOGGER.warn("Cannot recompute buckets of {}: {}", layout.tableUri(), error.getMessage());
    var loss = new WaybillException(ErrorCode.BUCKET_LOST, error.getMessage(), error);
    waitingAttempts.forEach(attempt -> attempt.stage().failConsumers(loss));
    finish(State.FAILED);
  }

  /** Ends a repair for which no query waits. */
  void cancel() {
    finish(State.FAILED);
    resumeTasks();
  }

  private void finish(State finalState) {
    state = finalState;
    endMillis = context.getTickMillis();
    if (execution != null) {
      execution.stop();
      execution = null;
    }
  }

  void resumeTasks() {
    for (Attempt attempt : waitingAttempts) {
      if (attempt.stage().tasks.isDeferred(attempt.getTaskIndex())) {
        attempt.stage().tasks.resumeTask(attempt.getTaskIndex());
      }
    }
    waitingAttempts.clear();
  }
}
