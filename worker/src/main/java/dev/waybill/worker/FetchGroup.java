package dev.waybill.worker;

import dev.waybill.metadata.LocationTable;
import dev.waybill.protocol.TaskInput;
import dev.waybill.protocol.worker.TaskAssignment;
import java.util.ArrayList;
import java.util.List;

/**
 * Tasks that were launched together and cover adjacent partitions. They share one fetch of each
 * input of which a task would receive less than {@code smallResponseBytes} per source.
 */
record FetchGroup(List<TaskAssignment> tasks, long smallResponseBytes) {
  /** Below this response size, a request costs more than copying its rows into a shared input. */
  private static final long SMALL_RESPONSE_BYTES = 16 * 1024;

  /** The limit for many tasks per thread, each of which would otherwise wait for a round trip. */
  private static final long QUEUED_SMALL_RESPONSE_BYTES = 128 * 1024;

  private static final long TARGET_RESPONSE_BYTES = 768 * 1024;
  private static final int MIN_SHARING_TASK_COUNT = 4;

  /**
   * Divides {@code tasks} into groups, and keeps their order. {@code bytesPerPartition} is the
   * largest {@link #estimateSourceBytesPerPartition} of their inputs.
   */
  static List<FetchGroup> groupTasks(
      List<TaskAssignment> tasks, double bytesPerPartition, int threadCount) {
    long smallResponseBytes =
        tasks.size() >= MIN_SHARING_TASK_COUNT * threadCount
            ? QUEUED_SMALL_RESPONSE_BYTES
            : SMALL_RESPONSE_BYTES;
    List<FetchGroup> groups = new ArrayList<>();
    int groupStart = 0;
    for (int index = 1; index <= tasks.size(); index++) {
      TaskInput last = tasks.get(index - 1).input();
      double responseBytes =
          bytesPerPartition
              * (last.partitionEnd() - tasks.get(groupStart).input().partitionStart());
      boolean isFull =
          responseBytes >= TARGET_RESPONSE_BYTES
              && Math.min(index - groupStart, tasks.size() - index) >= MIN_SHARING_TASK_COUNT;
      if (index == tasks.size() || isFull || !isAdjacent(last, tasks.get(index).input())) {
        groups.add(new FetchGroup(tasks.subList(groupStart, index), smallResponseBytes));
        groupStart = index;
      }
    }
    return groups;
  }

  /**
   * Returns the mean bytes that one source holds of one partition of a shuffle of {@code
   * shuffleBytes}.
   */
  static double estimateSourceBytesPerPartition(LocationTable table, long shuffleBytes) {
    return (double) shuffleBytes
        / table.getPartitionCount()
        / Math.max(1, table.getWorkers().size());
  }

  int getPartitionStart() {
    return tasks.getFirst().input().partitionStart();
  }

  int getPartitionEnd() {
    return tasks.getLast().input().partitionEnd();
  }

  /**
   * Returns whether the tasks share the fetch of an input with {@code bytesPerPartition} per
   * source.
   */
  boolean isFetchShared(double bytesPerPartition) {
    double responseBytes = bytesPerPartition * (getPartitionEnd() - getPartitionStart());
    return tasks.size() >= MIN_SHARING_TASK_COUNT
        && responseBytes / tasks.size() < smallResponseBytes;
  }

  private static boolean isAdjacent(TaskInput previous, TaskInput next) {
    // The parts of a split partition have the same range.
    return next.partitionEnd() > next.partitionStart()
        && (previous.partitionEnd() == next.partitionStart()
            || (previous.partitionStart() == next.partitionStart()
                && previous.partitionEnd() == next.partitionEnd()));
  }
}
