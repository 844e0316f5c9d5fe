package dev.waybill.function.cast;

import dev.waybill.common.type.Interval;
import dev.waybill.function.time.DateField;
import dev.waybill.function.time.Intervals;
import dev.waybill.function.time.Timestamps;
import java.math.BigDecimal;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Parses intervals such as {@code 1 year 2.5 days}, {@code 3 days 04:05:06} and {@code 2h ago}. */
final class IntervalParser {
  private static final Pattern COMPONENT =
      Pattern.compile(
          "\\s*+(?:(?<sign>-?)(?<hours>\\d{1,10}):(?<minutes>[0-5]?\\d)(?::(?<seconds>[0-5]?\\d(?:\\.\\d{0,30})?))?"
              + "|(?<count>-?\\d{1,19}(?:\\.\\d{0,30})?)\\s*+(?<unit>[a-z]++|$))");

  private IntervalParser() {}

  static Optional<Interval> parseInterval(String input) {
    String text = input.trim().toLowerCase(Locale.ROOT);
    boolean isNegated = text.endsWith(" ago");
    int end = text.length() - (isNegated ? " ago".length() : 0);
    int position = text.startsWith("@") ? 1 : 0;
    Matcher matcher = COMPONENT.matcher(text);
    var total = new Interval(0, 0, 0);
    try {
      do {
        Interval component =
            matcher.region(position, end).lookingAt() ? parseComponent(matcher) : null;
        if (component == null) {
          return Optional.empty();
        }
        total = Intervals.add(total, component);
        position = matcher.end();
      } while (position < end);
      return Optional.of(Intervals.multiply(total, isNegated ? -1 : 1));
    } catch (ArithmeticException _) {
      return Optional.empty();
    }
  }

  private static @Nullable Interval parseComponent(Matcher matcher) {
    if (matcher.group("unit") == null) {
      return parseTime(matcher);
    }
    DateField field =
        matcher.group("unit").isEmpty() ? DateField.SECOND : DateField.find(matcher.group("unit"));
    if (field == null || !field.isIntervalUnit()) {
      return null;
    }
    var count = new BigDecimal(matcher.group("count"));
    Interval unit = field.getUnit();
    BigDecimal months = count.multiply(BigDecimal.valueOf(unit.months()));
    BigDecimal days = count.multiply(BigDecimal.valueOf(unit.days()));
    // A fraction carries into the next smaller field only, and that of a year only into months.
    int carriedDays =
        unit.months() < Intervals.MONTHS_PER_YEAR
            ? (int) scaleFraction(months, Interval.DAYS_PER_MONTH)
            : 0;
    return new Interval(
        months.toBigInteger().intValueExact(),
        days.toBigInteger().intValueExact() + carriedDays,
        count.multiply(BigDecimal.valueOf(unit.micros())).toBigInteger().longValueExact()
            + scaleFraction(days, Interval.MICROS_PER_DAY));
  }

  private static Interval parseTime(Matcher matcher) {
    long minutes =
        Long.parseLong(matcher.group("hours")) * 60 + Long.parseLong(matcher.group("minutes"));
    var seconds = new BigDecimal(Objects.requireNonNullElse(matcher.group("seconds"), "0"));
    long micros =
        Math.addExact(
            Math.multiplyExact(minutes, Timestamps.MICROS_PER_MINUTE),
            seconds.movePointRight(6).longValue());
    return new Interval(0, 0, matcher.group("sign").isEmpty() ? micros : -micros);
  }

  private static long scaleFraction(BigDecimal value, long factor) {
    return value.remainder(BigDecimal.ONE).multiply(BigDecimal.valueOf(factor)).longValue();
  }
}
