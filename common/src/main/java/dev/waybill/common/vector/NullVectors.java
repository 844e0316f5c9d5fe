package dev.waybill.common.vector;

import dev.waybill.common.type.Type;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Creates vectors that differ from others in their NULL flags only. */
public final class NullVectors {
  private static final boolean[] ALL_TRUE = createTrueFlags();
  private static final long[] ZEROS = new long[Batch.MAX_ROW_COUNT];
  private static final Vector LONGS = new LongVector(ZEROS, ALL_TRUE);
  private static final Vector INT128S = new Int128Vector(null, ZEROS, ALL_TRUE);
  private static final Vector STRINGS =
      new BytesVector(new byte[0], new int[Batch.MAX_ROW_COUNT + 1], ALL_TRUE);

  private NullVectors() {}

  /** Returns a shared vector of {@link Batch#MAX_ROW_COUNT} NULLs. */
  public static Vector getAllNulls(Type type) {
    return switch (type.getPhysicalType()) {
      case LONG -> LONGS;
      case INT128 -> INT128S;
      case BYTES -> STRINGS;
    };
  }

  public static boolean areAllNull(boolean[] nulls, int rowCount) {
    return rowCount == 0 || (nulls[0] && Arrays.equals(nulls, 1, rowCount, nulls, 0, rowCount - 1));
  }

  /** Returns a view of the values of {@code vector} with other NULL flags. */
  public static Vector replaceNulls(Vector vector, boolean @Nullable [] nulls) {
    return switch (vector) {
      case LongVector longs -> new LongVector(longs.values(), nulls);
      case Int128Vector words -> new Int128Vector(words.high(), words.low(), nulls);
      case BytesVector strings -> {
        IdentifierCodes identifiers = strings.getIdentifiers();
        yield identifiers != null
            ? identifiers.toVector(nulls)
            : new BytesVector(strings.data(), strings.offsets(), nulls);
      }
      case DictionaryVector strings ->
          new DictionaryVector(strings.dictionary(), strings.entryCount(), strings.ids(), nulls);
    };
  }

  private static boolean[] createTrueFlags() {
    var flags = new boolean[Batch.MAX_ROW_COUNT];
    Arrays.fill(flags, true);
    return flags;
  }
}
