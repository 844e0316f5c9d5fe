package dev.waybill.function.aggregate;

import dev.waybill.common.vector.Batch;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Records which groups have received no value, and therefore have a NULL result. */
final class EmptyFlags {
  private boolean[] isEmpty = new boolean[0];
  private boolean[] rangeFlags = new boolean[0];

  boolean[] getFlags() {
    return isEmpty;
  }

  void resize(int capacity) {
    isEmpty = Arrays.copyOf(isEmpty, capacity);
  }

  void clearGroups(int startGroupId, int endGroupId) {
    Arrays.fill(isEmpty, startGroupId, endGroupId, true);
  }

  /** Returns the flags of a range of groups as NULL flags, or null if none is empty. */
  boolean @Nullable [] getNulls(int startGroupId, int count) {
    if (rangeFlags.length < count) {
      rangeFlags = new boolean[Math.min(2 * count, Batch.MAX_ROW_COUNT)];
    }
    Arrays.fill(rangeFlags, 0, count, false);
    if (Arrays.equals(isEmpty, startGroupId, startGroupId + count, rangeFlags, 0, count)) {
      return null;
    }
    System.arraycopy(isEmpty, startGroupId, rangeFlags, 0, count);
    return rangeFlags;
  }
}
