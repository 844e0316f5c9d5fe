package dev.waybill.function.scalar;

import static dev.waybill.common.type.Interval.MICROS_PER_DAY;
import static dev.waybill.common.type.Type.BIGINT;
import static dev.waybill.common.type.Type.DATE;
import static dev.waybill.common.type.Type.DOUBLE;
import static dev.waybill.common.type.Type.INTERVAL;
import static dev.waybill.common.type.Type.TIME;
import static dev.waybill.common.type.Type.TIMESTAMP;
import static dev.waybill.common.type.Type.TIMESTAMPTZ;
import static dev.waybill.common.type.Type.VARCHAR;

import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.error.WaybillException;
import dev.waybill.common.type.Interval;
import dev.waybill.common.type.Type;
import dev.waybill.common.type.TypeKind;
import dev.waybill.function.ConstantFolder;
import dev.waybill.function.FunctionSet;
import dev.waybill.function.ScalarFunction;
import dev.waybill.function.Signature;
import dev.waybill.function.kernel.DayLookupKernel;
import dev.waybill.function.kernel.IntervalFieldKernel;
import dev.waybill.function.kernel.Kernel;
import dev.waybill.function.kernel.Row;
import dev.waybill.function.kernel.RowKernel;
import dev.waybill.function.kernel.WordKernel;
import dev.waybill.function.time.DateField;
import dev.waybill.function.time.Timestamps;
import dev.waybill.plan.expression.Call;
import dev.waybill.plan.expression.CoreFunction;
import dev.waybill.plan.expression.Expression;
import dev.waybill.plan.expression.Literal;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Functions whose first argument names a {@link DateField}. */
final class DateFieldFunctions {
  private static final List<Type> TEMPORAL_TYPES =
      List.of(TIMESTAMP, TIMESTAMPTZ, DATE, TIME, INTERVAL);
  private static final double JULIAN_DAY_OF_EPOCH = 2_440_588;
  private static final double SECONDS_PER_DAY = 86_400;
  private static final double DAYS_PER_YEAR = 365.25;

  private DateFieldFunctions() {}

  static void defineFunctions(FunctionSet functions) {
    defineExtraction(functions);
    ScalarFunction truncate =
        functions
            .define(
                CoreFunction.DATE_TRUNC,
                "date_trunc datetrunc",
                "`date_trunc(field, x)` rounds down to a whole unit. A DATE gives a TIMESTAMP.")
            .failOnlyIf(DateFieldFunctions::canFail);
    for (Type type : List.of(TIMESTAMP, TIMESTAMPTZ, INTERVAL)) {
      truncate.addKernel(
          Signature.of(VARCHAR, type),
          arguments -> truncate.createCall(normalizeField(arguments), type),
          DateFieldFunctions::createTruncationKernel);
    }
    ScalarFunction difference =
        functions
            .define(
                CoreFunction.DATE_DIFF,
                "date_diff datediff",
                "`date_diff(field, start, end)` counts the unit boundaries between two values.")
            .validateOnlyArguments(0);
    ScalarFunction elapsed =
        functions
            .define(
                "date_sub datesub",
                "`date_sub(field, start, end)` counts the complete units between two values.")
            .validateOnlyArguments(0);
    for (Type type : List.of(TIMESTAMP, TIMESTAMPTZ, TIME)) {
      var signature = Signature.of(VARCHAR, type, type);
      difference.addKernel(
          signature,
          arguments -> difference.createCall(normalizeField(arguments), BIGINT),
          DateFieldFunctions::createDifferenceKernel);
      elapsed.addKernel(
          signature,
          arguments -> elapsed.createCall(normalizeField(arguments), BIGINT),
          call ->
              createRowKernel(
                  call,
                  (field, row) ->
                      row.setLong(field.countCompleteUnits(row.getLong(1), row.getLong(2)))));
    }
  }

  private static void defineExtraction(FunctionSet functions) {
    ScalarFunction extract =
        functions
            .define(
                CoreFunction.DATE_PART,
                "date_part datepart extract",
                "`date_part(field, x)` or `EXTRACT(field FROM x)`. The result is DOUBLE for `epoch` and `julian`, otherwise BIGINT.")
            .failOnlyIf(DateFieldFunctions::canFail);
    for (Type type : TEMPORAL_TYPES) {
      extract.addKernel(
          Signature.of(VARCHAR, type),
          arguments -> {
            List<Expression> normalized = normalizeField(arguments);
            DateField field = findConstantField(normalized);
            return extract.createCall(
                normalized,
                field == DateField.EPOCH || field == DateField.JULIAN ? DOUBLE : BIGINT);
          },
          DateFieldFunctions::createExtractionKernel);
    }
    for (String names :
        List.of(
            "millennium",
            "century",
            "decade",
            "year",
            "quarter",
            "month",
            "week weekofyear",
            "day dayofmonth",
            "hour",
            "minute",
            "second",
            "millisecond",
            "microsecond",
            "dayofweek weekday",
            "isodow",
            "dayofyear",
            "isoyear",
            "yearweek",
            "era",
            "epoch",
            "julian",
            "timezone_hour",
            "timezone_minute")) {
      String fieldName = names.split(" ", -1)[0];
      ScalarFunction shorthand = functions.define(names, "`date_part('" + fieldName + "', x)`.");
      for (Type type : TEMPORAL_TYPES) {
        shorthand.addMacro(
            Signature.of(type),
            arguments ->
                extract.resolveCall(List.of(Literal.of(VARCHAR, fieldName), arguments.getFirst())));
      }
    }
  }

  /** Replaces a constant field name with its canonical spelling, so that equal calls are equal. */
  private static List<Expression> normalizeField(List<Expression> arguments) {
    if (!(ConstantFolder.foldConstants(arguments.getFirst()) instanceof Literal name)
        || name.isNull()) {
      return arguments;
    }
    List<Expression> normalized = new ArrayList<>(arguments);
    try {
      normalized.set(
          0, Literal.of(VARCHAR, DateField.parse(name.text()).name().toLowerCase(Locale.ROOT)));
    } catch (IllegalArgumentException e) {
      throw new WaybillException(ErrorCode.INVALID_QUERY, "Invalid argument: " + e.getMessage(), e);
    }
    return List.copyOf(normalized);
  }

  private static @Nullable DateField findConstantField(List<Expression> arguments) {
    return arguments.getFirst() instanceof Literal name ? DateField.find(name.text()) : null;
  }

  private static boolean hasDate(Call call) {
    TypeKind kind = call.arguments().get(1).type().kind();
    return kind != TypeKind.TIME && kind != TypeKind.INTERVAL;
  }

  private static boolean canFail(Call call) {
    DateField field = findConstantField(call.arguments());
    return field == null
        || (!hasDate(call) && field != DateField.EPOCH)
        || (!call.type().isNumeric() && !field.isIntervalUnit());
  }

  private static Kernel createRowKernel(Call call, BiConsumer<DateField, Row> function) {
    DateField field = findConstantField(call.arguments());
    return new RowKernel(
        call,
        true,
        row -> function.accept(field != null ? field : DateField.parse(row.getString(0)), row));
  }

  private static Kernel createExtractionKernel(Call call) {
    DateField field = findConstantField(call.arguments());
    if (field == DateField.EPOCH) {
      return new RowKernel(call, true, row -> row.setDouble(extractEpoch(row)));
    }
    if (field == DateField.JULIAN && hasDate(call)) {
      return new RowKernel(
          call,
          true,
          row -> row.setDouble(extractEpoch(row) / SECONDS_PER_DAY + JULIAN_DAY_OF_EPOCH));
    }
    if (field != null
        && field.isTimeField()
        && Signature.TIMESTAMP_TYPES.contains(call.arguments().get(1).type())) {
      return new WordKernel(
          call, (timestamp, _) -> field.extractFromTime(Timestamps.getTimeOfDay(timestamp)));
    }
    if (field != null
        && (field == DateField.DAY || field.isTimeField())
        && call.arguments().get(1).type().isInterval()) {
      return new IntervalFieldKernel(field);
    }
    return field != null && !field.isTimeField() && hasDate(call)
        ? new DayLookupKernel(call.arguments().get(1).type(), field::extractFromDate)
        : createRowKernel(call, DateFieldFunctions::extractField);
  }

  private static void extractField(DateField field, Row row) {
    row.setLong(
        switch (row.getType(1).kind()) {
          case DATE -> field.extractFromDate(LocalDate.ofEpochDay(row.getLong(1)));
          case TIME -> field.extractFromTime(row.getLong(1));
          case INTERVAL -> field.extractFromInterval(row.getInterval(1));
          case TIMESTAMP, TIMESTAMPTZ -> field.extractFromTimestamp(row.getLong(1));
          case BOOLEAN,
              TINYINT,
              SMALLINT,
              INTEGER,
              BIGINT,
              REAL,
              DOUBLE,
              DECIMAL,
              VARCHAR,
              VARBINARY,
              TIMESTAMP_NS,
              LIST,
              STRUCT,
              MAP ->
              throw row.getType(1).kind().createUnsupportedError();
        });
  }

  private static double extractEpoch(Row row) {
    return switch (row.getType(1).kind()) {
      case DATE -> row.getLong(1) * SECONDS_PER_DAY;
      case INTERVAL -> {
        Interval interval = row.getInterval(1);
        double days =
            DateField.YEAR.extractFromInterval(interval) * DAYS_PER_YEAR
                + DateField.MONTH.extractFromInterval(interval) * Interval.DAYS_PER_MONTH
                + interval.days();
        yield days * SECONDS_PER_DAY + (double) interval.micros() / Timestamps.MICROS_PER_SECOND;
      }
      case TIME, TIMESTAMP, TIMESTAMPTZ -> (double) row.getLong(1) / Timestamps.MICROS_PER_SECOND;
      case BOOLEAN,
          TINYINT,
          SMALLINT,
          INTEGER,
          BIGINT,
          REAL,
          DOUBLE,
          DECIMAL,
          VARCHAR,
          VARBINARY,
          TIMESTAMP_NS,
          LIST,
          STRUCT,
          MAP ->
          throw row.getType(1).kind().createUnsupportedError();
    };
  }

  private static Kernel createTruncationKernel(Call call) {
    if (!hasDate(call)) {
      return createRowKernel(
          call, (field, row) -> row.setInterval(field.truncateInterval(row.getInterval(1))));
    }
    DateField unit = findConstantField(call.arguments());
    if (unit == null) {
      return createRowKernel(
          call, (field, row) -> row.setLong(field.truncateTimestamp(row.getLong(1))));
    }
    return unit.isIntervalUnit() && !unit.isTimeField()
        ? new DayLookupKernel(
            call.type(), date -> unit.truncateDate(date).toEpochDay() * MICROS_PER_DAY)
        : new WordKernel(call, (timestamp, _) -> unit.truncateTimestamp(timestamp));
  }

  private static Kernel createDifferenceKernel(Call call) {
    DateField unit = findConstantField(call.arguments());
    return unit != null
        ? new WordKernel(call, unit::countBoundaries)
        : createRowKernel(
            call,
            (field, row) -> row.setLong(field.countBoundaries(row.getLong(1), row.getLong(2))));
  }
}
