package dev.waybill.sql.frontend.nullability;

import dev.waybill.common.type.ListType;
import dev.waybill.common.type.StructType;
import dev.waybill.common.type.Type;
import dev.waybill.sql.frontend.parser.SqlParser.CastContext;
import dev.waybill.sql.frontend.parser.SqlParser.NumberLiteralContext;
import dev.waybill.sql.frontend.parser.SqlParser.UnaryContext;
import dev.waybill.sql.frontend.parser.Syntax;
import java.util.List;
import java.util.stream.IntStream;
import org.antlr.v4.runtime.ParserRuleContext;
import org.jspecify.annotations.Nullable;

/**
 * A bound value, and the nullability of its conversions.
 *
 * @param syntax null for a value without an expression of its own
 */
record Operand(Type type, Nullability nullability, @Nullable ParserRuleContext syntax) {
  /** Returns the nullability of a value that is any of {@code operands}, as {@code target}. */
  static Nullability mergeOperands(List<Operand> operands, Type target) {
    return operands.stream()
        .map(operand -> operand.convertTo(target))
        .reduce(Nullability.ofType(target, false), Nullability::merge);
  }

  /** Returns whether Spark declares a cast nullable although its input is not. */
  static boolean addsNulls(Type source, Type target) {
    if (source.equals(target) || source.equals(Type.VOID) || target.equals(Type.VARCHAR)) {
      return false;
    } else if (source.equals(Type.VARCHAR)) {
      return !target.equals(Type.VARBINARY);
    } else if (source.equals(Type.DATE) || target.equals(Type.DATE)) {
      return !source.equals(Type.TIMESTAMPTZ) && !target.equals(Type.TIMESTAMPTZ);
    } else if (target.isDecimal()) {
      return !fitsInDecimal(source, target);
    }
    return target.isInteger()
        ? source.isDecimal() || source.isFloatingPoint()
        : source.isFloatingPoint() && target.equals(Type.TIMESTAMPTZ);
  }

  /** Returns whether a cast loses no value, so that TRY_CAST adds no NULL. */
  static boolean isWidening(Type source, Type target) {
    List<Type> numbers =
        List.of(Type.TINYINT, Type.SMALLINT, Type.INTEGER, Type.BIGINT, Type.REAL, Type.DOUBLE);
    List<Type> times = List.of(Type.DATE, Type.TIMESTAMP, Type.TIMESTAMPTZ);
    if (target.isDecimal()) {
      return fitsInDecimal(source, target) && target.scale() >= source.scale();
    }
    return source.equals(target)
        || (!source.isNested() && target.equals(Type.VARCHAR))
        || (source.equals(Type.VARCHAR) && target.equals(Type.VARBINARY))
        || (numbers.contains(source) && numbers.indexOf(source) < numbers.indexOf(target))
        || (times.contains(source) && times.indexOf(target) > 0);
  }

  boolean isNullable() {
    return nullability.isNullable();
  }

  /** The SQL of a DataFrame's decimal literal has a cast. */
  boolean isNumberLiteral() {
    ParserRuleContext node = syntax;
    if (node instanceof CastContext cast && type.isDecimal()) {
      node = Syntax.unwrapExpression(cast.expression());
    }
    return node instanceof NumberLiteralContext
        || (node instanceof UnaryContext unary && unary.value() instanceof NumberLiteralContext);
  }

  /** Returns the element, the key or the value, or a field. */
  Operand getPart(int index) {
    List<Type> children = type.getChildTypes();
    return new Operand(
        index >= 0 && index < children.size() ? children.get(index) : Type.VOID,
        nullability.getPart(index),
        null);
  }

  /** Returns the nullability after an implicit cast. */
  Nullability convertTo(Type target) {
    if (type.equals(Type.VOID)) {
      return Nullability.ofType(target, false).withNullable(isNullable());
    }
    List<Type> children = target.getChildTypes();
    return new Nullability(
        isNullable() || addsNulls(type, target),
        IntStream.range(0, children.size())
            .mapToObj(index -> getPart(index).convertTo(children.get(index)))
            .toList());
  }

  /** Returns the field of a struct or of an array's structs, or the value of a map. */
  Nullability selectField(String name) {
    return switch (type) {
      case StructType struct -> nullability.getPart(struct.findField(name)).addNulls(isNullable());
      case ListType _ -> Nullability.of(isNullable(), getPart(0).selectField(name));
      default -> nullability.getPart(1).withNullable(true);
    };
  }

  private static boolean fitsInDecimal(Type source, Type target) {
    int digitCount = target.precision() - target.scale();
    if (source.equals(Type.BOOLEAN) || source.isInteger()) {
      return digitCount
          >= (source.equals(Type.BOOLEAN)
              ? 1
              : source.equals(Type.BIGINT) ? 20 : source.toDecimalType().precision());
    }
    // Rounding to a smaller scale can add a digit.
    return source.isDecimal()
        && digitCount
            >= source.precision() - source.scale() + (target.scale() < source.scale() ? 1 : 0);
  }
}
