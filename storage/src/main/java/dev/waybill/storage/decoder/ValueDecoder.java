package dev.waybill.storage.decoder;

import dev.waybill.common.io.ByteReader;
import dev.waybill.common.type.PhysicalType;
import dev.waybill.common.type.Type;
import dev.waybill.common.type.TypeKind;
import dev.waybill.common.vector.Vector;
import org.jspecify.annotations.Nullable;

/**
 * Copies the non-NULL values of the current page into the arrays of a batch. A page has either
 * converted PLAIN values or dictionary ids, and a batch may combine both kinds.
 */
abstract sealed class ValueDecoder permits FixedWidthDecoder, StringDecoder {
  ByteReader plainValues = new ByteReader(new byte[0]);
  @Nullable RleDecoder dictionaryIds;

  /**
   * Produces {@link #plainValues} on request, or is null if they are complete. Only for strings.
   */
  @Nullable SnappyDecoder pendingValues;

  static ValueDecoder create(Type type, int maxRowCount) {
    return type.getPhysicalType() == PhysicalType.BYTES
        ? new StringDecoder(maxRowCount, type.kind() == TypeKind.VARCHAR)
        : new FixedWidthDecoder(type.getPhysicalType() == PhysicalType.INT128, maxRowCount);
  }

  /** Makes the first {@code length} bytes of the page valid, and returns how many are. */
  final int decompressUpTo(int length) {
    return pendingValues == null ? Integer.MAX_VALUE : pendingValues.decompressUpTo(length);
  }

  final void startPlainPage(ByteReader values) {
    plainValues = values;
    dictionaryIds = null;
  }

  final void startDictionaryPage(RleDecoder ids) {
    dictionaryIds = ids;
  }

  /** Raises the maximum row count of a batch, but not of one call, and keeps the current rows. */
  abstract void growCapacity(int maxRowCount);

  /** Discards the dictionary and sets the width of the values in PLAIN pages and dictionaries. */
  abstract void startChunk(int valueWidth);

  abstract void loadDictionary(ByteReader values, int entryCount);

  abstract void skipValues(int count);

  /** Stores the next {@code count} values in the rows from {@code targetOffset}. */
  abstract void readValues(int count, int targetOffset);

  /**
   * Consumes {@code valueCount} values and stores those at {@code indexes[0, count)}, which do not
   * descend, in the rows from {@code targetOffset}. A row marked in {@code nulls} may be left
   * empty.
   */
  abstract void gatherValues(
      int valueCount, int[] indexes, int count, int targetOffset, boolean @Nullable [] nulls);

  /**
   * Moves the {@code valueCount} values that {@link #readValues} just stored from {@code
   * targetOffset} to those of the next {@code rowCount} rows that {@code nulls} does not mark.
   */
  abstract void scatterValues(int valueCount, int rowCount, int targetOffset, boolean[] nulls);

  /** Makes {@code count} NULL rows from {@code targetOffset} safe to read. */
  abstract void fillNullRows(int count, int targetOffset);

  /** Returns the batch or throws {@link InvalidValuesException}, and prepares for the next. */
  abstract Vector finishBatch(int rowCount, boolean @Nullable [] nulls);

  abstract long getRetainedBytes();
}
