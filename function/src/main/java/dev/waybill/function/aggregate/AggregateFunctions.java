package dev.waybill.function.aggregate;

import dev.waybill.common.type.Type;
import dev.waybill.function.aggregate.AggregateFunction.Trait;
import java.util.List;
import java.util.Set;

/**
 * The registry of aggregate functions. Names are in lower case, and {@code count(*)} is {@code
 * count} without arguments.
 *
 * <p>An ordered-set call passes its WITHIN GROUP column first: {@code percentile_cont(f) WITHIN
 * GROUP (ORDER BY x)} is {@code percentile_cont(x, f)}, and DESC negates the DOUBLE {@code f}.
 */
public final class AggregateFunctions {
  private AggregateFunctions() {}

  /** Returns the reference entries of the functions that users can call. */
  public static List<FunctionDescription> listDescriptions() {
    return List.of(
        new FunctionDescription(List.of("count"), "[x]", "Number of rows"),
        new FunctionDescription(List.of("sum"), "x", "Sum"),
        new FunctionDescription(List.of("avg"), "x", "Mean"),
        new FunctionDescription(List.of("min"), "x", "Minimum"),
        new FunctionDescription(List.of("max"), "x", "Maximum"));
  }

  public static boolean isAggregate(String name) {
    return name.equals("single_value")
        || listDescriptions().stream().anyMatch(entry -> entry.names().contains(name));
  }

  /** Returns the overload for {@code argumentTypes}, or throws an INVALID_QUERY error. */
  public static AggregateFunction resolve(String name, List<Type> argumentTypes) {
    Type resultType =
        switch (name) {
          case "count" -> Type.BIGINT;
          case "avg" -> Type.DOUBLE;
          case "sum" ->
              argumentTypes.getFirst().isFloatingPoint()
                  ? Type.DOUBLE
                  : Type.ofDecimal(38, argumentTypes.getFirst().scale());
          default -> argumentTypes.getFirst();
        };
    return new AggregateFunction(
        name,
        argumentTypes,
        resultType,
        List.of(resultType),
        name.equals("count") ? Set.of(Trait.ZERO_ON_EMPTY_INPUT) : Set.of());
  }
}
