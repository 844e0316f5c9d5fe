package dev.waybill.function.kernel;

import dev.waybill.common.vector.LongVector;
import dev.waybill.common.vector.Vector;

/** Adds a constant to its first argument in a vectorized loop. */
public final class OffsetKernel implements Kernel {
  private final long offset;
  private final Kernel checkedKernel;
  private final ResultBuffer buffer = new ResultBuffer();

  /** {@code checkedKernel} computes the batches in which a sum overflows, if only in a NULL row. */
  public OffsetKernel(long offset, Kernel checkedKernel) {
    this.offset = offset;
    this.checkedKernel = checkedKernel;
  }

  @Override
  public Vector apply(Vector[] arguments, int rowCount) {
    long[] sums = buffer.reserveValues(rowCount);
    return addOffset(((LongVector) arguments[0]).values(), offset, rowCount, sums)
        ? new LongVector(sums, arguments[0].nulls())
        : checkedKernel.apply(arguments, rowCount);
  }

  private static boolean addOffset(long[] values, long offset, int rowCount, long[] sums) {
    long overflowBits = 0;
    for (int row = 0; row < rowCount; row++) {
      long sum = values[row] + offset;
      overflowBits |= (values[row] ^ sum) & (offset ^ sum);
      sums[row] = sum;
    }
    return overflowBits >= 0;
  }
}
