package dev.waybill.coordinator.scheduler.stage;

import com.google.protobuf.ByteString;
import dev.waybill.coordinator.record.SealRecord;
import dev.waybill.coordinator.record.StageSummary;
import dev.waybill.plan.stage.StageStatistics;
import dev.waybill.protocol.message.TaskReport;
import java.util.BitSet;
import java.util.OptionalDouble;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** The statistics of a stage. Output totals count the first accepted attempt of each task. */
public final class StageCounters {
  /** Fewer tasks give no typical cost, and the cost of a shorter task is mostly fixed. */
  private static final int MIN_COMPARED_TASK_COUNT = 4;

  private static final long MIN_COMPARED_CPU_NANOS = 1_000_000;

  /** The network, the collector and the kernel add half to the time of the task threads. */
  private static final double COST_PER_TASK_CPU = 1.5;

  private final StageSummary.Builder totals;
  private final BitSet countedTasks = new BitSet();
  private long taskNanos;
  private long latencySumMillis;
  private int latencyCount;
  private long cpuNanos;
  private int measuredTaskCount;
  private long inputBytes;
  private double idleSlotMillis;

  /** Null before the first success and after the last. */
  private @Nullable StageTailRecorder tail;

  StageCounters(int taskCount, long startTimeMillis) {
    totals = StageSummary.newBuilder().setTaskCount(taskCount).setStartTimeMillis(startTimeMillis);
  }

  /** Continues from the logged summary. */
  void restoreTotals(SealRecord record) {
    StageSummary summary = record.getSummary();
    totals
        .setStartTimeMillis(summary.getStartTimeMillis())
        .setElapsedMillis(summary.getElapsedMillis())
        .setOutputRowCount(summary.getOutputRowCount())
        .setOutputBytes(summary.getOutputBytes())
        .setTail(summary.getTail());
    idleSlotMillis = (double) summary.getTail().getIdleSlotMillis();
    taskNanos = record.getTaskNanos();
    if (record.hasCheckpoint()) {
      countedTasks.or(BitSet.valueOf(record.getCheckpoint().getCountedTasks().toByteArray()));
      totals.setCompletedTaskCount(countedTasks.cardinality());
    } else {
      completeTasks(summary.getTaskCount());
    }
  }

  ByteString encodeCountedTasks() {
    return ByteString.copyFrom(countedTasks.toByteArray());
  }

  /** Ends the stage with the first {@code taskCount} tasks. */
  void completeTasks(int taskCount) {
    totals.setTaskCount(taskCount).setCompletedTaskCount(taskCount);
    countedTasks.set(0, taskCount);
  }

  public static long getInputBytes(TaskReport.Success counters) {
    return counters.getShuffleReadBytes() + counters.getScannedBytes();
  }

  /** Returns whether this is the first success of the task of {@code attempt}. */
  boolean recordSuccess(
      Attempt attempt, TaskReport.Success success, long latencyMillis, long wallClockMillis) {
    int taskIndex = attempt.getTaskIndex();
    latencySumMillis += latencyMillis;
    latencyCount++;
    if (countedTasks.get(taskIndex)) {
      return false;
    }
    countedTasks.set(taskIndex);
    taskNanos += success.getElapsedNanos();
    totals
        .setCompletedTaskCount(totals.getCompletedTaskCount() + 1)
        .setElapsedMillis(computeElapsedMillis(wallClockMillis))
        .setOutputRowCount(totals.getOutputRowCount() + success.getOutputRowCount())
        .setOutputBytes(totals.getOutputBytes() + success.getOutputBytes());
    cpuNanos += success.getCpuNanos();
    measuredTaskCount++;
    inputBytes += getInputBytes(success);
    if (tail == null) {
      tail = new StageTailRecorder();
    }
    tail.addTask(attempt, success, totals.getElapsedMillis());
    if (totals.getCompletedTaskCount() == totals.getTaskCount()) {
      totals.setTail(tail.createTail());
      tail = null;
    }
    return true;
  }

  /** Returns the CPU time per input byte of {@code success}, relative to that of the stage. */
  public OptionalDouble findRelativeCost(TaskReport.Success success) {
    return totals.getCompletedTaskCount() < MIN_COMPARED_TASK_COUNT
            || success.getCpuNanos() < MIN_COMPARED_CPU_NANOS
            || getInputBytes(success) == 0
            || inputBytes == 0
            || cpuNanos == 0
        ? OptionalDouble.empty()
        : OptionalDouble.of(
            (double) success.getCpuNanos() / getInputBytes(success) * inputBytes / cpuNanos);
  }

  /** Records that slots were idle while they waited for this stage. */
  public void addIdleSlotMillis(double millis) {
    idleSlotMillis += millis;
  }

  /** Returns the size of all outputs if the remaining tasks equal the completed ones. */
  public OptionalDouble extrapolateOutputBytes() {
    return totals.getCompletedTaskCount() == 0
        ? OptionalDouble.empty()
        : OptionalDouble.of(
            (double) totals.getOutputBytes()
                * totals.getTaskCount()
                / totals.getCompletedTaskCount());
  }

  public StageStatistics getStatistics() {
    return new StageStatistics(totals.getOutputRowCount(), totals.getOutputBytes());
  }

  /** Returns the task time of computing every output once. */
  public long getTaskNanos() {
    return taskNanos;
  }

  public OptionalLong getMeanTaskNanos() {
    int count = totals.getCompletedTaskCount();
    return count == 0 ? OptionalLong.empty() : OptionalLong.of(Math.max(1, taskNanos / count));
  }

  /**
   * Returns the mean processor time of a task and of the threads that work for it, or 0 before the
   * first success. A task's running time also has its waits, during which other tasks use the core.
   */
  public double estimateTaskCostNanos() {
    double elapsedNanos = (double) getMeanTaskNanos().orElse(0);
    return cpuNanos == 0
        ? elapsedNanos
        : Math.min(elapsedNanos, COST_PER_TASK_CPU * (double) cpuNanos / measuredTaskCount);
  }

  /** Returns the mean time from launch to report, once half of the tasks have completed. */
  public OptionalLong getMeanLatencyMillis() {
    return latencyCount > 0 && 2 * totals.getCompletedTaskCount() >= totals.getTaskCount()
        ? OptionalLong.of(latencySumMillis / latencyCount)
        : OptionalLong.empty();
  }

  /** Returns the fields of a summary that are equal for all consumers. */
  StageSummary createSummary(long wallClockMillis) {
    if (totals.getCompletedTaskCount() < totals.getTaskCount()) {
      totals.setElapsedMillis(computeElapsedMillis(wallClockMillis));
    }
    if (tail != null) {
      totals.setTail(tail.createTail());
    }
    totals.getTailBuilder().setIdleSlotMillis(Math.round(idleSlotMillis));
    return totals.build();
  }

  private long computeElapsedMillis(long wallClockMillis) {
    return Math.max(0, wallClockMillis - totals.getStartTimeMillis());
  }
}
