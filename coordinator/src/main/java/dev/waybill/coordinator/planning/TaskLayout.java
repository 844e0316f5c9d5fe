package dev.waybill.coordinator.planning;

import dev.waybill.protocol.TaskInput;

/** The division of a stage's input into tasks. It never changes once a task has run. */
public sealed interface TaskLayout permits ScanLayout, PartitionLayout {
  /** Bounds the tasks that share one slot, and so the attempts that a worker has queued. */
  int MAX_TASKS_PER_LAUNCH = 256;

  int getTaskCount();

  TaskInput getInput(int taskIndex);

  /**
   * Returns how many adjacent tasks are launched together and occupy one slot. It exceeds 1 when a
   * setting forces small tasks.
   */
  int getTasksPerLaunch();

  /** Returns the task to launch first, because it is much larger than the others, or 0. */
  int getFirstTaskIndex();

  /** Returns an estimate of the bytes that all tasks read. */
  long getInputBytes();
}
