package dev.waybill.common.vector;

/** The first {@code rowCount} rows of {@code columns}. A batch may have no columns. */
public record Batch(int rowCount, Vector... columns) {
  /** The most rows that a {@link BatchSink} receives at once. */
  public static final int MAX_ROW_COUNT = 2048;

  public Vector getColumn(int columnIndex) {
    return columns[columnIndex];
  }
}
