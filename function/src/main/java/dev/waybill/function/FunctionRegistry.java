package dev.waybill.function;

import dev.waybill.plan.expression.Call;
import dev.waybill.plan.expression.Expression;
import java.util.List;
import java.util.Set;

/**
 * Resolves calls of scalar functions and operators.
 *
 * <p>A {@link Literal} argument is untyped, as in SQL text: {@link TypeCoercion#UNTYPED_NULL} and a
 * VARCHAR literal convert to any type, and an INTEGER or BIGINT literal to any integer type that
 * holds its value. To give a literal a fixed type, wrap it with {@link SpecialForms#createCast}.
 */
public final class FunctionRegistry {
  private FunctionRegistry() {}

  /** Returns whether {@link #resolveCall} knows the lower-case {@code name}. */
  public static boolean isFunction(String name) {
    throw new UnsupportedOperationException();
  }

  /** Returns every name that {@link #resolveCall} knows. */
  public static Set<String> listNames() {
    throw new UnsupportedOperationException();
  }

  /** Selects an overload and inserts implicit casts. The result need not be a {@link Call}. */
  public static Expression resolveCall(String name, List<Expression> arguments) {
    throw new UnsupportedOperationException();
  }

  public static Expression resolveCall(String name, Expression... arguments) {
    return resolveCall(name, List.of(arguments));
  }

  /** Returns whether {@code call} is NULL whenever any of its arguments is NULL. */
  public static boolean propagatesNull(Call call) {
    throw new UnsupportedOperationException();
  }

  /** Returns whether {@code expression} or a subexpression can raise an error for some input. */
  public static boolean canFail(Expression expression) {
    throw new UnsupportedOperationException();
  }
}
