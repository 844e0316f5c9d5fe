package dev.waybill.execution.sort;

import dev.waybill.common.vector.Batch;
import dev.waybill.common.vector.BatchBuilder;
import dev.waybill.common.vector.BatchSelector;
import dev.waybill.common.vector.BatchSink;
import dev.waybill.execution.Operator;
import dev.waybill.execution.TaskContext;
import dev.waybill.function.order.RowOrder;

/**
 * Emits the first {@code rowLimit} rows in order. It periodically sorts the candidates, keeps the
 * first {@code rowLimit}, and from then on admits only rows before the last one kept.
 */
final class TopNOperator implements Operator {
  private static final int MIN_EXCESS_ROW_COUNT = 256;

  private final RowOrder order;
  private final long rowLimit;
  private final BatchSink output;
  private final BatchBuilder threshold;
  private final BatchSelector selector;
  private ExternalSorter candidates;
  private ExternalSorter spareSorter;
  private long candidateCount;
  private long[] prefixes = new long[0];
  private int[] selectedRows = new int[0];

  TopNOperator(TaskContext context, RowOrder order, long rowLimit, BatchSink output) {
    this.order = order;
    this.rowLimit = rowLimit;
    this.output = output;
    threshold = new BatchBuilder(order.getTypes());
    selector = new BatchSelector(order.getTypes());
    candidates = new ExternalSorter(context, order, rowLimit);
    spareSorter = new ExternalSorter(context, order, rowLimit);
  }

  @Override
  public void addBatch(Batch batch) {
    int selectedCount =
        threshold.getRowCount() == 0 ? batch.rowCount() : selectRowsBeforeThreshold(batch);
    if (selectedCount == 0) {
      return;
    }
    candidates.addBatch(
        selectedCount == batch.rowCount()
            ? batch
            : selector.selectRows(batch, selectedRows, 0, selectedCount));
    candidateCount += selectedCount;
    if (candidateCount - rowLimit >= Math.max(rowLimit, MIN_EXCESS_ROW_COUNT)) {
      discardExcessRows();
    }
  }

  @Override
  public void finishSlice(boolean mustFlush) {
    if (mustFlush) {
      candidates.finishInput().transferRows(rowLimit, output);
      candidates.reset();
      threshold.reset();
      candidateCount = 0;
    }
  }

  @Override
  public void close() {
    candidates.close();
    spareSorter.close();
  }

  private int selectRowsBeforeThreshold(Batch batch) {
    if (prefixes.length < batch.rowCount()) {
      prefixes = new long[Batch.getScratchLength(batch.rowCount())];
      selectedRows = new int[prefixes.length];
    }
    Batch thresholdRow = threshold.build();
    order.computePrefixes(thresholdRow, prefixes);
    long thresholdPrefix = prefixes[0];
    order.computePrefixes(batch, prefixes);
    int selectedCount = 0;
    for (int row = 0; row < batch.rowCount(); row++) {
      if (prefixes[row] <= thresholdPrefix
          && (prefixes[row] < thresholdPrefix
              || order.compareRows(batch, row, thresholdRow, 0) < 0)) {
        selectedRows[selectedCount++] = row;
      }
    }
    return selectedCount;
  }

  private void discardExcessRows() {
    ExternalSorter source = candidates;
    candidates = spareSorter;
    spareSorter = source;
    source.finishInput().transferRows(rowLimit, this::retainRows);
    source.reset();
    candidateCount = rowLimit;
  }

  private void retainRows(Batch sortedRows) {
    candidates.addBatch(sortedRows);
    threshold.reset();
    threshold.appendRange(sortedRows, sortedRows.rowCount() - 1, 1);
  }
}
