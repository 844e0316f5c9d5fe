package dev.waybill.function.spark.library;

import static dev.waybill.common.type.Interval.MICROS_PER_DAY;
import static dev.waybill.common.type.Type.BIGINT;
import static dev.waybill.common.type.Type.DATE;
import static dev.waybill.common.type.Type.DOUBLE;
import static dev.waybill.common.type.Type.INTEGER;
import static dev.waybill.common.type.Type.TIME;
import static dev.waybill.common.type.Type.TIMESTAMP;
import static dev.waybill.common.type.Type.TINYINT;
import static dev.waybill.common.type.Type.VARCHAR;
import static dev.waybill.function.spark.library.CallSite.callBuiltin;
import static dev.waybill.function.spark.library.CallSite.changeType;
import static dev.waybill.function.spark.library.CallSite.createText;

import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.error.WaybillException;
import dev.waybill.common.type.Interval;
import dev.waybill.common.type.IntervalType;
import dev.waybill.common.type.Type;
import dev.waybill.common.type.TypeKind;
import dev.waybill.function.TypeCoercion;
import dev.waybill.function.kernel.DayLookupKernel;
import dev.waybill.function.kernel.Row;
import dev.waybill.function.time.DateField;
import dev.waybill.function.time.SparkDateTimes;
import dev.waybill.function.time.Timestamps;
import dev.waybill.plan.expression.Expression;
import dev.waybill.plan.expression.Literal;
import java.time.DayOfWeek;
import java.time.Duration;
import java.time.LocalDate;
import java.time.ZoneId;
import java.time.ZonedDateTime;
import java.time.temporal.ChronoField;
import java.time.temporal.TemporalAdjusters;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Set;

/** Functions that extract fields, and that compute with calendar days. */
final class DateFunctions {
  private static final Type SECONDS_TYPE = Type.ofDecimal(8, 6);
  private static final double SECONDS_PER_MONTH = 31 * 86_400;
  private static final double MONTH_ROUNDING_FACTOR = 1e8;

  private DateFunctions() {}

  static void defineFunctions(Category functions) {
    for (String names :
        List.of("year", "quarter", "month", "weekofyear", "day dayofmonth", "dayofyear")) {
      functions.define(names, "DATE").setBinder(call -> extractField(call.name(), call.get(0)));
    }
    functions
        .define("dayofweek", "DATE")
        .markInfallible()
        .setResultType(INTEGER)
        .setKernel(_ -> new DayLookupKernel(DATE, date -> DateField.DOW.extractFromDate(date) + 1));
    functions
        .define("weekday", "DATE")
        .markInfallible()
        .setResultType(INTEGER)
        .setKernel(
            _ -> new DayLookupKernel(DATE, date -> DateField.ISODOW.extractFromDate(date) - 1));
    for (String name : List.of("hour", "minute", "second")) {
      functions
          .define(name, "ANY")
          .setBinder(call -> extractField(name, toLocalTime(call, call.get(0))));
    }
    functions
        .define("dayname", "DATE")
        .setBinder(call -> callBuiltin("strftime", call.get(0), createText("%a")));
    functions
        .define("monthname", "DATE")
        .setBinder(call -> callBuiltin("strftime", call.get(0), createText("%b")));
    functions
        .define("extract date_part datepart", "STRING ANY")
        .setParsedRows(
            row -> DateField.parse(row.getString(0)), DateFunctions::extractFromInterval, 0)
        .setBinder(DateFunctions::bindExtraction);
    defineArithmetic(functions);
  }

  private static void defineArithmetic(Category functions) {
    functions
        .define("date_add dateadd", "ANY ANY [ANY]")
        .setBinder(call ->
            call.getCount() == 3
                ? call.callSpark("timestampadd", call.get(0), call.get(1), call.get(2))
                : addDays(call, "+"));
    functions.define("date_sub", "DATE ANY").setBinder(call -> addDays(call, "-"));
    functions
        .define("datediff date_diff", "ANY ANY [ANY]")
        .markInfallible()
        .setWords((end, start) -> Math.toIntExact(end - start))
        .setBinder(call ->
            call.getCount() == 3
                ? call.callSpark("timestampdiff", call.get(0), call.get(1), call.get(2))
                : call.createCall(
                    INTEGER,
                    call.coerceValue(call.get(0), Parameter.DATE),
                    call.coerceValue(call.get(1), Parameter.DATE)));
    functions
        .define("add_months", "DATE INT")
        .setResultType(DATE)
        .setWords((day, monthCount) ->
            Math.toIntExact(LocalDate.ofEpochDay(day).plusMonths(monthCount).toEpochDay()));
    functions.define("last_day", "DATE").delegateTo("last_day");
    functions
        .define("next_day", "DATE STRING")
        .failOnlyInAnsiMode()
        .setResultType(DATE)
        .setParsedRows(
            row -> parseDayOfWeek(row.getString(1)),
            (row, day) ->
                row.setValue(
                    LocalDate.ofEpochDay(row.getLong(0)).with(TemporalAdjusters.next(day))),
            1);
    functions
        .define("months_between", "TIMESTAMP TIMESTAMP [BOOLEAN]")
        .markInfallible()
        .setParsedRows(row -> ZoneId.of(row.getString(3)), DateFunctions::countMonths, 3)
        .setBinder(call ->
            call.createCall(
                DOUBLE,
                call.get(0),
                call.get(1),
                call.getOrDefault(2, Literal.TRUE),
                call.getZone()));
    functions
        .define("make_date", "INT INT INT")
        .failOnlyInAnsiMode()
        .setRows(
            DATE,
            row -> {
              int epochDay = Math.toIntExact(readDate(row, 0).toEpochDay());
              row.setLong(epochDay);
            });
    functions
        .define("unix_date", "DATE")
        .markInfallible()
        .setResultType(INTEGER)
        .setWords((day, _) -> day);
    functions
        .define("date_from_unix_date", "INT")
        .markInfallible()
        .setResultType(DATE)
        .setWords((day, _) -> day);
  }

  /** Reads the year, month and day that start at argument {@code index}. */
  static LocalDate readDate(Row row, int index) {
    return LocalDate.of(
        (int) row.getLong(index), (int) row.getLong(index + 1), (int) row.getLong(index + 2));
  }

  private static Expression toLocalTime(CallSite call, Expression value) {
    return value.type().equals(TIME)
        ? value
        : call.castValue(call.coerceValue(value, Parameter.ANY_TIMESTAMP), TIMESTAMP);
  }

  private static Expression addDays(CallSite call, String operator) {
    Type type = call.getType(1);
    call.checkArguments(
        type.equals(VARCHAR) || (type.isInteger() && !type.equals(BIGINT)),
        "a day count of type INT");
    call.checkArguments(
        !(call.get(1) instanceof Literal count && count.text().contains(".")),
        "a day count without a fraction");
    return callBuiltin(
        operator,
        call.coerceValue(call.get(0), Parameter.DATE),
        call.castValue(call.get(1), INTEGER));
  }

  private static Expression extractField(String fieldName, Expression value) {
    return changeType(callBuiltin(fieldName, value), INTEGER);
  }

  private static Expression bindExtraction(CallSite call) {
    Literal field = call.requireConstant(0);
    if (field.isNull()) {
      return call.castValue(TypeCoercion.UNTYPED_NULL, DOUBLE);
    }
    String name =
        switch (field.text().toLowerCase(Locale.ROOT)) {
          case "year", "y", "years", "yr", "yrs" -> "year";
          case "yearofweek" -> "isoyear";
          case "quarter", "qtr" -> "quarter";
          case "month", "mon", "mons", "months" -> "month";
          case "week", "w", "weeks" -> "week";
          case "day", "d", "days" -> "day";
          case "dayofweek", "dow" -> "dayofweek";
          case "dayofweek_iso", "dow_iso" -> "isodow";
          case "doy" -> "dayofyear";
          case "hour", "h", "hours", "hr", "hrs" -> "hour";
          case "minute", "m", "min", "mins", "minutes" -> "minute";
          case "second", "s", "sec", "seconds", "secs" -> "microsecond";
          default ->
              throw new WaybillException(
                  ErrorCode.INVALID_QUERY,
                  "Unknown field '%s' in %s".formatted(field.text(), call.name()));
        };
    // The microseconds of a minute are the unscaled value of its seconds.
    Type type = name.equals("microsecond") ? SECONDS_TYPE : INTEGER;
    if (call.getType(1).kind() == TypeKind.INTERVAL) {
      call.checkArguments(
          Set.of("year", "month", "day", "hour", "minute", "microsecond").contains(name),
          "a field that intervals have");
      call.checkArguments(
          !(call.getType(1) instanceof IntervalType interval)
              || interval.isYearMonth() == Set.of("year", "month").contains(name),
          "YEAR or MONTH of a year-month interval, or DAY to SECOND of a day-time interval");
      return call.createCall(
          Set.of("month", "hour", "minute").contains(name) ? TINYINT : type,
          createText(name),
          call.get(1));
    } else if (name.equals("dayofweek")) {
      return call.callSpark(name, call.get(1));
    }
    return changeType(
        callBuiltin(
            name,
            DateField.parse(name).isTimeField()
                ? toLocalTime(call, call.get(1))
                : call.coerceValue(call.get(1), Parameter.DATE)),
        type);
  }

  private static void extractFromInterval(Row row, DateField field) {
    Interval interval = row.getInterval(1);
    long micros = Timestamps.combine(interval.days(), interval.micros());
    row.setLong(
        field.extractFromInterval(
            new Interval(
                interval.months(), (int) (micros / MICROS_PER_DAY), micros % MICROS_PER_DAY)));
  }

  private static DayOfWeek parseDayOfWeek(String text) {
    String name = text.toUpperCase(Locale.ROOT);
    return Arrays.stream(DayOfWeek.values())
        .filter(day ->
            (name.length() == 2 || name.length() == 3)
                ? day.name().startsWith(name)
                : day.name().equals(name))
        .findFirst()
        .orElseThrow(() -> new IllegalArgumentException("unknown day of the week"));
  }

  private static void countMonths(Row row, ZoneId zone) {
    ZonedDateTime end = SparkDateTimes.toInstant(row.getLong(0)).atZone(zone);
    ZonedDateTime start = SparkDateTimes.toInstant(row.getLong(1)).atZone(zone);
    double monthCount =
        (double)
            (end.getLong(ChronoField.PROLEPTIC_MONTH) - start.getLong(ChronoField.PROLEPTIC_MONTH));
    if (end.getDayOfMonth() != start.getDayOfMonth() && !(isLastDay(end) && isLastDay(start))) {
      monthCount += (getSecondOfMonth(end) - getSecondOfMonth(start)) / SECONDS_PER_MONTH;
    }
    row.setDouble(
        row.getLong(2) == 0
            ? monthCount
            : Math.round(monthCount * MONTH_ROUNDING_FACTOR) / MONTH_ROUNDING_FACTOR);
  }

  private static boolean isLastDay(ZonedDateTime time) {
    return time.getDayOfMonth() == time.toLocalDate().lengthOfMonth();
  }

  /** Counts 24 hours for each earlier day, and the elapsed time of this one. */
  private static long getSecondOfMonth(ZonedDateTime time) {
    return Duration.between(time.toLocalDate().atStartOfDay(time.getZone()), time)
        .plusDays(time.getDayOfMonth() - 1L)
        .toSeconds();
  }
}
