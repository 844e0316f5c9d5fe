package dev.waybill.storage.metastore;

import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * A catalog service with Hive's model of databases, tables and partitions, whose names are in lower
 * case. Thread-safe. Methods block, and throw a {@code WaybillException}.
 */
public interface Metastore {
  List<String> listDatabases();

  /** Returns no names if {@code database} does not exist. */
  List<String> listTables(String database);

  Optional<MetastoreTable> findTable(String database, String name);

  List<MetastoreTable.Partition> listPartitions(MetastoreTable table);

  /** Returns whether {@link #replaceParameters} is supported. */
  default boolean isWritable() {
    return false;
  }

  /**
   * Sends one request that replaces the parameters of {@code table} if it still has its version.
   * Returns false if it has another.
   */
  default boolean replaceParameters(MetastoreTable table, Map<String, String> parameters) {
    throw new UnsupportedOperationException("The metastore is read-only");
  }
}
