package dev.waybill.cli.support;

import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.error.WaybillException;

/** An invalid invocation, which ends the command with exit status 2. */
public final class UsageException extends WaybillException {
  private static final long serialVersionUID = 1;

  public UsageException(String message) {
    super(ErrorCode.INVALID_ARGUMENT, message);
  }
}
