package dev.waybill.common.vector;

import dev.waybill.common.type.Type;

/** Gathers rows of one column into reused arrays, and keeps dictionary encoding. */
public final class VectorSelector {
  private final VectorBuilder builder;
  private int[] ids = new int[0];
  private boolean[] nulls = new boolean[0];

  public VectorSelector(Type type) {
    builder = VectorBuilder.create(type);
  }

  /** Returns the rows {@code indexes[offset, offset + count)}, valid until the next call. */
  public Vector selectRows(Vector source, int[] indexes, int offset, int count) {
    if (!(source instanceof DictionaryVector vector)) {
      builder.reset();
      builder.appendSelected(source, indexes, offset, count);
      return builder.build();
    }
    if (ids.length < count) {
      ids = new int[VectorBuilder.growLength(ids.length, count)];
      nulls = new boolean[ids.length];
    }
    int[] sourceIds = vector.ids();
    for (int index = 0; index < count; index++) {
      ids[index] = sourceIds[indexes[offset + index]];
    }
    boolean[] sourceNulls = vector.nulls();
    boolean hasNulls = false;
    if (sourceNulls != null) {
      for (int index = 0; index < count; index++) {
        nulls[index] = sourceNulls[indexes[offset + index]];
        hasNulls |= nulls[index];
      }
    }
    return new DictionaryVector(
        vector.dictionary(), vector.entryCount(), ids, hasNulls ? nulls : null);
  }
}
