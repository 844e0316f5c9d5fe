package dev.waybill.function.order;

import dev.waybill.common.vector.Batch;
import dev.waybill.common.vector.Vector;

/** One column of a {@link RowOrder}. */
public record OrderKey(
    int columnIndex, ValueOrder valueOrder, boolean isDescending, boolean isNullsFirst) {
  /** Compares two values, either of which may be NULL. */
  public int compareValues(Vector left, int leftRow, Vector right, int rightRow) {
    boolean isLeftNull = left.isNull(leftRow);
    boolean isRightNull = right.isNull(rightRow);
    if (isLeftNull || isRightNull) {
      return Boolean.compare(isLeftNull != isNullsFirst, isRightNull != isNullsFirst);
    }
    int comparison = valueOrder.compareValues(left, leftRow, right, rightRow);
    return isDescending ? -comparison : comparison;
  }

  int compareRows(Batch left, int leftRow, Batch right, int rightRow) {
    return compareValues(
        left.getColumn(columnIndex), leftRow, right.getColumn(columnIndex), rightRow);
  }
}
