package dev.waybill.function.evaluation;

import dev.waybill.common.vector.Vector;
import dev.waybill.function.kernel.RowIndexes;

/**
 * An operand that is evaluated only for the rows that reach it.
 *
 * @param hasChildScope false if {@code node} is available for all rows anyway
 */
record LazyOperand(ValueNode node, boolean hasChildScope) {
  /** Returns a vector with the values of {@code rows} at the indexes {@link #getSourceRows}. */
  Vector evaluateRows(int[] rows, int count) {
    if (hasChildScope) {
      node.scope.bindRows(rows, count);
    }
    return node.getVector();
  }

  int[] getSourceRows(int[] rows, int count) {
    return hasChildScope ? RowIndexes.getIdentity(count) : rows;
  }
}
