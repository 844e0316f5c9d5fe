package dev.waybill.execution.sort;

import dev.waybill.common.vector.Batch;
import dev.waybill.common.vector.BatchBuilder;
import dev.waybill.common.vector.BatchSelector;
import dev.waybill.common.vector.RowWidths;
import dev.waybill.execution.TaskContext;
import dev.waybill.execution.spill.SpillFile;
import dev.waybill.function.order.RowOrder;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Merges sorted spill files with a binary heap that compares key prefixes first. */
final class SortedRunMerger implements BatchCursor {
  /** The read position in one file. */
  private static final class Run {
    final BatchCursor reader;
    final long[] prefixes = new long[Batch.MAX_ROW_COUNT];
    Batch batch = new Batch(0);
    int row;
    long prefix;

    /** The first row of {@code batch} that no output batch contains yet. */
    int firstUncopiedRow;

    int stagedRow;

    Run(BatchCursor reader) {
      this.reader = reader;
    }
  }

  private final TaskContext context;
  private final RowOrder order;
  private final int batchRowCount;
  private final Run[] heap;
  private final Run[] outputRuns = new Run[Batch.MAX_ROW_COUNT];
  private final int[] stagedRows = new int[Batch.MAX_ROW_COUNT];
  private final BatchBuilder staging;
  private final BatchSelector selector;
  private final boolean measuresRows;
  private long selectedBytes;
  private int heapSize;

  /** The order without the leading keys that are equal in all loaded rows. */
  private RowOrder activeOrder;

  SortedRunMerger(
      TaskContext context,
      RowOrder order,
      List<SpillFile> files,
      int batchRowCount,
      boolean measuresRows) {
    this.measuresRows = measuresRows;
    this.batchRowCount = batchRowCount;
    this.context = context;
    this.order = order;
    activeOrder = order;
    staging = new BatchBuilder(order.getTypes());
    selector = new BatchSelector(order.getTypes());
    heap = new Run[files.size()];
    for (SpillFile file : files) {
      var run = new Run(file.openReader()::nextBatch);
      if (loadBatch(run)) {
        heap[heapSize++] = run;
      }
    }
    for (int index = heapSize / 2 - 1; index >= 0; index--) {
      siftDown(index);
    }
  }

  @Override
  public @Nullable Batch nextBatch() {
    context.checkCanceled();
    staging.reset();
    selectedBytes = 0;
    while (heapSize > 0 && !isBatchFull(staging.getRowCount())) {
      stageRows(selectRuns(staging.getRowCount()));
      Run first = heap[0];
      if (first.row == first.batch.rowCount()) {
        if (!loadBatch(first)) {
          heap[0] = heap[--heapSize];
        }
        updateActiveOrder();
        siftDown(0);
      }
    }
    return staging.getRowCount() == 0
        ? null
        : selector.selectRows(staging.build(), stagedRows, 0, staging.getRowCount());
  }

  private boolean isBatchFull(int rowCount) {
    return rowCount == batchRowCount || RowWidths.exceedsBatchLimit(selectedBytes);
  }

  /** Extends {@code outputRuns} until it is full or a batch ends, and returns its new length. */
  private int selectRuns(int startIndex) {
    int outputCount = startIndex;
    while (!isBatchFull(outputCount)) {
      Run first = heap[0];
      outputRuns[outputCount++] = first;
      if (measuresRows) {
        selectedBytes += RowWidths.measureRowBytes(first.batch, first.row);
      }
      if (++first.row == first.batch.rowCount()) {
        break;
      }
      first.prefix = first.prefixes[first.row];
      siftDown(0);
    }
    return outputCount;
  }

  /** Copies the selected rows run by run, and records where each output row was copied to. */
  private void stageRows(int endIndex) {
    int startIndex = staging.getRowCount();
    for (int index = 0; index < heapSize; index++) {
      Run run = heap[index];
      run.stagedRow = staging.getRowCount();
      staging.appendRange(run.batch, run.firstUncopiedRow, run.row - run.firstUncopiedRow);
      run.firstUncopiedRow = run.row;
    }
    for (int index = startIndex; index < endIndex; index++) {
      stagedRows[index] = outputRuns[index].stagedRow++;
    }
  }

  private boolean loadBatch(Run run) {
    Batch batch = run.reader.nextBatch();
    if (batch == null) {
      return false;
    }

    run.batch = batch;
    run.row = 0;
    run.firstUncopiedRow = 0;
    computePrefixes(run);
    return true;
  }

  private void computePrefixes(Run run) {
    activeOrder.computePrefixes(run.batch, run.prefixes);
    run.prefix = run.prefixes[run.row];
  }

  /** Keeps the prefixes selective inside a large window partition or group. */
  private void updateActiveOrder() {
    Run first = heap[0];
    int equalKeyCount = order.keys().size();
    for (int index = 0; index < heapSize && equalKeyCount > 0; index++) {
      Run run = heap[index];
      for (int row : new int[] {run.row, run.batch.rowCount() - 1}) {
        equalKeyCount =
            Math.min(equalKeyCount, order.countEqualKeys(first.batch, first.row, run.batch, row));
      }
    }
    if (equalKeyCount + activeOrder.keys().size() != order.keys().size()) {
      activeOrder = order.skipKeys(equalKeyCount);
      Arrays.stream(heap, 0, heapSize).forEach(this::computePrefixes);
    }
  }

  private void siftDown(int startIndex) {
    int index = startIndex;
    Run run = heap[index];
    for (int child = 2 * index + 1; child < heapSize; child = 2 * index + 1) {
      if (child + 1 < heapSize && isBefore(heap[child + 1], heap[child])) {
        child++;
      }
      if (!isBefore(heap[child], run)) {
        break;
      }
      heap[index] = heap[child];
      index = child;
    }
    heap[index] = run;
  }

  private boolean isBefore(Run left, Run right) {
    return left.prefix != right.prefix
        ? left.prefix < right.prefix
        : activeOrder.compareRows(left.batch, left.row, right.batch, right.row) < 0;
  }
}
