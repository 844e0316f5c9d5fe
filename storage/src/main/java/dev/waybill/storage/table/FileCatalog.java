package dev.waybill.storage.table;

import java.util.List;
import java.util.Map;

/** The tables below data roots and at explicit URIs, with one cache for all queries. */
public final class FileCatalog {
  public FileCatalog(List<String> dataRoots) {}

  /**
   * Returns the catalog of one query, without I/O. It sees every file that was complete before this
   * call, and returns the same snapshot for a name each time.
   *
   * @param extraTables the URI of each additional table, which hides a table of the same name
   */
  public TableCatalog openQueryCatalog(Map<String, String> extraTables) {
    throw new UnsupportedOperationException("Not implemented yet");
  }
}
