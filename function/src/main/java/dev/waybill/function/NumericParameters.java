package dev.waybill.function;

import dev.waybill.common.type.Type;
import dev.waybill.plan.expression.Expression;
import java.util.List;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;

/**
 * Makes a parameter with a numeric value a number wherever type resolution meets it beside one.
 *
 * <p>Such a parameter is bound as a string literal. Every resolution of an overload or a common
 * type and every implicit cast consults this class, so the binder's callers need not.
 */
public final class NumericParameters {
  private static final ScopedValue<UnaryOperator<Expression>> CONVERTER = ScopedValue.newInstance();

  private NumericParameters() {}

  /**
   * Runs {@code binder}. {@code converter} returns the number for a text whose values are all
   * numeric parameters, and any other text unchanged.
   */
  public static <T> T bindWithConverter(UnaryOperator<Expression> converter, Supplier<T> binder) {
    return ScopedValue.where(CONVERTER, converter).call(binder::get);
  }

  /** Returns the number of a numeric parameter, or else {@code value}. */
  public static Expression convertToNumber(Expression value) {
    return value.type().equals(Type.VARCHAR) && CONVERTER.isBound()
        ? CONVERTER.get().apply(value)
        : value;
  }

  public static List<Expression> convertToNumbers(List<Expression> values) {
    return values.stream().map(NumericParameters::convertToNumber).toList();
  }

  /** Returns the source of the implicit cast of {@code value} to {@code target}. */
  public static Expression convertForTarget(Expression value, Type target) {
    return target.isNumeric() ? convertToNumber(value) : value;
  }

  /** Converts the numeric parameters among {@code values} if another value is a number. */
  public static List<Expression> convertBesideNumber(List<Expression> values) {
    return values.stream().anyMatch(TypeCoercion::isNumber) ? convertToNumbers(values) : values;
  }
}
