package dev.waybill.shuffle.write;

import dev.waybill.common.encoding.StringDictionary;
import dev.waybill.common.io.LittleEndian;
import dev.waybill.common.vector.Batch;
import dev.waybill.common.vector.BytesVector;
import dev.waybill.common.vector.BytesVectorBuilder;
import dev.waybill.common.vector.DictionaryIdentity;
import dev.waybill.common.vector.DictionaryVector;
import dev.waybill.common.vector.IdentifierCodes;
import dev.waybill.common.vector.IdentifierFormat;
import dev.waybill.common.vector.IdentifierParser;
import dev.waybill.common.vector.StringVector;
import dev.waybill.common.vector.Vector;
import dev.waybill.shuffle.page.ArrayPool;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Buffers a string column as dictionary ids, whatever the encoding of its input, until it has too
 * many distinct values. From then on it buffers the codes of identifiers, or else the bytes.
 */
final class StringColumnBuffer extends ColumnBuffer {
  /** Every page repeats the dictionary, so only a small one is useful. */
  private static final int MAX_DICTIONARY_ENTRIES = 512;

  private static final int MAX_DICTIONARY_BYTES = 16 * 1024;

  /** Pages may expand the dictionary, so this bounds the encoded size of a run. */
  private static final int MAX_ENTRY_BYTES = 64;

  private final StringDictionary dictionary =
      new StringDictionary(MAX_DICTIONARY_ENTRIES, MAX_DICTIONARY_BYTES);
  private final BytesVectorBuilder expandedValues = new BytesVectorBuilder();
  private boolean isPlain;

  /** Present while the rows are {@link #codes}. */
  private @Nullable IdentifierFormat format;

  private long[] codes = {};
  private final IdentifierParser parser = new IdentifierParser();
  private int[] ids;
  private byte[] plainBytes = {};
  private int[] plainOffsets = {};
  private int plainByteCount;
  private byte[] sortedBytes = {};

  /** The input dictionary that {@link #idsBySourceId} translates; -1 is an entry not yet seen. */
  private final DictionaryIdentity sourceDictionary = new DictionaryIdentity();

  private int[] idsBySourceId = {};

  StringColumnBuffer(ArrayPool pool, int capacity) {
    super(pool, capacity);
    ids = pool.acquireInts(capacity + 1);
  }

  @Override
  void appendValues(Vector source, int count, int rowOffset) {

    var strings = (StringVector) source;
    if (!isPlain && format == null) {
      boolean isEncoded =
          source instanceof DictionaryVector encoded
              ? tryTranslateIds(encoded, count, rowOffset)
              : tryInternValues((BytesVector) source, count, rowOffset);
      if (isEncoded) {
        return;
      }
      idsBySourceId = new int[0];
      IdentifierCodes identifiers = IdentifierCodes.find(source);
      format =
          identifiers != null
              ? identifiers.format()
              : IdentifierFormat.detectFormat(strings, 0, count);
      if (!tryAppendCodes(createDictionaryVector(getNulls()), rowOffset, 0)) {
        convertToPlain(createDictionaryVector(null), rowOffset);
      }
    }
    if (format != null && !tryAppendCodes(strings, count, rowOffset)) {
      convertToPlain(new IdentifierCodes(format, codes, rowOffset).toVector(null), rowOffset);
    }
    if (isPlain) {
      appendPlainValues(source, 0, count, rowOffset);
    }
  }

  private boolean tryAppendCodes(StringVector source, int count, int rowOffset) {
    if (format == null) {
      return false;
    }
    if (codes.length == 0) {
      codes = pool.acquireLongs(capacity);
    }
    for (int start = 0; start < count; start += Batch.MAX_ROW_COUNT) {
      int length = Math.min(Batch.MAX_ROW_COUNT, count - start);
      if (!parser.parseStrings(format, source, start, length)) {
        return false;
      }
      System.arraycopy(parser.getCodes(), 0, codes, rowOffset + start, length);
    }
    return true;
  }

  private void convertToPlain(Vector rows, int rowCount) {
    isPlain = true;
    plainOffsets = pool.acquireInts(capacity + 1);
    plainOffsets[0] = 0;
    for (int start = 0; start < rowCount; start += Batch.MAX_ROW_COUNT) {
      appendPlainValues(rows, start, Math.min(Batch.MAX_ROW_COUNT, rowCount - start), start);
    }
    format = null;
    pool.releaseArray(codes);
    codes = new long[0];
  }

  @Override
  Vector finishValues(int @Nullable [] positions, int rowCount, boolean @Nullable [] sortedNulls) {
    if (format != null) {
      codes = scatterLongs(codes, positions, rowCount);
      return new IdentifierCodes(format, codes, rowCount).toVector(sortedNulls);
    }
    if (positions == null) {

      return isPlain
          ? new BytesVector(plainBytes, plainOffsets, sortedNulls)
          : createDictionaryVector(sortedNulls);
    }
    if (isPlain) {
      return scatterStrings(positions, rowCount, sortedNulls);
    }
    int[] sortedIds = pool.acquireInts(capacity + 1);
    Arrays.fill(sortedIds, 0, rowCount, 0);
    for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
      sortedIds[positions[rowIndex]] = ids[rowIndex];
    }
    pool.releaseArray(ids);
    ids = sortedIds;
    return createDictionaryVector(sortedNulls);
  }

  @Override
  long getStringBytes() {
    return plainByteCount;
  }

  @Override
  void releaseArrays() {
    super.releaseArrays();
    pool.releaseArray(plainBytes);
    pool.releaseArray(plainOffsets);
    pool.releaseArray(codes);
    pool.releaseArray(sortedBytes);
    pool.releaseArray(ids);
  }

  private void appendPlainValues(Vector source, int start, int count, int rowOffset) {
    if (!(source instanceof BytesVector strings)) {
      expandedValues.reset();
      expandedValues.appendRange(source, start, count);
      appendPlainValues(expandedValues.build(), 0, count, rowOffset);
      return;
    }
    byte[] data = strings.data();
    int[] offsets = strings.offsets();
    int targetOffset = plainOffsets[rowOffset];
    int length = offsets[start + count] - offsets[start];
    plainByteCount = Math.addExact(targetOffset, length);
    if (plainByteCount > plainBytes.length) {
      byte[] previousBytes = plainBytes;
      plainBytes =
          pool.acquireBytes(Math.clamp(3L * targetOffset / 2, plainByteCount, Integer.MAX_VALUE));
      System.arraycopy(previousBytes, 0, plainBytes, 0, targetOffset);
      pool.releaseArray(previousBytes);
    }
    System.arraycopy(data, offsets[start], plainBytes, targetOffset, length);
    int shift = targetOffset - offsets[start];
    for (int index = 1; index <= count; index++) {
      plainOffsets[rowOffset + index] = offsets[start + index] + shift;
    }
  }

  private BytesVector scatterStrings(
      int[] positions, int rowCount, boolean @Nullable [] sortedNulls) {
    int[] offsets = plainOffsets;
    if (sortedBytes.length < offsets[rowCount]) {
      pool.releaseArray(sortedBytes);
      sortedBytes = pool.acquireBytes(offsets[rowCount]);
    }
    Arrays.fill(sortedBytes, 0, offsets[rowCount], (byte) 0);
    if (hasEqualLengths(offsets, rowCount)) {
      int length = offsets[1];
      for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
        copyString(
            plainBytes, rowIndex * length, sortedBytes, positions[rowIndex] * length, length);
      }
      return new BytesVector(sortedBytes, offsets, sortedNulls);
    }
    int[] sortedOffsets = computeSortedOffsets(offsets, positions, rowCount);
    for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
      copyString(
          plainBytes,
          offsets[rowIndex],
          sortedBytes,
          sortedOffsets[positions[rowIndex]],
          offsets[rowIndex + 1] - offsets[rowIndex]);
    }
    return new BytesVector(sortedBytes, sortedOffsets, sortedNulls);
  }

  private int[] computeSortedOffsets(int[] offsets, int[] positions, int rowCount) {
    // Plain values have no ids, so that array is free.
    int[] sortedOffsets = ids;
    sortedOffsets[0] = 0;
    for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
      sortedOffsets[positions[rowIndex] + 1] = offsets[rowIndex + 1] - offsets[rowIndex];
    }
    int byteCount = 0;
    for (int position = 1; position <= rowCount; position++) {
      byteCount += sortedOffsets[position];
      sortedOffsets[position] = byteCount;
    }
    return sortedOffsets;
  }

  private static boolean hasEqualLengths(int[] offsets, int rowCount) {
    int length = offsets[1];
    for (int rowIndex = 0; rowIndex <= rowCount; rowIndex++) {
      if (offsets[rowIndex] != rowIndex * length) {
        return false;
      }
    }
    return true;
  }

  /**
   * Copies a string of one to three words as three overlapping words, whatever its exact length.
   */
  private static void copyString(
      byte[] source, int sourceOffset, byte[] target, int targetOffset, int length) {
    int tailOffset = length - Long.BYTES;
    if (tailOffset >= 0 && tailOffset <= 2 * Long.BYTES) {
      int middleOffset = tailOffset >>> 1;
      LittleEndian.putLong(
          target,
          targetOffset + middleOffset,
          LittleEndian.getLong(source, sourceOffset + middleOffset));
      LittleEndian.putLong(target, targetOffset, LittleEndian.getLong(source, sourceOffset));
      LittleEndian.putLong(
          target,
          targetOffset + tailOffset,
          LittleEndian.getLong(source, sourceOffset + tailOffset));
    } else {
      System.arraycopy(source, sourceOffset, target, targetOffset, length);
    }
  }

  private DictionaryVector createDictionaryVector(boolean @Nullable [] nulls) {
    return new DictionaryVector(dictionary.getEntries(), dictionary.getEntryCount(), ids, nulls);
  }

  private boolean tryInternValues(BytesVector source, int count, int rowOffset) {
    for (int rowIndex = 0; rowIndex < count; rowIndex++) {
      int id = internValue(source, rowIndex);
      if (id == StringDictionary.FULL) {
        return false;
      }
      ids[rowOffset + rowIndex] = id;
    }
    return true;
  }

  private boolean tryTranslateIds(DictionaryVector source, int count, int rowOffset) {
    if (sourceDictionary.replaceDictionary(source.dictionary())
        || source.entryCount() != idsBySourceId.length) {
      idsBySourceId = new int[source.entryCount()];
      Arrays.fill(idsBySourceId, -1);
    }
    int[] sourceIds = source.ids();
    if (translateKnownIds(sourceIds, count, rowOffset)) {
      return true;
    }
    for (int rowIndex = 0; rowIndex < count; rowIndex++) {
      int sourceId = sourceIds[rowIndex];
      if (idsBySourceId[sourceId] < 0) {
        idsBySourceId[sourceId] = internValue(source.dictionary(), sourceId);
        if (idsBySourceId[sourceId] == StringDictionary.FULL) {
          return false;
        }
      }
    }
    return translateKnownIds(sourceIds, count, rowOffset);
  }

  /** Returns whether every id had a translation. */
  private boolean translateKnownIds(int[] sourceIds, int count, int rowOffset) {
    int signBits = 0;
    for (int rowIndex = 0; rowIndex < count; rowIndex++) {
      int id = idsBySourceId[sourceIds[rowIndex]];
      ids[rowOffset + rowIndex] = id;
      signBits |= id;
    }
    return signBits >= 0;
  }

  private int internValue(BytesVector values, int index) {
    return values.getLength(index) > MAX_ENTRY_BYTES
        ? StringDictionary.FULL
        : dictionary.internValue(values.data(), values.getStart(index), values.getEnd(index));
  }
}
