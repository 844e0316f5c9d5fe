package dev.waybill.storage.table;

import java.util.List;
import java.util.Optional;

/** Resolves table names, which have the form {@code name} or {@code schema.name}. Thread-safe. */
public interface TableCatalog {
  /**
   * Returns the table with this name, ignoring letter case, or empty if there is none. It may list
   * files and read footers, and throws a {@code WaybillException} if the table is unreadable.
   */
  Optional<TableSnapshot> findTable(String name);

  /** Returns the names of all tables, sorted, without reading them. */
  List<String> listTableNames();
}
