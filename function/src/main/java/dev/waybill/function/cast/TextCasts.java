package dev.waybill.function.cast;

import dev.waybill.common.type.Interval;
import dev.waybill.common.type.Type;
import dev.waybill.common.type.TypeKind;
import dev.waybill.function.kernel.Row;
import java.io.ByteArrayOutputStream;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.HexFormat;
import java.util.Locale;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Converts VARCHAR to other types. Invalid text becomes NULL. */
final class TextCasts {
  private static final String DIGITS = "\\d++(?:_\\d++)*+";
  private static final Pattern NUMBER =
      Pattern.compile(
          "([+-]?(?:%1$s(?:\\.(?:%1$s)?)?|\\.%1$s))(?:[eE]([+-]?\\d++))?".formatted(DIGITS));
  private static final Pattern RADIX_INTEGER =
      Pattern.compile("0(?:[xX](\\p{XDigit}{1,32})|[bB]([01]{1,128}))");

  /** Bounds the work for a number with very many digits or a huge exponent. */
  private static final int MAX_DIGIT_COUNT = 1000;

  private TextCasts() {}

  static void convertText(Row row) {
    Type target = row.getResultType();
    boolean isValid =
        switch (target.kind()) {
          case BOOLEAN -> convertToBoolean(row);
          case TINYINT, SMALLINT, INTEGER, BIGINT, DECIMAL -> convertToExactNumber(row);
          case REAL, DOUBLE -> convertToFloatingPoint(row);
          case VARCHAR, VARBINARY -> convertToBinary(row);
          case DATE, TIME, TIMESTAMP, TIMESTAMPTZ, TIMESTAMP_NS -> {
            OptionalLong value = DateTimeParser.parseValue(row.getString(0), target.kind());
            value.ifPresent(row::setLong);
            yield value.isPresent();
          }
          case INTERVAL -> {
            Optional<Interval> value = IntervalParser.parseInterval(row.getString(0));
            value.ifPresent(row::setInterval);
            yield value.isPresent();
          }
          case LIST, STRUCT, MAP -> throw target.kind().createUnsupportedError();
        };
    if (!isValid) {
      row.setNull();
    }
  }

  private static boolean convertToBoolean(Row row) {
    switch (row.getString(0).toLowerCase(Locale.ROOT)) {
      case "true", "t", "yes", "y", "1" -> row.setBoolean(true);
      case "false", "f", "no", "n", "0" -> row.setBoolean(false);
      default -> {
        return false;
      }
    }
    return true;
  }

  private static boolean convertToExactNumber(Row row) {
    BigDecimal number = parseExactNumber(row.getString(0), row.getResultType().isInteger());
    return number != null && row.trySetDecimal(number);
  }

  /** Returns null for invalid text. {@code acceptsRadix} permits the prefixes 0x and 0b. */
  static @Nullable BigDecimal parseExactNumber(String paddedText, boolean acceptsRadix) {
    String text = paddedText.trim();
    Matcher number = NUMBER.matcher(text);
    if (text.length() <= MAX_DIGIT_COUNT && number.matches()) {
      double exponent = number.group(2) == null ? 0 : Double.parseDouble(number.group(2));
      return new BigDecimal(number.group(1).replace("_", ""))
          .scaleByPowerOfTen(
              Math.clamp((long) exponent, -2 * MAX_DIGIT_COUNT, 2 * MAX_DIGIT_COUNT));
    }
    Matcher radix = RADIX_INTEGER.matcher(text);
    if (!acceptsRadix || !radix.matches()) {
      return null;
    }
    return new BigDecimal(
        radix.group(1) != null
            ? new BigInteger(radix.group(1), 16)
            : new BigInteger(radix.group(2), 2));
  }

  private static boolean convertToFloatingPoint(Row row) {
    String text = row.getString(0).trim();
    if (NUMBER.matcher(text).matches()) {
      String digits = text.replace("_", "");
      row.setDouble(
          row.getResultType().kind() == TypeKind.REAL
              ? Float.parseFloat(digits)
              : Double.parseDouble(digits));
      return true;
    }
    switch (text.toLowerCase(Locale.ROOT)) {
      case "nan", "+nan", "-nan" -> row.setDouble(Double.NaN);
      case "inf", "+inf", "infinity", "+infinity" -> row.setDouble(Double.POSITIVE_INFINITY);
      case "-inf", "-infinity" -> row.setDouble(Double.NEGATIVE_INFINITY);
      default -> {
        return false;
      }
    }
    return true;
  }

  /** Converts ASCII text in which {@code \xHH} stands for a byte. */
  private static boolean convertToBinary(Row row) {
    String text = row.getString(0);
    var bytes = new ByteArrayOutputStream();
    int index = 0;
    while (index < text.length()) {
      char character = text.charAt(index);
      if (character != '\\' && character < 0x80) {
        bytes.write(character);
        index++;
      } else if (text.startsWith("\\x", index)
          && index + 4 <= text.length()
          && HexFormat.isHexDigit(text.charAt(index + 2))
          && HexFormat.isHexDigit(text.charAt(index + 3))) {
        bytes.write(HexFormat.fromHexDigits(text, index + 2, index + 4));
        index += 4;
      } else {
        return false;
      }
    }
    row.setBytes(bytes.toByteArray());
    return true;
  }
}
