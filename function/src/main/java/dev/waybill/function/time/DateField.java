package dev.waybill.function.time;

import static dev.waybill.function.time.Intervals.MONTHS_PER_YEAR;
import static dev.waybill.function.time.Timestamps.MICROS_PER_HOUR;
import static dev.waybill.function.time.Timestamps.MICROS_PER_MILLISECOND;
import static dev.waybill.function.time.Timestamps.MICROS_PER_MINUTE;
import static dev.waybill.function.time.Timestamps.MICROS_PER_SECOND;

import dev.waybill.common.type.Interval;
import java.time.DayOfWeek;
import java.time.LocalDate;
import java.time.temporal.ChronoField;
import java.time.temporal.IsoFields;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A field of EXTRACT, which is also a unit of date_trunc, date_diff and interval literals. */
public enum DateField {
  MILLENNIUM("millennia millenniums millenium mil mils"),
  CENTURY("centuries cent c"),
  DECADE("decades dec decs"),
  YEAR("years yr yrs y"),
  QUARTER("quarters"),
  MONTH("months mon mons"),
  WEEK("weeks w weekofyear"),
  DAY("days d dayofmonth"),
  HOUR("hours hr hrs h"),
  MINUTE("minutes min mins m"),
  SECOND("seconds sec secs s"),
  MILLISECOND("milliseconds ms msec msecs msecond mseconds"),
  MICROSECOND("microseconds us usec usecs usecond useconds"),
  DOW("dayofweek weekday"),
  ISODOW(""),
  DOY("dayofyear"),
  ISOYEAR(""),
  YEARWEEK(""),
  ERA(""),
  EPOCH(""),
  JULIAN("jd"),
  TIMEZONE(""),
  TIMEZONE_HOUR(""),
  TIMEZONE_MINUTE("");

  private static final Map<String, DateField> FIELDS_BY_NAME = new HashMap<>();

  static {
    for (DateField field : values()) {
      for (String name : (field.name() + " " + field.aliases).strip().split(" ", -1)) {
        FIELDS_BY_NAME.put(name.toLowerCase(Locale.ROOT), field);
      }
    }
  }

  private final String aliases;

  DateField(String aliases) {
    this.aliases = aliases;
  }

  public static @Nullable DateField find(String name) {
    return FIELDS_BY_NAME.get(name.toLowerCase(Locale.ROOT));
  }

  public static DateField parse(String name) {
    DateField field = find(name);
    if (field == null) {
      throw new IllegalArgumentException(
          "unknown date field '%s'; expected one of %s".formatted(name, List.of(values())));
    }
    return field;
  }

  /** Returns whether the value depends only on the time of day, or is always 0. */
  public boolean isTimeField() {
    return switch (this) {
      case HOUR,
          MINUTE,
          SECOND,
          MILLISECOND,
          MICROSECOND,
          TIMEZONE,
          TIMEZONE_HOUR,
          TIMEZONE_MINUTE ->
          true;
      default -> false;
    };
  }

  /** Returns whether the field is a unit of interval literals. */
  public boolean isIntervalUnit() {
    return compareTo(MICROSECOND) <= 0;
  }

  /** Returns the time between consecutive values of the field. */
  public Interval getUnit() {
    return switch (this) {
      case MILLENNIUM -> new Interval(1000 * MONTHS_PER_YEAR, 0, 0);
      case CENTURY -> new Interval(100 * MONTHS_PER_YEAR, 0, 0);
      case DECADE -> new Interval(10 * MONTHS_PER_YEAR, 0, 0);
      case YEAR, ISOYEAR -> new Interval(MONTHS_PER_YEAR, 0, 0);
      case QUARTER -> new Interval(3, 0, 0);
      case MONTH -> new Interval(1, 0, 0);
      case WEEK, YEARWEEK -> new Interval(0, 7, 0);
      case DAY, DOW, ISODOW, DOY, JULIAN -> new Interval(0, 1, 0);
      case HOUR -> new Interval(0, 0, MICROS_PER_HOUR);
      case MINUTE -> new Interval(0, 0, MICROS_PER_MINUTE);
      case SECOND, EPOCH -> new Interval(0, 0, MICROS_PER_SECOND);
      case MILLISECOND -> new Interval(0, 0, MICROS_PER_MILLISECOND);
      case MICROSECOND -> new Interval(0, 0, 1);
      case ERA, TIMEZONE, TIMEZONE_HOUR, TIMEZONE_MINUTE ->
          throw new IllegalArgumentException(this + " is not a unit of time");
    };
  }

  public long extractFromDate(LocalDate date) {
    int year = date.getYear();
    return switch (this) {
      case MILLENNIUM -> year > 0 ? (year - 1) / 1000 + 1 : year / 1000 - 1;
      case CENTURY -> year > 0 ? (year - 1) / 100 + 1 : year / 100 - 1;
      case DECADE -> year / 10;
      case YEAR -> year;
      case QUARTER -> (date.getMonthValue() + 2) / 3;
      case MONTH -> date.getMonthValue();
      case WEEK -> date.get(IsoFields.WEEK_OF_WEEK_BASED_YEAR);
      case DAY -> date.getDayOfMonth();
      case DOW -> date.getDayOfWeek().getValue() % 7;
      case ISODOW -> date.getDayOfWeek().getValue();
      case DOY -> date.getDayOfYear();
      case ISOYEAR -> date.get(IsoFields.WEEK_BASED_YEAR);
      case YEARWEEK -> {
        long isoYear = ISOYEAR.extractFromDate(date);
        yield isoYear * 100 + (isoYear > 0 ? 1 : -1) * WEEK.extractFromDate(date);
      }
      case ERA -> year > 0 ? 1 : 0;
      default -> extractFromTime(0);
    };
  }

  /** {@code micros} is a time of day, or the time part of an interval. */
  public long extractFromTime(long micros) {
    return switch (this) {
      case HOUR -> micros / MICROS_PER_HOUR;
      case MINUTE -> micros % MICROS_PER_HOUR / MICROS_PER_MINUTE;
      case SECOND -> micros % MICROS_PER_MINUTE / MICROS_PER_SECOND;
      case MILLISECOND -> micros % MICROS_PER_MINUTE / MICROS_PER_MILLISECOND;
      case MICROSECOND -> micros % MICROS_PER_MINUTE;
      case TIMEZONE, TIMEZONE_HOUR, TIMEZONE_MINUTE -> 0;
      default -> throw new IllegalArgumentException("the value has no integer field " + this);
    };
  }

  public long extractFromTimestamp(long timestamp) {
    return isTimeField()
        ? extractFromTime(Timestamps.getTimeOfDay(timestamp))
        : extractFromDate(Timestamps.getDate(timestamp));
  }

  public long extractFromInterval(Interval interval) {
    return switch (this) {
      case MILLENNIUM, CENTURY, DECADE, YEAR -> interval.months() / getUnit().months();
      case QUARTER -> interval.months() % MONTHS_PER_YEAR / 3 + 1;
      case MONTH -> interval.months() % MONTHS_PER_YEAR;
      case DAY -> interval.days();
      default -> extractFromTime(interval.micros());
    };
  }

  public LocalDate truncateDate(LocalDate date) {
    return switch (this) {
      case MILLENNIUM, CENTURY, DECADE, YEAR -> {
        int years = getUnit().months() / MONTHS_PER_YEAR;
        yield LocalDate.of(date.getYear() / years * years, 1, 1);
      }
      case QUARTER -> LocalDate.of(date.getYear(), date.getMonth().firstMonthOfQuarter(), 1);
      case MONTH -> date.withDayOfMonth(1);
      case WEEK, YEARWEEK -> date.with(DayOfWeek.MONDAY);
      case ISOYEAR -> date.with(DayOfWeek.MONDAY).minusWeeks(WEEK.extractFromDate(date) - 1);
      default -> date;
    };
  }

  public long truncateTimestamp(long timestamp) {
    long unitMicros = getUnit().micros();
    return unitMicros != 0
        ? Math.subtractExact(timestamp, Math.floorMod(timestamp, unitMicros))
        : Timestamps.combine(truncateDate(Timestamps.getDate(timestamp)).toEpochDay(), 0);
  }

  public Interval truncateInterval(Interval interval) {
    Interval unit = getUnit();
    if (unit.months() != 0) {
      return new Interval(interval.months() / unit.months() * unit.months(), 0, 0);
    }
    return unit.days() != 0
        ? new Interval(interval.months(), interval.days() / unit.days() * unit.days(), 0)
        : new Interval(
            interval.months(), interval.days(), interval.micros() / unit.micros() * unit.micros());
  }

  /** Returns the number of unit boundaries between two timestamps. Weeks count whole 7 days. */
  public long countBoundaries(long start, long end) {
    Interval unit = getUnit();
    if (unit.micros() != 0) {
      return Math.subtractExact(
          Math.floorDiv(end, unit.micros()), Math.floorDiv(start, unit.micros()));
    }
    if (unit.days() != 0) {
      return (Timestamps.getEpochDay(end) - Timestamps.getEpochDay(start)) / unit.days();
    }
    return getPeriodNumber(Timestamps.getDate(end)) - getPeriodNumber(Timestamps.getDate(start));
  }

  /** Returns the number of complete units between two timestamps. */
  public long countCompleteUnits(long start, long end) {
    Interval unit = getUnit();
    if (unit.months() == 0) {
      return Math.subtractExact(end, start) / Intervals.toMicros(unit);
    }
    long earlier = Math.min(start, end);
    long later = Math.max(start, end);
    int months = (int) MONTH.countBoundaries(earlier, later);
    if (Timestamps.addInterval(earlier, new Interval(months, 0, 0)) > later) {
      months--;
    }
    return (start <= end ? months : -months) / unit.months();
  }

  private long getPeriodNumber(LocalDate date) {
    return switch (this) {
      case ISOYEAR -> extractFromDate(date);
      case MONTH, QUARTER -> date.getLong(ChronoField.PROLEPTIC_MONTH) / getUnit().months();
      default -> date.getYear() / (getUnit().months() / MONTHS_PER_YEAR);
    };
  }
}
