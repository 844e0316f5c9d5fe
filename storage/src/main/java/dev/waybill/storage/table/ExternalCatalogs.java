package dev.waybill.storage.table;

import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * The catalog services, whose tables have names of the form {@code catalog.namespace.table}.
 * Thread-safe.
 */
public interface ExternalCatalogs {
  /** A submission adds the catalog {@code c} as the extra table {@code c.*}, with its URL. */
  String CATALOG_SUFFIX = ".*";

  /** Returns these catalogs and those among the extra tables of a submission, without I/O. */
  ExternalCatalogs addCatalogs(Map<String, String> extraTables);

  /** Returns whether {@code name} belongs to one of these catalogs, without I/O. */
  boolean ownsName(String name);

  /** Returns the current snapshot of a table, or empty if it does not exist. It blocks. */
  Optional<TableSnapshot> resolveSnapshot(String name, FileIndex index);

  /** Returns the table of a metastore with this name, unless it is an Iceberg table. It blocks. */
  Optional<HiveTable> findHiveTable(String name);

  /** Returns the full names of all tables, with requests for each namespace. */
  List<String> listTableNames();
}
