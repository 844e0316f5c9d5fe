package dev.waybill.server.flight;

import dev.waybill.arrow.ArrowTypes;
import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.error.WaybillException;
import dev.waybill.common.type.ParameterValue;
import dev.waybill.common.type.Type;
import dev.waybill.sql.frontend.StatementDescription;
import java.math.BigDecimal;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;
import org.apache.arrow.vector.types.TimeUnit;
import org.apache.arrow.vector.types.pojo.ArrowType;
import org.apache.arrow.vector.types.pojo.Field;
import org.apache.arrow.vector.types.pojo.FieldType;
import org.apache.arrow.vector.types.pojo.Schema;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the Arrow types that a prepared statement declares for its parameters.
 *
 * <p>Most clients send values in their own types. Arrow's JDBC driver instead converts each value
 * to the declared type without a check: it truncates numbers to fit an integer, and writes
 * milliseconds into any time unit. So for that driver, times are declared in milliseconds, and
 * numbers as doubles, the only type that accepts every numeric setter. {@link #decodeDouble}
 * restores the exact number (journal/flight-parameters.md).
 */
final class ParameterSchema {
  /** Marks a double that represents an exact number. The value is the scale of its context. */
  private static final String EXACT_SCALE_KEY = "waybill:exact_scale";

  /** Marks a double that is only compared, so that the query detects whether rounding matters. */
  private static final String COMPARED_KEY = "waybill:is_compared";

  /** Marks a timestamp field whose values are BIGINTs. */
  private static final String BIGINT_KEY = "waybill:is_bigint";

  /**
   * Only for a timestamp does the driver send a Long unchanged and refuse other numbers. Its error
   * message prints this type, so the time zone holds the explanation.
   */
  private static final ArrowType STRICT_BIGINT_TYPE =
      new ArrowType.Timestamp(
          TimeUnit.NANOSECOND, "a 64-bit integer: call setLong or cast the parameter");

  /** Every decimal number with at most this many digits is recoverable from the nearest double. */
  private static final int MAX_RECOVERABLE_DIGITS = 15;

  private static final double DECIMAL_LIMIT = 1e38;

  /** Before version 19 the driver has only the user agent of its gRPC library, at most 1.71. */
  private static final Pattern JDBC_USER_AGENT =
      Pattern.compile("JDBC Flight SQL Driver|^grpc-java-netty/1\\.([0-6]?\\d|7[01])\\.");

  private ParameterSchema() {}

  static Schema createSchema(StatementDescription statement, @Nullable String userAgent) {
    if (userAgent != null && !JDBC_USER_AGENT.matcher(userAgent).find()) {
      return FlightSchemas.createSchema(statement.parameters());
    }
    return new Schema(
        statement.parameters().stream()
            .map(parameter ->
                createField(
                    parameter.name(),
                    parameter.type(),
                    statement.exactParameterNames().contains(parameter.name()),
                    statement.comparedParameterNames().contains(parameter.name())))
            .toList());
  }

  /** Returns whether {@code field} was declared with {@link #STRICT_BIGINT_TYPE}. */
  static boolean isStrictBigint(Field field) {
    return field.getMetadata().containsKey(BIGINT_KEY)
        && field.getType().equals(STRICT_BIGINT_TYPE);
  }

  /** Returns whether {@code field} is a double that was declared for an integer or a decimal. */
  static boolean isExactNumber(Field field) {
    return field.getMetadata().containsKey(EXACT_SCALE_KEY);
  }

  /** Returns the number that a client wrote as {@code value} into a vector of {@code field}. */
  static ParameterValue decodeDouble(Field field, double value) {
    String exactScale = field.getMetadata().get(EXACT_SCALE_KEY);
    if (exactScale == null || Double.isNaN(value) || Math.abs(value) >= DECIMAL_LIMIT) {
      return ParameterValue.of(Type.DOUBLE, Double.toString(value));
    }
    int scale = Integer.parseInt(exactScale);
    boolean isCompared = Boolean.parseBoolean(field.getMetadata().get(COMPARED_KEY));
    Optional<String> lostDigits = ParameterValue.describeLostDigits(value, scale);
    if (lostDigits.isPresent()) {
      if (isCompared) {
        return ParameterValue.of(Type.DOUBLE, Double.toString(value));
      }
      throw new WaybillException(ErrorCode.INVALID_ARGUMENT, lostDigits.get());
    }
    BigDecimal number = BigDecimal.valueOf(value).stripTrailingZeros();
    if (number.scale() <= 0) {
      return ParameterValue.of(
          value == (int) value ? Type.INTEGER : Type.BIGINT, number.toPlainString());
    }
    if (number.scale() <= scale
        || (number.precision() <= MAX_RECOVERABLE_DIGITS
            && number.scale() <= Type.MAX_LONG_DECIMAL_PRECISION)) {
      return ParameterValue.ofDecimal(number, 1);
    }
    // setFloat(12.6f) must equal 12.6. As a REAL, it would round the other operand to 7 digits.
    var shortestFloat = new BigDecimal(Float.toString((float) value));
    return isCompared
            && value == (float) value
            && number.precision() > MAX_RECOVERABLE_DIGITS
            && shortestFloat.scale() <= Type.MAX_LONG_DECIMAL_PRECISION
        ? ParameterValue.ofDecimal(shortestFloat, 1)
        : ParameterValue.of(Type.DOUBLE, Double.toString(value));
  }

  private static Field createField(String name, Type type, boolean isExact, boolean isCompared) {
    if (isExact && isCompared && type.equals(Type.BIGINT)) {
      return new Field(
          name, new FieldType(true, STRICT_BIGINT_TYPE, null, Map.of(BIGINT_KEY, "true")), null);
    }
    boolean exceedsDouble =
        type.scale() > ParameterValue.MAX_DOUBLE_SCALE
            || (isExact
                && (type.equals(Type.BIGINT)
                    || type.precision() > Type.MAX_LONG_DECIMAL_PRECISION));
    if (type.isNumeric() && !exceedsDouble) {
      Map<String, String> metadata =
          type.equals(Type.DOUBLE) || (type.equals(Type.REAL) && !isCompared)
              ? Map.of()
              : Map.of(
                  EXACT_SCALE_KEY,
                  String.valueOf(type.scale()),
                  COMPARED_KEY,
                  String.valueOf(isCompared));
      return new Field(
          name, new FieldType(true, ArrowTypes.toArrowType(Type.DOUBLE), null, metadata), null);
    }
    return Field.nullable(
        name,
        switch (ArrowTypes.toArrowType(type)) {
          case ArrowType.Time _ -> new ArrowType.Time(TimeUnit.MILLISECOND, Integer.SIZE);
          case ArrowType.Timestamp timestamp ->
              new ArrowType.Timestamp(TimeUnit.MILLISECOND, timestamp.getTimezone());
          // JDBC has no setter for intervals.
          case ArrowType.Interval _ -> ArrowType.Utf8.INSTANCE;
          case ArrowType other -> other;
        });
  }
}
