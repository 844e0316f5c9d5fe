package dev.waybill.storage.iceberg;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.waybill.common.type.FieldPaths;
import dev.waybill.common.type.Type;
import dev.waybill.storage.decoder.ChunkBounds;
import dev.waybill.storage.lake.MappedColumn;
import dev.waybill.storage.table.ColumnBounds;
import java.nio.ByteBuffer;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.Arrays;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.iceberg.ContentFile;
import org.apache.iceberg.PartitionField;
import org.apache.iceberg.types.Conversions;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.util.ByteBuffers;
import org.jspecify.annotations.Nullable;

/** Converts the column metrics of a file, and what its partition values imply, to bounds. */
final class IcebergBounds {
  private static final Pattern TRUNCATE_TRANSFORM = Pattern.compile("truncate\\[(\\d+)]");
  private static final Map<String, ChronoUnit> TIME_UNITS =
      Map.of(
          "year",
          ChronoUnit.YEARS,
          "month",
          ChronoUnit.MONTHS,
          "day",
          ChronoUnit.DAYS,
          "hour",
          ChronoUnit.HOURS);

  private IcebergBounds() {}

  static ColumnBounds readMetrics(
      ContentFile<?> file, MappedColumn column, org.apache.iceberg.types.Type type) {
    Long nullCount = findMetric(file.nullValueCounts(), column);
    ByteBuffer lower = findMetric(file.lowerBounds(), column);
    ByteBuffer upper = findMetric(file.upperBounds(), column);
    if (lower == null || upper == null) {
      return nullCount != null && nullCount == file.recordCount()
          ? ColumnBounds.ONLY_NULLS
          : ColumnBounds.UNKNOWN;
    }
    boolean wasDate =
        lower.remaining() == Integer.BYTES
            && (type instanceof Types.TimestampType || type instanceof Types.TimestampNanoType);
    Object minimum = decodeBound(lower, column, type);
    Object maximum = decodeBound(upper, column, type);
    if (wasDate || ChunkBounds.isNaN(maximum) || ChunkBounds.compareValues(minimum, maximum) > 0) {
      return ColumnBounds.UNKNOWN;
    }
    // The null count of a struct field need not include the rows whose struct is NULL.
    return ColumnBounds.ofRange(
        RoundedBounds.widenMinimum(minimum),
        RoundedBounds.widenMaximum(maximum, column.type()),
        !Objects.equals(nullCount, 0L) || FieldPaths.isPath(column.name()),
        column.type().isFloatingPoint()
            && !Objects.equals(findMetric(file.nanValueCounts(), column), 0L));
  }

  /** Returns bounds of the source values whose partition values are in {@code [lower, upper]}. */
  static ColumnBounds invertTransform(
      PartitionField field, Type type, Object lower, Object upper, boolean mayHaveNull) {
    String transform = field.transform().toString();
    if (field.transform().isIdentity() && !type.isFloatingPoint()) {
      return ColumnBounds.ofRange(toBound(type, lower), toBound(type, upper), mayHaveNull, false);
    }
    ChronoUnit unit = TIME_UNITS.get(transform);
    if (unit != null) {
      // Before version 0.11, Iceberg rounded the times before 1970 up.
      long firstPeriod = (Integer) lower <= 0 ? (Integer) lower - 1L : (Integer) lower;
      LocalDateTime epoch = LocalDate.EPOCH.atStartOfDay();
      return ColumnBounds.ofRange(
          convertTime(epoch.plus(firstPeriod, unit), type),
          convertTime(epoch.plus((Integer) upper + 1L, unit).minusNanos(1), type),
          mayHaveNull,
          false);
    }
    Matcher truncation = TRUNCATE_TRANSFORM.matcher(transform);
    if (!truncation.matches()) {
      return ColumnBounds.UNKNOWN;
    } else if (type.equals(Type.VARCHAR)) {
      byte[] prefix = (byte[]) toBound(type, upper);
      byte[] maximum = Arrays.copyOf(prefix, prefix.length + 1);
      maximum[prefix.length] = (byte) 0xFF;
      return ColumnBounds.ofRange(toBound(type, lower), maximum, mayHaveNull, false);
    }
    long width = Long.parseLong(truncation.group(1));
    // The smallest integers overflow when they are truncated, and have the greatest partition
    // value.
    return type.isInteger()
            && ((Number) upper).longValue()
                < (upper instanceof Long number && number > Integer.MAX_VALUE
                        ? Long.MAX_VALUE
                        : Integer.MAX_VALUE)
                    - width
        ? ColumnBounds.ofRange(
            toBound(type, lower), ((Number) upper).longValue() + width - 1, mayHaveNull, false)
        : ColumnBounds.UNKNOWN;
  }

  private static Object convertTime(LocalDateTime time, Type type) {
    if (type.equals(Type.DATE)) {
      return time.toLocalDate();
    }
    LocalDateTime truncated =
        type.equals(Type.TIMESTAMP_NS) ? time : time.truncatedTo(ChronoUnit.MICROS);
    return type.equals(Type.TIMESTAMPTZ) ? truncated.toInstant(ZoneOffset.UTC) : truncated;
  }

  private static Object decodeBound(
      ByteBuffer bytes, MappedColumn column, org.apache.iceberg.types.Type type) {
    return type instanceof Types.StringType
        ? ByteBuffers.toByteArray(bytes)
        : toBound(column.type(), Conversions.fromByteBuffer(type, bytes));
  }

  private static Object toBound(Type type, Object value) {
    return value instanceof CharSequence text
        ? text.toString().getBytes(UTF_8)
        : IcebergTypes.toSqlValue(type, value);
  }

  private static <T> @Nullable T findMetric(
      @Nullable Map<Integer, T> metrics, MappedColumn column) {
    return metrics == null ? null : metrics.get(column.id());
  }
}
