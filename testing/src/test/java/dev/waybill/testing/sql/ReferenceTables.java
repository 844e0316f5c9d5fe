package dev.waybill.testing.sql;

import dev.waybill.benchmark.reference.DuckDb;
import java.nio.file.Path;
import java.util.List;

/** Makes the tables of a DuckDB database available to a cluster. */
final class ReferenceTables {
  private ReferenceTables() {}

  /** Writes each table to {@code dataDirectory/NAME.parquet}. */
  static void writeTables(DuckDb database, Path dataDirectory) {
    for (List<Object> row : database.queryRows("SHOW TABLES")) {
      database.writeParquet(
          "FROM " + row.getFirst(), dataDirectory.resolve(row.getFirst() + ".parquet"));
    }
  }
}
