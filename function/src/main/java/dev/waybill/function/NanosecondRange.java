package dev.waybill.function;

import static dev.waybill.function.FunctionRegistry.resolveCall;
import static dev.waybill.function.TypeCoercion.coerce;

import dev.waybill.common.type.Type;
import dev.waybill.plan.expression.Call;
import dev.waybill.plan.expression.CoreFunction;
import dev.waybill.plan.expression.Expression;
import dev.waybill.plan.expression.Expressions;
import dev.waybill.plan.expression.Literal;
import dev.waybill.plan.expression.SpecialForm;
import dev.waybill.plan.expression.SpecialForm.Form;
import java.util.List;

/**
 * Supports a choice, such as {@code coalesce}, between a TIMESTAMP_NS and a constant beyond its
 * range. No type holds both, so the choice is a TIMESTAMP, and comparisons use a HUGEINT.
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

  public static Expression convertToEpochNanoseconds(Expression value) {
    if (dropsNanoseconds(value)) {
      List<Expression> arguments =
          value.arguments().stream().map(NanosecondRange::convertChoiceArgument).toList();
      return value instanceof Call call
          ? resolveCall(call.function(), arguments)
          : new SpecialForm(((SpecialForm) value).form(), arguments, Type.HUGEINT);
    }
    return value.type().equals(Type.TIMESTAMP_NS)
        ? coerce(resolveCall("epoch_ns", value), Type.HUGEINT)
        : resolveCall(
            "*",
            coerce(resolveCall("epoch_us", coerce(value, Type.TIMESTAMP)), Type.HUGEINT),
            NANOS_PER_MICROSECOND);
  }

  /**
   * Returns {@code choice} as a TIMESTAMP_NS, or NULL beyond that range, for a hidden output of its
   * query.
   */
  public static Expression extractNanoseconds(Expression choice) {
    return resolveCall(
        "make_timestamp_ns",
        SpecialForms.createTryCast(convertToEpochNanoseconds(choice), Type.BIGINT));
  }

  /**
   * Returns a choice again, from the outputs for {@link #extractNanoseconds} and for the choice
   * itself.
   */
  public static Expression restoreChoice(Expression nanoseconds, Expression microseconds) {
    return new SpecialForm(
        Form.COALESCE, List.of(coerce(nanoseconds, Type.TIMESTAMP), microseconds), Type.TIMESTAMP);
  }

  private static Expression convertChoiceArgument(Expression argument) {
    return argument.type().equals(Type.BOOLEAN)
        ? argument
        : convertToEpochNanoseconds(
            isTruncation(argument) ? argument.arguments().getFirst() : argument);
  }

  private static boolean isChoice(Expression value) {
    return value.type().equals(Type.TIMESTAMP)
        && (Expressions.isForm(value, Form.COALESCE)
            || Expressions.isForm(value, Form.CASE)
            || Expressions.isCall(value, CoreFunction.GREATEST)
            || Expressions.isCall(value, CoreFunction.LEAST));
  }

  private static boolean isTruncation(Expression value) {
    return Expressions.isForm(value, Form.CAST)
        && value.arguments().getFirst().type().equals(Type.TIMESTAMP_NS);
  }
}
