package dev.waybill.storage.text;

import com.fasterxml.jackson.core.io.NumberInput;
import com.google.common.base.CharMatcher;
import com.google.common.primitives.Longs;
import dev.waybill.storage.scan.HivePartitions;
import java.math.BigDecimal;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.ResolverStyle;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Parses values. Each parser returns null for a text that it cannot represent exactly. */
final class TextValues {
  private static final int DATE_LENGTH = "2024-01-31".length();
  private static final int TIME_LENGTH = "23:59:59".length();

  /** A longer integer may not be exact as a DOUBLE. */
  private static final int MAX_EXACT_DIGITS = 15;

  private static final Pattern LARGE_INTEGER = Pattern.compile("-?(0|[1-9]\\d{0,37})");
  private static final Pattern GROUPED_NUMBER =
      Pattern.compile("-?[1-9]\\d{0,2}(,\\d{3}){1,12}(\\.\\d+)?");
  private static final Pattern DECIMAL_COMMA =
      Pattern.compile("-?(\\d+|[1-9]\\d{0,2}(\\.\\d{3}){1,12})(,\\d+)?([eE][-+]?\\d+)?");
  private static final CharMatcher GROUP_SEPARATORS = CharMatcher.anyOf("\u00A0\u202F'’");
  private static final Pattern NEGATIVE_NUMBER = Pattern.compile("^(?:−(.+)|\\((.+)\\)|(.+)-)$");
  private static final DateTimeFormatter NAMED_MONTH_DATE =
      new DateTimeFormatterBuilder()
          .parseCaseInsensitive()
          .appendPattern("[d MMM uuuu][d-MMM-uuuu][MMM d, uuuu]")
          .toFormatter(Locale.US)
          .withResolverStyle(ResolverStyle.STRICT);
  private static final Pattern LOCAL_DATE =
      Pattern.compile("(\\d{1,2})([-/.])(\\d{1,2})\\2(\\d{4})( .+)?");
  private static final Pattern YEAR_FIRST_DATE =
      Pattern.compile("(\\d{4})([-/])(\\d{1,2})\\2(\\d{1,2})");
  private static final Pattern TIME =
      Pattern.compile("(\\d{1,2}):(\\d\\d)(?::(\\d\\d)(?:\\.(\\d{1,6})0{0,3})?)?(?: ([AP])M)?");
  private static final CharMatcher ZONE_START = CharMatcher.anyOf("+-ZU");

  private TextValues() {}

  static @Nullable Boolean parseBoolean(String text) {
    return (text.equalsIgnoreCase("true") || text.equalsIgnoreCase("false"))
        ? Boolean.valueOf(text)
        : null;
  }

  static @Nullable Long parseInteger(String text) {
    return hasLeadingZero(text) ? null : Longs.tryParse(text);
  }

  static @Nullable BigDecimal parseLargeInteger(String text) {
    return LARGE_INTEGER.matcher(text).matches() ? new BigDecimal(text) : null;
  }

  static @Nullable Double parseNumber(String text) {
    if (text.startsWith("+") || hasLeadingZero(text) || !NumberInput.looksLikeValidNumber(text)) {
      return HivePartitions.parseNonFiniteValue(text);
    }
    double number = NumberInput.parseDouble(text, /* useFastParser= */ true);
    boolean isRounded =
        Math.abs(number) >= Math.pow(10, MAX_EXACT_DIGITS)
            && text.chars().skip(1).allMatch(Character::isDigit);
    return Double.isInfinite(number) || isRounded ? null : (Double) number;
  }

  static String removeGroupingCommas(String formattedText) {
    String text = normalizeNumber(formattedText, ',');
    return text.contains(",") && GROUPED_NUMBER.matcher(text).matches()
        ? text.replace(",", "")
        : text;
  }

  /** Rewrites a spreadsheet's negative numbers, and its spaces or apostrophes between thousands. */
  private static String normalizeNumber(String text, char groupSeparator) {
    String signed = NEGATIVE_NUMBER.matcher(text).replaceFirst("-$1$2$3");
    // Beside a space, groupSeparator can only precede a fraction.
    return signed.indexOf(groupSeparator) >= 0
        ? signed
        : GROUP_SEPARATORS.replaceFrom(signed, groupSeparator);
  }

  static @Nullable Double parseDecimalComma(String formattedText) {
    String text = normalizeNumber(formattedText, '.');
    return DECIMAL_COMMA.matcher(text).matches()
        ? parseNumber(text.replace(".", "").replace(',', '.'))
        : null;
  }

  static @Nullable LocalDate parseDate(String text) {
    if (text.length() == DATE_LENGTH && text.charAt(4) == '-' && text.charAt(7) == '-') {
      return createDate(parseDigits(text, 0, 4), parseDigits(text, 5, 7), parseDigits(text, 8, 10));
    }
    Matcher date = YEAR_FIRST_DATE.matcher(text);
    return date.matches()
        ? createDate(parseGroup(date, 1), parseGroup(date, 3), parseGroup(date, 4))
        : null;
  }

  static @Nullable LocalDate parseNamedMonthDate(String text) {
    try {
      return LocalDate.parse(text, NAMED_MONTH_DATE);
    } catch (DateTimeException _) {
      return null;
    }
  }

  static @Nullable LocalTime parseTime(String text) {
    int fractionLength = text.length() - TIME_LENGTH - 1;
    boolean hasFraction =
        fractionLength > 0 && fractionLength <= 9 && text.charAt(TIME_LENGTH) == '.';
    if ((hasFraction || text.length() == TIME_LENGTH)
        && text.charAt(2) == ':'
        && text.charAt(5) == ':'
        && !text.endsWith("M")) {
      int nanos =
          hasFraction
              ? parseDigits(text, TIME_LENGTH + 1, text.length())
                  * Math.powExact(10, 9 - fractionLength)
              : 0;
      return nanos % 1000 != 0
          ? null
          : createTime(
              parseDigits(text, 0, 2), parseDigits(text, 3, 5), parseDigits(text, 6, 8), nanos);
    }
    Matcher time = TIME.matcher(text);
    if (!time.matches()) {
      return null;
    }
    int hour = parseGroup(time, 1);
    if (time.group(5) != null) {
      hour = hour > 12 ? -1 : hour % 12 + (time.group(5).equals("P") ? 12 : 0);
    }
    int nanos =
        time.group(4) == null
            ? 0
            : parseGroup(time, 4) * Math.powExact(10, 9 - time.group(4).length());
    return createTime(hour, parseGroup(time, 2), parseGroup(time, 3), nanos);
  }

  static @Nullable LocalDateTime parseTimestamp(String text) {
    int separatorIndex = text.replace('T', ' ').indexOf(' ');
    LocalDate date = parseDate(separatorIndex < 0 ? text : text.substring(0, separatorIndex));
    LocalTime time =
        separatorIndex < 0 ? LocalTime.MIDNIGHT : parseTime(text.substring(separatorIndex + 1));
    return date == null || time == null ? null : date.atTime(time);
  }

  /** A time without an offset is in UTC. */
  static @Nullable Instant parseInstant(String text) {
    int zoneIndex = text.contains(":") ? ZONE_START.indexIn(text, text.indexOf(':')) : -1;
    boolean hasOffset = zoneIndex >= 0;
    LocalDateTime time = parseTimestamp(hasOffset ? text.substring(0, zoneIndex).trim() : text);
    try {
      return time == null
          ? null
          : time.toInstant(
              hasOffset
                  ? ZoneOffset.of(text.substring(zoneIndex).replace("UTC", "Z"))
                  : ZoneOffset.UTC);
    } catch (DateTimeException _) {
      return null;
    }
  }

  /** Puts the year of a date, which a time may follow, first. Only a day precedes a period. */
  static String reorderDate(String text, boolean isDayFirst) {
    Matcher date = LOCAL_DATE.matcher(text);
    return date.matches()
        ? date.replaceFirst(isDayFirst || date.group(2).equals(".") ? "$4-$3-$1$5" : "$4-$1-$3$5")
        : "";
  }

  /** Such a text is a code, whose zeros a number would lose. */
  private static boolean hasLeadingZero(String text) {
    int start = text.startsWith("-") ? 1 : 0;
    return text.length() > start + 1
        && text.charAt(start) == '0'
        && Character.isDigit(text.charAt(start + 1));
  }

  /** Returns -1 if a character is not a digit. */
  private static int parseDigits(String text, int start, int end) {
    int value = 0;
    for (int index = start; index < end; index++) {
      int digit = text.charAt(index) - '0';
      if (digit < 0 || digit > 9) {
        return -1;
      }
      value = 10 * value + digit;
    }
    return value;
  }

  private static int parseGroup(Matcher matcher, int groupIndex) {
    return matcher.group(groupIndex) == null ? 0 : Integer.parseInt(matcher.group(groupIndex));
  }

  private static @Nullable LocalDate createDate(int year, int month, int day) {
    try {
      return year > 0 ? LocalDate.of(year, month, day) : null;
    } catch (DateTimeException _) {
      return null;
    }
  }

  private static @Nullable LocalTime createTime(int hour, int minute, int second, int nanos) {
    try {
      return LocalTime.of(hour, minute, second, nanos);
    } catch (DateTimeException _) {
      return null;
    }
  }
}
