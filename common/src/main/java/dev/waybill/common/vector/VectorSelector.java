package dev.waybill.common.vector;

import dev.waybill.common.type.Type;
import org.jspecify.annotations.Nullable;

/** Gathers rows of one column into reused arrays, and keeps dictionary ids and codes. */
public final class VectorSelector {
  private final VectorBuilder builder;
  private int[] shiftedIndexes = new int[0];
  private int[] ids = new int[0];
  private long[] codes = new long[0];
  private boolean[] nulls = new boolean[0];

  public VectorSelector(Type type) {
    builder = VectorBuilder.create(type);
  }

  /** Returns the rows {@code indexes[offset, offset + count)}, valid until the next call. */
  public Vector selectRows(Vector source, int[] indexes, int offset, int count) {
    int[] rows = removeOffset(indexes, offset, count);
    IdentifierCodes identifiers = IdentifierCodes.find(source);
    if (identifiers != null) {
      if (codes.length < count) {
        codes = new long[VectorBuilder.growLength(codes.length, count)];
      }
      Selections.gatherLongs(identifiers.codes(), rows, count, codes);
      return new IdentifierCodes(identifiers.format(), codes, count)
          .toVector(selectNulls(source, rows, 0, count));
    }
    if (!(source instanceof DictionaryVector vector)) {
      builder.reset();
      builder.appendSelected(source, rows, 0, count);
      return builder.build();
    }
    if (ids.length < count) {
      ids = new int[VectorBuilder.growLength(ids.length, count)];
    }
    Selections.gatherInts(vector.ids(), rows, count, ids);
    return new DictionaryVector(
        vector.dictionary(), vector.entryCount(), ids, selectNulls(source, rows, 0, count));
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
    Selections.gatherFlags(sourceNulls, removeOffset(indexes, offset, count), count, nulls);
    return Selections.containsTrue(nulls, count) ? nulls : null;
  }

  /** Copying the indexes costs less than adding {@code offset} in a gather loop. */
  private int[] removeOffset(int[] indexes, int offset, int count) {
    if (offset == 0) {
      return indexes;
    }
    if (shiftedIndexes.length < count) {
      shiftedIndexes = new int[VectorBuilder.growLength(shiftedIndexes.length, count)];
    }
    System.arraycopy(indexes, offset, shiftedIndexes, 0, count);
    return shiftedIndexes;
  }
}
