package dev.waybill.plan.expression;

/**
 * A resolved scalar function, with the properties that hold for all its calls.
 *
 * <p>The binder translates a name into a handle. The optimizer and the operators compare handles
 * and read their properties, so they do not depend on the names or the aliases of a SQL dialect. A
 * function that they recognize or generate is a {@link ComparisonOperator} or a {@link
 * CoreFunction}; any other is a {@link LibraryFunction}. The argument types of the {@link Call}
 * select the overload.
 */
public sealed interface FunctionHandle
    permits ComparisonOperator, CoreFunction, LibraryFunction, Closure, PythonFunction {
  /** Returns the key of the implementation, which no SQL name or alias affects. */
  FunctionId id();

  /** Returns the text for plans and error messages. */
  String displayName();

  /** Returns whether the result is NULL whenever an argument is NULL. */
  boolean propagatesNull();

  /** Returns whether any call can fail. Types and constant arguments can rule that out. */
  boolean canFail();
}
