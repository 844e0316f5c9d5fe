package dev.waybill.server.flight;

import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.error.WaybillException;
import dev.waybill.common.type.Field;
import dev.waybill.common.type.Interval;
import dev.waybill.common.type.Type;
import dev.waybill.common.vector.Batch;
import dev.waybill.common.vector.Int128Vector;
import dev.waybill.common.vector.LongVector;
import dev.waybill.common.vector.StringVector;
import dev.waybill.common.vector.Vector;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.apache.arrow.memory.ArrowBuf;
import org.apache.arrow.vector.BaseFixedWidthVector;
import org.apache.arrow.vector.BaseVariableWidthVector;
import org.apache.arrow.vector.BitVector;
import org.apache.arrow.vector.IntervalMonthDayNanoVector;
import org.apache.arrow.vector.VectorSchemaRoot;

/** Copies batches into the reused Arrow vectors of {@code root}, which has {@code fields}. */
record ArrowBatchWriter(List<Field> fields, VectorSchemaRoot root) {
  ArrowBatchWriter {
    root.getFieldVectors().forEach(vector -> vector.setInitialCapacity(Batch.MAX_ROW_COUNT));
    root.allocateNew();
  }

  void writeBatch(Batch batch) {
    for (int columnIndex = 0; columnIndex < fields.size(); columnIndex++) {
      root.getVector(columnIndex).reset();
      if (batch.getColumn(columnIndex) instanceof StringVector strings) {
        copyStrings(
            strings, batch.rowCount(), (BaseVariableWidthVector) root.getVector(columnIndex));
      } else {
        copyFixedWidthValues(
            fields.get(columnIndex).type(),
            batch.getColumn(columnIndex),
            batch.rowCount(),
            (BaseFixedWidthVector) root.getVector(columnIndex));
      }
    }
    root.setRowCount(batch.rowCount());
  }

  private static long convertToNanos(long intervalMicros) {
    try {
      return Math.multiplyExact(intervalMicros, TimeUnit.MICROSECONDS.toNanos(1));
    } catch (ArithmeticException e) {
      throw new WaybillException(
          ErrorCode.NUMERIC_OVERFLOW,
          "An interval of %d microseconds exceeds Arrow's 64-bit nanoseconds"
              .formatted(intervalMicros),
          e);
    }
  }

  private static void copyStrings(
      StringVector source, int rowCount, BaseVariableWidthVector target) {
    for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
      if (!source.isNull(rowIndex)) {
        target.setSafe(
            rowIndex, source.data(), source.getStart(rowIndex), source.getLength(rowIndex));
      }
    }
  }

  private static void copyFixedWidthValues(
      Type type, Vector source, int rowCount, BaseFixedWidthVector target) {
    Int128Vector words =
        source instanceof LongVector longs
            ? new Int128Vector(null, longs.values(), longs.nulls())
            : (Int128Vector) source;
    ArrowBuf data = target.getDataBuffer();
    for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
      if (words.isNull(rowIndex)) {
        continue;
      }
      long value = words.low()[rowIndex];
      long offset = (long) rowIndex * target.getTypeWidth();
      target.setIndexDefined(rowIndex);
      switch (type.kind()) {
        case BOOLEAN -> ((BitVector) target).set(rowIndex, (int) value);
        case TINYINT -> data.setByte(offset, (byte) value);
        case SMALLINT -> data.setShort(offset, (short) value);
        case INTEGER, DATE -> data.setInt(offset, (int) value);
        case REAL -> data.setFloat(offset, (float) Double.longBitsToDouble(value));
        case DECIMAL -> {
          data.setLong(offset, value);
          data.setLong(offset + Long.BYTES, words.getHigh(rowIndex));
        }
        case INTERVAL -> {
          Interval interval = Interval.fromWords(words.getHigh(rowIndex), value);
          ((IntervalMonthDayNanoVector) target)
              .set(rowIndex, interval.months(), interval.days(), convertToNanos(interval.micros()));
        }
        default -> data.setLong(offset, value);
      }
    }
  }
}
