package dev.waybill.function.spark;

import static dev.waybill.function.TypeCoercion.isUntyped;

import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.error.WaybillException;
import dev.waybill.common.setting.DialectOptions;
import dev.waybill.common.type.Type;
import dev.waybill.function.ConstantFolder;
import dev.waybill.function.NanosecondRange;
import dev.waybill.function.NumericParameters;
import dev.waybill.function.SpecialForms;
import dev.waybill.function.dialect.Dialect;
import dev.waybill.function.dialect.FieldMatching;
import dev.waybill.function.spark.library.SparkIdentifiers;
import dev.waybill.function.spark.library.SparkScalarLibrary;
import dev.waybill.plan.expression.Expression;
import dev.waybill.plan.expression.Literal;
import java.util.List;
import java.util.Set;

/** Spark's coercion rules and functions. */
public record SparkDialect(DialectOptions options) implements Dialect {
  private static final CallTable CALLS =
      new CallTable(
          List.of(
              ComparisonCalls::defineCalls,
              ConditionalCalls::defineCalls,
              ArithmeticCalls::defineCalls,
              SparkCasts::defineCalls,
              RoundingCalls::defineCalls,
              TemporalArithmetic::defineCalls,
              MathCalls::defineCalls,
              BitwiseCalls::defineCalls));

  /** Returns the operators and the conditional, conversion and mathematical functions. */
  public static Set<String> listCoreNames() {
    return CALLS.listNames();
  }

  @Override
  public boolean isFunction(String name) {
    return CALLS.listNames().contains(name) || SparkScalarLibrary.isFunction(name);
  }

  @Override
  public Expression resolveCall(String name, List<Expression> arguments) {
    try {
      return bindCall(name, arguments);
    } catch (WaybillException e) {
      // A function that accepts no string in some position may accept a numeric parameter as a
      // number.
      List<Expression> numbers = NumericParameters.convertToNumbers(arguments);
      if (e.getCode() != ErrorCode.INVALID_QUERY || numbers.equals(arguments)) {
        throw e;
      }
      return bindCall(name, numbers);
    }
  }

  private Expression bindCall(String name, List<Expression> arguments) {
    if (CALLS.listNames().contains(name)) {
      return CALLS.bindCall(new SparkCall(this, name, arguments));
    } else if (SparkScalarLibrary.isFunction(name)) {
      return SparkScalarLibrary.bindCall(this, name, arguments);
    }
    throw new WaybillException(
        ErrorCode.UNSUPPORTED_FEATURE, "The function %s is not supported".formatted(name));
  }

  @Override
  public Expression createCast(Expression value, Type type) {
    return new SparkCasts(getZone(), getMode()).createExplicitCast(value, type);
  }

  @Override
  public Expression createTryCast(Expression value, Type type) {
    return new SparkCasts(getZone(), ErrorMode.TRY).createExplicitCast(value, type);
  }

  @Override
  public Expression coerce(Expression value, Type type) {
    if (value.type().equals(Type.TIMESTAMP_NS) && type.equals(Type.TIMESTAMP)) {
      // Comparisons and keys undo this cast.
      return SpecialForms.createCast(value, type);
    }
    Expression source = NumericParameters.convertForTarget(value, type);
    Expression cast =
        new SparkCasts(getZone(), getMode())
            .convertValue(
                type.equals(Type.TIMESTAMP) ? source : checkNanoseconds(source, type), type);
    return value instanceof Literal ? ConstantFolder.foldConstants(cast) : cast;
  }

  /** Spark's store assignment is ANSI in both modes. */
  @Override
  public Expression coerceForAssignment(Expression source, Type type, FieldMatching matching) {
    Expression value = NumericParameters.convertForTarget(source, type);
    if (!isUntyped(value) && !SparkTypes.canAssign(value.type(), type, matching)) {
      throw new WaybillException(
          ErrorCode.INVALID_QUERY,
          "Cannot store %s as %s without an explicit cast"
              .formatted(SparkTypes.formatType(value.type()), SparkTypes.formatType(type)));
    }
    return new SparkCasts(getZone(), ErrorMode.ANSI, matching)
        .convertValue(checkNanoseconds(value, type), type);
  }

  /**
   * Returns {@code value}, with an error if {@code type} has only microseconds and would round it.
   */
  private static Expression checkNanoseconds(Expression value, Type type) {
    return type.containsType(Set.of(Type.TIMESTAMP, Type.TIMESTAMPTZ)::contains)
            && !type.containsType(Type.TIMESTAMP_NS::equals)
        ? NanosecondRange.requireWholeMicroseconds(value, SparkTypes.formatType(type))
        : value;
  }

  @Override
  public Type resolveCommonType(List<Expression> values) {
    return SparkTypes.resolveCommonType(values, isAnsi());
  }

  @Override
  public Expression createSortKey(Expression value) {
    return createOrderKey(value);
  }

  /** Returns a cast that fails for an invalid value, also without ANSI mode. */
  public Expression createAnsiCast(Expression value, Type type) {
    return new SparkCasts(getZone(), ErrorMode.ANSI).createExplicitCast(value, type);
  }

  ErrorMode getMode() {
    return isAnsi() ? ErrorMode.ANSI : ErrorMode.LEGACY;
  }

  /** Returns a value whose order in the engine is the order of {@code value} in Spark. */
  public static Expression createOrderKey(Expression value) {
    return ComparisonCalls.createOrderKey(value);
  }

  @Override
  public String formatType(Expression value) {
    return SparkTypes.formatType(value.type(), SparkIdentifiers::quoteName);
  }
}
