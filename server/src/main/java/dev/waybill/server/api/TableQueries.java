package dev.waybill.server.api;

import dev.waybill.coordinator.query.TableInfo;

/** Builds the statements with which clients inspect a table. */
public final class TableQueries {
  private TableQueries() {}

  public static String createSelectAll(TableInfo table) {
    return "SELECT * FROM \"" + table.name().replace("\"", "\"\"") + '"';
  }
}
