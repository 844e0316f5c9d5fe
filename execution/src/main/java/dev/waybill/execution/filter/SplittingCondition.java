package dev.waybill.execution.filter;

import dev.waybill.common.type.Type;
import dev.waybill.common.vector.Batch;
import dev.waybill.execution.BatchSplitter;
import dev.waybill.function.RowFilter;
import java.util.List;

/** Evaluates a filter on the parts into which a {@link BatchSplitter} divides each batch. */
final class SplittingCondition implements FilterStep.Condition {
  private final RowFilter filter;
  private final BatchSplitter splitter;
  private int[] selectedRows = new int[0];
  private int selectedCount;
  private int startRow;

  SplittingCondition(List<Type> types, RowFilter filter) {
    this.filter = filter;
    splitter = new BatchSplitter(types, types.size(), this::filterPart);
  }

  @Override
  public int selectRows(Batch batch, int[] rows) {
    selectedRows = rows;
    startRow = 0;
    splitter.addBatch(batch);
    return selectedCount;
  }

  private void filterPart(Batch part) {
    if (startRow == 0) {
      selectedCount = filter.selectRows(part, selectedRows);
    } else {
      int[] partRows = new int[Batch.getScratchLength(part.rowCount())];
      int count = filter.selectRows(part, partRows);
      for (int index = 0; index < count; index++) {
        selectedRows[selectedCount++] = startRow + partRows[index];
      }
    }
    startRow += part.rowCount();
  }
}
