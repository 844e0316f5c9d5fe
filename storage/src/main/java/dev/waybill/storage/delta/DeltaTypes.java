package dev.waybill.storage.delta;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.waybill.common.type.Field;
import dev.waybill.common.type.ListType;
import dev.waybill.common.type.Type;
import dev.waybill.storage.lake.DeclaredSchema;
import dev.waybill.storage.scan.HivePartitions;
import io.delta.kernel.types.ArrayType;
import io.delta.kernel.types.BinaryType;
import io.delta.kernel.types.BooleanType;
import io.delta.kernel.types.ByteType;
import io.delta.kernel.types.DataType;
import io.delta.kernel.types.DateType;
import io.delta.kernel.types.DecimalType;
import io.delta.kernel.types.DoubleType;
import io.delta.kernel.types.FloatType;
import io.delta.kernel.types.IntegerType;
import io.delta.kernel.types.LongType;
import io.delta.kernel.types.MapType;
import io.delta.kernel.types.ShortType;
import io.delta.kernel.types.StringType;
import io.delta.kernel.types.StructField;
import io.delta.kernel.types.StructType;
import io.delta.kernel.types.TimestampNTZType;
import io.delta.kernel.types.TimestampType;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.temporal.TemporalAccessor;
import java.time.temporal.TemporalQueries;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Pattern;

/** Converts Delta Lake types and values to those of the engine. */
final class DeltaTypes {
  private static final Pattern ESCAPED_BYTES = Pattern.compile("(?:\\\\u00[0-9A-F]{2})++");

  private DeltaTypes() {}

  /** Returns the SQL type that holds every value of {@code type}, or empty if there is none. */
  static Optional<Type> toSqlType(DataType type) {
    List<Field> components =
        listComponents(type).stream()
            .flatMap(field ->
                toSqlType(field.getDataType())
                    .map(sqlType -> new Field(field.getName(), sqlType))
                    .stream())
            .toList();
    if (components.size() < listComponents(type).size()) {
      return Optional.empty();
    }
    return Optional.ofNullable(
        switch (type) {
          case BooleanType _ -> Type.BOOLEAN;
          case ByteType _ -> Type.TINYINT;
          case ShortType _ -> Type.SMALLINT;
          case IntegerType _ -> Type.INTEGER;
          case LongType _ -> Type.BIGINT;
          case FloatType _ -> Type.REAL;
          case DoubleType _ -> Type.DOUBLE;
          case DecimalType decimal -> Type.ofDecimal(decimal.getPrecision(), decimal.getScale());
          case StringType _ -> Type.VARCHAR;
          case BinaryType _ -> Type.VARBINARY;
          case DateType _ -> Type.DATE;
          case TimestampType _ -> Type.TIMESTAMPTZ;
          case TimestampNTZType _ -> Type.TIMESTAMP;
          case ArrayType _ -> new ListType(components.getFirst().type());
          case MapType _ ->
              new dev.waybill.common.type.MapType(
                  components.getFirst().type(), components.getLast().type());
          case StructType _ -> DeclaredSchema.createStructType(components).orElse(null);
          default -> null;
        });
  }

  /** Returns the fields of a struct, the element of an array, or the key and value of a map. */
  static List<StructField> listComponents(DataType type) {
    return switch (type) {
      case StructType struct -> struct.fields();
      case ArrayType array -> List.of(array.getElementField());
      case MapType map -> List.of(map.getKeyField(), map.getValueField());
      default -> List.of();
    };
  }

  /**
   * Returns the boxed value of a partition value or a statistic. A time without a zone is in UTC.
   */
  static Object parseValue(Type type, String text) {
    if (type.isInteger()) {
      return Long.valueOf(text);
    } else if (type.isDecimal()) {
      return new BigDecimal(text).setScale(type.scale(), RoundingMode.HALF_EVEN);
    } else if (type.isFloatingPoint()) {
      return Objects.requireNonNullElseGet(
          HivePartitions.parseNonFiniteValue(text),
          () -> type.equals(Type.REAL) ? Float.parseFloat(text) : Double.parseDouble(text));
    } else if (type.equals(Type.BOOLEAN)) {
      return Boolean.valueOf(text);
    } else if (type.equals(Type.DATE)) {
      return LocalDate.parse(text);
    } else if (type.equals(Type.TIMESTAMP) || type.equals(Type.TIMESTAMPTZ)) {
      TemporalAccessor time =
          DateTimeFormatter.ISO_DATE_TIME.parse(
              text.contains(":") ? text.replace(' ', 'T') : text + "T00:00");
      LocalDateTime localTime = LocalDateTime.from(time);
      return type.equals(Type.TIMESTAMP)
          ? localTime
          : localTime.toInstant(
              Objects.requireNonNullElse(time.query(TemporalQueries.offset()), ZoneOffset.UTC));
    }
    return type.equals(Type.VARCHAR) ? text : parseBinary(text);
  }

  /** Spark writes the bytes as UTF-8 text, and delta-rs writes an escape sequence for each. */
  private static byte[] parseBinary(String text) {
    return ESCAPED_BYTES.matcher(text).matches()
        ? HexFormat.of().withPrefix("\\u00").parseHex(text)
        : text.getBytes(UTF_8);
  }
}
