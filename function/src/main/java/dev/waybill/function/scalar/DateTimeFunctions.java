package dev.waybill.function.scalar;

import static dev.waybill.common.type.Type.BIGINT;
import static dev.waybill.common.type.Type.DATE;
import static dev.waybill.common.type.Type.DOUBLE;
import static dev.waybill.common.type.Type.INTERVAL;
import static dev.waybill.common.type.Type.TIME;
import static dev.waybill.common.type.Type.TIMESTAMP;
import static dev.waybill.common.type.Type.TIMESTAMPTZ;
import static dev.waybill.common.type.Type.VARCHAR;
import static dev.waybill.function.time.Timestamps.MICROS_PER_MILLISECOND;
import static dev.waybill.function.time.Timestamps.MICROS_PER_SECOND;

import dev.waybill.common.type.Interval;
import dev.waybill.common.type.Type;
import dev.waybill.function.FunctionRegistry;
import dev.waybill.function.FunctionSet;
import dev.waybill.function.ScalarFunction;
import dev.waybill.function.Signature;
import dev.waybill.function.SpecialForms;
import dev.waybill.function.TypeCoercion;
import dev.waybill.function.kernel.DayLookupKernel;
import dev.waybill.function.kernel.Row;
import dev.waybill.function.time.DateField;
import dev.waybill.function.time.Intervals;
import dev.waybill.function.time.Timestamps;
import dev.waybill.plan.expression.CoreFunction;
import dev.waybill.plan.expression.Expression;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** Functions that construct and convert dates, times and intervals. */
final class DateTimeFunctions {
  /** The default origin of month buckets. Shorter buckets start two days later, on a Monday. */
  private static final long BUCKET_ORIGIN_DAY = LocalDate.of(2000, 1, 1).toEpochDay();

  private DateTimeFunctions() {}

  static void defineFunctions(FunctionSet functions) {
    defineConstructors(functions);
    defineIntervalConstructors(functions);
    defineEpochConversions(functions);
    defineCalendarFunctions(functions);
    defineBuckets(functions);
    functions
        .define(
            "timezone",
            "`timezone(zone, x)` or `x AT TIME ZONE zone` converts between an instant and the wall-clock time of an IANA time zone.")
        .validateOnlyArguments(0)
        .addKernel(
            Signature.of(VARCHAR, TIMESTAMP),
            TIMESTAMPTZ,
            ArgumentCache.createFactory(
                DateTimeFunctions::parseZone,
                (row, zone) -> row.setLong(Timestamps.convertToInstant(row.getLong(1), zone)),
                0))
        .addKernel(
            Signature.of(VARCHAR, TIMESTAMPTZ),
            TIMESTAMP,
            ArgumentCache.createFactory(
                DateTimeFunctions::parseZone,
                (row, zone) -> row.setLong(Timestamps.convertToLocal(row.getLong(1), zone)),
                0));
    DateFormatFunctions.defineFunctions(functions);
  }

  private static void defineConstructors(FunctionSet functions) {
    functions
        .define("make_date", "`make_date(year, month, day)`.")
        .addRows(
            Signature.of(BIGINT, BIGINT, BIGINT), DATE, row -> row.setCheckedLong(readDate(row)));
    functions
        .define("make_time", "`make_time(hour, minute, seconds)`.")
        .addRows(Signature.of(BIGINT, BIGINT, DOUBLE), TIME, row -> row.setLong(readTime(row, 0)));
    var fields = Signature.of(BIGINT, BIGINT, BIGINT, BIGINT, BIGINT, DOUBLE);
    ScalarFunction timestamp =
        functions
            .define(
                "make_timestamp",
                "`make_timestamp(year, month, day, hour, minute, seconds)`, or from microseconds since the epoch.")
            .addRows(
                fields,
                TIMESTAMP,
                row -> row.setLong(Timestamps.combine(readDate(row), readTime(row, 3))))
            .addRows(Signature.of(BIGINT), TIMESTAMP, row -> row.setArgument(0));
    functions
        .define("make_timestamptz", "Like `make_timestamp`, in UTC or the given time zone.")
        .addMacro(
            fields,
            arguments -> SpecialForms.createCast(timestamp.resolveCall(arguments), TIMESTAMPTZ))
        .addMacro(
            Signature.of(BIGINT, BIGINT, BIGINT, BIGINT, BIGINT, DOUBLE, VARCHAR),
            arguments ->
                FunctionRegistry.resolveCall(
                    "timezone",
                    arguments.getLast(),
                    timestamp.resolveCall(arguments.subList(0, fields.types().size()))));
  }

  private static void defineIntervalConstructors(FunctionSet functions) {
    for (String unitName :
        List.of(
            "millennia",
            "centuries",
            "decades",
            "years",
            "quarters",
            "months",
            "weeks",
            "days",
            "hours",
            "minutes",
            "seconds",
            "milliseconds",
            "microseconds")) {
      Interval unit = DateField.parse(unitName).getUnit();
      functions
          .define("to_" + unitName, "An interval of n " + unitName + ".")
          .addRows(
              Signature.of(BIGINT),
              INTERVAL,
              row -> row.setInterval(Intervals.multiply(unit, row.getLong(0))))
          .addRows(
              Signature.of(DOUBLE),
              INTERVAL,
              row -> row.setInterval(Intervals.scale(unit, row.getDouble(0))));
    }
  }

  private static void defineEpochConversions(FunctionSet functions) {
    ScalarFunction millis =
        functions
            .define("epoch_ms", "Milliseconds since the epoch, or the timestamp at that many.")
            .addRows(
                Signature.of(BIGINT),
                TIMESTAMP,
                row -> row.setLong(Math.multiplyExact(row.getLong(0), MICROS_PER_MILLISECOND)));
    ScalarFunction micros = functions.define("epoch_us", "Microseconds since the epoch.");
    ScalarFunction nanos =
        functions
            .define("epoch_ns", "Nanoseconds since the epoch.")
            .acceptNanoseconds()
            .addWords(Signature.of(Type.TIMESTAMP_NS), BIGINT, (value, _) -> value);
    functions
        .define("make_timestamp_ns", "The timestamp at a number of nanoseconds since the epoch.")
        .markInfallible()
        .addWords(Signature.of(BIGINT), Type.TIMESTAMP_NS, (value, _) -> value);
    functions
        .define(
            CoreFunction.CLAMP_TIMESTAMP_NS,
            "clamp_timestamp_ns",
            "The nearest TIMESTAMP_NS. Comparisons with that type convert through it.")
        .addWords(
            Signature.of(TIMESTAMP),
            Type.TIMESTAMP_NS,
            (value, _) -> TimeUnit.MICROSECONDS.toNanos(value));
    millis.addRows(
        Signature.of(INTERVAL),
        BIGINT,
        row -> row.setLong(Intervals.toMicros(row.getInterval(0)) / MICROS_PER_MILLISECOND));
    micros.addRows(
        Signature.of(INTERVAL), BIGINT, row -> row.setLong(Intervals.toMicros(row.getInterval(0))));
    for (Type type : Signature.TIMESTAMP_TYPES) {
      millis.addRows(
          Signature.of(type), BIGINT, row -> row.setLong(row.getLong(0) / MICROS_PER_MILLISECOND));
      micros.addRows(Signature.of(type), BIGINT, row -> row.setArgument(0));
      nanos.addRows(
          Signature.of(type), BIGINT, row -> row.setLong(Math.multiplyExact(row.getLong(0), 1000)));
    }
  }

  private static void defineCalendarFunctions(FunctionSet functions) {
    functions
        .define("date_add", "`date_add(x, interval)` is `x + interval`.")
        .addMacro(
            Signature.ofUntyped(2), arguments -> FunctionRegistry.resolveCall("+", arguments));
    functions
        .define("date", "`CAST(x AS DATE)`.")
        .addMacro(
            Signature.ofUntyped(1),
            arguments -> SpecialForms.createCast(arguments.getFirst(), DATE));
    functions
        .define("days_in_month", "The number of days in the month.")
        .addMacro(
            Signature.ofUntyped(1),
            arguments ->
                FunctionRegistry.resolveCall(
                    "day", FunctionRegistry.resolveCall("last_day", arguments)));
    ScalarFunction age =
        functions.define(
            "age", "`age(end, start)`: the difference in years, months, days and time.");
    ScalarFunction lastDay =
        functions.define("last_day", "The last day of the month.").markInfallible();
    for (Type type : Signature.TIMESTAMP_TYPES) {
      age.addRows(
          Signature.of(type, type),
          INTERVAL,
          row -> row.setInterval(Intervals.computeAge(row.getLong(0), row.getLong(1))));
      lastDay.addKernel(
          Signature.of(type),
          DATE,
          _ ->
              new DayLookupKernel(
                  type, date -> date.withDayOfMonth(date.lengthOfMonth()).toEpochDay()));
    }
  }

  private static void defineBuckets(FunctionSet functions) {
    ScalarFunction bucket =
        functions
            .define(
                "time_bucket date_bin",
                "`time_bucket(width, x[, origin])` rounds down to a multiple of the width after the origin.")
            .validateOnlyArguments(0);
    for (Type type : Signature.TIMESTAMP_TYPES) {
      bucket
          .addRows(Signature.of(INTERVAL, type), type, DateTimeFunctions::findBucketStart)
          .addRows(Signature.of(INTERVAL, type, type), type, DateTimeFunctions::findBucketStart);
    }
    for (Signature signature :
        List.of(Signature.of(INTERVAL, DATE), Signature.of(INTERVAL, DATE, DATE))) {
      bucket.addMacro(
          signature,
          arguments -> {
            List<Expression> widened = new ArrayList<>(arguments);
            widened.set(1, TypeCoercion.coerce(arguments.get(1), TIMESTAMP));
            return SpecialForms.createCast(bucket.resolveCall(widened), DATE);
          });
    }
  }

  private static void findBucketStart(Row row) {
    Interval width = row.getInterval(0);
    long timestamp = row.getLong(1);
    long widthMicros = Timestamps.combine(width.days(), width.micros());
    boolean isMonthly = width.months() != 0;
    if (isMonthly ? width.months() < 0 || widthMicros != 0 : widthMicros <= 0) {
      throw new IllegalArgumentException(
          "the width must be positive, and must not combine months with days or time");
    }
    long origin =
        row.getArgumentCount() > 2
            ? row.getLong(2)
            : Timestamps.combine(BUCKET_ORIGIN_DAY + (isMonthly ? 0 : 2), 0);
    if (isMonthly) {
      int excessMonths =
          Math.floorMod(DateField.MONTH.countBoundaries(origin, timestamp), width.months());
      row.setLong(
          Timestamps.addInterval(
              DateField.MONTH.truncateTimestamp(timestamp), new Interval(-excessMonths, 0, 0)));
    } else {
      row.setLong(
          Math.subtractExact(
              timestamp, Math.floorMod(Math.subtractExact(timestamp, origin), widthMicros)));
    }
  }

  private static ZoneId parseZone(Row row) {
    ZoneId zone = Timestamps.findZone(row.getString(0));
    if (zone == null) {
      throw new IllegalArgumentException(
          "unknown time zone; expected an IANA name such as Europe/Berlin");
    }
    return zone;
  }

  private static long readDate(Row row) {
    try {
      return LocalDate.of(
              Math.toIntExact(row.getLong(0)),
              Math.toIntExact(row.getLong(1)),
              Math.toIntExact(row.getLong(2)))
          .toEpochDay();
    } catch (DateTimeException e) {
      throw new IllegalArgumentException("no such date", e);
    }
  }

  private static long readTime(Row row, int hourIndex) {
    long hour = row.getLong(hourIndex);
    long minute = row.getLong(hourIndex + 1);
    double seconds = row.getDouble(hourIndex + 2);
    long micros =
        (hour * 60 + minute) * Timestamps.MICROS_PER_MINUTE
            + Math.round(seconds * MICROS_PER_SECOND);
    boolean isValid =
        hour >= 0 && hour <= 24 && minute >= 0 && minute < 60 && seconds >= 0 && seconds <= 60;
    if (!isValid || micros > Interval.MICROS_PER_DAY) {
      throw new IllegalArgumentException("no such time of day");
    }
    return micros;
  }
}
