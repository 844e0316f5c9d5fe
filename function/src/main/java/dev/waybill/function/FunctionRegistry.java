package dev.waybill.function;

import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.error.WaybillException;
import dev.waybill.common.type.Type;
import dev.waybill.common.type.TypeKind;
import dev.waybill.function.cast.Casts;
import dev.waybill.plan.expression.Call;
import dev.waybill.plan.expression.Closure;
import dev.waybill.plan.expression.Column;
import dev.waybill.plan.expression.Expression;
import dev.waybill.plan.expression.Expressions;
import dev.waybill.plan.expression.FunctionHandle;
import dev.waybill.plan.expression.FunctionId;
import dev.waybill.plan.expression.Literal;
import dev.waybill.plan.expression.PythonFunction;
import dev.waybill.plan.expression.SpecialForm;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.ServiceLoader;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;

/**
 * Resolves calls of scalar functions and operators.
 *
 * <p>A {@link Literal} argument is untyped, as in SQL text: {@link TypeCoercion#UNTYPED_NULL} and a
 * VARCHAR literal convert to any type, and an INTEGER or BIGINT literal to any integer type that
 * holds its value. To give a literal a fixed type, wrap it with {@link SpecialForms#createCast}.
 */
public final class FunctionRegistry {
  private static final Set<String> VOLATILE_FUNCTIONS =
      Set.of("rand", "setseed", "uuidv7", "nextval", "currval", "clock_timestamp", "timeofday");

  private static final Map<String, FunctionLibrary> LIBRARIES =
      ServiceLoader.load(FunctionLibrary.class, FunctionLibrary.class.getClassLoader()).stream()
          .map(ServiceLoader.Provider::get)
          .collect(Collectors.toUnmodifiableMap(FunctionLibrary::getName, library -> library));
  private static final FunctionLibrary BUILTINS = getLibrary(FunctionId.BUILTIN_LIBRARY);
  private static final Map<FunctionHandle, ScalarFunction> FUNCTIONS_BY_HANDLE =
      new ConcurrentHashMap<>();

  private FunctionRegistry() {}

  public static FunctionLibrary getLibrary(String name) {
    return Objects.requireNonNull(LIBRARIES.get(name), name);
  }

  /** Returns the implementation of {@code handle}. */
  public static ScalarFunction getFunction(FunctionHandle handle) {
    ScalarFunction function = FUNCTIONS_BY_HANDLE.get(handle);
    if (function == null) {
      if (handle instanceof PythonFunction python) {
        throw python.createRefusal("a lambda, a constant or this clause");
      }
      function = getLibrary(handle.id().library()).findImplementation(handle.id());
      if (function == null) {
        throw new IllegalArgumentException("Unregistered function: " + handle.id());
      }
      FUNCTIONS_BY_HANDLE.put(handle, function);
    }
    return function;
  }

  /** Returns whether {@link #resolveCall} knows the lower-case {@code name}. */
  public static boolean isFunction(String name) {
    return VOLATILE_FUNCTIONS.contains(name) || BUILTINS.findFunction(name) != null;
  }

  /** Returns the name of every supported function. */
  public static Set<String> listNames() {
    return BUILTINS.listNames();
  }

  /** Selects an overload and inserts implicit casts. The result need not be a {@link Call}. */
  public static Expression resolveCall(String name, List<Expression> arguments) {
    if (VOLATILE_FUNCTIONS.contains(name)) {
      throw new WaybillException(
          ErrorCode.UNSUPPORTED_FEATURE,
          "Volatile function %s() is not supported, because a retried task must return the same rows; derive the value from a key with hash() or md5()"
              .formatted(name));
    }
    ScalarFunction function = BUILTINS.findFunction(name);
    if (function == null) {
      throw new WaybillException(ErrorCode.INVALID_QUERY, "Unknown function " + name);
    }
    return function.resolveCall(arguments);
  }

  public static Expression resolveCall(String name, Expression... arguments) {
    return resolveCall(name, List.of(arguments));
  }

  /** Like {@link #resolveCall(String, List)}, for a call that the optimizer generates. */
  public static Expression resolveCall(FunctionHandle function, List<Expression> arguments) {
    return getFunction(function).resolveCall(arguments);
  }

  public static Expression resolveCall(FunctionHandle function, Expression... arguments) {
    return resolveCall(function, List.of(arguments));
  }

  /**
   * Returns whether {@code expression} or a subexpression can raise an error for some input.
   * Resource limits, and dates more than 100,000 years from today, are disregarded; the optimizer
   * marks the calculations on such dates.
   */
  public static boolean canFail(Expression expression) {
    if (Expressions.isForm(expression, SpecialForm.Form.IN_RANGE)) {
      return expression.arguments().getFirst().arguments().stream()
          .anyMatch(FunctionRegistry::canFail);
    }
    for (Expression argument : expression.arguments()) {
      if (canFail(argument)) {
        return !Expressions.isForm(expression, SpecialForm.Form.PREFILTER);
      }
    }
    return switch (expression) {
      case Call call when call.function() instanceof Closure closure -> closure.canFail();
      case Call call when call.function() instanceof PythonFunction _ -> true;
      case Call call -> call.function().canFail() && getFunction(call.function()).canFail(call);
      case SpecialForm cast when cast.form() == SpecialForm.Form.CAST ->
          canCastFail(cast.arguments().getFirst().type(), cast.type());
      case SpecialForm _, Column _, Literal _ -> false;
    };
  }

  private static boolean canCastFail(Type source, Type target) {
    return (source.kind() != TypeKind.DATE || target.kind() == TypeKind.TIMESTAMP_NS)
        && Casts.canFail(source, target);
  }
}
