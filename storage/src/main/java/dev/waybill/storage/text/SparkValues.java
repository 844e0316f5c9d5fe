package dev.waybill.storage.text;

import dev.waybill.common.type.Type;
import java.math.BigDecimal;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Parses the values from which Spark's CSV reader infers a type. Each method returns null for other
 * text.
 */
final class SparkValues {
  private static final Pattern INTEGER = Pattern.compile("[+-]?\\d+");
  private static final Pattern NUMBER =
      Pattern.compile("\\s*[+-]?(NaN|Infinity|(\\d+\\.?\\d*|\\.\\d+)([eE][+-]?\\d+)?[dDfF]?)\\s*");
  private static final Pattern ISO_DATE = Pattern.compile("\\d{4}-\\d\\d-\\d\\d");

  private SparkValues() {}

  /** Returns the integer if it has at most {@code bitCount} bits. */
  static @Nullable Long parseInteger(String text, int bitCount) {
    BigDecimal value = parseLargeInteger(text);
    return value != null && value.unscaledValue().bitLength() < bitCount ? value.longValue() : null;
  }

  static @Nullable BigDecimal parseLargeInteger(String text) {
    BigDecimal value = INTEGER.matcher(text).matches() ? new BigDecimal(text) : null;
    return value != null && value.precision() <= Type.MAX_DECIMAL_PRECISION ? value : null;
  }

  static @Nullable Double parseNumber(String text) {
    String number = text.endsWith("Inf") ? text + "inity" : text;
    return NUMBER.matcher(number).matches() ? Double.valueOf(number) : null;
  }

  /** Applies {@code parser} to a text that starts with an ISO date. */
  static @Nullable Object parseTime(String text, Function<String, @Nullable Object> parser) {
    return ISO_DATE.matcher(text).lookingAt() ? parser.apply(text) : null;
  }
}
