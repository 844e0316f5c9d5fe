package dev.waybill.storage.text;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.fasterxml.jackson.core.io.NumberInput;
import java.time.LocalDate;
import java.time.Month;
import java.time.Year;
import java.util.Arrays;

/**
 * Parses the forms that programs write, such as {@code -12.5} and ISO dates, from bytes and without
 * allocation. A result other than {@link #OTHER} equals that of {@link ValueFormat#parseValue}.
 */
final class CanonicalValues {
  /** The result for a text that only {@link ValueFormat#parseValue} can judge. */
  static final long OTHER = Long.MIN_VALUE;

  private static final int MAX_INT_DIGITS = 9;
  private static final int MAX_LONG_DIGITS = 18;

  /** So many digits, and ten to that power, are exact as doubles, so their quotient rounds once. */
  private static final int MAX_EXACT_DIGITS = 15;

  private static final long BYTE_ONES = 0x0101010101010101L;
  private static final int DATE_LENGTH = "2024-01-31".length();
  private static final int TIME_LENGTH = "23:59:59".length();
  private static final int FRACTION_DIGITS = 6;
  private static final int MAX_OFFSET_HOURS = 17;
  private static final long MICROS_PER_SECOND = 1_000_000;
  private static final long MICROS_PER_DAY = 86_400 * MICROS_PER_SECOND;
  private static final long[] POWERS_OF_TEN = new long[MAX_EXACT_DIGITS + 1];
  private static final byte[] TRUE = "true".getBytes(ISO_8859_1);
  private static final byte[] FALSE = "false".getBytes(ISO_8859_1);

  static {
    Arrays.setAll(POWERS_OF_TEN, exponent -> Math.powExact(10L, exponent));
  }

  private CanonicalValues() {}

  /** Returns the word of {@code data[start, end)} in a vector of the format's type, or OTHER. */
  static long parseWord(ValueFormat format, byte[] data, int start, int end) {
    return start == end
        ? OTHER
        : switch (format) {
          case INTEGER, SPARK_BIGINT -> parseInteger(data, start, end, MAX_LONG_DIGITS);
          case SPARK_INTEGER -> parseInteger(data, start, end, MAX_INT_DIGITS);
          case NUMBER, SPARK_DOUBLE -> parseNumber(data, start, end);
          case DATE, SPARK_DATE -> end - start == DATE_LENGTH ? parseDate(data, start) : OTHER;
          case TIME -> parseTime(data, start, end);
          case TIMESTAMP, SPARK_LOCAL_TIME -> parseTimestamp(data, start, end);
          case TIMESTAMPTZ, SPARK_INSTANT -> parseInstant(data, start, end);
          case BOOLEAN ->
              Arrays.equals(data, start, end, TRUE, 0, TRUE.length)
                  ? 1
                  : Arrays.equals(data, start, end, FALSE, 0, FALSE.length) ? 0 : OTHER;
          default -> OTHER;
        };
  }

  private static long parseInteger(byte[] data, int start, int end, int maxDigitCount) {
    int first = data[start] == '-' ? start + 1 : start;
    if (first == end || end - first > maxDigitCount || (data[first] == '0' && end > start + 1)) {
      return OTHER;
    }
    long value = parseDigits(data, first, end);
    return value < 0 ? OTHER : first == start ? value : -value;
  }

  private static long parseNumber(byte[] data, int start, int end) {
    int first = data[start] == '-' ? start + 1 : start;
    int point = ByteSearch.findByte(data, first, end, '.', '.', '.');
    if (point == first || point == end - 1 || (data[first] == '0' && point > first + 1)) {
      return OTHER;
    }
    int scale = Math.max(0, end - point - 1);
    if (point - first > MAX_EXACT_DIGITS || scale > MAX_LONG_DIGITS) {
      return OTHER;
    }
    long whole = parseDigits(data, first, point);
    long fraction = scale == 0 ? 0 : parseDigits(data, point + 1, end);
    if ((whole | fraction) < 0) {
      return OTHER;
    } else if (point - first + scale > MAX_EXACT_DIGITS) {
      return Double.doubleToRawLongBits(
          NumberInput.parseDouble(
              new String(data, start, end - start, ISO_8859_1), /* useFastParser= */ true));
    }
    double value =
        (double) (whole * POWERS_OF_TEN[scale] + fraction) / (double) POWERS_OF_TEN[scale];
    // The bits of -0.0 are OTHER.
    return Double.doubleToRawLongBits(first == start ? value : -value);
  }

  private static long parseDate(byte[] data, int start) {
    int year = (int) parseDigits(data, start, start + 4);
    int month = parseTwoDigits(data, start + 5, 12);
    int day = parseTwoDigits(data, start + 8, 31);
    boolean isValid =
        data[start + 4] == '-'
            && data[start + 7] == '-'
            && year > 0
            && month > 0
            && day > 0
            && (day <= 28 || day <= Month.of(month).length(Year.isLeap(year)));
    return isValid ? LocalDate.of(year, month, day).toEpochDay() : OTHER;
  }

  private static long parseTime(byte[] data, int start, int end) {
    int digitCount = end - start - TIME_LENGTH - 1;
    if (digitCount != -1
        && (digitCount < 1 || digitCount > FRACTION_DIGITS || data[start + TIME_LENGTH] != '.')) {
      return OTHER;
    }
    int hour = parseTwoDigits(data, start, 23);
    int minute = parseTwoDigits(data, start + 3, 59);
    int second = parseTwoDigits(data, start + 6, 59);
    long micros =
        digitCount < 0
            ? 0
            : parseDigits(data, end - digitCount, end)
                * POWERS_OF_TEN[FRACTION_DIGITS - digitCount];
    return (hour | minute | second | micros) < 0 || data[start + 2] != ':' || data[start + 5] != ':'
        ? OTHER
        : ((hour * 60L + minute) * 60 + second) * MICROS_PER_SECOND + micros;
  }

  private static long parseTimestamp(byte[] data, int start, int end) {
    int separator = start + DATE_LENGTH;
    if (end <= separator || (data[separator] != ' ' && data[separator] != 'T')) {
      return OTHER;
    }
    long day = parseDate(data, start);
    long time = parseTime(data, separator + 1, end);
    return day == OTHER || time == OTHER ? OTHER : day * MICROS_PER_DAY + time;
  }

  /** Accepts a timestamp that ends with {@code Z}, {@code +01} or {@code +01:30}. */
  private static long parseInstant(byte[] data, int start, int end) {
    if (end - start <= DATE_LENGTH + 1 + TIME_LENGTH) {
      return OTHER;
    } else if (data[end - 1] == 'Z') {
      return parseTimestamp(data, start, end - 1);
    }
    boolean hasMinutes = data[end - 3] == ':';
    int sign = hasMinutes ? end - 6 : end - 3;
    int hours = parseTwoDigits(data, sign + 1, MAX_OFFSET_HOURS);
    int minutes = hasMinutes ? parseTwoDigits(data, end - 2, 59) : 0;
    long time = parseTimestamp(data, start, sign);
    if (time == OTHER || (hours | minutes) < 0 || (data[sign] != '+' && data[sign] != '-')) {
      return OTHER;
    }
    long offset = (hours * 60L + minutes) * 60 * MICROS_PER_SECOND;
    return data[sign] == '+' ? time - offset : time + offset;
  }

  /** Returns -1 unless there are two digits of at most {@code maxValue}. */
  private static int parseTwoDigits(byte[] data, int start, int maxValue) {
    int tens = data[start] - '0';
    int ones = data[start + 1] - '0';
    int value = 10 * tens + ones;
    return (tens | ones | (9 - ones) | (maxValue - value)) < 0 ? -1 : value;
  }

  /** Returns the value of 1 to 18 digits, or -1 if a byte is not a digit. */
  private static long parseDigits(byte[] data, int start, int end) {
    long value = 0;
    int length = ((end - start - 1) & (Long.BYTES - 1)) + 1;
    for (int index = start; index < end; index += length, length = Long.BYTES) {
      // The shift discards the following bytes, and adds leading zeros.
      long digits =
          (ByteSearch.loadWord(data, index) ^ ('0' * BYTE_ONES))
              << (Long.SIZE - Byte.SIZE * length);
      if (((digits | (digits + 6 * BYTE_ONES)) & ~(0x0F * BYTE_ONES)) != 0) {
        return -1;
      }
      long pairs = (digits * 10 + (digits >>> 8)) & 0x00FF00FF00FF00FFL;
      long fours = (pairs * 100 + (pairs >>> 16)) & 0x0000FFFF0000FFFFL;
      value = value * 100_000_000 + (fours & 0xFFFF) * 10_000 + (fours >>> 32);
    }
    return value;
  }
}
