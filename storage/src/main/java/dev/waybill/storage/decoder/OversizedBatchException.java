package dev.waybill.storage.decoder;

import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.error.WaybillException;

/** The strings of one batch are far longer than the mean of their row group. */
public final class OversizedBatchException extends WaybillException {
  private static final long serialVersionUID = 1;

  OversizedBatchException(long maxStringBytes) {
    super(ErrorCode.LIMIT_EXCEEDED, "The strings of one batch exceed " + maxStringBytes + " bytes");
  }
}
