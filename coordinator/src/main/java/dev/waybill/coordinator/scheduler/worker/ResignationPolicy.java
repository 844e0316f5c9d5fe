package dev.waybill.coordinator.scheduler.worker;

import dev.waybill.coordinator.record.LogRecord;
import dev.waybill.coordinator.scheduler.context.SchedulerContext;
import dev.waybill.protocol.message.WorkerDescription;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.stream.Stream;

/**
 * Resigns to a standby if most workers fall silent at once, because the likely fault is this
 * coordinator's own link.
 */
final class ResignationPolicy {
  /** A longer worker timeout delays removals, but not the resignation. */
  private static final long MAX_SILENCE_MILLIS = 10_000;

  private final SchedulerContext context;
  private final long silenceMillis;

  /** The silent workers that a failed fetch removed before {@link #silenceMillis}. */
  private final List<WorkerState> removedWorkers = new ArrayList<>();

  private boolean isResigning;
  private long nextResignationMillis;

  ResignationPolicy(SchedulerContext context) {
    this.context = context;
    silenceMillis = Math.min(MAX_SILENCE_MILLIS, context.options.workerTimeout().toMillis());
  }

  /** Must precede the change of the worker's membership. */
  void onWorkerRemoved(WorkerState worker) {
    if (worker.isSilent(context.getTickMillis()) && !isOverdue(worker)) {
      removedWorkers.add(worker);
    }
  }

  void onRegistration(WorkerDescription worker) {
    removedWorkers.removeIf(removed ->
        removed.entry.shufflePort() == worker.getShufflePort()
            && removed.entry.host().equals(worker.getHost()));
  }

  /** Starts a resignation if one is due. Returns whether one is in progress. */
  boolean tryResign(Collection<WorkerState> workers) {
    List<WorkerState> members = Stream.concat(workers.stream(), removedWorkers.stream()).toList();
    long nowMillis = context.getTickMillis();
    if (!isResigning
        && nowMillis >= nextResignationMillis
        && (workers.stream().anyMatch(worker -> worker.hasExpired(nowMillis))
            || members.stream().anyMatch(this::isOverdue))
        && 2 * countUnreachable(members) > members.size()) {
      isResigning = true;
      context.appendRecord(
          LogRecord.newBuilder().setIsolatedEpoch(context.environment.epoch()),
          () -> {
            isResigning = context.environment.resignToStandby().getAsBoolean();
            nextResignationMillis = context.getTickMillis() + silenceMillis;
          });
    }
    removedWorkers.removeIf(this::isOverdue);
    return isResigning;
  }

  private boolean isOverdue(WorkerState worker) {
    return worker.getMillisSinceMessage(context.getTickMillis()) >= silenceMillis;
  }

  /** Workers that never attached count unless the previous leader also missed most workers. */
  private long countUnreachable(List<WorkerState> workers) {
    long isolatedEpoch = context.state.getIsolatedEpoch();
    boolean countsUnattached =
        isolatedEpoch == 0 || isolatedEpoch < context.environment.epoch() - 1;
    return removedWorkers.size()
        + workers.stream()
            .filter(worker ->
                worker.isSilent(context.getTickMillis())
                    || (countsUnattached && !worker.getRegistration().hasWorker()))
            .count();
  }
}
