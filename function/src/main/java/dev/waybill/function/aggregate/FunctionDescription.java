package dev.waybill.function.aggregate;

import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.error.WaybillException;
import dev.waybill.common.type.Type;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * The reference entry of an aggregate or window function.
 *
 * @param names the canonical name, then its aliases
 * @param parameters the parameter list without parentheses, such as {@code x [, separator]}
 */
public record FunctionDescription(List<String> names, String parameters, String description) {
  private static final Pattern PARAMETER_NAME = Pattern.compile("\\w+");

  public String getName() {
    return names.getFirst();
  }

  /** Returns whether {@code parameters} permits {@code argumentCount} arguments. */
  public boolean acceptsArgumentCount(int argumentCount) {
    int optionalStart = parameters.indexOf('[');
    String required = optionalStart < 0 ? parameters : parameters.substring(0, optionalStart);
    return argumentCount >= countNames(required) && argumentCount <= countNames(parameters);
  }

  /** Returns the error for a call whose {@code argumentTypes} match no overload. */
  public WaybillException createMismatchError(String calledName, List<Type> argumentTypes) {
    String types = argumentTypes.stream().map(Type::toString).collect(Collectors.joining(", "));
    return new WaybillException(
        ErrorCode.INVALID_QUERY,
        "Function %s(%s) does not accept the argument types (%s)"
            .formatted(calledName, parameters, types));
  }

  private static long countNames(String parameterList) {
    return PARAMETER_NAME.matcher(parameterList).results().count();
  }
}
