package dev.waybill.common.type;

/** An INTERVAL value. Comparison treats a month as 30 days and a day as 24 hours. */
public record Interval(int months, int days, long micros) {
  public static final long MICROS_PER_DAY = 86_400_000_000L;
  public static final int DAYS_PER_MONTH = 30;

  public static Interval fromWords(long high, long low) {
    return new Interval((int) (high >> 32), (int) high, low);
  }

  public long getHighWord() {
    return ((long) months << 32) | Integer.toUnsignedLong(days);
  }

  /** Returns the whole days of an encoded interval: the major part of its comparison key. */
  public static long getNormalizedDays(long high, long low) {
    return (high >> 32) * DAYS_PER_MONTH + (int) high + Math.floorDiv(low, MICROS_PER_DAY);
  }

  /** Returns the microseconds beyond the whole days: the minor part of the comparison key. */
  public static long getNormalizedMicros(long low) {
    return Math.floorMod(low, MICROS_PER_DAY);
  }
}
