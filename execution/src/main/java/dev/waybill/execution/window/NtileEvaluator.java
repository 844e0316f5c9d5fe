package dev.waybill.execution.window;

import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.error.WaybillException;
import dev.waybill.common.vector.LongVector;
import dev.waybill.common.vector.Vector;

/** Computes {@code ntile}. The first buckets have one row more than the others. */
final class NtileEvaluator implements WindowEvaluator {
  private final Operand bucketCountOperand;
  private long[] results = new long[0];

  NtileEvaluator(Operand bucketCountOperand) {
    this.bucketCountOperand = bucketCountOperand;
  }

  @Override
  public Vector evaluateBlock(WindowBlock block) {
    results = block.reserveArray(results);
    var bucketCounts = (LongVector) bucketCountOperand.getCurrentValues(block);
    long[] starts = block.getPartitions().getStarts();
    long[] ends = block.getPartitions().getEnds();
    for (int row = 0; row < block.getRowCount(); row++) {
      if (!bucketCounts.isNull(row)) {
        results[row] =
            1
                + findBucket(
                    block.getStartRow() + row - starts[row],
                    ends[row] - starts[row],
                    bucketCounts.values()[row]);
      }
    }
    return new LongVector(results, bucketCounts.nulls());
  }

  @Override
  public boolean readsPeerGroups() {
    return false;
  }

  private static long findBucket(long rowOffset, long partitionSize, long bucketCount) {
    if (bucketCount < 1) {
      throw new WaybillException(
          ErrorCode.INVALID_ARGUMENT, "The bucket_count of ntile must be positive: " + bucketCount);
    }
    long smallBucketSize = partitionSize / bucketCount;
    long largeBucketCount = partitionSize % bucketCount;
    return rowOffset < largeBucketCount * (smallBucketSize + 1)
        ? rowOffset / (smallBucketSize + 1)
        : (rowOffset - largeBucketCount) / smallBucketSize;
  }
}
