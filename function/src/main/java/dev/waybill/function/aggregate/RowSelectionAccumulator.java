package dev.waybill.function.aggregate;

import dev.waybill.common.type.Type;
import dev.waybill.common.vector.Batch;
import dev.waybill.common.vector.Vector;
import dev.waybill.common.vector.VectorBuilder;
import java.util.Arrays;
import java.util.List;

/**
 * Keeps the preferred row of each group. Rows are appended to shared columns, which are compacted
 * when most of their rows have been replaced.
 *
 * <p>A row is ignored if its last column is NULL, or its first unless {@code acceptsNullValue}.
 */
final class RowSelectionAccumulator extends Accumulator {
  /** The stored row, NULL in every column, that empty groups refer to. */
  private static final int NULL_ROW = 0;

  private final List<Type> columnTypes;
  private final boolean acceptsNullValue;
  private final RowPreference preference;
  private final VectorBuilder[] outputs;
  private final Vector[] storedColumns;
  private VectorBuilder[] builders;
  private int[] changedGroupIds = new int[0];
  private int[] selectedRows = new int[0];

  /** The stored row of each group or, during a call, the complement of an input row index. */
  private int[] groupRows = new int[0];

  RowSelectionAccumulator(
      List<Type> argumentTypes, boolean acceptsNullValue, RowPreference preference) {
    columnTypes = argumentTypes;
    this.acceptsNullValue = acceptsNullValue;
    this.preference = preference;
    outputs = createBuilders();
    builders = createBuilders();
    storedColumns = new Vector[builders.length];
    Arrays.setAll(storedColumns, column -> builders[column].build());
  }

  @Override
  public void addRows(int[] groupIds, Vector[] arguments, int rowCount) {
    addStates(groupIds, arguments, rowCount);
  }

  @Override
  public void addStates(int[] groupIds, Vector[] states, int rowCount) {
    if (changedGroupIds.length < rowCount) {
      changedGroupIds = new int[Batch.MAX_ROW_COUNT];
      selectedRows = new int[Batch.MAX_ROW_COUNT];
    }
    boolean[] valueNulls = acceptsNullValue ? null : states[0].nulls();
    boolean[] keyNulls = states[states.length - 1].nulls();
    int changedCount = 0;
    for (int row = 0; row < rowCount; row++) {
      if ((valueNulls != null && valueNulls[row]) || (keyNulls != null && keyNulls[row])) {
        continue;
      }
      int groupId = groupIds[row];
      int current = groupRows[groupId];
      if (current < 0) {
        groupRows[groupId] = preference.replacesRow(states, row, states, ~current) ? ~row : current;
      } else if (current == NULL_ROW
          || preference.replacesRow(states, row, storedColumns, current)) {
        groupRows[groupId] = ~row;
        changedGroupIds[changedCount++] = groupId;
      }
    }
    storeSelectedRows(states, changedCount);
  }

  @Override
  public void mergeGroups(int[] targetIds, int[] sourceIds, int count) {
    for (int index = 0; index < count; index++) {
      int candidate = groupRows[sourceIds[index]];
      int current = groupRows[targetIds[index]];
      if (current == NULL_ROW
          || (candidate != NULL_ROW
              && preference.replacesRow(storedColumns, candidate, storedColumns, current))) {
        groupRows[targetIds[index]] = candidate;
      }
    }
  }

  @Override
  public Vector[] convertToStates(Vector[] arguments, int rowCount) {
    return arguments;
  }

  @Override
  public Vector[] getStates(int startGroupId, int count) {
    Vector[] states = new Vector[outputs.length];
    Arrays.setAll(states, column -> gatherColumn(column, startGroupId, count));
    return states;
  }

  @Override
  public Vector getResults(int startGroupId, int count) {
    return gatherColumn(0, startGroupId, count);
  }

  @Override
  public void clearGroups(int startGroupId, int endGroupId) {
    Arrays.fill(groupRows, startGroupId, endGroupId, NULL_ROW);
    // Release the values if the cleared groups can account for a large part of them.
    if (startGroupId == 0 && 4L * endGroupId >= groupRows.length) {
      compactRows();
    }
  }

  @Override
  public long getRetainedBytes() {
    long bytes = (long) Integer.BYTES * groupRows.length;
    for (VectorBuilder builder : builders) {
      bytes += builder.getRetainedBytes();
    }
    return bytes;
  }

  @Override
  List<Type> getStateTypes() {
    return columnTypes;
  }

  @Override
  void resizeArrays(int newCapacity) {
    groupRows = Arrays.copyOf(groupRows, newCapacity);
  }

  private VectorBuilder[] createBuilders() {
    VectorBuilder[] created =
        columnTypes.stream().map(VectorBuilder::create).toArray(VectorBuilder[]::new);
    for (VectorBuilder builder : created) {
      builder.appendNull();
    }
    return created;
  }

  private Vector gatherColumn(int column, int startGroupId, int count) {
    outputs[column].reset();
    outputs[column].appendSelected(storedColumns[column], groupRows, startGroupId, count);
    return outputs[column].build();
  }

  private void storeSelectedRows(Vector[] input, int changedCount) {
    int storedCount = builders[0].getRowCount();
    for (int index = 0; index < changedCount; index++) {
      selectedRows[index] = ~groupRows[changedGroupIds[index]];
      groupRows[changedGroupIds[index]] = storedCount + index;
    }
    appendRows(input, selectedRows, changedCount);
    if (storedCount + changedCount > 2L * groupRows.length + 16) {
      compactRows();
    }
  }

  private void compactRows() {
    int[] liveRows = Arrays.stream(groupRows).filter(row -> row != NULL_ROW).toArray();
    int nextRow = NULL_ROW + 1;
    for (int groupId = 0; groupId < groupRows.length; groupId++) {
      if (groupRows[groupId] != NULL_ROW) {
        groupRows[groupId] = nextRow++;
      }
    }
    builders = createBuilders();
    appendRows(storedColumns, liveRows, liveRows.length);
  }

  private void appendRows(Vector[] source, int[] rows, int count) {
    for (int column = 0; column < builders.length; column++) {
      builders[column].appendSelected(source[column], rows, 0, count);
      storedColumns[column] = builders[column].build();
    }
  }
}
