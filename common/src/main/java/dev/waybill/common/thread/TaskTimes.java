package dev.waybill.common.thread;

import java.util.List;

/**
 * The times of one attempt. Each list is empty, or indexed by the ordinal of a {@link TaskState}.
 *
 * @param threadMicros these sum to the attempt's running time
 * @param slotMicros the part of those times that counts against the worker's slots
 */
public record TaskTimes(List<Long> threadMicros, List<Long> slotMicros) {
  public static final TaskTimes NONE = new TaskTimes(List.of(), List.of());
}
