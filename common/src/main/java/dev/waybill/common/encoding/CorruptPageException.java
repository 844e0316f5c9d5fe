package dev.waybill.common.encoding;

import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.error.WaybillException;

/** Encoded data that fails its checksum or is malformed. The catcher adds where it came from. */
public final class CorruptPageException extends WaybillException {
  private static final long serialVersionUID = 1;

  public CorruptPageException(String message) {
    super(ErrorCode.IO_ERROR, message);
  }

  public CorruptPageException(String message, Throwable cause) {
    super(ErrorCode.IO_ERROR, message, cause);
  }
}
