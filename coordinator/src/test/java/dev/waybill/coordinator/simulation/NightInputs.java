package dev.waybill.coordinator.simulation;

import dev.waybill.metadata.LocationTable;
import dev.waybill.metadata.StageId;
import dev.waybill.metadata.WorkerEntry;
import dev.waybill.plan.node.ShuffleRead;
import dev.waybill.plan.stage.StageOutput;
import dev.waybill.protocol.FetchRange;
import dev.waybill.protocol.TaskInput;
import dev.waybill.protocol.worker.StageContext;
import dev.waybill.protocol.worker.TaskOutcome;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.function.Function;

/** What the tasks of one {@link NightWorker} must fetch, and which of those sources are lost. */
final class NightInputs {
  /** As in the worker, a local copy serves at least this many tasks and has at most this size. */
  private static final int MIN_SHARING_TASK_COUNT = 4;

  private static final long MAX_COPY_BYTES = 640 << 20;

  /** The sources from which a reader has taken a part of a slice, and so cannot replace. */
  private static final double ACTIVE_SOURCE_COUNT = 32;

  Function<StageId, LocationTable> latestTables;

  private final Set<UUID> lostIncarnations;
  private final Map<StageId, FetchRange> localRanges = new HashMap<>();

  NightInputs(Set<UUID> lostIncarnations) {
    this.lostIncarnations = lostIncarnations;
  }

  boolean requiresFetch(NightWorker.Task task) {
    FetchRange range = getLocalRange(task.context().stageId());
    TaskInput input = task.assignment().input();
    return !task.tables().isEmpty()
        && (range.end() == 0
            || input.partitionStart() < range.start()
            || input.partitionEnd() > range.end());
  }

  /** Returns the failure that a fetch of {@code task} from its newest tables has now, or null. */
  TaskOutcome.FetchFailed findFailure(NightWorker.Task task) {
    if (!lostIncarnations.isEmpty() && requiresFetch(task)) {
      for (LocationTable table : listLatestTables(task)) {
        for (WorkerEntry source : table.getWorkers()) {
          if (!source.isStoreHolder() && lostIncarnations.contains(source.incarnation())) {
            return new TaskOutcome.FetchFailed(
                table.getShuffleId(), source.workerId(), false, "simulated loss");
          }
        }
      }
    }
    return null;
  }

  boolean readsStore(NightWorker.Task task) {
    return !lostIncarnations.isEmpty()
        && requiresFetch(task)
        && listLatestTables(task).stream()
            .anyMatch(table -> table.getWorkers().stream().anyMatch(WorkerEntry::isStoreHolder));
  }

  /** Returns the probability that the loss of a source during the fetch ends {@code task}. */
  static double computeRestartProbability(NightWorker.Task task) {
    return ACTIVE_SOURCE_COUNT
        / task.tables().values().stream()
            .mapToInt(table -> table.getWorkers().size())
            .max()
            .orElseThrow();
  }

  /** Keeps the broadcasts of {@code task}, and its fetch range if that is small enough. */
  void completeFetch(NightWorker.Task task) {
    StageContext context = task.context();
    if (!requiresFetch(task) || context.stage().output() instanceof StageOutput.Cache) {
      return;
    }
    List<ShuffleRead> reads = ShuffleRead.findPartitionedReads(context.stage().root());
    FetchRange range = task.assignment().fetchRange();
    TaskInput input = task.assignment().input();
    double bytesPerPartition =
        reads.stream()
            .mapToDouble(read ->
                (double) context.inputBytes().get(read.stageId())
                    / task.tables().get(read.stageId()).getPartitionCount())
            .max()
            .orElse(0);
    int width =
        (int) Math.min(range.end() - input.partitionStart(), MAX_COPY_BYTES / bytesPerPartition);
    if (reads.isEmpty()) {
      localRanges.put(context.stageId(), new FetchRange(0, Integer.MAX_VALUE));
    } else if (width >= MIN_SHARING_TASK_COUNT * (input.partitionEnd() - input.partitionStart())) {
      localRanges.put(
          context.stageId(),
          new FetchRange(input.partitionStart(), input.partitionStart() + width));
    }
  }

  FetchRange getLocalRange(StageId stageId) {
    return localRanges.getOrDefault(stageId, FetchRange.EMPTY);
  }

  void finishStage(StageId stageId) {
    localRanges.remove(stageId);
  }

  private List<LocationTable> listLatestTables(NightWorker.Task task) {
    return task.tables().values().stream()
        .map(table -> Objects.requireNonNullElse(latestTables.apply(table.getShuffleId()), table))
        .toList();
  }
}
