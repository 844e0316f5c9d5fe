package dev.waybill.function.kernel;

import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.error.WaybillException;
import dev.waybill.common.vector.Vector;
import dev.waybill.function.cast.ValueFormatter;
import dev.waybill.plan.expression.Call;
import java.util.ArrayList;
import java.util.List;

/** Creates errors that name a function and the argument values of the failing row. */
final class CallErrors {
  private CallErrors() {}

  static WaybillException createOverflowError(Call call, Vector[] arguments, int row) {
    return new WaybillException(
        ErrorCode.NUMERIC_OVERFLOW,
        "Overflow: %s is out of range for %s"
            .formatted(formatCall(call, arguments, row), call.type()));
  }

  static WaybillException createArgumentError(
      Call call, Vector[] arguments, int row, String reason) {
    return new WaybillException(
        ErrorCode.INVALID_ARGUMENT,
        "Invalid argument in %s: %s".formatted(formatCall(call, arguments, row), reason));
  }

  private static String formatCall(Call call, Vector[] arguments, int row) {
    List<String> values = new ArrayList<>();
    for (int index = 0; index < arguments.length; index++) {
      values.add(
          ValueFormatter.describeValue(call.arguments().get(index).type(), arguments[index], row));
    }
    return values.size() == 2 && !Character.isLetter(call.name().charAt(0))
        ? String.join(" " + call.name() + " ", values)
        : call.name() + "(" + String.join(", ", values) + ")";
  }
}
