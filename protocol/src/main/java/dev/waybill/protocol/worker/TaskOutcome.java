package dev.waybill.protocol.worker;

import com.google.protobuf.ByteString;
import dev.waybill.common.error.WaybillException;
import dev.waybill.common.thread.TaskTimes;
import dev.waybill.metadata.StageId;
import java.util.List;

/** How an attempt ended. */
public sealed interface TaskOutcome {
  /**
   * The shuffle output can be fetched, or the result file is durable.
   *
   * @param outputBytes the encoded shuffle bytes, or the exact size of the result file
   * @param elapsedNanos the running time, without the time in the queue
   * @param hasResultFile false for a shuffle, and for a result task that wrote no file. Task 0 of a
   *     result stage always writes a file, so that an empty result has a schema
   * @param outputSummary an encoded {@code OutputSummary}
   * @param operatorCounters those of an {@code OperatorProfile}, or empty
   */
  record Succeeded(
      long outputRowCount,
      long outputBytes,
      long shuffleReadBytes,
      long spilledBytes,
      long scannedBytes,
      long downloadedBytes,
      long elapsedNanos,
      long cpuNanos,
      boolean hasResultFile,
      ByteString outputSummary,
      List<Long> operatorCounters,
      TaskTimes times)
      implements TaskOutcome {}

  /**
   * An input could not be read from {@code sourceWorkerId}, which may be this worker.
   *
   * @param isOutputLost true if the source is another incarnation or has missing or persistently
   *     corrupt outputs; false if it is unreachable
   */
  record FetchFailed(StageId shuffleId, int sourceWorkerId, boolean isOutputLost, String message)
      implements TaskOutcome {}

  /** The worker ended the attempt to give its thread to another query. */
  record Preempted() implements TaskOutcome {}

  /** Any other failure. The coordinator decides from the error code whether to retry. */
  record Failed(WaybillException error) implements TaskOutcome {}
}
