package dev.waybill.arrow;

import dev.waybill.common.type.Interval;
import dev.waybill.common.type.ListType;
import dev.waybill.common.type.PhysicalType;
import dev.waybill.common.type.StructType;
import dev.waybill.common.type.Type;
import dev.waybill.common.vector.Batch;
import dev.waybill.common.vector.BytesVector;
import dev.waybill.common.vector.Int128Vector;
import dev.waybill.common.vector.ListWriter;
import dev.waybill.common.vector.LongVector;
import dev.waybill.common.vector.StructWriter;
import dev.waybill.common.vector.Vector;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.concurrent.TimeUnit;
import org.apache.arrow.memory.ArrowBuf;
import org.apache.arrow.vector.BaseFixedWidthVector;
import org.apache.arrow.vector.BaseVariableWidthVector;
import org.apache.arrow.vector.BitVector;
import org.apache.arrow.vector.BitVectorHelper;
import org.apache.arrow.vector.DecimalVector;
import org.apache.arrow.vector.DurationVector;
import org.apache.arrow.vector.FieldVector;
import org.apache.arrow.vector.NullVector;
import org.apache.arrow.vector.TimeNanoVector;
import org.apache.arrow.vector.complex.ListVector;
import org.apache.arrow.vector.complex.StructVector;
import org.jspecify.annotations.Nullable;

/** Copies rows of an Arrow vector, which has Spark's representation of its type, to the heap. */
public final class ArrowColumnReader {
  private ArrowColumnReader() {}

  /** Returns {@code rowCount} rows from {@code startRow}, at most those of one batch. */
  public static Vector readRows(Type type, FieldVector source, int startRow, int rowCount) {
    boolean[] nulls = readNulls(source, startRow, rowCount);
    return switch (source) {
      case NullVector _ -> new LongVector(new long[rowCount], nulls);
      case BaseVariableWidthVector strings -> readStrings(strings, startRow, rowCount, nulls);
      case ListVector lists -> readLists(type, lists, startRow, rowCount, nulls);
      case StructVector structs -> {
        var fields = new Vector[type.getChildTypes().size()];
        Arrays.setAll(
            fields,
            index ->
                readRows(
                    type.getChildTypes().get(index),
                    structs.getChildrenFromFields().get(index),
                    startRow,
                    rowCount));
        yield new StructWriter((StructType) type).writeStructs(fields, rowCount, nulls);
      }
      case DecimalVector _, DurationVector _ ->
          readWideValues(type, source, startRow, rowCount, nulls);
      default ->
          new LongVector(
              readLongs((BaseFixedWidthVector) source, type, startRow, rowCount, nulls), nulls);
    };
  }

  private static boolean @Nullable [] readNulls(FieldVector source, int startRow, int rowCount) {
    var nulls = new boolean[rowCount];
    if (source instanceof NullVector) {
      Arrays.fill(nulls, true);
      return nulls;
    }
    int firstBit = startRow % Byte.SIZE;
    var validityBits = new byte[Math.ceilDiv(firstBit + rowCount, Byte.SIZE)];
    source.getValidityBuffer().getBytes(startRow / Byte.SIZE, validityBits);
    BitSet validRows = BitSet.valueOf(validityBits);
    int endBit = firstBit + rowCount;
    int bit = validRows.nextClearBit(firstBit);
    if (bit >= endBit) {
      return null;
    }
    for (; bit < endBit; bit = validRows.nextClearBit(bit + 1)) {
      nulls[bit - firstBit] = true;
    }
    return nulls;
  }

  private static long[] readLongs(
      BaseFixedWidthVector source,
      Type type,
      int startRow,
      int rowCount,
      boolean @Nullable [] nulls) {
    var values = new long[rowCount];
    int width = source.getTypeWidth();
    ByteBuffer data =
        ArrowBatchWriter.sliceBuffer(source.getDataBuffer(), width, startRow, rowCount);
    if (source instanceof BitVector) {
      Arrays.setAll(values, row -> BitVectorHelper.get(source.getDataBuffer(), startRow + row));
    } else if (type.equals(Type.REAL)) {
      Arrays.setAll(values, row -> Double.doubleToLongBits(data.getFloat(row * width)));
    } else if (source instanceof TimeNanoVector) {
      Arrays.setAll(values, row -> TimeUnit.NANOSECONDS.toMicros(data.getLong(row * width)));
    } else {
      switch (width) {
        case Byte.BYTES -> Arrays.setAll(values, data::get);
        case Short.BYTES -> Arrays.setAll(values, row -> data.getShort(row * width));
        case Integer.BYTES -> Arrays.setAll(values, row -> data.getInt(row * width));
        default -> data.asLongBuffer().get(values);
      }
    }
    // Arrow leaves the value of a NULL undefined.
    for (int row = 0; nulls != null && row < rowCount; row++) {
      values[row] = nulls[row] ? 0 : values[row];
    }
    return values;
  }

  private static Vector readWideValues(
      Type type, FieldVector source, int startRow, int rowCount, boolean @Nullable [] nulls) {
    var high = new long[rowCount];
    var low = new long[rowCount];
    int width = ((BaseFixedWidthVector) source).getTypeWidth();
    ByteBuffer data =
        ArrowBatchWriter.sliceBuffer(source.getDataBuffer(), width, startRow, rowCount);
    for (int row = 0; row < rowCount; row++) {
      if (nulls != null && nulls[row]) {
        continue;
      }
      long value = data.getLong(row * width);
      if (source instanceof DurationVector) {
        high[row] = new Interval(0, (int) (value / Interval.MICROS_PER_DAY), 0).getHighWord();
        low[row] = value % Interval.MICROS_PER_DAY;
      } else {
        high[row] = data.getLong(row * width + Long.BYTES);
        low[row] = value;
      }
    }
    return type.getPhysicalType() == PhysicalType.LONG
        ? new LongVector(low, nulls)
        : new Int128Vector(high, low, nulls);
  }

  private static Vector readStrings(
      BaseVariableWidthVector source, int startRow, int rowCount, boolean @Nullable [] nulls) {
    int[] offsets = readOffsets(source.getOffsetBuffer(), startRow, rowCount);
    int start = offsets[0];
    var data = new byte[offsets[rowCount] - start];
    source.getDataBuffer().getBytes(start, data);
    Arrays.setAll(offsets, row -> offsets[row] - start);
    return new BytesVector(data, offsets, nulls);
  }

  private static Vector readLists(
      Type type, ListVector source, int startRow, int rowCount, boolean @Nullable [] nulls) {
    int[] offsets = readOffsets(source.getOffsetBuffer(), startRow, rowCount);
    var writer = new ListWriter(type);
    var rowIndexes = new int[Batch.MAX_ROW_COUNT];
    int row = 0;
    for (int start = offsets[0]; start < offsets[rowCount]; start += rowIndexes.length) {
      int count = Math.min(rowIndexes.length, offsets[rowCount] - start);
      for (int index = 0; index < count; index++) {
        while (offsets[row + 1] <= start + index) {
          row++;
        }
        rowIndexes[index] = row;
      }
      writer.appendElements(
          readRows(ListType.getElementType(type), source.getDataVector(), start, count),
          rowIndexes,
          count);
    }
    return writer.build(rowCount, nulls);
  }

  private static int[] readOffsets(ArrowBuf buffer, int startRow, int rowCount) {
    var offsets = new int[rowCount + 1];
    ArrowBatchWriter.sliceBuffer(buffer, Integer.BYTES, startRow, offsets.length)
        .asIntBuffer()
        .get(offsets);
    return offsets;
  }
}
