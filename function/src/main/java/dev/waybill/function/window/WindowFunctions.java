package dev.waybill.function.window;

import dev.waybill.common.type.Type;
import dev.waybill.function.aggregate.AggregateFunction;
import dev.waybill.function.aggregate.AggregateFunctions;
import dev.waybill.function.aggregate.FunctionDescription;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** The registry of window functions. Names are in lower case. */
public final class WindowFunctions {
  private static final Map<String, WindowFunctionKind> KINDS =
      Arrays.stream(WindowFunctionKind.values())
          .collect(
              Collectors.toUnmodifiableMap(kind -> kind.getDescription().getName(), kind -> kind));

  /** The aggregates that are equivalent to a window function when they have an OVER clause. */
  private static final Map<String, WindowFunctionKind> AGGREGATE_EQUIVALENTS =
      Map.of(
          "first",
          WindowFunctionKind.FIRST_VALUE,
          "arbitrary",
          WindowFunctionKind.FIRST_VALUE,
          "last",
          WindowFunctionKind.LAST_VALUE);

  private WindowFunctions() {}

  /** Returns the reference entries of the functions that require an OVER clause. */
  public static List<FunctionDescription> listDescriptions() {
    return Arrays.stream(WindowFunctionKind.values())
        .map(WindowFunctionKind::getDescription)
        .toList();
  }

  /** Returns whether {@code name} is a function that requires an OVER clause. */
  public static boolean isWindowFunction(String name) {
    return KINDS.containsKey(name);
  }

  /** Resolves a window or aggregate function, or throws an INVALID_QUERY error. */
  public static WindowFunction resolve(String name, List<Type> argumentTypes) {
    WindowFunctionKind kind =
        isWindowFunction(name) ? KINDS.get(name) : AGGREGATE_EQUIVALENTS.get(name);
    if (kind == null) {
      AggregateFunction aggregate = AggregateFunctions.resolve(name, argumentTypes);
      return new WindowFunction(
          aggregate.name(), null, aggregate.argumentTypes(), aggregate.resultType());
    }
    if (!acceptsArguments(kind, argumentTypes)) {
      throw kind.getDescription().createMismatchError(name, argumentTypes);
    }
    Type resultType =
        switch (kind) {
          case ROW_NUMBER, RANK, DENSE_RANK, NTILE -> Type.BIGINT;
          case PERCENT_RANK, CUME_DIST -> Type.DOUBLE;
          case LAG, LEAD, FIRST_VALUE, LAST_VALUE, NTH_VALUE -> argumentTypes.getFirst();
        };
    // Every parameter list is a prefix of (value, offset, default).
    List<Type> parameterTypes =
        List.of(resultType, Type.BIGINT, resultType).subList(0, argumentTypes.size());
    return new WindowFunction(kind.getDescription().getName(), kind, parameterTypes, resultType);
  }

  private static boolean acceptsArguments(WindowFunctionKind kind, List<Type> types) {
    if (!kind.getDescription().acceptsArgumentCount(types.size())) {
      return false;
    }
    int numberIndex = kind == WindowFunctionKind.NTILE ? 0 : 1;
    return types.size() <= numberIndex || types.get(numberIndex).isNumeric();
  }
}
