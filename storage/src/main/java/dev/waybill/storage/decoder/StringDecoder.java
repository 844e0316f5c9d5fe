package dev.waybill.storage.decoder;

import dev.waybill.common.io.ByteReader;
import dev.waybill.common.io.LittleEndian;
import dev.waybill.common.vector.BytesVector;
import dev.waybill.common.vector.DictionaryVector;
import dev.waybill.common.vector.Selections;
import dev.waybill.common.vector.Vector;
import dev.waybill.storage.parquet.ParquetErrors;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Decodes strings. A batch stays dictionary-encoded unless a PLAIN page contributes to it. */
final class StringDecoder extends ValueDecoder {
  private static final int SHORT_STRING_BYTES = 32;
  private static final int DECOMPRESSION_STEP_BYTES = 32 << 10;

  /** Gives NULL rows a valid id when a chunk has no dictionary entry. */
  private static final BytesVector EMPTY_STRING = new BytesVector(new byte[0], new int[2], null);

  private final boolean requiresUtf8;
  private int[] ids;
  private int[] offsets;
  private int[] valuePositions;
  private byte[] data = new byte[0];
  private BytesVector dictionary = EMPTY_STRING;
  private int entryCount;

  /** The dictionary that consumers receive, in which the {@code invalidEntries} are empty. */
  private BytesVector validDictionary = EMPTY_STRING;

  private final BitSet invalidEntries = new BitSet();

  /** The leading rows of the batch that are in {@code data}. Later rows are in {@code ids}. */
  private int flatRowCount;

  StringDecoder(int maxRowCount, boolean requiresUtf8) {
    this.requiresUtf8 = requiresUtf8;
    ids = new int[maxRowCount];
    offsets = new int[maxRowCount + 1];
    valuePositions = new int[maxRowCount + 1];
  }

  @Override
  void growCapacity(int maxRowCount) {
    ids = Arrays.copyOf(ids, maxRowCount);
    offsets = Arrays.copyOf(offsets, maxRowCount + 1);
  }

  @Override
  void startChunk(int valueWidth) {
    flatRowCount = 0;
    dictionary = EMPTY_STRING;
    validDictionary = EMPTY_STRING;
    invalidEntries.clear();
    entryCount = 0;
  }

  @Override
  void loadDictionary(ByteReader values, int count) {
    int[] positions =
        new int[Objects.checkIndex(count, values.getRemainingBytes() / Integer.BYTES + 1) + 1];
    int byteCount = locateValues(values, count, positions);
    if (count > 0) {
      // Consumers retain a dictionary, so its arrays are never reused.
      dictionary =
          new BytesVector(new byte[byteCount + SHORT_STRING_BYTES], new int[count + 1], null);
      entryCount = count;
      copyValues(values.getBuffer(), positions, count, dictionary.data(), dictionary.offsets(), 0);
      validDictionary =
          !requiresUtf8 || Utf8Validator.areValid(dictionary.data(), dictionary.offsets(), count)
              ? dictionary
              : Utf8Validator.clearInvalidValues(dictionary, count, invalidEntries);
    }
  }

  @Override
  void skipValues(int count) {
    if (dictionaryIds != null) {
      dictionaryIds.skipValues(count);
    } else {
      locateValues(plainValues, count, valuePositions);
    }
  }

  @Override
  void readValues(int count, int targetOffset) {
    if (dictionaryIds != null) {
      dictionaryIds.readValues(count, ids, targetOffset);
      validateIds(targetOffset, targetOffset + count);
      return;
    }
    prepareFlatRows(targetOffset, count, locateValues(plainValues, count, valuePositions));
    copyValues(plainValues.getBuffer(), valuePositions, count, data, offsets, targetOffset);
  }

  @Override
  void gatherValues(
      int valueCount, int[] indexes, int count, int targetOffset, boolean @Nullable [] nulls) {
    if (dictionaryIds != null) {
      dictionaryIds.gatherValues(valueCount, indexes, count, ids, targetOffset);
      validateIds(targetOffset, targetOffset + count);
      return;
    }
    prepareFlatRows(targetOffset, count, locateValues(plainValues, valueCount, valuePositions));
    byte[] source = plainValues.getBuffer();
    int end = offsets[targetOffset];
    for (int index = 0; index < count; index++) {
      if (nulls == null || !nulls[targetOffset + index]) {
        end += copyValue(source, valuePositions, indexes[index], data, end);
      }
      offsets[targetOffset + index + 1] = end;
    }
  }

  @Override
  void scatterValues(int valueCount, int rowCount, int targetOffset, boolean[] nulls) {
    if (dictionaryIds != null) {
      // A NULL row takes the id of a preceding value, which is valid.
      int source = targetOffset + valueCount - 1;
      for (int row = targetOffset + rowCount - 1; row >= targetOffset; row--) {
        ids[row] = ids[Math.max(source, targetOffset)];
        source -= Selections.countIfEqual(nulls[row], false);
      }
      return;
    }
    flatRowCount = targetOffset + rowCount;
    int endOffsetIndex = targetOffset + valueCount;
    for (int row = flatRowCount - 1; row >= targetOffset; row--) {
      offsets[row + 1] = offsets[endOffsetIndex];
      endOffsetIndex -= nulls[row] ? 0 : 1;
    }
  }

  @Override
  void fillNullRows(int count, int targetOffset) {
    Arrays.fill(ids, targetOffset, targetOffset + count, 0);
  }

  @Override
  Vector finishBatch(int rowCount, boolean @Nullable [] nulls) {
    if (flatRowCount == 0) {
      return finishEncodedBatch(rowCount, nulls);
    }
    flattenIds(rowCount);
    flatRowCount = 0;
    var values = new BytesVector(data, offsets, nulls);
    if (!requiresUtf8 || Utf8Validator.areValid(data, offsets, rowCount)) {
      return values;
    }
    var invalidRows = new BitSet();
    return Utf8Validator.validateRows(
        Utf8Validator.clearInvalidValues(values, rowCount, invalidRows), invalidRows, values);
  }

  private Vector finishEncodedBatch(int rowCount, boolean @Nullable [] nulls) {
    var values = new DictionaryVector(validDictionary, Math.max(entryCount, 1), ids, nulls);
    if (invalidEntries.isEmpty()) {
      return values;
    }
    var invalidRows = new BitSet();
    for (int row = 0; row < rowCount; row++) {
      invalidRows.set(row, !values.isNull(row) && invalidEntries.get(ids[row]));
    }
    return Utf8Validator.validateRows(
        values, invalidRows, new DictionaryVector(dictionary, entryCount, ids, nulls));
  }

  /** Returns the length of the strings that the unfinished batch has copied. */
  int getBatchBytes() {
    return offsets[flatRowCount];
  }

  @Override
  long getRetainedBytes() {
    return (long) data.length
        + dictionary.data().length
        + (invalidEntries.isEmpty() ? 0 : validDictionary.data().length)
        + Integer.BYTES * (3L * ids.length + entryCount);
  }

  /**
   * Consumes {@code count} values, stores the positions of their length prefixes and of their end,
   * and returns the sum of their lengths.
   */
  private int locateValues(ByteReader values, int count, int[] positions) {
    byte[] source = values.getBuffer();
    int start = values.getPosition();
    int position = start;
    int signBits = 0;
    int lastPrefixPosition = decompressUpTo(start) - Integer.BYTES;
    for (int index = 0; index < count; index++) {
      if (position > lastPrefixPosition) {
        lastPrefixPosition = decompressUpTo(position + DECOMPRESSION_STEP_BYTES) - Integer.BYTES;
      }
      positions[index] = position;
      int length = LittleEndian.getInt(source, position);
      signBits |= length;
      position += Integer.BYTES + length;
    }
    positions[count] = position;
    decompressUpTo(position);
    if (signBits < 0) {
      throw ParquetErrors.createCorruptionError("a string has a negative length");
    }
    values.consumeBytes((long) position - start);
    return position - start - count * Integer.BYTES;
  }

  private static void copyValues(
      byte[] source, int[] positions, int count, byte[] target, int[] targetOffsets, int firstRow) {
    int end = targetOffsets[firstRow];
    for (int index = 0; index < count; index++) {
      end += copyValue(source, positions, index, target, end);
      targetOffsets[firstRow + index + 1] = end;
    }
  }

  /** Copies one value, and up to {@link #SHORT_STRING_BYTES} beyond it, and returns its length. */
  private static int copyValue(
      byte[] source, int[] positions, int index, byte[] target, int targetOffset) {
    int start = positions[index] + Integer.BYTES;
    int length = positions[index + 1] - start;
    if (length <= SHORT_STRING_BYTES) {
      for (int offset = 0; offset < SHORT_STRING_BYTES; offset += Long.BYTES) {
        LittleEndian.putLong(
            target, targetOffset + offset, LittleEndian.getLong(source, start + offset));
      }
    } else {
      System.arraycopy(source, start, target, targetOffset, length);
    }
    return length;
  }

  private void prepareFlatRows(int firstRow, int rowCount, int byteCount) {
    flattenIds(firstRow);
    reserveData((long) offsets[firstRow] + byteCount);
    flatRowCount = firstRow + rowCount;
  }

  private void flattenIds(int endRow) {
    for (; flatRowCount < endRow; flatRowCount++) {
      int id = ids[flatRowCount];
      int offset = offsets[flatRowCount];
      int length = dictionary.getLength(id);
      reserveData((long) offset + length);
      System.arraycopy(dictionary.data(), dictionary.getStart(id), data, offset, length);
      offsets[flatRowCount + 1] = offset + length;
    }
  }

  private void reserveData(long size) {
    if (size + SHORT_STRING_BYTES > data.length) {
      int checkedSize = ParquetErrors.checkBufferSize(size);
      data = Arrays.copyOf(data, checkedSize + checkedSize / 4 + SHORT_STRING_BYTES);
    }
  }

  private void validateIds(int start, int end) {
    int signBits = 0;
    for (int index = start; index < end; index++) {
      signBits |= ids[index] | (entryCount - 1 - ids[index]);
    }
    if (signBits < 0) {
      throw ParquetErrors.createCorruptionError(
          "an id exceeds the dictionary of %d entries", entryCount);
    }
  }
}
