package dev.waybill.execution;

import dev.waybill.plan.expression.Column;
import java.util.List;

/** Resolves plan columns to their indexes in a batch. */
public final class ColumnIndexes {
  private ColumnIndexes() {}

  public static int findIndex(Column column, List<Column> layout) {
    for (int index = 0; index < layout.size(); index++) {
      if (layout.get(index).id() == column.id()) {
        return index;
      }
    }
    throw new IllegalArgumentException("Column " + column + " is not among the inputs " + layout);
  }

  public static int[] findIndexes(List<Column> columns, List<Column> layout) {
    int[] indexes = new int[columns.size()];
    for (int index = 0; index < indexes.length; index++) {
      indexes[index] = findIndex(columns.get(index), layout);
    }
    return indexes;
  }
}
