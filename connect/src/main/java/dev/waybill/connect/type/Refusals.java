package dev.waybill.connect.type;

import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.error.WaybillException;

/** The errors of a request that cannot run. */
public final class Refusals {
  private Refusals() {}

  public static WaybillException createUnsupported(String feature) {
    return new WaybillException(ErrorCode.UNSUPPORTED_FEATURE, feature + " is not supported");
  }

  /** {@code errorClass} is Spark's name of the condition, which programs test. */
  public static WaybillException createInvalid(String errorClass, String message) {
    return new WaybillException(ErrorCode.INVALID_QUERY, "[%s] %s".formatted(errorClass, message));
  }
}
