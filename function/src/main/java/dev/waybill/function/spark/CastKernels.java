package dev.waybill.function.spark;

import static dev.waybill.common.type.Type.BOOLEAN;
import static dev.waybill.common.type.Type.DATE;
import static dev.waybill.common.type.Type.MAX_DECIMAL_PRECISION;
import static dev.waybill.common.type.Type.REAL;
import static dev.waybill.common.type.Type.TIMESTAMPTZ;
import static dev.waybill.common.type.Type.VARBINARY;
import static dev.waybill.common.type.Type.VARCHAR;

import dev.waybill.common.math.Decimals;
import dev.waybill.common.type.IntervalType;
import dev.waybill.common.type.PhysicalType;
import dev.waybill.common.type.Type;
import dev.waybill.common.vector.Values;
import dev.waybill.function.FunctionSet;
import dev.waybill.function.cast.Casts;
import dev.waybill.function.kernel.NumberTexts;
import dev.waybill.function.kernel.Row;
import dev.waybill.function.kernel.RowFunction;
import dev.waybill.function.kernel.WordKernel;
import dev.waybill.function.kernel.Words;
import dev.waybill.function.time.SparkDateTimes;
import dev.waybill.function.time.Timestamps;
import dev.waybill.plan.expression.Call;
import dev.waybill.plan.expression.CoreFunction;
import dev.waybill.plan.expression.Expression;
import dev.waybill.plan.expression.FunctionId;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.nio.ByteBuffer;
import java.time.DateTimeException;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.TimeUnit;
import java.util.function.IntPredicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** One conversion to a scalar type whose results differ from those of the engine's own cast. */
record CastKernels(Type source, Type target, ZoneId zone, boolean isLegacy) {
  /**
   * A decimal of this many digits and its power of ten are exact doubles, so their quotient is
   * correctly rounded.
   */
  static final int MAX_EXACT_DOUBLE_DIGITS = 15;

  static final FunctionId ANSI_CAST = new FunctionId(SparkKernels.LIBRARY, "cast");

  private static final int MICROSECOND_SCALE = 6;
  private static final Pattern FRACTION = Pattern.compile("([+-]?)(\\d*)\\.\\d*");

  static void defineKernels(FunctionSet kernels) {
    kernels
        .define(CoreFunction.LOCAL_DATE, "local_date", "")
        .setSharedKernel(call -> {
          ZoneId zone = SparkDateTimes.getZoneArgument(call);
          return new WordKernel(
              call,
              (instant, _) -> Timestamps.getEpochDay(Timestamps.convertToLocal(instant, zone)));
        });
    SparkKernels.defineRowFactory(kernels, ANSI_CAST.name(), call -> createFunction(call, false))
        .failOnlyIf(CastKernels::canFail);
    SparkKernels.defineRowFactory(kernels, "legacy_cast", call -> createFunction(call, true));
  }

  private static boolean canFail(Call call) {
    Type source = call.arguments().getFirst().type();
    Type target = call.type();
    if (source.isDecimal() && target.isInteger()) {
      return Casts.canFail(source, target);
    }
    return !(target.getPhysicalType() == PhysicalType.BYTES
        || (target.isFloatingPoint() && !source.equals(VARCHAR))
        || (SparkTypes.isDateTime(source)
            && (SparkTypes.isDateTime(target) || target.equals(Type.TIME))));
  }

  private static RowFunction createFunction(Call call, boolean isLegacy) {
    List<Expression> arguments = call.arguments();
    ZoneId zone = arguments.size() == 1 ? ZoneOffset.UTC : SparkDateTimes.getZoneArgument(call);
    return new CastKernels(arguments.getFirst().type(), call.type(), zone, isLegacy)
        .selectConversion();
  }

  private RowFunction selectConversion() {
    if (target.equals(VARCHAR) && (source.equals(DATE) || source.equals(Type.DOUBLE))) {
      var texts = new NumberTexts();
      return source.equals(DATE)
          ? row -> texts.setDate(row, row.getLong(0))
          : row -> texts.setDouble(row, row.getDouble(0));
    } else if (target.equals(VARCHAR)) {
      var formatter = new SparkText(zone, isLegacy);
      return row ->
          row.setString(
              formatter.formatValue(
                  source, Values.getValue(source, row.getVector(0), row.getRowIndex())));
    } else if (target.equals(VARBINARY)) {
      return source.isInteger() ? this::encodeInteger : row -> row.setBytes(row.getBytes(0));
    } else if (source.equals(VARCHAR)) {
      return this::parseText;
    } else if (SparkTypes.isDateTime(source)
        && (SparkTypes.isDateTime(target) || target.equals(Type.TIME))) {
      return row ->
          row.setLong(
              SparkDateTimes.encodeLocal(
                  target, SparkDateTimes.decodeLocal(source, row.getLong(0), zone), zone));
    } else if (source.equals(DATE)) {
      return Row::setNull;
    } else if (source.equals(BOOLEAN) || target.equals(BOOLEAN)) {
      return row -> row.setBoolean(row.getLong(0) != 0);
    } else if (source.equals(TIMESTAMPTZ) || source.equals(Type.TIME)) {
      return this::convertTimestamp;
    } else if (source instanceof IntervalType interval) {
      return row -> convertInterval(row, interval);
    } else if (target instanceof IntervalType interval) {
      return row ->
          SparkIntervals.setAmount(
              row,
              row.getDecimal(0)
                  .multiply(BigDecimal.valueOf(interval.end().getLength()))
                  .setScale(0, RoundingMode.HALF_UP)
                  .longValueExact());
    }
    return source.isFloatingPoint() ? this::convertFloatingPoint : this::convertExact;
  }

  private void encodeInteger(Row row) {
    int length = (Long.bitCount(Words.getMaximum(source)) + 1) / Byte.SIZE;
    row.setBytes(
        ByteBuffer.allocate(Long.BYTES).putLong(row.getLong(0)).array(),
        Long.BYTES - length,
        Long.BYTES);
  }

  private void convertTimestamp(Row row) {
    double seconds = row.getLong(0) / 1e6;
    if (target.isInteger()) {
      row.setCheckedLong(Math.floorDiv(row.getLong(0), SparkDateTimes.MICROS_PER_SECOND));
    } else if (target.isDecimal()) {
      row.setDecimal(BigDecimal.valueOf(seconds));
    } else {
      row.setDouble(seconds);
    }
  }

  private void convertInterval(Row row, IntervalType interval) {
    long amount = SparkIntervals.getAmount(interval, row.getInterval(0));
    if (target instanceof IntervalType) {
      SparkIntervals.setAmount(row, amount);
    } else if (target.isDecimal() && interval.end() == IntervalType.Unit.SECOND) {
      row.setDecimal(BigDecimal.valueOf(amount, MICROSECOND_SCALE));
    } else {
      row.setDecimal(BigDecimal.valueOf(amount / interval.end().getLength()));
    }
  }

  private void convertFloatingPoint(Row row) {
    double value = row.getDouble(0);
    if (target.isFloatingPoint()) {
      row.setDouble(value);
    } else if (!Double.isFinite(value)
        && (target.isDecimal() || (isLegacy && !target.isInteger()))) {
      row.setNull();
    } else if (target.isDecimal()) {
      double unscaled = value * Decimals.getDoublePowerOfTen(target.scale());
      if (target.getPhysicalType() == PhysicalType.LONG && RoundingCalls.isFarFromTie(unscaled)) {
        row.setCheckedLong((long) Math.rint(unscaled));
      } else {
        row.setDecimal(BigDecimal.valueOf(value));
      }
    } else {
      double number = target.isInteger() ? value : value * 1e6;
      if (isLegacy) {
        row.setLong(
            Words.getMaximum(target) == Long.MAX_VALUE
                ? (long) number
                : SparkKernels.wrapInteger(target, (int) number));
      } else if (Math.abs(number) <= 0x1p63) {
        row.setCheckedLong((long) number);
      } else {
        throw new ArithmeticException();
      }
    }
  }

  private void convertExact(Row row) {
    BigDecimal value = row.getDecimal(0);
    if (target.isFloatingPoint()) {
      row.setDouble(target.equals(REAL) ? value.floatValue() : value.doubleValue());
    } else if (target.equals(TIMESTAMPTZ)) {
      row.setLong(
          source.isInteger()
              ? TimeUnit.SECONDS.toMicros(row.getLong(0))
              : value.movePointRight(MICROSECOND_SCALE).longValue());
    } else {
      BigDecimal integer = value.setScale(0, RoundingMode.DOWN);
      row.setCheckedLong(
          isLegacy
              ? SparkKernels.wrapInteger(target, integer.longValue())
              : integer.longValueExact());
    }
  }

  private void parseText(Row row) {
    // Spark's own parsers also ignore DEL, unlike those of Java, which it uses for fractions.
    String text =
        target.isFloatingPoint() || target.isDecimal()
            ? row.getString(0).trim()
            : trimControlCharacters(row.getString(0));
    try {
      if (target.isInteger()) {
        row.setCheckedLong(parseInteger(text));
      } else if (target.isFloatingPoint()) {
        row.setDouble(parseFloatingPoint(text));
      } else if (target.isDecimal()) {
        row.setDecimal(parseDecimal(text));
      } else if (target.equals(BOOLEAN)) {
        row.setBoolean(parseBoolean(text));
      } else if (target.equals(DATE)) {
        row.setCheckedLong(SparkDateTimes.parseDate(text).toEpochDay());
      } else if (target.equals(Type.TIME)) {
        row.setLong(SparkDateTimes.parseTime(text));
      } else if (target.isInterval()) {
        row.setInterval(SparkIntervals.parseCastText(text, target));
      } else {
        row.setLong(SparkDateTimes.parseTimestamp(text, target, zone));
      }
    } catch (IllegalArgumentException | DateTimeException e) {
      throw new IllegalArgumentException(
          "the text is not a valid " + SparkTypes.formatType(target), e);
    }
  }

  private long parseInteger(String text) {
    for (int index = 0; index < text.length(); index++) {
      // Long.parseLong accepts the digits of every script.
      if (text.charAt(index) > '9') {
        throw new NumberFormatException(text);
      }
    }
    Matcher fraction = isLegacy && text.contains(".") ? FRACTION.matcher(text) : null;
    return Long.parseLong(
        fraction != null && fraction.matches()
            ? fraction.group(1) + "0" + fraction.group(2)
            : text);
  }

  private double parseFloatingPoint(String text) {
    return switch (text.toLowerCase(Locale.ROOT)) {
      case "inf", "+inf", "infinity", "+infinity" -> Double.POSITIVE_INFINITY;
      case "-inf", "-infinity" -> Double.NEGATIVE_INFINITY;
      case "nan" -> Double.NaN;
      default -> target.equals(REAL) ? Float.parseFloat(text) : Double.parseDouble(text);
    };
  }

  /** Bounds the exponent, on which the cost of rounding depends. */
  private static BigDecimal parseDecimal(String text) {
    var value = new BigDecimal(text);
    long integerDigits = (long) value.precision() - value.scale();
    if (integerDigits > MAX_DECIMAL_PRECISION) {
      throw new ArithmeticException();
    }
    return integerDigits < -MAX_DECIMAL_PRECISION ? BigDecimal.ZERO : value;
  }

  private static boolean parseBoolean(String text) {
    return switch (text.toLowerCase(Locale.ROOT)) {
      case "t", "true", "y", "yes", "1" -> true;
      case "f", "false", "n", "no", "0" -> false;
      default -> throw new IllegalArgumentException(text);
    };
  }

  private static String trimControlCharacters(String text) {
    IntPredicate isIgnored = index -> text.charAt(index) <= ' ' || text.charAt(index) == 0x7F;
    int start = 0;
    int end = text.length();
    while (start < end && isIgnored.test(start)) {
      start++;
    }
    while (start < end && isIgnored.test(end - 1)) {
      end--;
    }
    return text.substring(start, end);
  }
}
