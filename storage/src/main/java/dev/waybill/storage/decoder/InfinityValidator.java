package dev.waybill.storage.decoder;

import dev.waybill.common.error.WaybillException;
import dev.waybill.common.io.ByteReader;
import dev.waybill.common.io.LittleEndian;
import dev.waybill.common.type.Type;
import dev.waybill.storage.parquet.ParquetColumn;
import dev.waybill.storage.parquet.ParquetErrors;
import dev.waybill.storage.parquet.ValueLayout;
import java.nio.ByteBuffer;
import java.util.Set;
import org.apache.parquet.format.Statistics;
import org.jspecify.annotations.Nullable;

/**
 * Detects the values with which DuckDB and PostgreSQL encode an infinite date or timestamp: the
 * maximum of the physical integer type and its negation.
 */
final class InfinityValidator {
  private static final Set<Type> TYPES_WITH_INFINITY =
      Set.of(Type.DATE, Type.TIMESTAMP, Type.TIMESTAMP_NS, Type.TIMESTAMPTZ);

  private final ParquetColumn column;
  private final long infinity;
  private final boolean mayContainInfinity;

  InfinityValidator(ParquetColumn column, @Nullable Statistics statistics) {
    this.column = column;
    infinity = column.valueWidth() == Long.BYTES ? Long.MAX_VALUE : Integer.MAX_VALUE;
    mayContainInfinity =
        TYPES_WITH_INFINITY.contains(column.type())
            && column.layout() != ValueLayout.INT96_TIMESTAMP
            && (statistics == null
                || !isFiniteBound(statistics.min_value)
                || !isFiniteBound(statistics.max_value));
  }

  /** Checks the PLAIN {@code values} of a data or dictionary page without consuming them. */
  boolean containsInfinity(ByteReader values) {
    int width = column.valueWidth();
    int lastOffset = values.getPosition() + values.getRemainingBytes() - width;
    for (int offset = values.getPosition();
        mayContainInfinity && offset <= lastOffset;
        offset += width) {
      if (getInfinitySign(values.getBuffer(), offset) != 0) {
        return true;
      }
    }
    return false;
  }

  /** Returns the sign of the PLAIN value at {@code offset} if it is infinite, and otherwise 0. */
  int getInfinitySign(byte[] data, int offset) {
    long value = mayContainInfinity ? getValue(data, offset) : 0;
    return value == infinity || value == -infinity ? Long.signum(value) : 0;
  }

  WaybillException createError(long infiniteValue) {
    return ParquetErrors.createUnsupportedError(
        "the %s value %s in column %s"
            .formatted(column.type(), infiniteValue < 0 ? "-infinity" : "infinity", column.name()));
  }

  private boolean isFiniteBound(@Nullable ByteBuffer bound) {
    if (bound == null || bound.remaining() != column.valueWidth()) {
      return false;
    }
    byte[] bytes = new byte[bound.remaining()];
    bound.get(bound.position(), bytes);
    long value = getValue(bytes, 0);
    return -infinity < value && value < infinity;
  }

  private long getValue(byte[] data, int offset) {
    return column.valueWidth() == Long.BYTES
        ? LittleEndian.getLong(data, offset)
        : LittleEndian.getInt(data, offset);
  }
}
