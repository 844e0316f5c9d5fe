package dev.waybill.function.order;

import dev.waybill.common.type.Type;
import dev.waybill.common.vector.Batch;
import dev.waybill.plan.expression.Column;
import dev.waybill.plan.node.SortKey;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** A lexicographic order of the rows of batches that have {@code columns}. */
public record RowOrder(List<Column> columns, List<OrderKey> keys) {
  public static RowOrder of(List<Column> columns, List<SortKey> sortKeys) {
    return new RowOrder(columns, List.of()).appendKeys(sortKeys);
  }

  /** Returns the ascending order, with NULL last, of {@code keyColumns}. */
  public static RowOrder ofAscending(List<Column> columns, List<Column> keyColumns) {
    return new RowOrder(columns, List.of()).appendAscending(keyColumns);
  }

  public RowOrder appendKeys(List<SortKey> sortKeys) {
    List<OrderKey> extended = new ArrayList<>(keys);
    for (SortKey key : sortKeys) {
      Column column = key.column();
      addIfEffective(
          extended,
          new OrderKey(
              columns.indexOf(column),
              ValueOrder.of(column.type()),
              key.isDescending(),
              key.isNullsFirst()));
    }
    return new RowOrder(columns, extended);
  }

  public RowOrder appendAscending(List<Column> keyColumns) {
    return appendKeys(
        keyColumns.stream().map(column -> new SortKey(column, false, false)).toList());
  }

  /** Breaks the ties between equal values with different encodings, such as -0.0 and 0.0. */
  public RowOrder appendRawBits() {
    List<OrderKey> extended = new ArrayList<>(keys);
    for (OrderKey key : keys) {
      addIfEffective(
          extended, new OrderKey(key.columnIndex(), key.valueOrder().getRawOrder(), false, false));
    }
    return new RowOrder(columns, extended);
  }

  /** Returns the order of rows that are equal in the first {@code keyCount} keys. */
  public RowOrder skipKeys(int keyCount) {
    return new RowOrder(columns, new ArrayList<>(keys.subList(keyCount, keys.size())));
  }

  /** Returns the number of leading keys in which two rows are equal. */
  public int countEqualKeys(Batch left, int leftRow, Batch right, int rightRow) {
    int count = 0;
    while (count < keys.size()
        && keys.get(count).compareRows(left, leftRow, right, rightRow) == 0) {
      count++;
    }
    return count;
  }

  public int compareRows(Batch left, int leftRow, Batch right, int rightRow) {
    for (int index = 0; index < keys.size(); index++) {
      int comparison = keys.get(index).compareRows(left, leftRow, right, rightRow);
      if (comparison != 0) {
        return comparison;
      }
    }
    return 0;
  }

  /**
   * Writes one long per row such that a smaller prefix implies an earlier row. Rows with equal
   * prefixes require {@link #compareRows}.
   */
  public void computePrefixes(Batch batch, long[] prefixes) {
    if (keys.isEmpty()) {
      Arrays.fill(prefixes, 0, batch.rowCount(), 0);
    } else {
      OrderKey key = keys.getFirst();
      NormalizedKeys.computePrefixes(
          key, batch.getColumn(key.columnIndex()), batch.rowCount(), prefixes);
    }
  }

  public List<Type> getTypes() {
    return Column.getTypes(columns);
  }

  /** Adds {@code key} unless an earlier key already distinguishes the same values. */
  private static void addIfEffective(List<OrderKey> keys, OrderKey key) {
    if (keys.stream()
        .noneMatch(earlier ->
            earlier.columnIndex() == key.columnIndex()
                && earlier.valueOrder() == key.valueOrder())) {
      keys.add(key);
    }
  }
}
