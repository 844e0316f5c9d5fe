package dev.waybill.storage.decoder;

import dev.waybill.common.io.ByteReader;
import dev.waybill.common.io.LittleEndian;
import dev.waybill.common.vector.Int128Vector;
import dev.waybill.common.vector.LongVector;
import dev.waybill.common.vector.Selections;
import dev.waybill.common.vector.Vector;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Decodes values of 4 or 8 bytes to a {@link LongVector}, and of 16 to an {@link Int128Vector}. */
final class FixedWidthDecoder extends ValueDecoder {
  private static final long[] NO_WORDS = {};

  private final boolean isInt128;
  private long[] low;
  private long[] high;
  private int[] ids;
  private long[] dictionaryLow = NO_WORDS;
  private long[] dictionaryHigh = NO_WORDS;
  private int width;

  FixedWidthDecoder(boolean isInt128, int maxRowCount) {
    this.isInt128 = isInt128;
    low = new long[maxRowCount];
    high = isInt128 ? new long[maxRowCount] : NO_WORDS;
    ids = new int[maxRowCount];
  }

  @Override
  void growCapacity(int maxRowCount) {
    low = Arrays.copyOf(low, maxRowCount);
    high = isInt128 ? Arrays.copyOf(high, maxRowCount) : NO_WORDS;
  }

  @Override
  void startChunk(int valueWidth) {
    width = valueWidth;
    dictionaryLow = NO_WORDS;
    dictionaryHigh = NO_WORDS;
  }

  @Override
  void loadDictionary(ByteReader values, int entryCount) {
    int start = values.consumeBytes((long) entryCount * width);
    dictionaryLow = new long[entryCount];
    dictionaryHigh = isInt128 ? new long[entryCount] : NO_WORDS;
    copyPlainValues(values.getBuffer(), start, entryCount, dictionaryLow, dictionaryHigh, 0);
  }

  @Override
  void skipValues(int count) {
    if (dictionaryIds != null) {
      dictionaryIds.skipValues(count);
    } else {
      plainValues.consumeBytes((long) count * width);
    }
  }

  @Override
  void readValues(int count, int targetOffset) {
    if (dictionaryIds != null) {
      dictionaryIds.readValues(count, ids, 0);
      lookUpIds(count, targetOffset);
    } else {
      int start = plainValues.consumeBytes((long) count * width);
      copyPlainValues(plainValues.getBuffer(), start, count, low, high, targetOffset);
    }
  }

  @Override
  void gatherValues(
      int valueCount, int[] indexes, int count, int targetOffset, boolean @Nullable [] nulls) {
    if (dictionaryIds != null) {
      dictionaryIds.gatherValues(valueCount, indexes, count, ids, 0);
      lookUpIds(count, targetOffset);
    } else {
      int start = plainValues.consumeBytes((long) valueCount * width);
      gatherPlainValues(plainValues.getBuffer(), start, indexes, count, targetOffset);
    }
  }

  @Override
  void scatterValues(int valueCount, int rowCount, int targetOffset, boolean[] nulls) {
    Selections.spreadValues(low, nulls, targetOffset, valueCount, rowCount);
    if (isInt128) {
      Selections.spreadValues(high, nulls, targetOffset, valueCount, rowCount);
    }
  }

  @Override
  void fillNullRows(int count, int targetOffset) {
    // Any bit pattern is safe to read.
  }

  @Override
  Vector finishBatch(int rowCount, boolean @Nullable [] nulls) {
    if (!isInt128) {
      return new LongVector(low, nulls);
    }
    long significantBits = 0;
    for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
      significantBits |= high[rowIndex] ^ (low[rowIndex] >> 63);
    }
    return new Int128Vector(significantBits == 0 ? null : high, low, nulls);
  }

  @Override
  long getRetainedBytes() {
    return Long.BYTES
            * ((long) low.length + high.length + dictionaryLow.length + dictionaryHigh.length)
        + (long) Integer.BYTES * ids.length;
  }

  private void copyPlainValues(
      byte[] data, int start, int count, long[] targetLow, long[] targetHigh, int targetOffset) {
    if (width == Long.BYTES) {
      ByteBuffer.wrap(data, start, count * Long.BYTES)
          .order(ByteOrder.LITTLE_ENDIAN)
          .asLongBuffer()
          .get(targetLow, targetOffset, count);
    } else if (width == Integer.BYTES) {
      for (int index = 0; index < count; index++) {
        targetLow[targetOffset + index] = LittleEndian.getInt(data, start + index * Integer.BYTES);
      }
    } else {
      for (int index = 0; index < count; index++) {
        int offset = start + index * ValueConverter.INT128_BYTES;
        targetLow[targetOffset + index] = LittleEndian.getLong(data, offset);
        targetHigh[targetOffset + index] = LittleEndian.getLong(data, offset + Long.BYTES);
      }
    }
  }

  private void gatherPlainValues(
      byte[] data, int start, int[] indexes, int count, int targetOffset) {
    if (width == Long.BYTES) {
      for (int index = 0; index < count; index++) {
        low[targetOffset + index] = LittleEndian.getLong(data, start + indexes[index] * Long.BYTES);
      }
    } else if (width == Integer.BYTES) {
      for (int index = 0; index < count; index++) {
        low[targetOffset + index] =
            LittleEndian.getInt(data, start + indexes[index] * Integer.BYTES);
      }
    } else {
      for (int index = 0; index < count; index++) {
        int offset = start + indexes[index] * ValueConverter.INT128_BYTES;
        low[targetOffset + index] = LittleEndian.getLong(data, offset);
        high[targetOffset + index] = LittleEndian.getLong(data, offset + Long.BYTES);
      }
    }
  }

  private void lookUpIds(int count, int targetOffset) {
    gatherWords(dictionaryLow, ids, count, low, targetOffset);
    if (isInt128) {
      gatherWords(dictionaryHigh, ids, count, high, targetOffset);
    }
  }

  private static void gatherWords(
      long[] source, int[] indexes, int count, long[] target, int targetOffset) {
    if (targetOffset == 0) {
      // C2 compiles a loop without an offset to half the time (journal/worker-cpu.md).
      Selections.gatherLongs(source, indexes, count, target);
      return;
    }
    for (int index = 0; index < count; index++) {
      target[targetOffset + index] = source[indexes[index]];
    }
  }
}
