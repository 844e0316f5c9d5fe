package dev.waybill.function;

import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.error.WaybillException;
import dev.waybill.common.type.TypeKind;
import dev.waybill.function.cast.Casts;
import dev.waybill.function.scalar.FunctionCatalog;
import dev.waybill.function.scalar.ScalarFunction;
import dev.waybill.plan.expression.Call;
import dev.waybill.plan.expression.Column;
import dev.waybill.plan.expression.Expression;
import dev.waybill.plan.expression.Literal;
import dev.waybill.plan.expression.SpecialForm;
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
  private static final Set<String> VOLATILE_FUNCTIONS =
      Set.of(
          "random",
          "rand",
          "setseed",
          "uuid",
          "uuidv4",
          "uuidv7",
          "gen_random_uuid",
          "nextval",
          "currval",
          "clock_timestamp",
          "timeofday");

  private FunctionRegistry() {}

  /** Returns whether {@link #resolveCall} knows the lower-case {@code name}. */
  public static boolean isFunction(String name) {
    return VOLATILE_FUNCTIONS.contains(name) || FunctionCatalog.findFunction(name) != null;
  }

  /** Returns the name of every supported function. */
  public static Set<String> listNames() {
    return FunctionCatalog.listNames();
  }

  /** Selects an overload and inserts implicit casts. The result need not be a {@link Call}. */
  public static Expression resolveCall(String name, List<Expression> arguments) {
    if (VOLATILE_FUNCTIONS.contains(name)) {
      throw new WaybillException(
          ErrorCode.UNSUPPORTED_FEATURE,
          "Volatile function %s() is not supported, because a retried task must return the same rows; derive the value from a key with hash() or md5()"
              .formatted(name));
    }
    ScalarFunction function = FunctionCatalog.findFunction(name);
    if (function == null) {
      throw new WaybillException(ErrorCode.INVALID_QUERY, "Unknown function " + name);
    }
    return function.resolveCall(arguments);
  }

  public static Expression resolveCall(String name, Expression... arguments) {
    return resolveCall(name, List.of(arguments));
  }

  /** Returns whether {@code call} is NULL whenever any of its arguments is NULL. */
  public static boolean propagatesNull(Call call) {
    return FunctionCatalog.getFunction(call).propagatesNull();
  }

  /**
   * Returns whether {@code expression} or a subexpression can raise an error for some input. Dates
   * beyond the year 294246, which no timestamp represents, are disregarded.
   */
  public static boolean canFail(Expression expression) {
    boolean canRootFail =
        switch (expression) {
          case Call call -> FunctionCatalog.getFunction(call).canFail(call);
          case SpecialForm form ->
              form.form() == SpecialForm.Form.CAST
                  && (form.arguments().getFirst().type().kind() != TypeKind.DATE
                      || form.type().kind() == TypeKind.TIMESTAMP_NS)
                  && Casts.canFail(form.arguments().getFirst().type(), form.type());
          case Column _, Literal _ -> false;
        };
    return canRootFail || expression.arguments().stream().anyMatch(FunctionRegistry::canFail);
  }
}
