package dev.waybill.execution.aggregate;

import dev.waybill.common.vector.Batch;
import dev.waybill.common.vector.BatchSelector;
import dev.waybill.common.vector.LongVector;
import dev.waybill.common.vector.Selections;
import dev.waybill.common.vector.Vector;
import dev.waybill.execution.ColumnIndexes;
import dev.waybill.function.aggregate.NullCombiner;
import dev.waybill.plan.expression.Column;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Extracts a {@link RowSubset} from batches, together with the group ids of its rows. */
final class RowSubsetReader {
  private static final int NO_FILTER = -1;

  private final int[] columnIndexes;
  private final int[] nonNullIndexes;
  private final int filterIndex;
  private final BatchSelector selector;
  private final NullCombiner nullCombiner = new NullCombiner();
  private boolean[] filterRejections = new boolean[0];
  private int[] selectedRows = new int[0];
  private int[] selectedGroupIds = new int[0];
  private long[] groupIdColumn = new long[0];

  RowSubsetReader(RowSubset subset, List<Column> inputs) {
    columnIndexes = ColumnIndexes.findIndexes(subset.columns(), inputs);
    nonNullIndexes = ColumnIndexes.findIndexes(subset.nonNullColumns(), inputs);
    filterIndex = subset.filter() == null ? NO_FILTER : inputs.indexOf(subset.filter());
    selector = new BatchSelector(Column.getTypes(subset.columns()));
  }

  /** Returns the columns of the subset for all rows of {@code input}. */
  Batch selectColumns(Batch input) {
    return input.selectColumns(columnIndexes);
  }

  /** Returns the flags of the rows outside the subset, or null if there are none. */
  boolean @Nullable [] findRejectedRows(Batch input) {
    boolean[] rejections = filterIndex == NO_FILTER ? null : evaluateFilter(input);
    for (int columnIndex : nonNullIndexes) {
      rejections =
          nullCombiner.combineNulls(
              rejections, input.getColumn(columnIndex).nulls(), input.rowCount());
    }
    return rejections;
  }

  /** Returns the subset of {@code input}, which may have no rows. */
  Batch readRows(Batch input, int[] groupIds) {
    boolean[] rejections = findRejectedRows(input);
    if (rejections == null) {
      selectedGroupIds = groupIds;
      return selectColumns(input);
    }
    if (selectedRows.length < input.rowCount()) {
      selectedRows = new int[Batch.getScratchLength(input.rowCount())];
    }
    int selectedCount = Selections.selectRows(rejections, input.rowCount(), false, selectedRows);
    Batch selected = selector.selectRows(selectColumns(input), selectedRows, 0, selectedCount);
    Selections.gatherInts(groupIds, selectedRows, selectedCount, selectedRows);
    selectedGroupIds = selectedRows;
    return selected;
  }

  /** Returns the group ids of the rows that {@link #readRows} returned last. */
  int[] getGroupIds() {
    return selectedGroupIds;
  }

  /** Returns the subset with the columns of {@link RowSubset#getGroupedColumns}. */
  Batch readGroupedRows(Batch input, int[] groupIds) {
    Batch rows = readRows(input, groupIds);
    if (groupIdColumn.length < rows.rowCount()) {
      groupIdColumn = new long[Batch.getScratchLength(rows.rowCount())];
    }
    for (int row = 0; row < rows.rowCount(); row++) {
      groupIdColumn[row] = selectedGroupIds[row];
    }
    var columns = new Vector[1 + columnIndexes.length];
    columns[0] = new LongVector(groupIdColumn, null);
    System.arraycopy(rows.columns(), 0, columns, 1, columnIndexes.length);
    return new Batch(rows.rowCount(), columns);
  }

  private boolean @Nullable [] evaluateFilter(Batch input) {
    if (filterRejections.length < input.rowCount()) {
      filterRejections = new boolean[Batch.getScratchLength(input.rowCount())];
    }
    var condition = (LongVector) input.getColumn(filterIndex);
    long[] values = condition.values();
    for (int row = 0; row < input.rowCount(); row++) {
      filterRejections[row] = (int) values[row] == 0;
    }
    return nullCombiner.combineNulls(filterRejections, condition.nulls(), input.rowCount());
  }
}
