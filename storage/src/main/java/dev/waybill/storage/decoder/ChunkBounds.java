package dev.waybill.storage.decoder;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.waybill.common.error.WaybillException;
import dev.waybill.common.io.ByteReader;
import dev.waybill.common.io.LittleEndian;
import dev.waybill.common.type.Interval;
import dev.waybill.common.type.Type;
import dev.waybill.common.vector.Values;
import dev.waybill.storage.parquet.ParquetColumn;
import dev.waybill.storage.parquet.ParquetFooter;
import dev.waybill.storage.parquet.ValueLayout;
import dev.waybill.storage.parquet.WriterCalendar;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import org.apache.parquet.format.ColumnOrder;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.Statistics;
import org.jspecify.annotations.Nullable;

/**
 * Trustworthy bounds of the values in a column chunk other than NULL and NaN. They are boxed values
 * of the table's type, except that a string is its bytes: a truncated bound need not be UTF-8.
 */
public record ChunkBounds(Object minimum, Object maximum) {
  /** Returns the bounds in the footer, or null if they are absent or doubtful. */
  public static @Nullable ChunkBounds read(
      ParquetFooter footer, RowGroup rowGroup, ParquetColumn column, Type tableType) {
    Statistics statistics = footer.getChunk(rowGroup, column).getStatistics();
    if (statistics == null || column.type().isInterval() || !hasTrustedOrder(footer, column)) {
      return null;
    }
    // The deprecated fields were computed with signed comparison, whatever the type.
    boolean usesDeprecatedFields =
        !statistics.isSetMin_value() && column.layout() == ValueLayout.SIGNED_INTEGER;
    Object minimum =
        decodeBound(
            usesDeprecatedFields ? statistics.min : statistics.min_value, column, tableType);
    Object maximum =
        decodeBound(
            usesDeprecatedFields ? statistics.max : statistics.max_value, column, tableType);
    if (minimum == null
        || maximum == null
        || isNaN(maximum)
        || compareValues(minimum, maximum) > 0) {
      return null;
    }
    return new ChunkBounds(minimum, maximum);
  }

  /** Compares boxed values of one type in SQL order: -0.0 equals 0.0, and NaN is the greatest. */
  @SuppressWarnings("unchecked")
  public static int compareValues(Object left, Object right) {
    return switch (left) {
      case String _, byte[] _ -> Arrays.compareUnsigned(toBytes(left), toBytes(right));
      case Double number -> Double.compare(number + 0.0, (Double) right + 0.0);
      default -> ((Comparable<Object>) left).compareTo(right);
    };
  }

  public static boolean isNaN(Object value) {
    return value instanceof Double number && number.isNaN();
  }

  private static byte[] toBytes(Object value) {
    return value instanceof String text ? text.getBytes(UTF_8) : (byte[]) value;
  }

  private static boolean hasTrustedOrder(ParquetFooter footer, ParquetColumn column) {
    List<ColumnOrder> orders = footer.metadata().getColumn_orders();
    boolean isOrderDeclared =
        orders != null
            && orders.size() == footer.schema().leafCount()
            && orders.get(column.leafIndex()).getSetField() != null;
    String writer = Objects.requireNonNullElse(footer.metadata().getCreated_by(), "");
    return switch (column.layout()) {
      case BOOLEAN, SIGNED_INTEGER, MILLISECONDS, NANOSECONDS -> true;
      case UNSIGNED_INTEGER, FLOAT16, FLOAT32, FLOAT64, BYTES -> isOrderDeclared;
      // Before it was renamed parquet-cpp-arrow, this writer compared each byte as signed.
      case BINARY_DECIMAL -> isOrderDeclared && !writer.startsWith("parquet-cpp version");
      case INT96_TIMESTAMP, MONTHS, SECONDS, INTERVAL, INTERVAL_TEXT, UUID, ALWAYS_NULL -> false;
    };
  }

  /** Reads the field directly, because its generated getter modifies the shared footer. */
  private static @Nullable Object decodeBound(
      @Nullable ByteBuffer field, ParquetColumn column, Type tableType) {
    if (field == null) {
      return null;
    }
    byte[] bytes = new byte[field.remaining()];
    field.get(field.position(), bytes);
    if (column.layout() == ValueLayout.BYTES) {
      return bytes;
    }
    if (column.valueWidth() == 0 || bytes.length != column.valueWidth()) {
      return null;
    }
    // The conversion of a hybrid calendar does not preserve the order of early timestamps.
    WriterCalendar calendar = column.calendar();
    if (calendar != null
        && bytes.length == Long.BYTES
        && !calendar.preservesMicrosFrom(LittleEndian.getLong(bytes, 0))) {
      return null;
    }
    // Truncation would round a negative number of nanoseconds up, and bounds may only round down.
    var converter =
        new ValueConverter(
            column, tableType, /* truncatesNanoseconds= */ bytes[bytes.length - 1] >= 0);
    var plain =
        new ByteReader(
            Arrays.copyOf(bytes, bytes.length + PageBuffer.PADDING_BYTES), 0, bytes.length);
    try (var buffer = new PageBuffer()) {
      ByteReader value = converter.convertValues(plain, buffer);
      long low = converter.getOutputWidth() == Integer.BYTES ? value.readInt() : value.readLong();
      return value.getRemainingBytes() == 0
          ? decodeLong(tableType, low)
          : new BigDecimal(Values.toBigInteger(value.readLong(), low), tableType.scale());
    } catch (ArithmeticException | WaybillException _) {
      return null;
    }
  }

  private static @Nullable Object decodeLong(Type type, long value) {
    // A boxed TIME cannot represent 24:00:00.
    boolean wrapsAround =
        type.equals(Type.TIME) && Long.compareUnsigned(value, Interval.MICROS_PER_DAY) >= 0;
    return wrapsAround ? null : Values.decodeLong(type, value);
  }
}
