package dev.waybill.common.error;

import java.io.IOException;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A failure whose message is complete enough to show to a user without a stack trace. */
public class WaybillException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final ErrorCode code;

  public WaybillException(ErrorCode code, String message) {
    this(code, message, null);
  }

  public WaybillException(ErrorCode code, String message, @Nullable Throwable cause) {
    super(message, cause);
    this.code = code;
  }

  /** Returns the first WaybillException among the causes of {@code failure}, or wraps it in one. */
  public static WaybillException from(Throwable failure) {
    ErrorCode code = ErrorCode.INTERNAL_ERROR;
    Throwable reported = failure;
    for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
      if (cause instanceof WaybillException exception) {
        return exception;
      }
      if (cause instanceof IOException || cause instanceof OutOfMemoryError) {
        code = cause instanceof IOException ? ErrorCode.IO_ERROR : ErrorCode.OUT_OF_MEMORY;
        reported = cause;
      }
    }
    return new WaybillException(code, reported.toString(), failure);
  }

  /**
   * Returns DISK_FULL or IO_ERROR, with the reason for {@code cause} appended to {@code message}.
   */
  public static WaybillException fromIoFailure(String message, IOException cause) {
    String reason = cause.toString();
    boolean isDiskFull = reason.contains("No space left") || reason.contains("quota exceeded");
    return new WaybillException(
        isDiskFull ? ErrorCode.DISK_FULL : ErrorCode.IO_ERROR, message + ": " + reason, cause);
  }

  public ErrorCode getCode() {
    return code;
  }

  @Override
  public String getMessage() {
    return Objects.requireNonNull(super.getMessage());
  }
}
