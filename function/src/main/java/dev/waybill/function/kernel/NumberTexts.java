package dev.waybill.function.kernel;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.time.LocalDate;

/**
 * Formats the usual integers, doubles and dates as Java does, without a String. Not thread-safe.
 */
public final class NumberTexts {
  /** Java prints the doubles of this range without an exponent. */
  private static final double MIN_PLAIN_DOUBLE = 1e-3;

  private static final double PLAIN_DOUBLE_LIMIT = 1e7;
  private static final int FRACTION_DIGIT_COUNT = 6;
  private static final int FRACTION_FACTOR = 1_000_000;
  private static final int CACHED_DATE_COUNT = 1024;

  private final byte[] text = new byte[32];
  private long[] cachedDays = new long[0];
  private byte[][] cachedDates = new byte[0][];

  public void setInteger(Row row, long value) {
    row.setBytes(text, writeInteger(value, text.length), text.length);
  }

  /**
   * A decimal of at most 15 digits is the only one that converts to its double, so it is the
   * shortest text of that double.
   */
  public void setDouble(Row row, double value) {
    double magnitude = Math.abs(value);
    double scaled = Math.rint(magnitude * FRACTION_FACTOR);
    if (!(magnitude >= MIN_PLAIN_DOUBLE && magnitude < PLAIN_DOUBLE_LIMIT)
        || scaled / FRACTION_FACTOR != magnitude) {
      row.setString(Double.toString(value));
      return;
    }
    // The point replaces the leading 1, which keeps the zeros after it.
    int pointIndex = writeInteger((long) scaled % FRACTION_FACTOR + FRACTION_FACTOR, text.length);
    text[pointIndex] = '.';
    int start = writeInteger((long) scaled / FRACTION_FACTOR, pointIndex);
    if (value < 0) {
      text[--start] = '-';
    }
    int end = pointIndex + 1 + FRACTION_DIGIT_COUNT;
    while (text[end - 1] == '0' && end > pointIndex + 2) {
      end--;
    }
    row.setBytes(text, start, end);
  }

  public void setDate(Row row, long epochDay) {
    if (cachedDays.length == 0) {
      cachedDays = new long[CACHED_DATE_COUNT];
      cachedDates = new byte[CACHED_DATE_COUNT][];
    }
    int slot = (int) epochDay & (CACHED_DATE_COUNT - 1);
    if (cachedDates[slot] == null || cachedDays[slot] != epochDay) {
      cachedDates[slot] = LocalDate.ofEpochDay(epochDay).toString().getBytes(UTF_8);
      cachedDays[slot] = epochDay;
    }
    row.setBytes(cachedDates[slot]);
  }

  /** Returns the index of the first character. Negative numbers also hold the smallest long. */
  private int writeInteger(long value, int endIndex) {
    int index = endIndex;
    long rest = value < 0 ? value : -value;
    while (rest <= -100) {
      int pair = (int) -(rest % 100);
      rest /= 100;
      text[--index] = (byte) ('0' + pair % 10);
      text[--index] = (byte) ('0' + pair / 10);
    }
    do {
      text[--index] = (byte) ('0' - rest % 10);
      rest /= 10;
    } while (rest != 0);
    if (value < 0) {
      text[--index] = '-';
    }
    return index;
  }
}
