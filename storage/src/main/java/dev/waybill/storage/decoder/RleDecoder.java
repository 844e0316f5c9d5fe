package dev.waybill.storage.decoder;

import dev.waybill.common.io.ByteReader;
import dev.waybill.common.io.LittleEndian;
import dev.waybill.common.vector.Batch;
import dev.waybill.storage.parquet.ParquetErrors;
import java.util.Arrays;

/** Decodes Parquet's hybrid of run-length and bit-packed runs from a padded page buffer. */
final class RleDecoder {
  /** The most bits that one unaligned 64-bit load provides at any bit position. */
  private static final int BITS_PER_LOAD = 56;

  /** A repeated run of up to this many values is stored without a branch on its length. */
  private static final int SHORT_RUN_LENGTH = 16;

  /** Decoding all values of short runs is faster than searching them from this selected share. */
  private static final int MAX_VALUES_PER_SELECTED_VALUE = 32;

  private final ByteReader input;
  private final byte[] data;
  private final int bitWidth;
  private final int mask;
  private int remainingInRun;
  private boolean isPackedRun;
  private int repeatedValue;
  private long bitPosition;
  private int[] scratch = new int[0];

  RleDecoder(ByteReader input, int bitWidth) {
    if (bitWidth > Integer.SIZE) {
      throw ParquetErrors.createCorruptionError("the bit width %d exceeds 32", bitWidth);
    }
    this.input = input;
    this.bitWidth = bitWidth;
    data = input.getBuffer();
    mask = (int) ((1L << bitWidth) - 1);
  }

  /** Returns a decoder of the packed values of {@code input}, which has no run header. */
  static RleDecoder ofPackedValues(ByteReader input, int bitWidth) {
    var decoder = new RleDecoder(input, bitWidth);
    decoder.startPackedRun(Math.ceilDiv(input.getRemainingBytes(), bitWidth));
    return decoder;
  }

  void skipValues(int count) {
    for (int remaining = count; remaining > 0; ) {
      int length = getRunLength(remaining);
      advance(length);
      remaining -= length;
    }
  }

  void readValues(int count, int[] target, int targetOffset) {
    int end = targetOffset + count;
    for (int start = targetOffset; start < end; ) {
      if (remainingInRun == 0) {
        start = readRepeatedRuns(target, start, end);
      }
      int length = getRunLength(end - start);
      if (isPackedRun) {
        unpackValues(target, start, start + length);
      } else {
        Arrays.fill(target, start, start + length, repeatedValue);
      }
      advance(length);
      start += length;
    }
  }

  /**
   * Consumes {@code valueCount} values and stores those at the sorted {@code indexes[0, count)}.
   */
  void gatherValues(int valueCount, int[] indexes, int count, int[] target, int targetOffset) {
    int selectionIndex = 0;
    for (int start = 0; start < valueCount; ) {
      if (remainingInRun == 0
          && !isPackedRun
          && count * MAX_VALUES_PER_SELECTED_VALUE >= valueCount) {
        if (scratch.length < valueCount) {
          scratch = new int[Batch.getScratchLength(valueCount)];
        }
        start = readRepeatedRuns(scratch, start, valueCount);
        for (; selectionIndex < count && indexes[selectionIndex] < start; selectionIndex++) {
          target[targetOffset + selectionIndex] = scratch[indexes[selectionIndex]];
        }
      }
      int length = getRunLength(valueCount - start);
      int end = start + length;
      if (isPackedRun) {
        long origin = bitPosition - (long) start * bitWidth;
        for (; selectionIndex < count && indexes[selectionIndex] < end; selectionIndex++) {
          target[targetOffset + selectionIndex] =
              (int) loadBits(origin + (long) indexes[selectionIndex] * bitWidth) & mask;
        }
      } else {
        for (; selectionIndex < count && indexes[selectionIndex] < end; selectionIndex++) {
          target[targetOffset + selectionIndex] = repeatedValue;
        }
      }
      advance(length);
      start = end;
    }
  }

  /**
   * Reads {@code count} values, sets the bit of each that equals {@code value} in {@code words},
   * and returns their number. {@code words} requires one word more than the values fill.
   */
  int readBitmap(int count, int value, long[] words) {
    Arrays.fill(words, 0);
    int valuesPerLoad = BITS_PER_LOAD / bitWidth;
    long lowBits = ((1L << (valuesPerLoad * bitWidth)) - 1) / mask;
    long highBits = lowBits << (bitWidth - 1);
    int matchCount = 0;
    for (int start = 0; start < count; ) {
      int length = getRunLength(Math.min(count - start, valuesPerLoad));
      long bits = repeatedValue == value ? -1 : 0;
      if (isPackedRun) {
        long differences = loadBits(bitPosition) ^ (lowBits * value);
        // The addition carries into the highest bit of each value that has another bit set.
        bits =
            bitWidth == 1
                ? ~differences
                : ~Long.compress(
                    differences | ((differences & ~highBits) + highBits - lowBits), highBits);
      }
      bits &= (1L << length) - 1;
      words[start >>> 6] |= bits << start;
      words[(start >>> 6) + 1] |= bits >>> 1 >>> ~start;
      matchCount += Long.bitCount(bits);
      advance(length);
      start += length;
    }
    return matchCount;
  }

  /** Consumes the next {@code count} values only if they are one repetition of {@code value}. */
  boolean trySkipRepeated(int value, int count) {
    boolean isRepeated = getRunLength(count) == count && !isPackedRun && repeatedValue == value;
    if (isRepeated) {
      advance(count);
    }
    return isRepeated;
  }

  /**
   * Stores the next runs in {@code target} from {@code start}, while they are valid repetitions
   * with a header of one byte that end before {@code end}. Returns the index after them, and may
   * overwrite the elements up to {@code end}. Requires that the current run is consumed.
   */
  private int readRepeatedRuns(int[] target, int start, int end) {
    int valueBytes = (bitWidth + 7) >>> 3;
    long valueMask = (1L << (Byte.SIZE * valueBytes)) - 1;
    int position = input.getPosition();
    int inputEnd = position + input.getRemainingBytes();
    while (position + valueBytes < inputEnd) {
      long word = LittleEndian.getLong(data, position);
      int length = ((int) word & 0xFF) >>> 1;
      long value = (word >>> Byte.SIZE) & valueMask;
      if (((word & 0x81) | (value >>> bitWidth)) != 0 || length + SHORT_RUN_LENGTH >= end - start) {
        break;
      }
      int filledCount = 0;
      do {
        fillShortRun(target, start + filledCount, (int) value);
        filledCount += SHORT_RUN_LENGTH;
      } while (filledCount < length);
      start += length;
      position += 1 + valueBytes;
    }
    var _ = input.consumeBytes(position - input.getPosition());
    return start;
  }

  private static void fillShortRun(int[] target, int start, int value) {
    for (int index = 0; index < SHORT_RUN_LENGTH; index++) {
      target[start + index] = value;
    }
  }

  /** Returns the number of values, from 1 to {@code limit}, that the current run provides. */
  private int getRunLength(int limit) {
    while (remainingInRun == 0) {
      startRun();
    }
    return Math.min(remainingInRun, limit);
  }

  private void advance(int count) {
    remainingInRun -= count;
    bitPosition += (long) count * bitWidth;
  }

  private void startRun() {
    long header = input.readVarLong();
    int length = Math.toIntExact(header >>> 1);
    if ((header & 1) != 0) {
      startPackedRun(length);
      return;
    }
    int valueBytes = (bitWidth + 7) >>> 3;
    long value =
        LittleEndian.getLong(data, input.consumeBytes(valueBytes)) & ((1L << (8 * valueBytes)) - 1);
    if (value >>> bitWidth != 0) {
      throw ParquetErrors.createCorruptionError(
          "the run value %d exceeds %d bits", value, bitWidth);
    }
    isPackedRun = false;
    repeatedValue = (int) value;
    remainingInRun = length;
  }

  private void startPackedRun(long groupCount) {
    long byteCount = groupCount * bitWidth;
    long valueCount = 8 * groupCount;
    if (byteCount > input.getRemainingBytes()) {
      // Some writers omit the unused end of the last run.
      byteCount = input.getRemainingBytes();
      valueCount = 8 * byteCount / bitWidth;
    }
    isPackedRun = true;
    bitPosition = 8L * input.consumeBytes(byteCount);
    remainingInRun = Math.toIntExact(valueCount);
  }

  private long loadBits(long position) {
    return LittleEndian.getLong(data, (int) (position >>> 3)) >>> (position & 7);
  }

  private void unpackValues(int[] target, int start, int end) {
    int width = bitWidth;
    long position = bitPosition;
    int index = start;
    if (4 * width <= BITS_PER_LOAD) {
      for (; index < end - 3; index += 4, position += 4L * width) {
        long bits = loadBits(position);
        target[index] = (int) bits & mask;
        bits >>>= width;
        target[index + 1] = (int) bits & mask;
        bits >>>= width;
        target[index + 2] = (int) bits & mask;
        target[index + 3] = (int) (bits >>> width) & mask;
      }
    }
    for (; index < end; index++, position += width) {
      target[index] = (int) loadBits(position) & mask;
    }
  }
}
