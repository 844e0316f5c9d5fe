package dev.waybill.execution.filter;

import dev.waybill.common.error.WaybillException;
import dev.waybill.common.type.Type;
import dev.waybill.common.vector.Batch;
import dev.waybill.common.vector.LongVector;
import dev.waybill.common.vector.Selections;
import dev.waybill.common.vector.Vector;
import dev.waybill.common.vector.ViewSelector;
import dev.waybill.execution.LazyBatch;
import dev.waybill.storage.decoder.InvalidValuesException;
import dev.waybill.storage.scan.TableReader;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The columns of one batch under a shrinking selection. A column is decoded, or gathered, only when
 * it is read and only for the rows selected at that time. All batches must have the same kind of
 * source.
 */
final class SelectedColumns {
  private final LazyColumn[] columns;
  private final RowSubset selectedRows = new RowSubset();
  private final Map<Integer, InvalidColumn> invalidColumns = new TreeMap<>();
  private @Nullable TableReader cursor;
  private @Nullable LazyBatch lazyBatch;
  private int rowCount;

  /** {@code failure} names the file, and {@code details} is its cause. */
  record InvalidColumn(WaybillException failure, InvalidValuesException details) {}

  SelectedColumns(List<Type> types) {
    columns = new LazyColumn[types.size()];
    Arrays.setAll(columns, columnIndex -> new LazyColumn(types.get(columnIndex)));
  }

  int getRowCount() {
    return rowCount;
  }

  /** Selects all rows of the current batch of {@code scanCursor}. */
  void startBatch(TableReader scanCursor, int batchRowCount) {
    cursor = scanCursor;
    invalidColumns.clear();
    selectUnreadRows(batchRowCount);
  }

  void startBatch(LazyBatch batch) {
    lazyBatch = batch;
    selectUnreadRows(batch.getRowCount());
  }

  /** Returns {@link LazyBatch#getBounds} of the current batch, or null if it is not lazy. */
  @Nullable LongVector getBounds(int columnIndex) {
    return lazyBatch == null ? null : lazyBatch.getBounds(columnIndex);
  }

  void startBatch(Batch batch) {
    selectAllRows(batch.rowCount());
    for (int columnIndex = 0; columnIndex < columns.length; columnIndex++) {
      columns[columnIndex].setSource(batch.getColumn(columnIndex), false);
    }
  }

  /** Keeps the rows at {@code indexes[0, count)} of the current selection. */
  void retainRows(int[] indexes, int count) {
    if (count == rowCount) {
      return;
    }
    rowCount = count;
    selectedRows.retainRows(indexes, count);
    for (LazyColumn column : columns) {
      column.selectedValues = null;
      if (column.isPartiallyDecoded) {
        column.sourceRows.retainRows(indexes, count);
      }
    }
  }

  Batch readColumns(int[] columnIndexes) {
    var vectors = new Vector[columnIndexes.length];
    for (int index = 0; index < vectors.length; index++) {
      vectors[index] = readColumn(columnIndexes[index]);
    }
    if (!invalidColumns.isEmpty()) {
      throw invalidColumns.values().iterator().next().failure();
    }
    return new Batch(rowCount, vectors);
  }

  /**
   * Decodes the rest of {@code columnIndexes} after {@link #readColumns} failed. Returns the
   * columns with invalid values by index; later reads of them succeed.
   */
  Map<Integer, InvalidColumn> takeInvalidColumns(int[] columnIndexes) {
    for (int columnIndex : columnIndexes) {
      readColumn(columnIndex);
    }
    Map<Integer, InvalidColumn> result = new TreeMap<>(invalidColumns);
    invalidColumns.clear();
    return result;
  }

  private void selectUnreadRows(int batchRowCount) {
    selectAllRows(batchRowCount);
    for (LazyColumn column : columns) {
      column.setSource(null, false);
    }
  }

  private void selectAllRows(int batchRowCount) {
    rowCount = batchRowCount;
    selectedRows.isComplete = true;
  }

  private Vector readColumn(int columnIndex) {
    LazyColumn column = columns[columnIndex];
    if (column.source == null && lazyBatch != null) {
      column.setSource(lazyBatch.readColumn(columnIndex), false);
      column.selectedValues = selectedRows.isComplete ? column.source : null;
    }
    if (column.source == null) {
      return decodeColumn(columnIndex, Objects.requireNonNull(cursor));
    }
    if (column.selectedValues == null) {
      RowSubset rows = column.isPartiallyDecoded ? column.sourceRows : selectedRows;
      column.selectedValues = column.selector.selectRows(column.source, rows.indexes, 0, rowCount);
    }
    return column.selectedValues;
  }

  private Vector decodeColumn(int columnIndex, TableReader scanCursor) {
    Vector values;
    try {
      values =
          selectedRows.isComplete
              ? scanCursor.readColumn(columnIndex)
              : scanCursor.readColumn(columnIndex, selectedRows.indexes, rowCount);
    } catch (WaybillException e) {
      if (!(e.getCause() instanceof InvalidValuesException details)) {
        throw e;
      }
      invalidColumns.put(columnIndex, new InvalidColumn(e, details));
      values = details.getValues();
    }
    columns[columnIndex].setSource(values, !selectedRows.isComplete);
    return values;
  }

  private static final class LazyColumn {
    final ViewSelector selector;

    /** The selected rows of {@code source}, if it lacks some rows of the batch. */
    final RowSubset sourceRows = new RowSubset();

    @Nullable Vector source;
    @Nullable Vector selectedValues;
    boolean isPartiallyDecoded;

    LazyColumn(Type type) {
      selector = new ViewSelector(type);
    }

    void setSource(@Nullable Vector values, boolean isPartial) {
      source = values;
      selectedValues = values;
      isPartiallyDecoded = isPartial;
      sourceRows.isComplete = true;
    }
  }

  private static final class RowSubset {
    int[] indexes = new int[0];
    boolean isComplete;

    void retainRows(int[] retained, int count) {
      if (!isComplete) {
        Selections.gatherInts(indexes, retained, count, indexes);
        return;
      }
      if (indexes.length < count) {
        indexes = new int[Batch.getScratchLength(count)];
      }
      System.arraycopy(retained, 0, indexes, 0, count);
      isComplete = false;
    }
  }
}
