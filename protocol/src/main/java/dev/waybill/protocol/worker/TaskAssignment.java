package dev.waybill.protocol.worker;

import dev.waybill.protocol.AttemptId;
import dev.waybill.protocol.FetchRange;
import dev.waybill.protocol.TaskInput;
import java.util.function.Consumer;

/** One attempt to run. {@code outcomeListener} is thread-safe, and optional after cancellation. */
public record TaskAssignment(
    AttemptId id, TaskInput input, FetchRange fetchRange, Consumer<TaskOutcome> outcomeListener) {
  public TaskAssignment(AttemptId id, TaskInput input, Consumer<TaskOutcome> outcomeListener) {
    this(id, input, FetchRange.ofTask(input), outcomeListener);
  }
}
