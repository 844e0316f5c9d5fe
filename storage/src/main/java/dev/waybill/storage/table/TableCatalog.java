package dev.waybill.storage.table;

import dev.waybill.common.type.TableDefinition;
import java.util.List;
import java.util.Optional;

/** Resolves table names, which have the form {@code [[catalog.]schema.]name}. Thread-safe. */
public interface TableCatalog {
  /**
   * Returns the table with this name, ignoring letter case, or empty if there is none. It may list
   * files and read footers, and throws a {@code WaybillException} if the table is unreadable.
   */
  Optional<TableSnapshot> findTable(String name);

  /**
   * Returns the table of a metastore with this name, unless it is an Iceberg table. It may block.
   */
  default Optional<HiveTable> findHiveTable(String name) {
    return Optional.empty();
  }

  /** Returns the sorted names of the tables outside external catalogs, without reading them. */
  List<String> listTableNames();

  /** Returns the names of the tables in {@link ExternalCatalogs}, which takes many requests. */
  default List<String> listExternalTableNames() {
    return List.of();
  }

  /**
   * Returns the current definition of a table that statements can modify, or empty if there is none
   * with the lower-case {@code name}. {@link #findTable} then returns the same version.
   */
  default Optional<TableDefinition> findWritableTable(String name) {
    return Optional.empty();
  }

  /** Returns the catalog name of the temporary table or view that {@code name} refers to. */
  default Optional<String> findTemporaryName(String name) {
    return Optional.empty();
  }

  /** Returns whether {@code catalogName} is that of a temporary table or view. */
  default boolean isTemporary(String catalogName) {
    return false;
  }

  /** Returns what the random values of the statement derive from. It is equal for each planning. */
  default String getRandomSeed() {
    return "";
  }

  /** Throws unless the statement may run the Python code that {@code definitionKey} names. */
  default void authorizePythonFunction(String definitionKey) {}

  /** Returns the schemas that CREATE SCHEMA has declared. */
  default List<String> listSchemaNames() {
    return List.of();
  }
}
