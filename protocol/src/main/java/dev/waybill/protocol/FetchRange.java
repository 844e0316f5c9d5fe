package dev.waybill.protocol;

/**
 * The adjacent partitions {@code [start, end)} around a task that its worker is expected to run. It
 * affects only how much the worker fetches at once.
 */
public record FetchRange(int start, int end) {
  public static final FetchRange EMPTY = new FetchRange(0, 0);

  public static FetchRange ofTask(TaskInput task) {
    return new FetchRange(task.partitionStart(), task.partitionEnd());
  }
}
