package dev.waybill.server.flight;

import dev.waybill.arrow.ArrowTypes;
import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.error.WaybillException;
import dev.waybill.common.type.Interval;
import dev.waybill.common.type.ParameterValue;
import dev.waybill.common.type.Type;
import dev.waybill.common.vector.Values;
import dev.waybill.function.kernel.ValueFormatter;
import java.math.BigDecimal;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.LocalDate;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.arrow.flight.FlightStream;
import org.apache.arrow.vector.BaseIntVector;
import org.apache.arrow.vector.DateDayVector;
import org.apache.arrow.vector.DateMilliVector;
import org.apache.arrow.vector.DurationVector;
import org.apache.arrow.vector.Float8Vector;
import org.apache.arrow.vector.FloatingPointVector;
import org.apache.arrow.vector.IntervalDayVector;
import org.apache.arrow.vector.IntervalMonthDayNanoVector;
import org.apache.arrow.vector.IntervalYearVector;
import org.apache.arrow.vector.PeriodDuration;
import org.apache.arrow.vector.TimeMicroVector;
import org.apache.arrow.vector.TimeMilliVector;
import org.apache.arrow.vector.TimeNanoVector;
import org.apache.arrow.vector.TimeSecVector;
import org.apache.arrow.vector.TimeStampNanoTZVector;
import org.apache.arrow.vector.TimeStampVector;
import org.apache.arrow.vector.UInt8Vector;
import org.apache.arrow.vector.ValueVector;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.apache.arrow.vector.complex.DenseUnionVector;
import org.apache.arrow.vector.dictionary.DictionaryProvider;
import org.apache.arrow.vector.types.pojo.ArrowType;
import org.apache.arrow.vector.types.pojo.DictionaryEncoding;

/**
 * Reads the bound parameters of a prepared statement. Each value keeps the type in which the client
 * sent it, except that text acts like a string literal. A value that no SQL type holds is refused.
 */
final class ArrowParameters {
  private static final Duration MICROSECOND = Duration.ofNanos(1000);

  private ArrowParameters() {}

  /** Reads at most one row, whose columns correspond to {@code names}. */
  static Map<String, ParameterValue> readParameters(FlightStream stream, List<String> names) {
    Map<String, ParameterValue> parameters = new HashMap<>();
    int rowCount = 0;
    while (stream.next()) {
      VectorSchemaRoot root = stream.getRoot();
      rowCount += root.getRowCount();
      if (rowCount > 1 || root.getFieldVectors().size() != names.size()) {
        throw new WaybillException(
            ErrorCode.INVALID_ARGUMENT,
            "Expected one row of %d parameters, but found %d rows of %d"
                .formatted(names.size(), rowCount, root.getFieldVectors().size()));
      }
      for (int index = 0; root.getRowCount() == 1 && index < names.size(); index++) {
        try {
          parameters.put(
              names.get(index),
              readParameter(root.getVector(index), 0, stream.getDictionaryProvider()));
        } catch (WaybillException | ArithmeticException | DateTimeException e) {
          throw new WaybillException(
              ErrorCode.INVALID_ARGUMENT,
              "Parameter %s: %s".formatted(names.get(index), e.getMessage()),
              e);
        }
      }
    }
    return parameters;
  }

  private static ParameterValue readParameter(
      ValueVector vector, int rowIndex, DictionaryProvider dictionaries) {
    if (rowIndex < 0 || rowIndex >= vector.getValueCount()) {
      throw new WaybillException(
          ErrorCode.INVALID_ARGUMENT,
          "The index %d is outside a vector of %d values"
              .formatted(rowIndex, vector.getValueCount()));
    }
    DictionaryEncoding encoding = vector.getField().getDictionary();
    if (encoding != null) {
      return vector.isNull(rowIndex)
          ? ParameterValue.NULL
          : readParameter(
              dictionaries.lookup(encoding.getId()).getVector(),
              Math.toIntExact(((BaseIntVector) vector).getValueAsLong(rowIndex)),
              dictionaries);
    }
    if (vector instanceof DenseUnionVector union) {
      return readParameter(
          union.getVectorByType(union.getTypeId(rowIndex)),
          union.getOffset(rowIndex),
          dictionaries);
    }
    if (vector instanceof TimeStampVector integers
        && ParameterSchema.isStrictBigint(vector.getField())) {
      return ParameterValue.of(
          Type.BIGINT, vector.isNull(rowIndex) ? null : Long.toString(integers.get(rowIndex)));
    }
    Type type = ArrowTypes.toSqlType(vector.getField().getType());
    if (vector.isNull(rowIndex)) {
      if (ParameterSchema.isExactNumber(vector.getField())) {
        // A DOUBLE would convert the other operands of its expression.
        return ParameterValue.of(Type.INTEGER, null);
      }
      return type.equals(Type.VARCHAR) ? ParameterValue.NULL : ParameterValue.of(type, null);
    }
    if (type.equals(Type.VARCHAR)) {
      return ParameterValue.ofUntyped(vector.getObject(rowIndex).toString());
    }
    if (vector instanceof Float8Vector doubles) {
      return ParameterSchema.decodeDouble(vector.getField(), doubles.get(rowIndex));
    }
    Object value = readValue(type, vector, rowIndex);
    return value instanceof BigDecimal decimal
        ? ParameterValue.ofDecimal(decimal, type.precision())
        : ParameterValue.of(
            type, ValueFormatter.formatValue(type, Values.createVector(type, List.of(value)), 0));
  }

  /** Returns a value that is not NULL, boxed as {@link Values} defines for {@code type}. */
  private static Object readValue(Type type, ValueVector vector, int rowIndex) {
    return switch (vector) {
      case UInt8Vector integers -> new BigDecimal(integers.getObjectNoOverflow(rowIndex));
      case BaseIntVector integers -> integers.getValueAsLong(rowIndex);
      case FloatingPointVector floats -> floats.getValueAsDouble(rowIndex);
      case DateDayVector dates -> LocalDate.ofEpochDay(dates.get(rowIndex));
      case DateMilliVector dates -> dates.getObject(rowIndex).toLocalDate();
      case TimeSecVector times -> toTime(Duration.ofSeconds(times.get(rowIndex)));
      case TimeMilliVector times -> toTime(Duration.ofMillis(times.get(rowIndex)));
      case TimeMicroVector times -> toTime(MICROSECOND.multipliedBy(times.get(rowIndex)));
      case TimeNanoVector times -> toTime(Duration.ofNanos(times.get(rowIndex)));
      case TimeStampVector timestamps -> {
        long multiplier =
            switch (((ArrowType.Timestamp) vector.getField().getType()).getUnit()) {
              case SECOND -> 1_000_000;
              case MILLISECOND -> 1000;
              case MICROSECOND, NANOSECOND -> 1;
            };
        long value = Math.multiplyExact(timestamps.get(rowIndex), multiplier);
        yield Values.decodeLong(
            type,
            vector instanceof TimeStampNanoTZVector ? toMicros(Duration.ofNanos(value)) : value);
      }
      case DurationVector durations -> new Interval(0, 0, toMicros(durations.getObject(rowIndex)));
      case IntervalYearVector months -> new Interval(months.get(rowIndex), 0, 0);
      case IntervalDayVector days ->
          new Interval(
              0,
              IntervalDayVector.getDays(days.getDataBuffer(), rowIndex),
              toMicros(
                  Duration.ofMillis(
                      IntervalDayVector.getMilliseconds(days.getDataBuffer(), rowIndex))));
      case IntervalMonthDayNanoVector intervals -> {
        PeriodDuration interval = intervals.getObject(rowIndex);
        yield new Interval(
            interval.getPeriod().getMonths(),
            IntervalMonthDayNanoVector.getDays(intervals.getDataBuffer(), rowIndex),
            toMicros(interval.getDuration()));
      }
      default -> vector.getObject(rowIndex);
    };
  }

  private static Object toTime(Duration sinceMidnight) {
    long micros = toMicros(sinceMidnight);
    if (micros < 0 || micros > Interval.MICROS_PER_DAY) {
      throw new WaybillException(
          ErrorCode.INVALID_ARGUMENT, "%d microseconds are not a time of day".formatted(micros));
    }
    return Values.decodeLong(Type.TIME, micros);
  }

  private static long toMicros(Duration duration) {
    long micros = duration.dividedBy(MICROSECOND);
    if (!MICROSECOND.multipliedBy(micros).equals(duration)) {
      throw new WaybillException(
          ErrorCode.INVALID_ARGUMENT,
          "The value has nanoseconds, but its SQL type holds microseconds");
    }
    return micros;
  }
}
