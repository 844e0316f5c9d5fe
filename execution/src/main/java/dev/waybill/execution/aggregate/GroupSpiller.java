package dev.waybill.execution.aggregate;

import dev.waybill.common.vector.Batch;
import dev.waybill.common.vector.BatchSelector;
import dev.waybill.common.vector.BatchSink;
import dev.waybill.common.vector.Selections;
import dev.waybill.execution.ColumnIndexes;
import dev.waybill.execution.TaskContext;
import dev.waybill.execution.hash.KeyTable;
import dev.waybill.execution.spill.SpillPartitions;
import dev.waybill.plan.expression.Column;
import dev.waybill.plan.node.Aggregate;
import java.util.List;

/** Aggregates the rows of the groups in a full table, and spills all other rows by key hash. */
final class GroupSpiller implements BatchSink {
  private final GroupTable table;
  private final KeyTable.Finder finder;
  private final SpillPartitions partitions;
  private final BatchSelector selector;
  private final int[] groupIds = new int[Batch.MAX_ROW_COUNT];
  private final int[] foundRows = new int[Batch.MAX_ROW_COUNT];
  private final int[] absentRows = new int[Batch.MAX_ROW_COUNT];

  GroupSpiller(Aggregate node, TaskContext context, GroupTable table, int spillLevel) {
    List<Column> inputs = node.input().outputs();
    this.table = table;
    finder = table.getFinder();
    partitions =
        new SpillPartitions(
            context,
            Column.getTypes(inputs),
            ColumnIndexes.findIndexes(node.keys(), inputs),
            spillLevel);
    selector = new BatchSelector(Column.getTypes(inputs));
  }

  /** Returns the spilled rows, which the caller closes. */
  SpillPartitions getPartitions() {
    return partitions;
  }

  @Override
  public void addBatch(Batch batch) {
    finder.findKeys(table.selectKeys(batch), batch.rowCount(), groupIds);
    int foundCount = 0;
    for (int row = 0; row < batch.rowCount(); row++) {
      foundRows[foundCount] = row;
      absentRows[row - foundCount] = row;
      foundCount += groupIds[row] == KeyTable.ABSENT ? 0 : 1;
    }
    if (foundCount > 0) {
      Selections.gatherInts(groupIds, foundRows, foundCount, groupIds);
      table.addRowsToGroups(selectRows(batch, foundRows, foundCount), groupIds);
    }
    if (foundCount < batch.rowCount()) {
      partitions.addBatch(selectRows(batch, absentRows, batch.rowCount() - foundCount));
    }
  }

  private Batch selectRows(Batch batch, int[] rows, int count) {
    return count == batch.rowCount() ? batch : selector.selectRows(batch, rows, 0, count);
  }
}
