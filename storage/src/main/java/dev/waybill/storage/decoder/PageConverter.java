package dev.waybill.storage.decoder;

import dev.waybill.common.error.WaybillException;
import dev.waybill.common.io.ByteReader;
import dev.waybill.common.io.LittleEndian;
import dev.waybill.common.vector.LongVector;
import dev.waybill.common.vector.Vector;
import dev.waybill.storage.parquet.ParquetColumn;
import java.util.BitSet;
import java.util.Objects;
import org.apache.parquet.format.Statistics;
import org.jspecify.annotations.Nullable;

/**
 * Converts the pages of one chunk. A value without a 64-bit conversion becomes a sentinel, so that
 * only a read of its row fails.
 */
final class PageConverter {
  private static final long UNCONVERTIBLE = Long.MIN_VALUE;

  private final int inputWidth;
  private final ValueConverter converter;
  private final InfinityValidator infinityValidator;
  private boolean hasInfinity;
  private @Nullable WaybillException conversionError;

  PageConverter(ParquetColumn column, @Nullable Statistics statistics, ValueConverter converter) {
    inputWidth = column.valueWidth();
    this.converter = converter;
    infinityValidator = new InfinityValidator(column, statistics);
  }

  /** Like {@link ValueConverter#convertValues}, for a data or dictionary page. */
  ByteReader convertPage(ByteReader plain, PageBuffer buffer) {
    boolean containsInfinity = infinityValidator.containsInfinity(plain);
    hasInfinity |= containsInfinity;
    if (inputWidth == 0 || converter.getOutputWidth() != Long.BYTES) {
      return converter.convertValues(plain, buffer);
    } else if (containsInfinity) {
      return convertEachValue(plain, buffer);
    }
    try {
      return converter.convertValues(
          new ByteReader(plain.getBuffer(), plain.getPosition(), plain.getRemainingBytes()),
          buffer);
    } catch (WaybillException _) {
      return convertEachValue(plain, buffer);
    }
  }

  /** Returns {@code values}, or throws {@link InvalidValuesException} if they have a sentinel. */
  Vector validateRows(Vector values, int rowCount) {
    if (!hasInfinity && conversionError == null) {
      return values;
    }
    long infinity = converter.getOutputWidth() == Long.BYTES ? Long.MAX_VALUE : Integer.MAX_VALUE;
    long[] words = ((LongVector) values).values();
    var invalidRows = new BitSet();
    WaybillException error = null;
    for (int row = 0; row < rowCount; row++) {
      boolean isUnconvertible = conversionError != null && words[row] == UNCONVERTIBLE;
      boolean isInfinite = hasInfinity && (words[row] == infinity || words[row] == -infinity);
      if ((isUnconvertible || isInfinite) && !values.isNull(row)) {
        invalidRows.set(row);
        error = isUnconvertible ? conversionError : error;
      }
    }
    if (error != null) {
      throw new InvalidValuesException(error, values, invalidRows, null);
    } else if (!invalidRows.isEmpty()) {
      throw new InvalidValuesException(
          infinityValidator.createError(words[invalidRows.nextSetBit(0)]),
          values,
          invalidRows,
          values);
    }
    return values;
  }

  private ByteReader convertEachValue(ByteReader plain, PageBuffer buffer) {
    int count = plain.getRemainingBytes() / inputWidth;
    byte[] target = buffer.reserveArray((long) count * Long.BYTES);
    try (var scratch = new PageBuffer()) {
      for (int index = 0; index < count; index++) {
        LittleEndian.putLong(
            target, index * Long.BYTES, convertValue(plain.readSlice(inputWidth), scratch));
      }
    }
    return new ByteReader(target, 0, count * Long.BYTES);
  }

  private long convertValue(ByteReader value, PageBuffer scratch) {
    int sign = infinityValidator.getInfinitySign(value.getBuffer(), value.getPosition());
    try {
      return sign != 0 ? sign * Long.MAX_VALUE : converter.convertValues(value, scratch).readLong();
    } catch (WaybillException e) {
      conversionError = Objects.requireNonNullElse(conversionError, e);
      return UNCONVERTIBLE;
    }
  }
}
