package dev.waybill.common.vector;

import org.jspecify.annotations.Nullable;

/**
 * A read-only view of one column's values, starting at index 0. The row count travels separately,
 * and the arrays may be longer than it. The value at a NULL row is unspecified, but safe to read.
 */
public sealed interface Vector permits LongVector, Int128Vector, StringVector {
  /** Returns the NULL flag of each row, or null if no row is NULL. */
  boolean @Nullable [] nulls();

  default boolean isNull(int rowIndex) {
    boolean[] nulls = nulls();
    return nulls != null && nulls[rowIndex];
  }
}
