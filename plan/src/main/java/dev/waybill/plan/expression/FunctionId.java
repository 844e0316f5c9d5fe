package dev.waybill.plan.expression;

/**
 * Identifies the implementation of a scalar function. {@code name} is unique within {@code
 * library}, so two dialects can each have a function of one name.
 */
public record FunctionId(String library, String name) {
  /** The library of the default dialect. */
  public static final String BUILTIN_LIBRARY = "builtin";

  public static final String SPARK_LIBRARY = "spark";

  /** The functions that only the optimizer generates, and SQL cannot call. */
  public static final String PLANNER_LIBRARY = "planner";

  public static FunctionId ofBuiltin(String name) {
    return new FunctionId(BUILTIN_LIBRARY, name);
  }
}
