package dev.waybill.function.aggregate;

import dev.waybill.common.vector.Vector;
import dev.waybill.common.vector.VectorBuilder;

/** Retains only the one or two sorted values that a quantile requires. */
public final class QuantileAccumulator implements SortedAccumulator {
  private final VectorBuilder values;
  private Quantile quantile;
  private long rowCount;
  private long startIndex;
  private long endIndex;
  private long nextIndex;

  QuantileAccumulator(Quantile quantile) {
    values = VectorBuilder.create(quantile.type());
    this.quantile = quantile;
  }

  /** Returns the quantile, for callers that can select values by index without sorting them. */
  public Quantile getQuantile() {
    return quantile;
  }

  @Override
  public void setParameter(Vector parameter, int row) {
    quantile = quantile.withFraction(parameter, row);
  }

  @Override
  public void startGroup(long groupRowCount) {
    values.reset();
    rowCount = groupRowCount;
    startIndex = quantile.getStartIndex(rowCount);
    endIndex = quantile.getEndIndex(rowCount);
    nextIndex = 0;
  }

  @Override
  public void addRows(Vector input, int startRow, int endRow) {
    long firstOffset = Math.max(0, Math.min(startIndex, endIndex) - nextIndex);
    long endOffset = Math.min(endRow - startRow, Math.max(startIndex, endIndex) + 1 - nextIndex);
    if (firstOffset < endOffset) {
      values.appendRange(input, startRow + (int) firstOffset, (int) (endOffset - firstOffset));
    }
    nextIndex += endRow - startRow;
  }

  @Override
  public void appendResult(VectorBuilder output) {
    if (rowCount == 0) {
      output.appendNull();
    } else {
      quantile.appendResult(
          rowCount,
          values.build(),
          startIndex > endIndex ? 1 : 0,
          endIndex > startIndex ? 1 : 0,
          output);
    }
  }
}
