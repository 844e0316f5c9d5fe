package dev.waybill.execution.join;

import dev.waybill.common.type.Type;
import dev.waybill.common.vector.Batch;
import dev.waybill.common.vector.BytesVector;
import dev.waybill.common.vector.DictionaryVector;
import dev.waybill.common.vector.NullVectors;
import dev.waybill.common.vector.Vector;
import dev.waybill.common.vector.VectorSelector;
import dev.waybill.execution.ColumnIndexes;
import dev.waybill.plan.expression.Column;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Fills the columns of a joined batch that come from one input. */
final class SideColumns {
  private final int[] targetIndexes;
  private final int[] sourceIndexes;
  private final Type[] types;
  private final VectorSelector[] selectors;
  private final boolean[][] nullFlags;

  /** For each column, its source as a dictionary if that is an immutable string column. */
  private final @Nullable BytesVector[] dictionaries;

  SideColumns(List<Column> targetColumns, List<Column> sourceColumns) {
    List<Column> columns = targetColumns.stream().filter(sourceColumns::contains).toList();
    targetIndexes = ColumnIndexes.findIndexes(columns, targetColumns);
    sourceIndexes = ColumnIndexes.findIndexes(columns, sourceColumns);
    types = Column.getTypes(columns).toArray(Type[]::new);
    selectors = new VectorSelector[types.length];
    Arrays.setAll(selectors, index -> new VectorSelector(types[index]));
    nullFlags = new boolean[types.length][0];
    dictionaries = new BytesVector[types.length];
  }

  /** Declares that every source is {@code rows}, whose strings can thus be referenced by row. */
  void setImmutableSource(Batch rows) {
    for (int index = 0; index < types.length; index++) {
      if (rows.getColumn(sourceIndexes[index]) instanceof BytesVector strings) {
        dictionaries[index] = new BytesVector(strings.data(), strings.offsets(), null);
      }
    }
  }

  /** Uses the columns of {@code source} without copying them. */
  void referenceRows(Batch source, Vector[] target) {
    for (int index = 0; index < types.length; index++) {
      target[targetIndexes[index]] = source.getColumn(sourceIndexes[index]);
    }
  }

  void gatherRows(Batch source, int[] rows, int count, Vector[] target) {
    for (int index = 0; index < types.length; index++) {
      Vector column = source.getColumn(sourceIndexes[index]);
      BytesVector dictionary = dictionaries[index];
      target[targetIndexes[index]] =
          dictionary == null
              ? selectors[index].selectRows(column, rows, 0, count)
              : new DictionaryVector(
                  dictionary,
                  source.rowCount(),
                  rows,
                  selectors[index].selectNulls(column, rows, 0, count));
    }
  }

  void fillNulls(Vector[] target) {
    for (int index = 0; index < types.length; index++) {
      target[targetIndexes[index]] = NullVectors.getAllNulls(types[index]);
    }
  }

  /** Makes the flagged rows of the columns in {@code target} NULL. */
  void addNulls(boolean[] isNull, int count, Vector[] target) {
    for (int index = 0; index < types.length; index++) {
      Vector column = target[targetIndexes[index]];
      boolean[] nulls = column.nulls();
      target[targetIndexes[index]] =
          NullVectors.replaceNulls(
              column, nulls == null ? isNull : mergeNulls(index, nulls, isNull, count));
    }
  }

  @SuppressWarnings("ShortCircuitBoolean") // The loop has no branch, so it is vectorized.
  private boolean[] mergeNulls(int index, boolean[] first, boolean[] second, int count) {
    if (nullFlags[index].length < count) {
      nullFlags[index] = new boolean[Batch.getScratchLength(count)];
    }
    boolean[] merged = nullFlags[index];
    for (int row = 0; row < count; row++) {
      merged[row] = first[row] | second[row];
    }
    return merged;
  }
}
