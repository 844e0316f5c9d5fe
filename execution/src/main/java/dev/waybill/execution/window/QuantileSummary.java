package dev.waybill.execution.window;

import dev.waybill.common.vector.Vector;
import dev.waybill.common.vector.VectorBuilder;
import dev.waybill.function.aggregate.Quantile;

/** Selects values by rank with a Fenwick tree over the codes. */
final class QuantileSummary implements FrameSummary {

  private final Vector values;
  private final int[] partialCounts;
  private Quantile quantile;
  private int totalCount;

  QuantileSummary(Quantile quantile, ValueCodes codes) {
    this.quantile = quantile;
    values = codes.distinctValues();
    partialCounts = new int[2 * Integer.highestOneBit(codes.distinctCount())];
  }

  @Override
  public void setParameter(Vector parameter) {
    quantile = quantile.withFraction(parameter, 0);
  }

  @Override
  public void updateCount(int code, int delta) {
    totalCount += delta;
    for (int node = code + 1; node < partialCounts.length; node += node & -node) {
      partialCounts[node] += delta;
    }
  }

  @Override
  public void appendResult(VectorBuilder output) {
    if (totalCount == 0) {
      output.appendNull();
      return;
    }
    long startIndex = quantile.getStartIndex(totalCount);
    long endIndex = quantile.getEndIndex(totalCount);
    int startCode = findCode(startIndex);
    quantile.appendResult(
        totalCount,
        values,
        startCode,
        endIndex == startIndex ? startCode : findCode(endIndex),
        output);
  }

  private int findCode(long valueIndex) {
    int code = 0;
    int remainingCount = (int) valueIndex;
    for (int step = partialCounts.length / 2; step > 0; step /= 2) {
      int count = partialCounts[code + step];
      int skipMask = ~((remainingCount - count) >> 31);
      remainingCount -= count & skipMask;
      code += step & skipMask;
    }
    return code;
  }
}
