package dev.waybill.shuffle;

import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.error.WaybillException;
import dev.waybill.metadata.StageId;
import dev.waybill.metadata.WorkerEntry;
import dev.waybill.shuffle.output.FetchRefusedException;
import dev.waybill.shuffle.output.FetchStatus;
import java.io.UncheckedIOException;
import java.net.SocketTimeoutException;

/** The outputs of one source worker could not be read. The reading task must restart. */
public final class FetchFailedException extends WaybillException {
  private static final long serialVersionUID = 1;

  private final StageId shuffleId;
  private final int sourceWorkerId;
  private final boolean isOutputLost;

  public FetchFailedException(
      StageId shuffleId, WorkerEntry source, boolean isOutputLost, Throwable cause) {
    super(
        ErrorCode.FETCH_FAILED,
        "Cannot read shuffle %s from %s: %s"
            .formatted(shuffleId, describeSource(source), cause.getMessage()),
        cause);
    this.shuffleId = shuffleId;
    this.sourceWorkerId = source.workerId();
    this.isOutputLost = isOutputLost;
  }

  public StageId getShuffleId() {
    return shuffleId;
  }

  public int getSourceWorkerId() {
    return sourceWorkerId;
  }

  /** Returns true if the outputs must be recomputed, and false if the source was unreachable. */
  public boolean isOutputLost() {
    return isOutputLost;
  }

  /**
   * Returns whether the source refused connections or is another incarnation, so that the leader
   * will probably remove it. A silent source has already been awaited.
   */
  boolean mayHaveEnded() {
    return switch (getCause()) {
      case FetchRefusedException refusal -> refusal.getStatus() == FetchStatus.INCARNATION_MISMATCH;
      case UncheckedIOException failure ->
          !isOutputLost && !(failure.getCause() instanceof SocketTimeoutException);
      case null, default -> false;
    };
  }

  private static String describeSource(WorkerEntry source) {
    return source.isStoreHolder()
        ? "the uploads of worker " + -source.workerId()
        : "worker %d at %s:%d".formatted(source.workerId(), source.host(), source.shufflePort());
  }
}
