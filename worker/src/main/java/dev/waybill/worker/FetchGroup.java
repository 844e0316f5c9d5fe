package dev.waybill.worker;

import dev.waybill.metadata.LocationTable;
import dev.waybill.protocol.TaskInput;
import dev.waybill.protocol.worker.TaskAssignment;
import java.util.ArrayList;
import java.util.List;

/**
 * Tasks that were launched together and cover the adjacent partitions {@code [partitionStart,
 * partitionEnd)}. They share one fetch of each input of which a single task reads little.
 */
record FetchGroup(List<TaskAssignment> tasks, int partitionStart, int partitionEnd) {
  /** Below this response size, a request costs more than copying its rows into a shared input. */
  private static final long SMALL_RESPONSE_BYTES = 16 * 1024;

  private static final int MIN_SHARING_TASK_COUNT = 4;
  private static final int MAX_TASK_COUNT = 1024;

  /** Divides {@code tasks} into groups, and keeps their order. */
  static List<FetchGroup> groupTasks(List<TaskAssignment> tasks) {
    List<FetchGroup> groups = new ArrayList<>();
    int groupStart = 0;
    for (int index = 1; index <= tasks.size(); index++) {
      TaskInput previous = tasks.get(index - 1).input();
      if (index == tasks.size()
          || index - groupStart == MAX_TASK_COUNT
          || !isAdjacent(previous, tasks.get(index).input())) {
        groups.add(
            new FetchGroup(
                tasks.subList(groupStart, index),
                tasks.get(groupStart).input().partitionStart(),
                previous.partitionEnd()));
        groupStart = index;
      }
    }
    return groups;
  }

  /**
   * Returns whether the tasks share the fetch of {@code table}, a shuffle of {@code shuffleBytes}.
   */
  boolean isFetchShared(LocationTable table, long shuffleBytes) {
    double groupBytes =
        (double) shuffleBytes * (partitionEnd - partitionStart) / table.getPartitionCount();
    return tasks.size() >= MIN_SHARING_TASK_COUNT
        && groupBytes / tasks.size() < SMALL_RESPONSE_BYTES * table.getWorkers().size();
  }

  private static boolean isAdjacent(TaskInput previous, TaskInput next) {
    // The parts of a split partition have the same range.
    return next.partitionEnd() > next.partitionStart()
        && (previous.partitionEnd() == next.partitionStart()
            || (previous.partitionStart() == next.partitionStart()
                && previous.partitionEnd() == next.partitionEnd()));
  }
}
