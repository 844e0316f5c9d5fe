package dev.waybill.execution.filter;

import dev.waybill.common.vector.Batch;

/** One condition of an {@link AdaptiveFilter}, with its observed cost and selectivity. */
final class FilterStep {
  /**
   * The cost of producing one input value, which is not timed because pages decompress in bursts.
   */
  private static final double COLUMN_NANOS_PER_ROW = 1;

  /** An optional step that keeps more than this fraction costs more than it saves. */
  private static final double MAX_OPTIONAL_SELECTIVITY = 0.9;

  private static final int SAMPLE_ROW_COUNT = 16 * Batch.MAX_ROW_COUNT;
  private static final int SUSPENDED_BATCH_COUNT = 256;

  /** Writes the ascending indexes of the accepted rows to {@code rows} and returns their count. */
  @FunctionalInterface
  interface Condition {
    int selectRows(Batch batch, int[] rows);
  }

  private final Condition condition;
  private final int[] columnIndexes;
  private final boolean isOptional;
  private long inputRowCount;
  private long outputRowCount;
  private long elapsedNanos;
  private int suspendedBatchCount;

  /** An optional step may be skipped without changing the result of the query. */
  FilterStep(Condition condition, int[] columnIndexes, boolean isOptional) {
    this.condition = condition;
    this.columnIndexes = columnIndexes;
    this.isOptional = isOptional;
  }

  /** Returns the nanoseconds spent per removed row. */
  double getRank() {
    double cost = elapsedNanos + COLUMN_NANOS_PER_ROW * columnIndexes.length * inputRowCount;
    return cost / (inputRowCount - outputRowCount + 1);
  }

  void filterRows(SelectedColumns columns, int[] scratchRows) {
    if (suspendedBatchCount > 0) {
      suspendedBatchCount--;
      return;
    }
    Batch input = columns.readColumns(columnIndexes);
    long startNanos = System.nanoTime();
    int selectedCount = condition.selectRows(input, scratchRows);
    recordBatch(input.rowCount(), selectedCount, System.nanoTime() - startNanos);
    columns.retainRows(scratchRows, selectedCount);
  }

  private void recordBatch(int rowCount, int selectedCount, long nanos) {
    inputRowCount += rowCount;
    outputRowCount += selectedCount;
    elapsedNanos += nanos;
    if (inputRowCount >= SAMPLE_ROW_COUNT) {
      if (isOptional && outputRowCount > MAX_OPTIONAL_SELECTIVITY * inputRowCount) {
        suspendedBatchCount = SUSPENDED_BATCH_COUNT;
      }
      // Exponential decay follows changes in the data.
      inputRowCount /= 2;
      outputRowCount /= 2;
      elapsedNanos /= 2;
    }
  }
}
