package dev.waybill.function.spark.library;

import static dev.waybill.common.type.Interval.MICROS_PER_DAY;
import static dev.waybill.common.type.Type.BIGINT;
import static dev.waybill.common.type.Type.DATE;
import static dev.waybill.common.type.Type.TIME;
import static dev.waybill.common.type.Type.TIMESTAMP;
import static dev.waybill.common.type.Type.TIMESTAMPTZ;
import static dev.waybill.function.spark.library.CallSite.callBuiltin;
import static dev.waybill.function.spark.library.CallSite.createText;
import static dev.waybill.function.spark.library.CallSite.foldIfConstant;
import static dev.waybill.function.time.Timestamps.MICROS_PER_SECOND;

import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.error.WaybillException;
import dev.waybill.common.type.Type;
import dev.waybill.common.vector.Values;
import dev.waybill.function.SpecialForms;
import dev.waybill.function.kernel.Row;
import dev.waybill.function.kernel.WordKernel;
import dev.waybill.function.time.DateField;
import dev.waybill.function.time.SparkDateTimes;
import dev.waybill.function.time.Timestamps;
import dev.waybill.plan.expression.Expression;
import dev.waybill.plan.expression.Literal;
import java.math.BigDecimal;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.time.temporal.ChronoUnit;
import java.time.temporal.IsoFields;
import java.time.temporal.TemporalUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Functions that construct, truncate, shift and convert timestamps. */
final class TimestampFunctions {
  private static final Literal UTC = createText("UTC");
  private static final Type SECONDS_TYPE = Type.ofDecimal(16, 6);

  private TimestampFunctions() {}

  static void defineFunctions(Category functions) {
    defineTruncation(functions);
    defineEpochConversions(functions);
    defineZoneConversions(functions);
    functions
        .define("timestampadd", "STRING BIGINT ANY_TIMESTAMP")
        .setParsedRows(
            ZonedUnit::parseArguments,
            (row, unit) ->
                row.setLong(
                    SparkDateTimes.toMicros(
                        unit.addUnits(
                                SparkDateTimes.toInstant(row.getLong(2)).atZone(unit.zone()),
                                row.getLong(1))
                            .toInstant())),
            0,
            3)
        .setBinder(call ->
            call.createCall(
                call.getType(2),
                call.requireConstant(0),
                call.get(1),
                call.get(2),
                call.hasType(2, TIMESTAMP) ? UTC : call.getZone()));
    functions
        .define("timestampdiff timediff", "STRING TIMESTAMP TIMESTAMP")
        .markInfallible()
        .setKernel(call -> {
          TemporalUnit unit = ZonedUnit.parseUnit(((Literal) call.arguments().getFirst()).text());
          long unitMicros = unit.getDuration().dividedBy(ChronoUnit.MICROS.getDuration());
          return new WordKernel(
              call,
              unitMicros <= 7 * MICROS_PER_DAY
                  ? (start, end) -> Math.subtractExact(end, start) / unitMicros
                  : (start, end) ->
                      unit.between(Timestamps.toDateTime(start), Timestamps.toDateTime(end)));
        })
        .setBinder(call -> {
          Literal unit = call.requireConstant(0);
          var _ = ZonedUnit.parseUnit(unit.text());
          return call.createCall(
              BIGINT,
              unit,
              call.castValue(call.get(1), TIMESTAMP),
              call.castValue(call.get(2), TIMESTAMP));
        });
    defineConstructors(functions);
  }

  private static void defineConstructors(Category functions) {
    functions
        .define(
            "make_timestamp try_make_timestamp make_timestamp_ltz try_make_timestamp_ltz make_timestamp_ntz try_make_timestamp_ntz",
            "ANY ANY...")
        .failOnlyInAnsiMode()
        .setBinder(TimestampFunctions::bindConstructor)
        .setParsedRows(
            row -> parseZone(row.getString(0)),
            (row, zone) -> {
              LocalDateTime time =
                  row.getArgumentCount() == 3
                      ? Timestamps.toDateTime(Timestamps.combine(row.getLong(1), row.getLong(2)))
                      : DateFunctions.readDate(row, 1)
                          .atStartOfDay()
                          .plus(readTime(row, 4, Timestamps.MICROS_PER_MINUTE), ChronoUnit.MICROS);
              row.setLong(SparkDateTimes.encodeLocal(TIMESTAMPTZ, time, zone));
            },
            0);
    functions
        .define("make_time", "INT INT NUMERIC")
        .setRows(row -> row.setLong(readTime(row, 0, Timestamps.MICROS_PER_MINUTE - 1)))
        .setBinder(call ->
            call.createCall(
                TIME, call.get(0), call.get(1), call.castValue(call.get(2), SECONDS_TYPE)));
  }

  /** The arguments of the kernel are the time zone, and then six fields or a date and a time. */
  private static Expression bindConstructor(CallSite call) {
    boolean isLocal = call.name().endsWith("_ntz");
    int zoneIndex = call.getCount() < 6 ? 2 : 6;
    call.checkArguments(
        call.getCount() <= zoneIndex + (isLocal ? 0 : 1), "six fields, or a date and a time");
    List<Expression> values = new ArrayList<>();
    values.add(
        isLocal
            ? UTC
            : call.coerceValue(call.getOrDefault(zoneIndex, call.getZone()), Parameter.STRING));
    if (zoneIndex == 2) {
      values.add(call.coerceValue(call.get(0), Parameter.DATE));
      values.add(
          call.coerceValue(
              call.getOrDefault(1, Literal.of(TIME, LocalTime.MIDNIGHT)), Parameter.TIME));
    } else {
      call.arguments()
          .subList(0, 5)
          .forEach(field -> values.add(call.coerceValue(field, Parameter.INT)));
      values.add(call.castValue(call.get(5), SECONDS_TYPE));
    }
    return call.createCall(isLocal ? TIMESTAMP : TIMESTAMPTZ, values);
  }

  /**
   * Returns the microseconds of the hour, minute and seconds that start at argument {@code index}.
   */
  private static long readTime(Row row, int index, long maximumMicros) {
    long micros = row.getLong(index + 2);
    if (micros < 0 || micros > maximumMicros) {
      throw new IllegalArgumentException("the seconds are out of range");
    }
    return Values.encodeLong(
            TIME, LocalTime.of((int) row.getLong(index), (int) row.getLong(index + 1)))
        + micros;
  }

  static ZoneId parseZone(String name) {
    try {
      return SparkDateTimes.parseZone(name);
    } catch (DateTimeException e) {
      throw new IllegalArgumentException("unknown time zone '" + name + "'", e);
    }
  }

  /**
   * A constant unit uses the default dialect's function where possible, because comparisons with it
   * prune partitions.
   */
  private static void defineTruncation(Category functions) {
    functions
        .define("trunc", "DATE STRING")
        .markInfallible()
        .setRows(row -> {
          DateField unit = findTruncationUnit(row.getString(1));
          row.setValue(
              isLongerThanDay(unit)
                  ? Objects.requireNonNull(unit).truncateDate(LocalDate.ofEpochDay(row.getLong(0)))
                  : null);
        })
        .setBinder(call -> {
          DateField unit = findConstantUnit(call.get(1));
          return unit != null && isLongerThanDay(unit)
              ? SpecialForms.createCast(
                  callBuiltin("date_trunc", createText(unit.name()), call.get(0)), DATE)
              : call.createCall(DATE, call.arguments());
        });
    functions
        .define("date_trunc", "STRING TIMESTAMP")
        .markInfallible()
        .setParsedRows(
            row ->
                new Truncation(findTruncationUnit(row.getString(0)), ZoneId.of(row.getString(2))),
            (row, truncation) -> truncateInstant(row, truncation.unit(), truncation.zone()),
            0,
            2)
        .setBinder(call -> {
          DateField unit = findConstantUnit(call.get(0));
          return unit != null && call.isUtc()
              ? callBuiltin("date_trunc", createText(unit.name()), call.get(1))
              : call.createCall(TIMESTAMPTZ, call.get(0), call.get(1), call.getZone());
        });
  }

  private static void defineEpochConversions(Category functions) {
    functions
        .define("timestamp_seconds", "NUMERIC")
        .setRows(
            TIMESTAMPTZ,
            row -> {
              if (row.getType(0).isInteger()) {
                row.setLong(Math.multiplyExact(row.getLong(0), MICROS_PER_SECOND));
              } else if (row.getType(0).isDecimal()) {
                row.setLong(
                    row.getDecimal(0)
                        .multiply(BigDecimal.valueOf(MICROS_PER_SECOND))
                        .longValueExact());
              } else if (Double.isFinite(row.getDouble(0))) {
                row.setLong((long) (row.getDouble(0) * MICROS_PER_SECOND));
              } else {
                row.setNull();
              }
            });
    functions
        .define("timestamp_millis", "INTEGRAL")
        .setResultType(TIMESTAMPTZ)
        .setWords((millis, _) -> Math.multiplyExact(millis, Timestamps.MICROS_PER_MILLISECOND));
    functions
        .define("timestamp_micros", "INTEGRAL")
        .markInfallible()
        .setResultType(TIMESTAMPTZ)
        .setWords((micros, _) -> micros);
    functions
        .define("unix_seconds", "TIMESTAMP")
        .markInfallible()
        .setResultType(BIGINT)
        .setWords((micros, _) -> Math.floorDiv(micros, MICROS_PER_SECOND));
    functions
        .define("unix_millis", "TIMESTAMP")
        .markInfallible()
        .setResultType(BIGINT)
        .setWords((micros, _) -> Math.floorDiv(micros, Timestamps.MICROS_PER_MILLISECOND));
    functions.define("unix_micros", "TIMESTAMP").delegateTo("epoch_us");
  }

  private static void defineZoneConversions(Category functions) {
    Definition conversion =
        functions
            .define("convert_timezone", "STRING ANY [ANY]")
            .setParsedRows(
                row -> List.of(parseZone(row.getString(0)), parseZone(row.getString(1))),
                (row, zones) ->
                    row.setLong(
                        Timestamps.convertToLocal(
                            SparkDateTimes.toMicros(
                                Timestamps.toDateTime(row.getLong(2))
                                    .atZone(zones.getFirst())
                                    .toInstant()),
                            zones.getLast())),
                0,
                1)
            .setBinder(call ->
                call.createCall(
                    TIMESTAMP,
                    call.getCount() == 2 ? call.getZone() : call.get(0),
                    call.coerceValue(call.get(call.getCount() - 2), Parameter.STRING),
                    call.coerceValue(call.arguments().getLast(), Parameter.TIMESTAMP_NTZ)));
    functions
        .define("from_utc_timestamp", "TIMESTAMP STRING")
        .setBinder(call ->
            conversion.createCall(false, TIMESTAMPTZ, List.of(UTC, call.get(1), call.get(0))));
    functions
        .define("to_utc_timestamp", "TIMESTAMP STRING")
        .setBinder(call ->
            conversion.createCall(false, TIMESTAMPTZ, List.of(call.get(1), UTC, call.get(0))));
  }

  private static @Nullable DateField findConstantUnit(Expression argument) {
    return foldIfConstant(argument) instanceof Literal name
        ? findTruncationUnit(name.text())
        : null;
  }

  private static boolean isLongerThanDay(@Nullable DateField unit) {
    return unit != null && unit != DateField.DAY && !unit.isTimeField();
  }

  private static @Nullable DateField findTruncationUnit(String name) {
    return switch (name.toLowerCase(Locale.ROOT)) {
      case "yyyy", "yy" -> DateField.YEAR;
      case "mm", "mon" -> DateField.MONTH;
      case "dd" -> DateField.DAY;
      case "year",
          "quarter",
          "month",
          "week",
          "day",
          "hour",
          "minute",
          "second",
          "millisecond",
          "microsecond" ->
          DateField.parse(name);
      default -> null;
    };
  }

  private static void truncateInstant(Row row, @Nullable DateField unit, ZoneId zone) {
    if (unit == null) {
      row.setNull();
      return;
    }
    ZoneOffset offset = zone.getRules().getOffset(SparkDateTimes.toInstant(row.getLong(1)));
    long local = unit.truncateTimestamp(Timestamps.convertToLocal(row.getLong(1), offset));
    row.setLong(
        SparkDateTimes.toMicros(
            ZonedDateTime.ofLocal(
                    Timestamps.toDateTime(local), zone, isLongerThanDay(unit) ? null : offset)
                .toInstant()));
  }

  private record Truncation(@Nullable DateField unit, ZoneId zone) {}

  private record ZonedUnit(TemporalUnit unit, ZoneId zone) {
    static ZonedUnit parseArguments(Row row) {
      return new ZonedUnit(parseUnit(row.getString(0)), ZoneId.of(row.getString(3)));
    }

    static TemporalUnit parseUnit(String name) {
      return switch (name.toLowerCase(Locale.ROOT)) {
        case "year", "month", "week", "day", "hour", "minute", "second" ->
            ChronoUnit.valueOf(name.toUpperCase(Locale.ROOT) + "S");
        case "quarter" -> IsoFields.QUARTER_YEARS;
        case "dayofyear" -> ChronoUnit.DAYS;
        case "millisecond" -> ChronoUnit.MILLIS;
        case "microsecond" -> ChronoUnit.MICROS;
        default ->
            throw new WaybillException(ErrorCode.INVALID_QUERY, "Unknown datetime unit " + name);
      };
    }

    ZonedDateTime addUnits(ZonedDateTime time, long count) {
      // QUARTER_YEARS adds whole years first, which loses February 29.
      return unit.equals(IsoFields.QUARTER_YEARS)
          ? time.plusMonths(Math.multiplyExact(count, 3))
          : time.plus(count, unit);
    }
  }
}
