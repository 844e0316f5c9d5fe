package dev.waybill.sql.frontend.binder;

import com.google.common.base.Strings;
import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.error.WaybillException;
import dev.waybill.common.type.IntervalType;
import dev.waybill.common.type.Type;
import dev.waybill.function.ConstantFolder;
import dev.waybill.function.FunctionRegistry;
import dev.waybill.function.NanosecondRange;
import dev.waybill.function.dialect.Dialect;
import dev.waybill.function.spark.SparkIntervals;
import dev.waybill.plan.expression.CoreFunction;
import dev.waybill.plan.expression.Expression;
import dev.waybill.plan.expression.Literal;
import dev.waybill.sql.frontend.parser.SqlException;
import dev.waybill.sql.frontend.parser.SqlParser.IntervalPartContext;
import dev.waybill.sql.frontend.parser.SqlParser.MultiUnitIntervalContext;
import dev.waybill.sql.frontend.parser.SqlParser.TypedLiteralContext;
import dev.waybill.sql.frontend.parser.Syntax;
import dev.waybill.sql.rewrite.Lists;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.LocalDate;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.antlr.v4.runtime.ParserRuleContext;

/** Reads the numeric and typed literals of the Spark dialect. */
final class SparkLiterals {
  private static final Pattern SUBMICROSECOND_DIGITS = Pattern.compile(":\\d+\\.\\d{6}(\\d{1,3})");

  private SparkLiterals() {}

  /** {@code literalText} may have a minus sign and a type suffix. */
  static Literal parseNumber(String literalText) {
    String text = literalText.toUpperCase(Locale.ROOT);
    String digits = text.replaceFirst("[A-Z]+$", "");
    try {
      var value = new BigDecimal(digits);
      return switch (text.substring(digits.length())) {
        case "Y" -> Literal.of(Type.TINYINT, (long) Byte.parseByte(digits));
        case "S" -> Literal.of(Type.SMALLINT, (long) Short.parseShort(digits));
        case "L" -> Literal.of(Type.BIGINT, Long.parseLong(digits));
        case "F" -> createFinite(Type.REAL, Float.parseFloat(digits));
        case "D" -> createFinite(Type.DOUBLE, Double.parseDouble(digits));
        case "BD" -> createDecimal(value);
        default -> {
          int bitCount = value.unscaledValue().bitLength();
          if (digits.contains("E")) {
            yield createFinite(Type.DOUBLE, Double.parseDouble(digits));
          }
          yield digits.contains(".") || bitCount >= Long.SIZE
              ? createDecimal(value)
              : Literal.of(bitCount < Integer.SIZE ? Type.INTEGER : Type.BIGINT, value.longValue());
        }
      };
    } catch (IllegalArgumentException e) {
      throw new WaybillException(
          ErrorCode.NUMERIC_OVERFLOW,
          "The literal %s is out of range for its type".formatted(literalText),
          e);
    }
  }

  static Expression bindTyped(TypedLiteralContext syntax, BindingState state) {
    String text = Syntax.getStringValue(syntax.string());
    String typeName = Syntax.foldCase(syntax.typeName().getText());
    if (typeName.equals("x") && text.chars().allMatch(HexFormat::isHexDigit)) {
      return Literal.of(
          Type.VARBINARY, HexFormat.of().parseHex("0".repeat(text.length() % 2) + text));
    } else if (!typeName.matches("date|time|timestamp(_[ln]tz)?")
        || (typeName.equals("time") && text.matches(".*\\.\\d{7}.*"))) {
      throw SqlException.createUnsupported(syntax, "The literal " + Syntax.getSourceText(syntax));
    }
    Type type = SparkTypeNames.resolveTypeName(syntax.typeName());
    Literal value = Literal.of(Type.VARCHAR, text);
    Literal result =
        ConstantFolder.evaluateConstant(
            findSpecialValue(value, type, state)
                .orElseGet(() -> state.getDialect().createTryCast(value, type)));
    if (result.isNull()) {
      throw SqlException.createInvalid(syntax, "Invalid literal " + Syntax.getSourceText(syntax));
    }
    return result;
  }

  /**
   * Returns the TIMESTAMP_NS of a string or a TIMESTAMP_NTZ literal with more than six fractional
   * digits. Returns any other {@code value} of {@code syntax} unchanged.
   */
  static Expression restoreNanoseconds(
      ParserRuleContext syntax, Expression value, Dialect dialect) {
    if (!(value instanceof Literal literal)
        || !Set.of(Type.VARCHAR, Type.TIMESTAMP).contains(value.type())) {
      return value;
    }
    Matcher digits =
        SUBMICROSECOND_DIGITS.matcher(
            Syntax.unwrapExpression(syntax) instanceof TypedLiteralContext typed
                ? Syntax.getStringValue(typed.string())
                : literal.text());
    if (!digits.find()) {
      return value;
    }
    Expression epochNanoseconds =
        FunctionRegistry.resolveCall(
            CoreFunction.ADD,
            NanosecondRange.convertToEpochNanoseconds(dialect.createTryCast(value, Type.TIMESTAMP)),
            Literal.of(Type.INTEGER, Long.parseLong(Strings.padEnd(digits.group(1), 3, '0'))));
    Literal result =
        ConstantFolder.evaluateConstant(NanosecondRange.convertToTimestampNs(epochNanoseconds));
    return result.isNull() ? value : result;
  }

  static Literal bindInterval(MultiUnitIntervalContext syntax) {
    try {
      List<IntervalPartContext> parts = syntax.intervalPart();
      IntervalPartContext first = syntax.intervalPart(0);
      if (parts.size() == 1 && first.TO() != null && first.string() != null) {
        IntervalType type = SparkTypeNames.resolveIntervalType(first.TIME_UNIT());
        return Literal.of(
            type,
            SparkIntervals.parseFields(
                Syntax.getStringValue(first.string()), type, isNegated(first)));
      }
      return SparkIntervals.parseUnits(
          parts.isEmpty()
              ? Syntax.getStringValue(syntax.string())
              : String.join(" ", Lists.map(parts, SparkLiterals::formatPart)));
    } catch (IllegalArgumentException | ArithmeticException e) {
      throw SqlException.createInvalid(
          syntax, "Invalid literal %s: %s".formatted(Syntax.getSourceText(syntax), e.getMessage()));
    }
  }

  private static boolean isNegated(IntervalPartContext part) {
    return part.getStart().getText().equals("-");
  }

  private static String formatPart(IntervalPartContext part) {
    String count =
        part.string() == null ? part.NUMBER().getText() : Syntax.getStringValue(part.string());
    if (part.TO() != null || count.chars().anyMatch(Character::isLetter)) {
      throw new IllegalArgumentException("expected pairs of a number and one unit");
    }
    return (isNegated(part) ? ("-" + count).replaceFirst("^--", "") : count)
        + " "
        + part.TIME_UNIT(0).getText();
  }

  /**
   * Returns the date or timestamp that a constant such as {@code 'today'} stands for, or a TIME on
   * the current date.
   */
  static Optional<Expression> findSpecialValue(Expression value, Type type, BindingState state) {
    if (value.type().equals(Type.TIME)
        && (type.equals(Type.TIMESTAMP) || type.equals(Type.TIMESTAMPTZ))) {
      return state
          .getExpressionRules()
          .findCurrentTime("current_date", state.getSubmissionTime())
          .map(date ->
              state
                  .getDialect()
                  .coerce(FunctionRegistry.resolveCall(CoreFunction.ADD, date, value), type));
    }
    if (!(value instanceof Literal literal)
        || !Set.of(Type.DATE, Type.TIMESTAMP, Type.TIMESTAMPTZ).contains(type)) {
      return Optional.empty();
    }
    Dialect dialect = state.getDialect();
    Supplier<LocalDate> today =
        () -> LocalDate.ofInstant(state.getSubmissionTime().instant(), dialect.getZone());
    return Optional.ofNullable(
            switch (Syntax.foldKeyword(literal.text().strip())) {
              case "epoch" -> new Literal(type, /* isNull= */ false, 0, 0, "");
              case "now" -> Literal.of(Type.TIMESTAMPTZ, state.getSubmissionTime().instant());
              case "today" -> Literal.of(Type.DATE, today.get());
              case "tomorrow" -> Literal.of(Type.DATE, today.get().plusDays(1));
              case "yesterday" -> Literal.of(Type.DATE, today.get().minusDays(1));
              default -> null;
            })
        .map(special -> dialect.coerce(special, type));
  }

  private static Literal createFinite(Type type, Number value) {
    if (Double.isInfinite(value.doubleValue())) {
      throw new IllegalArgumentException("The value is infinite");
    }
    return Literal.of(type, value);
  }

  private static Literal createDecimal(BigDecimal value) {
    int scale = Math.max(value.scale(), 0);
    Type type = Type.ofDecimal(Math.max(value.precision() - value.scale(), 0) + scale, scale);
    return Literal.of(type, value.setScale(scale, RoundingMode.UNNECESSARY));
  }
}
