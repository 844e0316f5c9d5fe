package dev.waybill.storage.table;

import dev.waybill.common.vector.Batch;
import java.util.List;
import java.util.Optional;

/**
 * Estimates that are a function of a table's files. The first call for a column reads a sample and
 * later calls are cached. Thread-safe.
 */
@FunctionalInterface
public interface TableStatistics {
  ColumnStatistics getColumnStatistics(String columnName);

  /**
   * Returns at most {@link Batch#MAX_ROW_COUNT} rows from all over the table, the same ones on
   * every call, on which a predicate can be evaluated to estimate its selectivity. Empty if
   * unavailable.
   */
  default Optional<Batch> getSampleRows(List<String> columnNames) {
    return Optional.empty();
  }
}
