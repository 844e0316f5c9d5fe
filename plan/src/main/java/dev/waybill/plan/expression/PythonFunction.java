package dev.waybill.plan.expression;

import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.error.WaybillException;

/**
 * A user's Python function. Only a {@code PythonCall} node evaluates it, into which the optimizer
 * first moves each call.
 *
 * @param definitionKey the key in the store of its code and calling convention
 * @param isRowWise whether it returns one value per input row, rather than any number of values
 */
public record PythonFunction(String definitionKey, String displayName, boolean isRowWise)
    implements FunctionHandle {
  /** Returns whether {@code expression} contains a call of a Python function. */
  public static boolean isCalledBy(Expression expression) {
    return (expression instanceof Call call && call.function() instanceof PythonFunction)
        || expression.arguments().stream().anyMatch(PythonFunction::isCalledBy);
  }

  @Override
  public FunctionId id() {
    return new FunctionId("python", definitionKey);
  }

  @Override
  public boolean propagatesNull() {
    return false;
  }

  @Override
  public boolean canFail() {
    return true;
  }

  /** Returns the text that names the function in an error message. */
  public String describeFunction() {
    return "Python function " + displayName;
  }

  /** Returns the error for a call that is part of {@code construct}. */
  public WaybillException createRefusal(String construct) {
    return new WaybillException(
        ErrorCode.UNSUPPORTED_FEATURE,
        "The %s is not supported in %s".formatted(describeFunction(), construct));
  }
}
