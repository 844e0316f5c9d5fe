package dev.waybill.function.kernel;

import dev.waybill.common.vector.Vector;

/** Tests its one argument against a {@link KeyRange}, without branches. */
public final class RangePredicate extends PredicateKernel {
  private final OrderKeys orderKeys;
  private final long start;

  /** The key count minus one: from -1 (no key) to {@code Long.MAX_VALUE}. */
  private final long span;

  /** Whether {@code start} and {@code span} describe the complement, which wraps around. */
  private final boolean isComplement;

  public RangePredicate(KeyRange range) {
    orderKeys = new OrderKeys(range.operand().type());
    boolean isEmpty = range.minimum() > range.maximum();
    isComplement = !isEmpty && range.maximum() - range.minimum() < 0;
    start = isComplement ? range.maximum() + 1 : range.minimum();
    long end = isComplement ? range.minimum() - 1 : range.maximum();
    span = isEmpty ? -1 : end - start;
  }

  @Override
  public int selectRows(Vector[] arguments, boolean expected, int[] rows, int count, int[] output) {
    int insideBit = expected != isComplement ? 1 : 0;
    if (span < 0) {
      return insideBit == 1 ? 0 : RowIndexes.copyRows(rows, count, output);
    }
    int rowCount = rows[count - 1] + 1;
    long[] keys = orderKeys.getKeys(arguments[0], rowCount);
    return rowCount == count
        ? selectDense(keys, insideBit, count, output)
        : selectSparse(keys, insideBit, rows, count, output);
  }

  private int selectDense(long[] keys, int insideBit, int rowCount, int[] output) {
    int outputCount = 0;
    for (int row = 0; row < rowCount; row++) {
      output[outputCount] = row;
      outputCount += getOutsideBit(keys[row]) ^ insideBit;
    }
    return outputCount;
  }

  private int selectSparse(long[] keys, int insideBit, int[] rows, int count, int[] output) {
    int outputCount = 0;
    for (int index = 0; index < count; index++) {
      int row = rows[index];
      output[outputCount] = row;
      outputCount += getOutsideBit(keys[row]) ^ insideBit;
    }
    return outputCount;
  }

  private int getOutsideBit(long key) {
    long offset = key - start;
    return (int) ((offset | (span - offset)) >>> 63);
  }
}
