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

  private @Nullable WordBuffer codes;
  private final IdentifierParser parser = new IdentifierParser();
  private int[] ids;
  private int[] batchIds = {};

  /** The ids or the offsets of a sorted range. */
  private int[] sortedInts = {};

  private byte[] plainBytes = {};
  private int[] plainOffsets = {};
  private int plainByteCount;
  private byte[] sortedBytes = {};

  /** The input dictionary that {@link #idsBySourceId} translates; -1 is an entry not yet seen. */
  private final DictionaryIdentity sourceDictionary = new DictionaryIdentity();

  private int[] idsBySourceId = {};

  StringColumnBuffer(ArrayPool pool, int capacity) {
    super(pool, capacity);
    ids = pool.acquireInts(capacity);
  }

  @Override
  void growCapacity(int rowCount, int newCapacity) {
    super.growCapacity(rowCount, newCapacity);
    if (codes != null) {
      codes.growCapacity(rowCount, newCapacity);
    } else if (isPlain) {
      plainOffsets = pool.growArray(plainOffsets, rowCount + 1, newCapacity + 1);
    } else {
      ids = pool.growArray(ids, rowCount, newCapacity);
    }
  }

  @Override
  void appendValues(Vector source, int count, int rowOffset, BatchClusters clusters) {

    var strings = (StringVector) source;
    if (!isPlain && format == null) {
      if (batchIds.length < count) {
        batchIds = new int[Batch.getScratchLength(count)];
      }
      boolean isEncoded =
          source instanceof DictionaryVector encoded
              ? tryTranslateIds(encoded, count)
              : tryInternValues((BytesVector) source, count);
      if (isEncoded) {
        clusters.copyInts(batchIds, ids);
        return;
      }
      idsBySourceId = new int[0];
      IdentifierCodes identifiers = IdentifierCodes.find(source);
      format =
          identifiers != null
              ? identifiers.format()
              : IdentifierFormat.detectFormat(strings, 0, count);
      if (!tryConvertToCodes(rowOffset)) {
        convertToPlain(createDictionaryVector(ids, null), rowOffset);
      }
    }
    if (format != null && codes != null) {
      if (parser.parseStrings(format, strings, 0, count)) {
        clusters.copyLongs(parser.getCodes(), codes.getWords());
        return;
      }
      convertToPlain(
          new IdentifierCodes(format, codes.getWords(), rowOffset).toVector(null), rowOffset);
    }
    int[] selectedRows = clusters.getSelectedRows();
    if (selectedRows == null) {
      appendPlainValues(source, 0, count, rowOffset);
    } else {
      expandedValues.reset();
      expandedValues.appendSelected(source, selectedRows, 0, count);
      appendPlainValues(expandedValues.build(), 0, count, rowOffset);
    }
  }

  private boolean tryConvertToCodes(int rowCount) {
    if (format == null) {
      return false;
    }
    codes = new WordBuffer(pool, capacity);
    DictionaryVector rows = createDictionaryVector(ids, getNulls());
    for (int start = 0; start < rowCount; start += Batch.MAX_ROW_COUNT) {
      int length = Math.min(Batch.MAX_ROW_COUNT, rowCount - start);
      if (!parser.parseStrings(format, rows, start, length)) {
        return false;
      }
      System.arraycopy(parser.getCodes(), 0, codes.getWords(), start, length);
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
    releaseCodes();
  }

  private void releaseCodes() {
    if (codes != null) {
      codes.releaseArrays();
      codes = null;
    }
  }

  @Override
  Vector sortValues(SortedRange range, boolean @Nullable [] rangeNulls) {
    if (format != null && codes != null) {
      return new IdentifierCodes(format, codes.sortRange(range), range.rowCount())
          .toVector(rangeNulls);
    } else if (range.isInOrder()) {
      return isPlain
          ? new BytesVector(plainBytes, plainOffsets, rangeNulls)
          : createDictionaryVector(ids, rangeNulls);
    }
    if (sortedInts.length <= range.rowCount()) {
      pool.releaseArray(sortedInts);
      sortedInts = pool.acquireInts(range.rowCount() + 1);
    }
    if (isPlain) {
      return scatterStrings(range, rangeNulls);
    }
    range.scatterInts(ids, sortedInts);
    return createDictionaryVector(sortedInts, rangeNulls);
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
    releaseCodes();
    pool.releaseArray(sortedInts);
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

  private BytesVector scatterStrings(SortedRange range, boolean @Nullable [] rangeNulls) {
    int byteCount = computeSortedOffsets(range);
    if (sortedBytes.length < byteCount) {
      pool.releaseArray(sortedBytes);
      sortedBytes = pool.acquireBytes(byteCount);
    }
    Arrays.fill(sortedBytes, 0, byteCount, (byte) 0);
    int[] offsets = plainOffsets;
    int[] bounds = range.pieceBounds();
    int[] positions = range.positions();
    for (int piece = 0; piece < bounds.length; piece += 2) {
      for (int row = bounds[piece], end = bounds[piece + 1]; row < end; row++) {
        copyString(
            plainBytes,
            offsets[row],
            sortedBytes,
            sortedInts[positions[row] - range.firstPosition()],
            offsets[row + 1] - offsets[row]);
      }
    }
    return new BytesVector(sortedBytes, sortedInts, rangeNulls);
  }

  /** Fills {@link #sortedInts} and returns the size of the strings. */
  private int computeSortedOffsets(SortedRange range) {
    int[] offsets = plainOffsets;
    int[] bounds = range.pieceBounds();
    int[] positions = range.positions();
    int[] sortedOffsets = sortedInts;
    for (int piece = 0; piece < bounds.length; piece += 2) {
      for (int row = bounds[piece], end = bounds[piece + 1]; row < end; row++) {
        sortedOffsets[positions[row] - range.firstPosition() + 1] = offsets[row + 1] - offsets[row];
      }
    }
    sortedOffsets[0] = 0;
    int byteCount = 0;
    for (int position = 1; position <= range.rowCount(); position++) {
      byteCount += sortedOffsets[position];
      sortedOffsets[position] = byteCount;
    }
    return byteCount;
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

  private DictionaryVector createDictionaryVector(int[] rowIds, boolean @Nullable [] nulls) {
    return new DictionaryVector(dictionary.getEntries(), dictionary.getEntryCount(), rowIds, nulls);
  }

  private boolean tryInternValues(BytesVector source, int count) {
    for (int rowIndex = 0; rowIndex < count; rowIndex++) {
      int id = internValue(source, rowIndex);
      if (id == StringDictionary.FULL) {
        return false;
      }
      batchIds[rowIndex] = id;
    }
    return true;
  }

  private boolean tryTranslateIds(DictionaryVector source, int count) {
    if (sourceDictionary.replaceDictionary(source.dictionary())
        || source.entryCount() != idsBySourceId.length) {
      idsBySourceId = new int[source.entryCount()];
      Arrays.fill(idsBySourceId, -1);
    }
    int[] sourceIds = source.ids();
    if (translateKnownIds(sourceIds, count)) {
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
    return translateKnownIds(sourceIds, count);
  }

  /** Returns whether every id had a translation. */
  private boolean translateKnownIds(int[] sourceIds, int count) {
    int signBits = 0;
    for (int rowIndex = 0; rowIndex < count; rowIndex++) {
      int id = idsBySourceId[sourceIds[rowIndex]];
      batchIds[rowIndex] = id;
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
