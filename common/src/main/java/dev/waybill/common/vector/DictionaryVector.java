package dev.waybill.common.vector;

import org.jspecify.annotations.Nullable;

/**
 * Row {@code i} is entry {@code ids[i]} of {@code dictionary}; a NULL row also has a valid id.
 *
 * <p>The dictionary has no NULL and may have duplicates. Unlike other vectors it is immutable, so a
 * consumer may retain it and cache per-entry results by its identity.
 */
public record DictionaryVector(
    BytesVector dictionary, int entryCount, int[] ids, boolean @Nullable [] nulls)
    implements StringVector {
  @Override
  public byte[] data() {
    return dictionary.data();
  }

  @Override
  public int getStart(int rowIndex) {
    return dictionary.getStart(ids[rowIndex]);
  }

  @Override
  public int getEnd(int rowIndex) {
    return dictionary.getEnd(ids[rowIndex]);
  }
}
