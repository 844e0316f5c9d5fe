package dev.waybill.function.time;

import static dev.waybill.common.type.Interval.MICROS_PER_DAY;

import dev.waybill.common.type.Interval;
import dev.waybill.common.type.Type;
import dev.waybill.common.vector.Values;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Calendar arithmetic on microseconds since the epoch. Overflow throws ArithmeticException. */
public final class Timestamps {
  public static final long NANOS_PER_MICROSECOND = 1000;
  public static final long MICROS_PER_MILLISECOND = 1000;
  public static final long MICROS_PER_SECOND = 1_000_000;
  public static final long MICROS_PER_MINUTE = 60 * MICROS_PER_SECOND;
  public static final long MICROS_PER_HOUR = 60 * MICROS_PER_MINUTE;

  private Timestamps() {}

  public static long getEpochDay(long timestamp) {
    return Math.floorDiv(timestamp, MICROS_PER_DAY);
  }

  public static LocalDate getDate(long timestamp) {
    return LocalDate.ofEpochDay(getEpochDay(timestamp));
  }

  public static long getTimeOfDay(long timestamp) {
    return Math.floorMod(timestamp, MICROS_PER_DAY);
  }

  public static LocalDateTime toDateTime(long timestamp) {
    return (LocalDateTime) Values.decodeLong(Type.TIMESTAMP, timestamp);
  }

  public static long combine(long epochDay, long timeOfDay) {
    return Math.addExact(Math.multiplyExact(epochDay, MICROS_PER_DAY), timeOfDay);
  }

  /** Adds the months, limiting the day to the length of the month, then the days and the time. */
  public static long addInterval(long timestamp, Interval interval) {
    long result = timestamp;
    if (interval.months() != 0) {
      result =
          combine(
              getDate(timestamp).plusMonths(interval.months()).toEpochDay(),
              getTimeOfDay(timestamp));
    }
    return Math.addExact(result, combine(interval.days(), interval.micros()));
  }

  /** Returns the wall-clock time in {@code zone} at {@code instant}. */
  public static long convertToLocal(long instant, ZoneId zone) {
    ZoneOffset offset =
        zone.getRules().getOffset(Instant.ofEpochSecond(Math.floorDiv(instant, MICROS_PER_SECOND)));
    return Math.addExact(instant, offset.getTotalSeconds() * MICROS_PER_SECOND);
  }

  /**
   * Returns the instant of a wall-clock time in {@code zone}: the later one, if it is ambiguous.
   */
  public static long convertToInstant(long timestamp, ZoneId zone) {
    long seconds = toDateTime(timestamp).atZone(zone).withLaterOffsetAtOverlap().toEpochSecond();
    return Math.addExact(
        Math.multiplyExact(seconds, MICROS_PER_SECOND),
        Math.floorMod(timestamp, MICROS_PER_SECOND));
  }

  /** Returns the time zone with the case-insensitive IANA {@code name}, or null. */
  public static @Nullable ZoneId findZone(String name) {
    String id = ZoneNames.IDS.get(name);
    return id == null ? null : ZoneId.of(id);
  }

  /** Loads the time zone database on first use. */
  private static final class ZoneNames {
    static final Map<String, String> IDS = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);

    static {
      IDS.putAll(ZoneId.SHORT_IDS);
      ZoneId.getAvailableZoneIds().forEach(id -> IDS.put(id, id));
    }
  }
}
