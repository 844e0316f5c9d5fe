package dev.waybill.sql.frontend.binder;

import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.error.WaybillException;
import dev.waybill.common.type.Type;
import dev.waybill.function.ConstantFolder;
import dev.waybill.function.dialect.Dialect;
import dev.waybill.plan.expression.Expression;
import dev.waybill.plan.expression.Expressions;
import dev.waybill.plan.expression.Literal;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.InstantSource;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.regex.Pattern;

/** Creates and evaluates constant expressions. */
final class Constants {
  private static final Pattern NUMBER =
      Pattern.compile("-?(\\d+(\\.\\d*)?|\\.\\d+)([eE][-+]?\\d+)?");

  private Constants() {}

  static boolean isNumber(String text) {
    return NUMBER.matcher(text).matches();
  }

  /** Returns a literal of the narrowest type among INTEGER, BIGINT, HUGEINT, DECIMAL and DOUBLE. */
  static Literal parseNumber(String literalText) {
    String text = literalText.replace("_", "");
    int digitCount = (int) text.chars().filter(Character::isDigit).count();
    if (text.matches("-?0*\\d{1,39}") && new BigInteger(text).bitLength() <= 2 * Long.SIZE) {
      return createInteger(new BigInteger(text));
    }
    if (digitCount > Type.MAX_DECIMAL_PRECISION || text.contains("e") || text.contains("E")) {
      double value = Double.parseDouble(text);
      if (Double.isInfinite(value)) {
        throw new WaybillException(
            ErrorCode.NUMERIC_OVERFLOW, "The number is out of range for DOUBLE");
      }
      return Literal.of(Type.DOUBLE, value);
    }
    var number = new BigDecimal(text);
    return Literal.of(Type.ofDecimal(digitCount, number.scale()), number);
  }

  private static Literal createInteger(BigInteger integer) {
    if (integer.bitLength() >= 2 * Long.SIZE) {
      throw new WaybillException(
          ErrorCode.NUMERIC_OVERFLOW,
          "The integer %s is out of range for HUGEINT; append e0 for a DOUBLE".formatted(integer));
    }
    if (integer.bitLength() >= Long.SIZE) {
      return Literal.of(Type.HUGEINT, new BigDecimal(integer));
    }
    return Literal.of(
        integer.abs().bitLength() < Integer.SIZE ? Type.INTEGER : Type.BIGINT, integer.longValue());
  }

  static boolean isConstant(Expression expression) {
    return Expressions.findColumns(expression).isEmpty();
  }

  /**
   * Returns the value of {@code expression}, cast to {@code type} by the rules of {@code dialect},
   * or throws its evaluation error.
   */
  static Literal evaluateConstant(
      Dialect dialect, Expression expression, Type type, String description) {
    if (!isConstant(expression)) {
      throw new WaybillException(
          ErrorCode.UNSUPPORTED_FEATURE,
          description + " must be a constant, without columns or subqueries");
    }
    Expression value = dialect.coerce(expression, type);
    return value instanceof Literal literal ? literal : ConstantFolder.evaluateConstant(value);
  }

  /** Returns the value of a function such as {@code now} or {@code current_date}. */
  static Optional<Expression> findCurrentTime(String name, InstantSource submissionTime) {
    Supplier<LocalDateTime> time =
        () -> LocalDateTime.ofInstant(submissionTime.instant(), ZoneOffset.UTC);
    Literal value =
        switch (name) {
          case "now",
              "current_timestamp",
              "get_current_timestamp",
              "transaction_timestamp",
              "statement_timestamp" ->
              Literal.of(Type.TIMESTAMPTZ, submissionTime.instant());
          case "localtimestamp", "current_localtimestamp" -> Literal.of(Type.TIMESTAMP, time.get());
          case "current_date", "today" -> Literal.of(Type.DATE, time.get().toLocalDate());
          case "current_time", "localtime" -> Literal.of(Type.TIME, time.get().toLocalTime());
          default -> null;
        };
    return Optional.ofNullable(value);
  }
}
