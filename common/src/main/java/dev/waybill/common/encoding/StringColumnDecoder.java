package dev.waybill.common.encoding;

import dev.waybill.common.io.ByteOutput;
import dev.waybill.common.io.LittleEndian;
import dev.waybill.common.vector.Batch;
import dev.waybill.common.vector.BytesVector;
import dev.waybill.common.vector.DictionaryVector;
import dev.waybill.common.vector.IdentifierCodes;
import dev.waybill.common.vector.IdentifierFormat;
import dev.waybill.common.vector.Vector;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Decodes a string column. It merges the dictionaries of all pages into one, so consumers that
 * cache results by dictionary keep them across batches. Identifiers stay codes. A batch whose pages
 * have different forms is plain.
 */
final class StringColumnDecoder extends ColumnDecoder {
  private static final int MAX_DICTIONARY_ENTRIES = 4096;
  private static final int MAX_DICTIONARY_BYTES = 256 * 1024;

  private final StringDictionary dictionary =
      new StringDictionary(MAX_DICTIONARY_ENTRIES, MAX_DICTIONARY_BYTES);
  private long[] scratchValues = {};
  private int[] ids = {};
  private int[] offsets = new int[1];
  private final ByteOutput bytes = new ByteOutput();
  private final StringPacking stringPacking = new StringPacking();
  private boolean isPlain;

  /** Present if the current vector consists of {@link #codes}. */
  private @Nullable IdentifierFormat format;

  private long[] codes = {};
  private int rowCount;

  /** The encoded page dictionary that {@link #idsByPageId} translates. */
  private final ByteOutput translatedDictionary = new ByteOutput();

  private int[] idsByPageId = {};
  private boolean isIdentityTranslation;
  private int[] pageEntryOffsets = {};

  @Override
  void resizeArrays(int rowCount) {
    ids = Arrays.copyOf(ids, rowCount);
    offsets = Arrays.copyOf(offsets, rowCount + 1);
  }

  @Override
  void decodeValues(int start, int count, int targetIndex) {
    if (scratchValues.length < pageRowCount) {
      scratchValues = new long[Batch.getScratchLength(pageRowCount)];
    }
    isPlain &= targetIndex > 0;
    format = targetIndex > 0 ? format : null;
    rowCount = targetIndex + count;
    if ((flags & ColumnFlags.HAS_IDENTIFIERS) != 0) {
      decodeIdentifiers(start, count, targetIndex);
    } else {
      decodeStrings(start, count, targetIndex);
    }
    stringBytes = isPlain ? bytes.getSize() : 0;
  }

  private void decodeIdentifiers(int start, int count, int targetIndex) {
    IdentifierFormat pageFormat = IdentifierFormat.readFrom(data, valuesOffset);
    int blockOffset = valuesOffset + pageFormat.getEncodedBytes();
    if (targetIndex == 0 || pageFormat.equals(format)) {
      format = pageFormat;
      if (codes.length < ids.length) {
        codes = Arrays.copyOf(codes, ids.length);
      }
      BitPacking.unpackValues(data, blockOffset, start, count, codes, targetIndex);
    } else {
      convertToPlain(targetIndex);
      BitPacking.unpackValues(data, blockOffset, start, count, scratchValues, 0);
      formatCodes(pageFormat, scratchValues, count, targetIndex);
    }
  }

  private void formatCodes(IdentifierFormat codeFormat, long[] values, int count, int targetIndex) {
    byte[] target = bytes.reserveBytes((count + 1L) * IdentifierFormat.MAX_LENGTH);
    codeFormat.writeStrings(values, count, target, offsets, targetIndex);
    bytes.setSize(offsets[targetIndex + count]);
  }

  private void decodeStrings(int start, int count, int targetIndex) {
    int blockEnd = BitPacking.skipBlock(data, valuesOffset, pageRowCount);
    Objects.checkFromToIndex(blockEnd, endOffset, data.length);
    if ((flags & ColumnFlags.HAS_DICTIONARY) == 0) {
      convertToPlain(targetIndex);
      decodePlain(blockEnd, start, count, targetIndex);
    } else if (!isPlain && format == null && tryTranslateDictionary(blockEnd)) {
      BitPacking.unpackValues(data, valuesOffset, start, count, scratchValues, 0);
      if (isIdentityTranslation) {
        copyIds(scratchValues, count, idsByPageId.length - 1L, ids, targetIndex);
      } else {
        for (int index = 0; index < count; index++) {
          ids[targetIndex + index] = idsByPageId[(int) scratchValues[index]];
        }
      }
    } else {
      convertToPlain(targetIndex);
      expandDictionary(blockEnd, start, count, targetIndex);
    }
  }

  @Override
  Vector buildVector() {
    if (format != null) {
      return new IdentifierCodes(format, codes, rowCount).toVector(getNulls());
    }
    return isPlain
        ? new BytesVector(bytes.getArray(), offsets, getNulls())
        : new DictionaryVector(
            dictionary.getEntries(), dictionary.getEntryCount(), ids, getNulls());
  }

  private static void copyIds(long[] pageIds, int count, long maxId, int[] ids, int targetIndex) {
    long signBits = 0;
    for (int index = 0; index < count; index++) {
      long id = pageIds[index];
      signBits |= id | (maxId - id);
      ids[targetIndex + index] = (int) id;
    }
    if (signBits < 0) {
      throw new CorruptPageException(
          "Malformed page: a dictionary id is not between 0 and " + maxId);
    }
  }

  private void decodePlain(int bytesOffset, int start, int count, int targetIndex) {
    BitPacking.unpackValues(data, valuesOffset, 0, start + count, scratchValues, 0);
    int byteCount = accumulateOffsets(start, count, offsets, targetIndex);
    if ((flags & ColumnFlags.HAS_PACKED_STRINGS) != 0) {
      stringPacking.unpackStrings(this, bytesOffset, start, count, offsets, targetIndex, bytes);
      return;
    }
    int firstOffset = bytesOffset;
    for (int index = 0; index < start; index++) {
      firstOffset += (int) scratchValues[index];
    }
    Objects.checkFromIndexSize(firstOffset, byteCount, endOffset);
    bytes.writeBytes(data, firstOffset, byteCount);
  }

  /**
   * Continues {@code target} after {@code targetIndex} with unpacked lengths; returns their sum.
   */
  private int accumulateOffsets(int start, int count, int[] target, int targetIndex) {
    int offset = target[targetIndex];
    int signBits = 0;
    for (int index = 0; index < count; index++) {
      int length = (int) scratchValues[start + index];
      offset += length;
      signBits |= length | offset;
      target[targetIndex + index + 1] = offset;
    }
    if (signBits < 0) {
      throw new CorruptPageException("Malformed page: a string length is negative");
    }
    return offset - target[targetIndex];
  }

  /** Fills {@link #idsByPageId}, or returns false if the merged dictionary is full. */
  private boolean tryTranslateDictionary(int offset) {
    if (translatedDictionary.getSize() > 0
        && Arrays.equals(
            data,
            offset,
            endOffset,
            translatedDictionary.getArray(),
            0,
            translatedDictionary.getSize())) {
      return true;
    }
    translatedDictionary.setSize(0);
    int entryCount = readPageDictionary(offset);
    if (idsByPageId.length != entryCount) {
      idsByPageId = new int[entryCount];
    }
    isIdentityTranslation = true;
    for (int pageId = 0; pageId < entryCount; pageId++) {
      int id = dictionary.internValue(data, pageEntryOffsets[pageId], pageEntryOffsets[pageId + 1]);
      if (id == StringDictionary.FULL) {
        return false;
      }
      idsByPageId[pageId] = id;
      isIdentityTranslation &= id == pageId;
    }
    translatedDictionary.writeBytes(data, offset, endOffset - offset);
    return true;
  }

  /** Fills {@link #pageEntryOffsets} and returns the entry count. */
  private int readPageDictionary(int offset) {
    int entryCount = Objects.checkIndex(LittleEndian.getInt(data, offset), pageRowCount);
    if (pageEntryOffsets.length != entryCount + 1) {
      pageEntryOffsets = new int[entryCount + 1];
    }
    int lengthsOffset = offset + Integer.BYTES;
    BitPacking.unpackValues(data, lengthsOffset, 0, entryCount, scratchValues, 0);
    pageEntryOffsets[0] = BitPacking.skipBlock(data, lengthsOffset, entryCount);
    int byteCount = accumulateOffsets(0, entryCount, pageEntryOffsets, 0);
    Objects.checkFromIndexSize(pageEntryOffsets[0], byteCount, endOffset);
    return entryCount;
  }

  private void expandDictionary(int offset, int start, int count, int targetIndex) {
    readPageDictionary(offset);
    var entries = new BytesVector(data, pageEntryOffsets, null);
    BitPacking.unpackValues(data, valuesOffset, start, count, scratchValues, 0);
    for (int index = 0; index < count; index++) {
      copyEntry(entries, (int) scratchValues[index], targetIndex + index);
    }
  }

  private void convertToPlain(int count) {
    if (isPlain) {
      return;
    }
    isPlain = true;
    bytes.setSize(0);
    if (format != null) {
      formatCodes(format, codes, count, 0);
      format = null;
      return;
    }
    for (int rowIndex = 0; rowIndex < count; rowIndex++) {
      copyEntry(dictionary.getEntries(), ids[rowIndex], rowIndex);
    }
  }

  private void copyEntry(BytesVector entries, int id, int rowIndex) {
    bytes.writeBytes(entries.data(), entries.getStart(id), entries.getLength(id));
    offsets[rowIndex + 1] = bytes.getSize();
  }
}
