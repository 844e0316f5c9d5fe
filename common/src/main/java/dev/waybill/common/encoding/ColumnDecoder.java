package dev.waybill.common.encoding;

import dev.waybill.common.io.LittleEndian;
import dev.waybill.common.type.Type;
import dev.waybill.common.vector.Batch;
import dev.waybill.common.vector.Int128Vector;
import dev.waybill.common.vector.LongVector;
import dev.waybill.common.vector.Vector;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Decodes one column of consecutive pages into one vector. */
abstract class ColumnDecoder {
  private static final byte[] NO_DATA = {};

  byte[] data = NO_DATA;
  int flags;
  int pageRowCount;
  int nullsOffset;
  int valuesOffset;
  int endOffset;

  /** The size of the plain strings in the current vector. */
  int stringBytes;

  private int capacity;

  private boolean[] nulls = {};
  private boolean hasNulls;

  static ColumnDecoder create(Type type) {
    return switch (type.getPhysicalType()) {
      case LONG -> new LongDecoder();
      case INT128 -> new Int128Decoder();
      case BYTES -> new StringColumnDecoder();
    };
  }

  /** Selects the encoded column {@code pageData[offset, end)}, which has {@code rowCount} rows. */
  final void openColumn(byte[] pageData, int offset, int end, int rowCount) {
    data = pageData;
    flags = pageData[offset];
    pageRowCount = rowCount;
    nullsOffset = offset + 1;
    valuesOffset = nullsOffset;
    endOffset = end;
    if ((flags & ColumnFlags.HAS_NULLS) != 0) {
      valuesOffset += Math.ceilDiv(rowCount, Long.SIZE) * Long.BYTES;
    }
  }

  /** Decodes rows of the selected column. A {@code targetIndex} of 0 starts a new vector. */
  final void decodeRows(int start, int count, int targetIndex) {
    if (targetIndex + count > capacity) {
      capacity = Batch.getScratchLength(targetIndex + count);
      nulls = Arrays.copyOf(nulls, capacity);
      resizeArrays(capacity);
    }
    if (targetIndex == 0 && hasNulls) {
      Arrays.fill(nulls, false);
      hasNulls = false;
    }
    if ((flags & ColumnFlags.HAS_NULLS) != 0) {
      decodeNulls(start, start + count, targetIndex - start);
    }
    decodeValues(start, count, targetIndex);
  }

  abstract void resizeArrays(int rowCount);

  abstract void decodeValues(int start, int count, int targetIndex);

  abstract Vector buildVector();

  final boolean @Nullable [] getNulls() {
    return hasNulls ? nulls : null;
  }

  private void decodeNulls(int start, int end, int indexShift) {

    for (int firstIndex = start & -Long.SIZE; firstIndex < end; firstIndex += Long.SIZE) {
      long word = LittleEndian.getLong(data, nullsOffset + (firstIndex >>> 3));
      word &= BitPacking.getRangeMask(firstIndex, start, end);
      hasNulls |= word != 0;
      if (word == -1) {
        Arrays.fill(nulls, indexShift + firstIndex, indexShift + firstIndex + Long.SIZE, true);
        continue;
      }
      for (; word != 0; word &= word - 1) {
        nulls[indexShift + firstIndex + Long.numberOfTrailingZeros(word)] = true;
      }
    }
  }

  private static final class LongDecoder extends ColumnDecoder {
    private long[] values = {};

    @Override
    void resizeArrays(int rowCount) {
      values = Arrays.copyOf(values, rowCount);
    }

    @Override
    void decodeValues(int start, int count, int targetIndex) {
      if ((flags & ColumnFlags.OMITS_NULLS) == 0) {
        decodeWords(start, count, targetIndex);
        return;
      }
      int valueStart = start - BitPacking.countBits(data, nullsOffset, start);
      int valueCount =
          start + count - BitPacking.countBits(data, nullsOffset, start + count) - valueStart;
      // A value is read before the expansion reaches it at the end of the target range.
      int valueIndex = targetIndex + count - valueCount;
      Arrays.fill(values, targetIndex, valueIndex, 0);
      decodeWords(valueStart, valueCount, valueIndex);
      for (int firstIndex = start & -Long.SIZE;
          firstIndex < start + count;
          firstIndex += Long.SIZE) {
        long word =
            ~LittleEndian.getLong(data, nullsOffset + (firstIndex >>> 3))
                & BitPacking.getRangeMask(firstIndex, start, start + count);
        for (; word != 0; word &= word - 1) {
          values[targetIndex + firstIndex - start + Long.numberOfTrailingZeros(word)] =
              values[valueIndex++];
        }
      }
    }

    private void decodeWords(int start, int count, int targetIndex) {
      BitPacking.unpackValues(data, valuesOffset, start, count, values, targetIndex);
      int scale = ColumnFlags.getScale(flags);
      if (scale != DecimalDoubles.NO_SCALE) {
        DecimalDoubles.restoreWords(values, targetIndex, targetIndex + count, scale);
      }
      long unit = ColumnFlags.getUnit(flags);
      if (unit > 1) {
        for (int index = targetIndex; index < targetIndex + count; index++) {
          values[index] *= unit;
        }
      }
    }

    @Override
    Vector buildVector() {
      return new LongVector(values, getNulls());
    }
  }

  private static final class Int128Decoder extends ColumnDecoder {
    private long[] low = {};
    private long[] high = {};
    private boolean hasHighWords;

    @Override
    void resizeArrays(int rowCount) {
      low = Arrays.copyOf(low, rowCount);
      high = high.length == 0 ? high : Arrays.copyOf(high, rowCount);
    }

    @Override
    void decodeValues(int start, int count, int targetIndex) {
      hasHighWords &= targetIndex > 0;
      BitPacking.unpackValues(data, valuesOffset, start, count, low, targetIndex);
      if ((flags & ColumnFlags.HAS_HIGH_WORDS) != 0) {
        if (!hasHighWords) {
          extendSigns(0, targetIndex);
          hasHighWords = true;
        }
        int highOffset = BitPacking.skipBlock(data, valuesOffset, pageRowCount);
        BitPacking.unpackValues(data, highOffset, start, count, high, targetIndex);
      } else if (hasHighWords) {
        extendSigns(targetIndex, targetIndex + count);
      }
    }

    @Override
    Vector buildVector() {
      return new Int128Vector(hasHighWords ? high : null, low, getNulls());
    }

    private void extendSigns(int start, int end) {
      if (high.length == 0) {
        high = new long[low.length];
      }
      for (int index = start; index < end; index++) {
        high[index] = low[index] >> 63;
      }
    }
  }
}
