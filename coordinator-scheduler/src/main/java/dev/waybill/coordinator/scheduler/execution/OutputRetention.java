package dev.waybill.coordinator.scheduler.execution;

import dev.waybill.coordinator.scheduler.stage.ConsumingQuery;
import dev.waybill.coordinator.scheduler.stage.StageExecution;
import dev.waybill.coordinator.scheduler.worker.WorkerRegistry;
import dev.waybill.coordinator.scheduler.worker.WorkerState;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;

/**
 * Decides which outputs stay on the workers although no query needs them now.
 *
 * <p>They stay for a running consumer if its plan is being revised, or if they would be expensive
 * to recompute after a failure.
 */
final class OutputRetention {
  /**
   * A consumed shuffle stays until its query ends if recomputing it would occupy the whole cluster
   * for longer than this. Without it, losing one output of its reader reruns all of its tasks.
   */
  private static final long EXPENSIVE_SHUFFLE_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** How long a consumed shuffle typically stays, for the probability of a loss meanwhile. */
  private static final double RETENTION_SECONDS = 300;

  /** The cost of keeping a byte, which displaces another one from memory to the disk. */
  private static final double RETENTION_NANOS_PER_BYTE = 2;

  /** The same on a low disk. Filters, broadcasts and partial aggregates are worth this much. */
  private static final double SCARCE_RETENTION_NANOS_PER_BYTE = 500;

  private final WorkerRegistry workers;

  OutputRetention(WorkerRegistry workers) {

    this.workers = workers;
  }

  /** Returns whether the outputs of the suspended {@code stage} stay. */
  boolean isRetained(StageExecution stage) {
    return stage.outputs.getOutputCount() > 0 && isRetainedForQuery(stage);
  }

  /**
   * Deletes, on each of {@code lowWorkers}, the outputs of {@code stage} if they stay only for
   * recovery.
   */
  void releaseOutputs(StageExecution stage, Map<Integer, WorkerState> lowWorkers) {
    if (stage.getState().isNeeded()
        || isWorthItsSpace(stage, SCARCE_RETENTION_NANOS_PER_BYTE)
        || stage.findQuery().filter(ConsumingQuery::mayNeedAnyStage).isPresent()) {
      return;
    }
    if (2 * lowWorkers.size() > workers.getWorkers().size()) {
      // The rest would save less than half of a recomputation.
      stage.releaseOutputs();
    } else if (stage.outputs.findOutputsOn(lowWorkers::containsKey).findAny().isPresent()) {
      stage.removeHolders(lowWorkers::containsKey);
      lowWorkers.values().stream()
          .map(WorkerState::findAttachedChannel)
          .filter(Objects::nonNull)
          .forEach(channel -> channel.releaseStage(stage.id));
    }
  }

  private boolean isRetainedForQuery(StageExecution stage) {

    return stage.findQuery().filter(ConsumingQuery::mayNeedAnyStage).isPresent()
        || (stage.findQuery().isPresent()
            && (estimateRecomputationNanos(stage)
                    >= EXPENSIVE_SHUFFLE_NANOS * workers.getClusterShape().slotCount()
                || isWorthItsSpace(stage, RETENTION_NANOS_PER_BYTE)));
  }

  /** Returns whether the expected recomputation of {@code stage} costs more than its bytes. */
  private boolean isWorthItsSpace(StageExecution stage, double nanosPerByte) {
    double lossProbability = Math.min(1, workers.getLossesPerSecond() * RETENTION_SECONDS);
    return lossProbability > 0
        && lossProbability * (double) estimateRecomputationNanos(stage)
            > nanosPerByte * (double) stage.counters.getStatistics().byteCount();
  }

  /** Sums the task time of {@code stage} and of its transitive inputs that are released. */
  private static long estimateRecomputationNanos(StageExecution stage) {
    return stage.collectLineage(input -> input.outputs.getOutputCount() == 0).stream()
        .mapToLong(member -> member.counters.getTaskNanos())
        .sum();
  }
}
