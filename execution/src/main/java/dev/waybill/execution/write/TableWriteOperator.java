package dev.waybill.execution.write;

import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.error.WaybillException;
import dev.waybill.common.vector.Batch;
import dev.waybill.common.vector.BatchSelector;
import dev.waybill.common.vector.LongVector;
import dev.waybill.common.vector.StringVector;
import dev.waybill.execution.Operator;
import dev.waybill.execution.TaskContext;
import dev.waybill.plan.expression.Column;
import dev.waybill.plan.stage.TableOutput;
import java.util.List;

/** Writes the rows of a task to the data and delete files of a {@link TableOutput}. */
public final class TableWriteOperator implements Operator {
  private final TableOutput output;
  private final boolean isClustered;
  private final AttemptFiles files;
  private final PartitionedWriter additions;
  private final PositionDeleteWriter deletions;
  private final BatchSelector selector;
  private final int[] addedRows = new int[Batch.MAX_ROW_COUNT];

  public TableWriteOperator(TableOutput output, List<Column> columns, TaskContext context) {
    this.output = output;
    isClustered = !output.rows().hasConstantKeys() && !output.rows().isSorted();
    List<Column> addedColumns =
        columns.subList(0, columns.size() - (output.rows().hasDeletes() ? 2 : 0));
    files = new AttemptFiles(output, context);
    additions = new PartitionedWriter(output, addedColumns, files, context);
    deletions = new PositionDeleteWriter(files, context.getMemoryPool());
    selector = new BatchSelector(Column.getTypes(addedColumns));
  }

  @Override
  public void addBatch(Batch batch) {
    if (!output.rows().hasDeletes()) {
      addRows(batch);
      return;
    }
    var paths = (StringVector) batch.getColumn(batch.columns().length - 2);
    var positions = (LongVector) batch.getColumn(batch.columns().length - 1);
    deletions.addPositions(paths, positions, batch.rowCount());
    int addedCount = 0;
    int updatedCount = 0;
    for (int row = 0; row < batch.rowCount(); row++) {
      if (paths.isNull(row)) {
        addedRows[addedCount++] = row;
        updatedCount += positions.isNull(row) ? 0 : 1;
      }
    }
    if (addedCount > 0) {
      files.addUpdatedRows(updatedCount);
      addRows(selector.selectRows(batch, addedRows, 0, addedCount));
    }
  }

  @Override
  public void finishSlice(boolean mustFlush) {
    // After a shuffle by partition, no later slice has rows of this slice's partitions.
    if (mustFlush || isClustered) {
      additions.finishFiles();
    }
    if (mustFlush) {
      deletions.finishFiles();
      files.finishFiles();
    }
  }

  @Override
  public void close() {
    additions.close();
    deletions.close();
    files.close();
  }

  private void addRows(Batch batch) {
    for (int columnIndex : output.requiredIndexes()) {
      boolean[] nulls = batch.getColumn(columnIndex).nulls();
      for (int row = 0; nulls != null && row < batch.rowCount(); row++) {
        if (nulls[row]) {
          throw new WaybillException(
              ErrorCode.CONSTRAINT_VIOLATION,
              "Column \"%s\" is NOT NULL, but a row has no value for it"
                  .formatted(output.schema().fields().get(columnIndex).name()));
        }
      }
    }
    additions.addBatch(batch);
  }
}
