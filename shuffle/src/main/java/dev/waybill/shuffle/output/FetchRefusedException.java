package dev.waybill.shuffle.output;

import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.error.WaybillException;

/** A source answered a fetch request with a status other than OK. */
public final class FetchRefusedException extends WaybillException {
  private static final long serialVersionUID = 1;

  private final FetchStatus status;

  public FetchRefusedException(FetchStatus status, String message) {
    super(ErrorCode.FETCH_FAILED, message);
    this.status = status;
  }

  public FetchStatus getStatus() {
    return status;
  }
}
