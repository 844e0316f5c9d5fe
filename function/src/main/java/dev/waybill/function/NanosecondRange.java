package dev.waybill.function;

import static dev.waybill.function.FunctionRegistry.resolveCall;
import static dev.waybill.function.TypeCoercion.coerce;

import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.error.WaybillException;
import dev.waybill.common.type.Type;
import dev.waybill.plan.expression.Call;
import dev.waybill.plan.expression.CoreFunction;
import dev.waybill.plan.expression.Expression;
import dev.waybill.plan.expression.Expressions;
import dev.waybill.plan.expression.Literal;
import dev.waybill.plan.expression.SpecialForm;
import dev.waybill.plan.expression.SpecialForm.Form;
import java.util.List;
import java.util.function.UnaryOperator;

/**
 * Supports a choice, such as {@code coalesce}, between a TIMESTAMP_NS and a constant beyond its
 * range. No type holds both, so the choice is a TIMESTAMP. Comparisons, keys and the columns
 * between operators encode it as a HUGEINT of epoch nanoseconds.
 */
public final class NanosecondRange {
  private static final Literal NANOS_PER_MICROSECOND = Literal.of(Type.INTEGER, 1000L);

  private NanosecondRange() {}

  public static boolean isConstantOutOfRange(Expression value) {
    return Expressions.findColumns(value).isEmpty()
        && !(ConstantFolder.foldConstants(coerce(value, Type.TIMESTAMP_NS)) instanceof Literal)
        && ConstantFolder.foldConstants(coerce(value, Type.TIMESTAMP)) instanceof Literal;
  }

  /** Returns whether {@code value} is a choice that implicitly casts a TIMESTAMP_NS. */
  public static boolean dropsNanoseconds(Expression value) {
    return isChoice(value)
        && value.arguments().stream()
            .anyMatch(argument -> isTruncation(argument) || dropsNanoseconds(argument));
  }

  /** Returns whether the combination of {@code value} with a TIMESTAMP_NS is a choice. */
  public static boolean requiresChoice(Expression value) {
    return dropsNanoseconds(value) || isConstantOutOfRange(value);
  }

  /** Returns whether {@code value} is a TIMESTAMP_NS or a choice. */
  public static boolean hasNanoseconds(Expression value) {
    return value.type().equals(Type.TIMESTAMP_NS) || dropsNanoseconds(value);
  }

  /**
   * Returns the epoch nanoseconds of {@code sum}, which added an interval to the whole microseconds
   * of {@code operand}.
   */
  public static Expression restoreNanoseconds(Expression sum, Expression operand) {
    return resolveCall(
        "+",
        convertToEpochNanoseconds(operand),
        resolveCall("-", scaleMicroseconds(sum), scaleMicroseconds(operand)));
  }

  /** Encodes a choice, and returns any other value unchanged. */
  public static Expression encodeChoice(Expression value) {
    return dropsNanoseconds(value) ? convertToEpochNanoseconds(value) : value;
  }

  /** Returns a choice again, from a result of {@link #convertToEpochNanoseconds}. */
  public static Expression decodeChoice(Expression epochNanoseconds) {
    Expression microseconds = resolveCall("//", epochNanoseconds, NANOS_PER_MICROSECOND);
    return new SpecialForm(
        Form.COALESCE,
        List.of(
            coerce(convertToTimestampNs(epochNanoseconds), Type.TIMESTAMP),
            resolveCall("make_timestamp", SpecialForms.createTryCast(microseconds, Type.BIGINT))),
        Type.TIMESTAMP);
  }

  /** Converts a date, a timestamp or its text, also one that is implicitly cast to TIMESTAMP. */
  public static Expression convertToEpochNanoseconds(Expression value) {
    if (isTruncation(value) && value.type().equals(Type.TIMESTAMP)) {
      return convertToEpochNanoseconds(value.arguments().getFirst());
    } else if (dropsNanoseconds(value)) {
      return Expressions.findColumns(value).stream()
          .filter(
              column -> column.type().equals(Type.HUGEINT) && decodeChoice(column).equals(value))
          .map(Expression.class::cast)
          .findFirst()
          .orElseGet(() -> convertBranches(value));
    } else if (value.type().equals(Type.TIMESTAMP_NS)) {
      return coerce(resolveCall("epoch_ns", value), Type.HUGEINT);
    }
    Expression product = scaleMicroseconds(value);
    return value.type().equals(Type.VARCHAR)
        ? SpecialForms.createCoalesce(
            List.of(
                convertToEpochNanoseconds(SpecialForms.createTryCast(value, Type.TIMESTAMP_NS)),
                product))
        : product;
  }

  /** Returns {@code value} in whole microseconds, in a form that no comparison undoes. */
  public static Expression truncateValue(Expression value) {
    return hasNanoseconds(value)
        ? SpecialForms.createCast(SpecialForms.createCast(value, Type.TIMESTAMP), Type.TIMESTAMP)
        : value;
  }

  /**
   * Returns {@code value} in whole microseconds, for an implicit conversion to the type {@code
   * typeName}. The expression fails for a value that it would round.
   */
  public static Expression requireWholeMicroseconds(Expression value, String typeName) {
    if (value.type().isNested() && value.type().containsType(Type.TIMESTAMP_NS::equals)) {
      throw new WaybillException(
          ErrorCode.INVALID_QUERY,
          "Cannot convert %s to %s without an explicit cast".formatted(value.type(), typeName));
    }
    return hasNanoseconds(value)
        ? truncateOrFail(
            value,
            "A value has nanoseconds, which the type %s does not hold. Cast it to that type, also where it is compared with the converted value"
                .formatted(typeName))
        : value;
  }

  /**
   * Returns {@code choice} for a new TIMESTAMP column, with an error for a value that it would
   * round.
   */
  public static Expression storeChoice(Expression choice, String columnName) {
    return truncateOrFail(
        choice,
        "Column %s has both nanoseconds and a value that may be beyond the range of TIMESTAMP_NS, so no type holds it; cast it to TIMESTAMP, or use a date before 2262"
            .formatted(columnName));
  }

  private static Expression truncateOrFail(Expression value, String message) {
    return SpecialForms.createCase(
        List.of(
            resolveCall("<>", value, truncateValue(value)),
            resolveCall(CoreFunction.ERROR, Literal.of(Type.VARCHAR, message)),
            truncateValue(value)));
  }

  /** Applies {@code function} to a choice as a TIMESTAMP_NS, wherever that type holds its value. */
  public static Expression applyToChoice(Expression choice, UnaryOperator<Expression> function) {
    return SpecialForms.createCoalesce(
        List.of(function.apply(extractNanoseconds(choice)), function.apply(truncateValue(choice))));
  }

  /** Returns {@code choice} as a TIMESTAMP_NS, or NULL beyond that range. */
  static Expression extractNanoseconds(Expression choice) {
    return convertToTimestampNs(convertToEpochNanoseconds(choice));
  }

  private static Expression scaleMicroseconds(Expression value) {
    return resolveCall(
        "*",
        coerce(resolveCall("epoch_us", coerce(value, Type.TIMESTAMP)), Type.HUGEINT),
        NANOS_PER_MICROSECOND);
  }

  /** Returns NULL if {@code epochNanoseconds} is beyond the range of TIMESTAMP_NS. */
  public static Expression convertToTimestampNs(Expression epochNanoseconds) {
    return resolveCall(
        "make_timestamp_ns", SpecialForms.createTryCast(epochNanoseconds, Type.BIGINT));
  }

  private static Expression convertBranches(Expression choice) {
    List<Expression> arguments =
        choice.arguments().stream()
            .map(argument ->
                argument.type().equals(Type.BOOLEAN)
                    ? argument
                    : convertToEpochNanoseconds(argument))
            .toList();
    return choice instanceof Call call
        ? resolveCall(call.function(), arguments)
        : new SpecialForm(((SpecialForm) choice).form(), arguments, Type.HUGEINT);
  }

  private static boolean isChoice(Expression value) {
    return value.type().equals(Type.TIMESTAMP)
        && (Expressions.isForm(value, Form.COALESCE)
            || Expressions.isForm(value, Form.CASE)
            || Expressions.isCall(value, CoreFunction.GREATEST)
            || Expressions.isCall(value, CoreFunction.LEAST));
  }

  /** Returns whether {@code value} is a single cast of a TIMESTAMP_NS. */
  public static boolean isTruncation(Expression value) {
    return Expressions.isForm(value, Form.CAST)
        && value.arguments().getFirst().type().equals(Type.TIMESTAMP_NS);
  }
}
