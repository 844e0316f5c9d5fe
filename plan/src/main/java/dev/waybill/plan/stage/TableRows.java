package dev.waybill.plan.stage;

import java.util.List;
import java.util.stream.Stream;

/**
 * The layout of the rows that a table writer receives: the stored columns, then any computed
 * partition keys, then, if {@code hasDeletes}, a file path and a row position. A row with a path
 * deletes that position. A row with only a position replaces a deleted row.
 *
 * @param keyIndexes the column that holds each partition field
 * @param hasConstantKeys whether all rows belong to one partition
 * @param isSorted whether the rows arrive in the order of their keys, which the files keep
 */
public record TableRows(
    List<Integer> keyIndexes, boolean hasConstantKeys, boolean isSorted, boolean hasDeletes) {
  /** Returns the indexes of the columns whose equal values should meet in one task. */
  public List<Integer> getClusteringIndexes(int columnCount) {
    return Stream.concat(
            hasConstantKeys ? Stream.empty() : keyIndexes.stream(),
            hasDeletes ? Stream.of(columnCount - 2) : Stream.empty())
        .distinct()
        .toList();
  }
}
