package dev.waybill.execution.filter;

import dev.waybill.common.vector.Batch;
import dev.waybill.common.vector.LongVector;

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

  /** Reading the clock twice costs as much as a simple condition on 200 rows. */
  private static final int BATCHES_PER_TIMING = 4;

  /** Writes the ascending indexes of the accepted rows to {@code rows} and returns their count. */
  @FunctionalInterface
  interface Condition {
    int selectRows(Batch batch, int[] rows);
  }

  /** When a step is not evaluated. */
  enum Kind {
    GENERAL,
    /** A {@link RangeCondition}, which is skipped if it accepts both bounds of its column. */
    RANGE,
    /** It may be skipped without changing the result of the query. */
    OPTIONAL
  }

  private final Condition condition;
  private final int[] columnIndexes;
  private final Kind kind;
  private long inputRowCount;
  private long outputRowCount;
  private long elapsedNanos;
  private int suspendedBatchCount;
  private int batchCount;

  FilterStep(Condition condition, int[] columnIndexes, Kind kind) {
    this.condition = condition;
    this.columnIndexes = columnIndexes;
    this.kind = kind;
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
    LongVector bounds = kind == Kind.RANGE ? columns.getBounds(columnIndexes[0]) : null;
    if (bounds != null && condition.selectRows(new Batch(2, bounds), scratchRows) == 2) {
      return;
    }
    Batch input = columns.readColumns(columnIndexes);
    boolean isTimed = batchCount++ % BATCHES_PER_TIMING == 0;
    long startNanos = isTimed ? System.nanoTime() : 0;
    int selectedCount = condition.selectRows(input, scratchRows);
    recordBatch(
        input.rowCount(),
        selectedCount,
        isTimed ? BATCHES_PER_TIMING * (System.nanoTime() - startNanos) : 0);
    columns.retainRows(scratchRows, selectedCount);
  }

  private void recordBatch(int rowCount, int selectedCount, long nanos) {
    inputRowCount += rowCount;
    outputRowCount += selectedCount;
    elapsedNanos += nanos;
    if (inputRowCount >= SAMPLE_ROW_COUNT) {
      if (kind == Kind.OPTIONAL && outputRowCount > MAX_OPTIONAL_SELECTIVITY * inputRowCount) {
        suspendedBatchCount = SUSPENDED_BATCH_COUNT;
      }
      // Exponential decay follows changes in the data.
      inputRowCount /= 2;
      outputRowCount /= 2;
      elapsedNanos /= 2;
    }
  }
}
