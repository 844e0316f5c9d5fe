package dev.waybill.function.time;

import static dev.waybill.common.type.Interval.DAYS_PER_MONTH;
import static dev.waybill.common.type.Interval.MICROS_PER_DAY;

import dev.waybill.common.type.Interval;
import java.time.LocalDate;

/** Arithmetic on intervals. Overflow throws ArithmeticException. */
public final class Intervals {
  public static final int MONTHS_PER_YEAR = 12;
  private static final int SECONDS_PER_DAY = 86_400;

  private Intervals() {}

  /** Returns a duration as whole days and a remainder of the same sign. */
  public static Interval fromMicros(long micros) {
    return new Interval(0, (int) (micros / MICROS_PER_DAY), micros % MICROS_PER_DAY);
  }

  /** Returns the length of {@code interval}, with 30 days in a month. */
  public static long toMicros(Interval interval) {
    return Timestamps.combine(
        (long) interval.months() * DAYS_PER_MONTH + interval.days(), interval.micros());
  }

  public static Interval add(Interval left, Interval right) {
    return new Interval(
        Math.addExact(left.months(), right.months()),
        Math.addExact(left.days(), right.days()),
        Math.addExact(left.micros(), right.micros()));
  }

  public static Interval multiply(Interval interval, long factor) {
    return new Interval(
        Math.toIntExact(Math.multiplyExact(factor, interval.months())),
        Math.toIntExact(Math.multiplyExact(factor, interval.days())),
        Math.multiplyExact(factor, interval.micros()));
  }

  /** Multiplies each field, and carries its fraction into the next smaller field. */
  public static Interval scale(Interval interval, double factor) {
    double months = interval.months() * factor;
    double days = interval.days() * factor;
    double carriedDays = roundToSixDigits(months % 1 * DAYS_PER_MONTH);
    double carriedSeconds = roundToSixDigits((days % 1 + carriedDays % 1) * SECONDS_PER_DAY);
    double micros =
        interval.micros() * factor
            + carriedSeconds % SECONDS_PER_DAY * Timestamps.MICROS_PER_SECOND;
    return new Interval(
        Math.toIntExact(truncateExact(months)),
        Math.toIntExact(
            truncateExact(days) + (long) carriedDays + (long) (carriedSeconds / SECONDS_PER_DAY)),
        truncateExact(Math.rint(micros)));
  }

  /** Returns the integer part of {@code value}, which must be finite and in range. */
  public static long truncateExact(double value) {
    if (!(Math.abs(value) < 0x1p63)) {
      throw new ArithmeticException();
    }
    return (long) value;
  }

  /** Returns {@code end - start} in years, months, days and time, as {@code age} does. */
  public static Interval computeAge(long end, long start) {
    if (end < start) {
      return multiply(computeAge(/* end= */ start, /* start= */ end), -1);
    }
    LocalDate endDate = Timestamps.getDate(end);
    LocalDate startDate = Timestamps.getDate(start);
    long micros = Timestamps.getTimeOfDay(end) - Timestamps.getTimeOfDay(start);
    int days = endDate.getDayOfMonth() - startDate.getDayOfMonth() - (micros < 0 ? 1 : 0);
    int months =
        (endDate.getYear() - startDate.getYear()) * MONTHS_PER_YEAR
            + endDate.getMonthValue()
            - startDate.getMonthValue();
    return new Interval(
        days < 0 ? months - 1 : months,
        days < 0 ? days + startDate.lengthOfMonth() : days,
        Timestamps.getTimeOfDay(micros));
  }

  private static double roundToSixDigits(double value) {
    return Math.rint(value * 1e6) / 1e6;
  }
}
