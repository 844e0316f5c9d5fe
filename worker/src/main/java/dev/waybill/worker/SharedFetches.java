package dev.waybill.worker;

import dev.waybill.protocol.FetchRange;
import dev.waybill.protocol.TaskInput;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Lets adjacent tasks of one stage on one worker share their fetches of one input.
 *
 * <p>A task that would receive little from each source joins the {@link Range} that contains its
 * partitions, or opens one. The first task that reads a range fetches it into a local copy. That is
 * freed when a task has joined for each of its partitions and all of those have ended, or else with
 * the stage. So the requests grow with the workers and the bytes, but not with the tasks.
 */
final class SharedFetches implements AutoCloseable {
  /** A response of this size amortizes its request. */
  private static final long MIN_TARGET_RESPONSE_BYTES = 256 << 10;

  /** With more sources, a worker's share of each run is so small that it must be fetched whole. */
  private static final long TARGET_RESPONSE_BYTES_PER_SOURCE = 4 << 10;

  private static final long MAX_TARGET_COPY_BYTES = 640 << 20;

  /** For fewer tasks, the requests that a range saves cost less than its copy. */
  private static final int MIN_TASK_COUNT = 4;

  /**
   * The partitions {@code [start, end)}. Each task that has joined releases {@code copy} once.
   *
   * @param unclaimedPartitions those for which no task has joined, relative to {@code start}
   */
  record Range(int start, int end, SharedValues<Boolean> copy, BitSet unclaimedPartitions) {
    private boolean containsTask(TaskInput task) {
      return start <= task.partitionStart() && task.partitionEnd() <= end;
    }
  }

  private final List<Range> openRanges = new ArrayList<>();

  /**
   * Returns the range from which {@code task} reads, or null if it fetches alone.
   *
   * @param expectedRange the adjacent partitions that this worker is expected to run
   * @param bytesPerPartition the mean size of a partition on one of {@code sourceCount} sources
   */
  synchronized @Nullable Range joinRange(
      TaskInput task, FetchRange expectedRange, double bytesPerPartition, int sourceCount) {

    Range range = findOpenRange(task);
    if (range == null) {
      range = openRange(task, expectedRange, computeMaxWidth(bytesPerPartition, sourceCount));
    }
    if (range != null) {
      range.copy().retain();
      range
          .unclaimedPartitions()
          .clear(task.partitionStart() - range.start(), task.partitionEnd() - range.start());
      if (range.unclaimedPartitions().isEmpty()) {
        openRanges.remove(range);
        range.copy().release();
      }
    }
    return range;
  }

  /** Returns the range that contains {@code task} and that further tasks may join, or null. */
  synchronized @Nullable Range findOpenRange(TaskInput task) {
    return openRanges.stream().filter(open -> open.containsTask(task)).findFirst().orElse(null);
  }

  /** Returns the number of partitions whose size on one source amortizes a request. */
  static double computeMaxWidth(double bytesPerPartition, int sourceCount) {
    return Math.max(
            MIN_TARGET_RESPONSE_BYTES,
            Math.min(
                TARGET_RESPONSE_BYTES_PER_SOURCE * sourceCount,
                MAX_TARGET_COPY_BYTES / Math.max(1, sourceCount)))
        / bytesPerPartition;
  }

  @Override
  public synchronized void close() {
    openRanges.forEach(range -> range.copy().release());
    openRanges.clear();
  }

  private @Nullable Range openRange(TaskInput task, FetchRange expectedRange, double maxWidth) {
    int taskWidth = task.partitionEnd() - task.partitionStart();
    long taskCount = Math.clamp((long) (maxWidth / taskWidth), 0, Integer.MAX_VALUE);
    long targetWidth = taskCount * taskWidth;
    int start = Math.min(expectedRange.start(), task.partitionStart());
    int end = Math.max(expectedRange.end(), task.partitionEnd());
    for (Range open : openRanges) {
      if (open.end() <= task.partitionStart()) {
        start = Math.max(start, open.end());
      } else if (open.start() >= task.partitionEnd()) {
        end = Math.min(end, open.start());
      }
    }
    // A short remainder at either end belongs to this range.
    if (2 * (task.partitionStart() - start) > targetWidth) {
      start = task.partitionStart();
    }
    if (2L * (end - start) > 3 * targetWidth) {
      end = (int) (start + targetWidth);
    }
    if (taskCount < MIN_TASK_COUNT || end - start < (long) MIN_TASK_COUNT * taskWidth) {
      return null;
    }
    var range = new Range(start, end, new SharedValues<>(), new BitSet());
    range.unclaimedPartitions().set(0, end - start);
    openRanges.add(range);
    return range;
  }
}
