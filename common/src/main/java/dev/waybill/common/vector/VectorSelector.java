package dev.waybill.common.vector;

import dev.waybill.common.type.Type;
import org.jspecify.annotations.Nullable;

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
    }
    int[] sourceIds = vector.ids();
    for (int index = 0; index < count; index++) {
      ids[index] = sourceIds[indexes[offset + index]];
    }
    return new DictionaryVector(
        vector.dictionary(), vector.entryCount(), ids, selectNulls(source, indexes, offset, count));
  }

  /** Returns the NULL flags of the same rows as {@link #selectRows}, or null if none is set. */
  public boolean @Nullable [] selectNulls(Vector source, int[] indexes, int offset, int count) {
    boolean[] sourceNulls = source.nulls();
    if (sourceNulls == null) {
      return null;
    }
    if (nulls.length < count) {
      nulls = new boolean[VectorBuilder.growLength(nulls.length, count)];
    }
    boolean hasNulls = false;
    for (int index = 0; index < count; index++) {
      boolean isNull = sourceNulls[indexes[offset + index]];
      nulls[index] = isNull;
      hasNulls |= isNull;
    }
    return hasNulls ? nulls : null;
  }
}
