package dev.waybill.function.aggregate;

import dev.waybill.common.type.Type;
import dev.waybill.common.vector.Batch;
import dev.waybill.common.vector.BytesVectorBuilder;
import dev.waybill.common.vector.NullVectors;
import dev.waybill.common.vector.RowWidths;
import dev.waybill.common.vector.Selections;
import dev.waybill.common.vector.StringVector;
import dev.waybill.common.vector.Vector;
import dev.waybill.common.vector.VectorBuilder;
import dev.waybill.function.order.RowOrder;
import dev.waybill.function.order.ValueOrder;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the first row of each group in a total order, and returns its first column. Rows are
 * appended to shared columns, which are compacted when most of their rows have been replaced. Each
 * group's key prefix rejects most rows without reading the stored row.
 */
final class RowSelectionAccumulator extends ArrayAccumulator {
  /** The stored row, NULL in every column, that empty groups refer to. */
  private static final int NULL_ROW = 0;

  /** A larger string column is compacted when it is full, instead of doubled. */
  private static final int MAX_DOUBLED_BYTES = 1 << 20;

  private final RowOrder order;
  private final int[] nonNullIndexes;
  private final NullCombiner nullCombiner = new NullCombiner();
  private final LongScratch prefixScratch = new LongScratch();
  private final VectorBuilder[] outputs;
  private final Vector[] storedColumns;
  private VectorBuilder[] builders;
  private long[] groupPrefixes = new long[0];
  private int[] changedGroupIds = new int[0];
  private int[] selectedRows = new int[0];

  /** The stored row of each group or, during a call, the complement of an input row index. */
  private int[] groupRows = new int[0];

  /** Creates an accumulator that ignores the rows with a NULL at any of {@code nonNullIndexes}. */
  RowSelectionAccumulator(RowOrder order, int[] nonNullIndexes) {
    this.order = order;
    this.nonNullIndexes = nonNullIndexes;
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
    var input = new Batch(rowCount, states);
    Batch stored = getStoredRows();
    boolean[] nulls =
        nullCombiner.combineNulls(input.selectColumns(nonNullIndexes).columns(), rowCount);
    if (nulls != null && NullVectors.areAllNull(nulls, rowCount)) {
      return;
    }
    long[] prefixes = prefixScratch.getArray(rowCount);
    order.computePrefixes(input, prefixes);
    int candidateCount = selectCandidates(groupIds, prefixes, nulls, rowCount);
    int changedCount = 0;
    for (int index = 0; index < candidateCount; index++) {
      int row = selectedRows[index];
      int groupId = groupIds[row];
      int current = groupRows[groupId];
      if (current == NULL_ROW
          || replacesRow(groupId, prefixes[row], input, row, current < 0 ? input : stored)) {
        groupRows[groupId] = ~row;
        if (current >= 0) {
          changedGroupIds[changedCount++] = groupId;
        }
      }
    }
    storeSelectedRows(states, changedCount);
  }

  @Override
  public void mergeGroups(int[] targetIds, int[] sourceIds, int count) {
    Batch stored = getStoredRows();
    for (int index = 0; index < count; index++) {
      int sourceId = sourceIds[index];
      int targetId = targetIds[index];
      if (groupRows[sourceId] != NULL_ROW
          && replacesRow(targetId, groupPrefixes[sourceId], stored, groupRows[sourceId], stored)) {
        groupRows[targetId] = groupRows[sourceId];
        groupPrefixes[targetId] = groupPrefixes[sourceId];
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
  public int limitOutputCount(int startGroupId, int count) {
    return RowWidths.limitRowCount(getStoredRows(), groupRows, startGroupId, count);
  }

  @Override
  public void clearGroups(int startGroupId, int endGroupId) {
    Arrays.fill(groupRows, startGroupId, endGroupId, NULL_ROW);
    Arrays.fill(groupPrefixes, startGroupId, endGroupId, Long.MAX_VALUE);
    if (startGroupId == 0 && endGroupId >= getGroupCount()) {
      resetRows();
    } else if (startGroupId == 0 && 4L * endGroupId >= groupRows.length) {
      // The cleared groups can account for a large part of the values.

      compactRows();
    }
  }

  @Override
  public long getRetainedBytes() {
    long bytes = (long) (Integer.BYTES + Long.BYTES) * groupRows.length;
    for (VectorBuilder builder : builders) {
      // Replacements require a second array even if the groups do not grow.
      bytes += (isLargeStringColumn(builder) ? 2 : 1) * builder.getRetainedBytes();
    }
    return bytes;
  }

  @Override
  List<Type> getStateTypes() {
    return order.getTypes();
  }

  @Override
  void resizeArrays(int newCapacity) {
    groupRows = Arrays.copyOf(groupRows, newCapacity);
    groupPrefixes = Arrays.copyOf(groupPrefixes, newCapacity);
  }

  private Batch getStoredRows() {
    return new Batch(builders[0].getRowCount(), storedColumns);
  }

  /** Selects the rows that have the smallest prefix of their group, without branches. */
  private int selectCandidates(
      int[] groupIds, long[] prefixes, boolean @Nullable [] nulls, int rowCount) {
    if (nulls != null) {
      Selections.replaceNulls(prefixes, nulls, rowCount, Long.MAX_VALUE, prefixes);
    }
    lowerPrefixes(groupIds, prefixes, rowCount);
    for (int row = 0; row < rowCount; row++) {
      selectedRows[row] = ValueOrder.countIfEqual(groupPrefixes[groupIds[row]], prefixes[row]);
    }
    int candidateCount = Selections.selectFlaggedRows(selectedRows, rowCount);
    return nulls == null
        ? candidateCount
        : Selections.removeNullRows(nulls, selectedRows, candidateCount);
  }

  /** Lowers the prefix of each group to that of its rows, which invalidates its stored row. */
  private void lowerPrefixes(int[] groupIds, long[] prefixes, int rowCount) {
    for (int row = 0; row < rowCount; row++) {
      int groupId = groupIds[row];
      long current = groupPrefixes[groupId];
      int lowerMask = -ValueOrder.countIfLess(prefixes[row], current);
      groupPrefixes[groupId] = current ^ ((current ^ prefixes[row]) & lowerMask);
      groupRows[groupId] &= ~lowerMask;
    }
  }

  /** Returns whether a candidate precedes the row of a group, which is in {@code currentRows}. */
  private boolean replacesRow(
      int groupId, long prefix, Batch candidates, int candidateRow, Batch currentRows) {
    if (prefix != groupPrefixes[groupId]) {
      return prefix < groupPrefixes[groupId];
    }
    int current = groupRows[groupId];
    return current == NULL_ROW
        || order.compareRows(
                candidates, candidateRow, currentRows, current < 0 ? ~current : current)
            < 0;
  }

  private VectorBuilder[] createBuilders() {
    VectorBuilder[] created =
        order.getTypes().stream().map(VectorBuilder::create).toArray(VectorBuilder[]::new);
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
    for (int index = 0; index < changedCount; index++) {
      selectedRows[index] = ~groupRows[changedGroupIds[index]];
    }
    if (hasFullStringColumn(input, changedCount)) {
      compactRows(input, changedCount);
    }
    int storedCount = builders[0].getRowCount();
    for (int index = 0; index < changedCount; index++) {
      groupRows[changedGroupIds[index]] = storedCount + index;
    }
    appendRows(input, selectedRows, changedCount);
    if (storedCount + changedCount > 2L * groupRows.length + 16) {
      compactRows();
    }
  }

  /** A compaction visits every group, so it is worthwhile only for more bytes than groups. */
  private boolean isLargeStringColumn(VectorBuilder builder) {
    return builder instanceof BytesVectorBuilder strings
        && strings.getStringBytes() > Math.max(MAX_DOUBLED_BYTES, groupRows.length);
  }

  private boolean hasFullStringColumn(Vector[] input, int addedCount) {
    for (int column = 0; column < builders.length; column++) {
      if (isLargeStringColumn(builders[column])
          && !((BytesVectorBuilder) builders[column])
              .hasCapacity(sumLengths(input[column], selectedRows, addedCount))) {
        return true;
      }
    }
    return false;
  }

  private static long sumLengths(Vector strings, int[] rows, int count) {
    return Arrays.stream(rows, 0, count).mapToLong(((StringVector) strings)::getLength).sum();
  }

  private void compactRows() {
    compactRows(storedColumns, 0);
  }

  /** Leaves capacity for the first {@code addedCount} selected rows of {@code input}. */
  private void compactRows(Vector[] input, int addedCount) {
    int[] liveRows = new int[getGroupCount()];
    int liveCount = 0;
    for (int groupId = 0; groupId < liveRows.length; groupId++) {
      if (groupRows[groupId] > NULL_ROW) {
        liveRows[liveCount++] = groupRows[groupId];
        groupRows[groupId] = liveCount;
      }
    }
    builders = createBuilders();
    for (int column = 0; column < builders.length; column++) {
      if (builders[column] instanceof BytesVectorBuilder strings) {
        long byteCount =
            sumLengths(storedColumns[column], liveRows, liveCount)
                + sumLengths(input[column], selectedRows, addedCount);
        strings.reserveStringBytes(byteCount + byteCount / 2);
      }
    }
    appendRows(storedColumns, liveRows, liveCount);
  }

  /** Removes all stored rows and keeps the arrays. */
  private void resetRows() {
    for (int column = 0; column < builders.length; column++) {
      builders[column].reset();
      builders[column].appendNull();
      storedColumns[column] = builders[column].build();
    }
  }

  private void appendRows(Vector[] source, int[] rows, int count) {
    for (int column = 0; column < builders.length; column++) {
      builders[column].appendSelected(source[column], rows, 0, count);
      storedColumns[column] = builders[column].build();
    }
  }
}
