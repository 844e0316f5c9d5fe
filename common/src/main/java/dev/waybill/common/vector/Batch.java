package dev.waybill.common.vector;

/** The first {@code rowCount} rows of {@code columns}. A batch may have no columns. */
public record Batch(int rowCount, Vector... columns) {
  /** The most rows that a {@link BatchSink} receives at once. */
  public static final int MAX_ROW_COUNT = 2048;

  public Vector getColumn(int columnIndex) {
    return columns[columnIndex];
  }

  /** Returns a view of the columns at {@code columnIndexes}. */
  public Batch selectColumns(int[] columnIndexes) {
    var selected = new Vector[columnIndexes.length];
    for (int index = 0; index < selected.length; index++) {
      selected[index] = columns[columnIndexes[index]];
    }
    return new Batch(rowCount, selected);
  }

  /**
   * Returns the length to allocate for a per-row array that must grow to {@code rowCount}. Sizing
   * such arrays on demand keeps the fixed cost of a task with few rows low.
   */
  public static int getScratchLength(int rowCount) {
    return rowCount >= MAX_ROW_COUNT / 4 ? Math.max(rowCount, MAX_ROW_COUNT) : 2 * rowCount;
  }
}
