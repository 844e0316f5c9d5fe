package dev.waybill.function;

import dev.waybill.common.type.Interval;
import dev.waybill.common.type.Type;
import dev.waybill.common.type.TypeKind;
import dev.waybill.function.cast.ComparableNumber;
import dev.waybill.function.cast.NestedCasts;
import dev.waybill.plan.expression.Call;
import dev.waybill.plan.expression.CoreFunction;
import dev.waybill.plan.expression.Expression;
import dev.waybill.plan.expression.Expressions;
import dev.waybill.plan.expression.Literal;
import java.math.BigDecimal;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Compares text with integers, decimals and dates by its exact value, which a cast to their type
 * would round.
 */
public final class TextComparisons {

  private TextComparisons() {}

  /** Returns the text that a comparison converts, given the argument of its implicit cast. */
  public static Expression getText(Expression castArgument) {
    return Expressions.isCall(castArgument, CoreFunction.COMPARABLE_NUMBER)
        ? castArgument.arguments().getFirst()
        : castArgument;
  }

  /** Returns whether one value is text and the other an integer or decimal. */
  public static boolean comparesTextWithNumber(Expression left, Expression right) {
    return (isText(left) && isExactNumber(right)) || (isText(right) && isExactNumber(left));
  }

  /**
   * Replaces the texts among {@code operands} with numbers, if the other operands are integers or
   * decimals. The first operand is compared with each other one.
   */
  static List<Expression> convertOperands(List<Expression> operands) {
    List<Expression> others =
        operands.stream()
            .filter(operand -> !isText(operand) && !TypeCoercion.isUntyped(operand))
            .toList();
    if (others.isEmpty()
        || operands.stream().noneMatch(TextComparisons::isText)
        || !others.stream().allMatch(TextComparisons::isExactNumber)) {
      return operands;
    }
    Type otherType = TypeCoercion.resolveComparisonType(others);
    List<Expression> values =
        operands.stream().map(operand -> convertLiteral(operand, otherType)).toList();
    Type type =
        TypeCoercion.resolveComparisonType(values.stream().filter(value -> !isText(value)).toList())
            .toDecimalType();

    // Two texts could round to one decimal, so they compare as keys.
    boolean comparesTexts =
        isText(values.getFirst()) && values.stream().skip(1).anyMatch(TextComparisons::isText);
    return values.stream()
        .map(value ->
            !isText(value)
                ? value
                : comparesTexts
                    ? SpecialForms.createCast(value, Type.NUMBER_KEY)
                    : convertText(value, type))
        .toList();
  }

  /** Beside a DATE, converts each string literal that has a time of day to a TIMESTAMP. */
  static List<Expression> convertTimeLiterals(List<Expression> operands) {
    return operands.stream().noneMatch(operand -> operand.type().equals(Type.DATE))
        ? operands
        : operands.stream()
            .map(operand ->
                TypeCoercion.isStringLiteral(operand)
                        && TypeCoercion.coerce(operand, Type.TIMESTAMP) instanceof Literal time
                        && time.low() % Interval.MICROS_PER_DAY != 0
                    ? time
                    : operand)
            .toList();
  }

  /** Returns the type in which text compares with a value of {@code type}. */
  static Type resolveTypeBesideText(Type type) {
    if (type.equals(Type.DATE)) {
      return Type.TIMESTAMP;
    }
    return type.isInteger() || type.isDecimal()
        ? Type.NUMBER_KEY
        : NestedCasts.mapChildTypes(type, TextComparisons::resolveTypeBesideText);
  }

  /** Returns the type in which text, an exact number and {@code type} compare, if there is one. */
  static @Nullable Type combineWithKey(Type type) {
    if (type.isFloatingPoint()) {
      return type;
    }
    boolean isConvertible =
        type.isNumeric()
            || type.kind() == TypeKind.VARCHAR
            || type.equals(Type.BOOLEAN)
            || type.equals(Type.NUMBER_KEY);
    return isConvertible ? Type.NUMBER_KEY : null;
  }

  /** Keeps {@code type} where it holds the value, so that the other operand needs no cast. */
  private static Expression convertLiteral(Expression operand, Type type) {
    if (!(operand instanceof Literal literal) || !operand.type().equals(Type.VARCHAR)) {
      return operand;
    }
    BigDecimal number = ComparableNumber.parseNumber(literal.text());
    Expression cast = TypeCoercion.coerce(operand, type);
    if (number == null || (cast instanceof Literal && number.scale() <= type.scale())) {
      return cast;
    }
    int scale = Math.max(type.scale(), number.scale());
    int precision =
        scale
            + Math.max(
                number.precision() - number.scale(),
                type.toDecimalType().precision() - type.scale());
    return precision > Type.MAX_DECIMAL_PRECISION
        ? operand
        : Literal.of(Type.ofDecimal(precision, scale), number.setScale(scale));
  }

  /**
   * The result has one more digit than {@code type} on each side of the point, as far as 38 digits
   * allow.
   */
  private static Expression convertText(Expression text, Type type) {
    Type target =
        Type.ofDecimal(
            Math.min(type.precision() + 2, Type.MAX_DECIMAL_PRECISION),
            Math.min(type.scale() + 1, Type.MAX_DECIMAL_PRECISION));
    return SpecialForms.createCast(
        new Call(
            CoreFunction.COMPARABLE_NUMBER,
            List.of(text, new Literal(target, /* isNull= */ false, 0, 0, "")),
            text.type()),
        target);
  }

  private static boolean isText(Expression value) {
    return value.type().kind() == TypeKind.VARCHAR && !TypeCoercion.isUntyped(value);
  }

  private static boolean isExactNumber(Expression value) {
    return TypeCoercion.isNumber(value) && !value.type().isFloatingPoint();
  }
}
