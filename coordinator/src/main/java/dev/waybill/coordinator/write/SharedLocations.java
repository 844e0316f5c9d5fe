package dev.waybill.coordinator.write;

import dev.waybill.common.error.WaybillException;
import dev.waybill.storage.iceberg.CatalogTable;
import dev.waybill.storage.store.BackgroundThreads;
import dev.waybill.storage.store.CanonicalUris;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.Predicate;
import org.apache.iceberg.catalog.TableIdentifier;

/** Detects a table of a REST catalog whose location was set to that of another of its tables. */
final class SharedLocations {
  private static final int LOADER_THREAD_COUNT = 8;

  private SharedLocations() {}

  /** See {@link TableLoader#overlapsOtherTable}. */
  static boolean overlapsOtherTable(
      CatalogTable table, String rootUri, Predicate<String> isProtected) {
    String prefix = CanonicalUris.toPrefix(rootUri);
    if (isNamedAfterTable(prefix, table.identifier())) {
      return false;
    }
    List<CatalogTable> others =
        table.listOtherTables().stream()
            .filter(other ->
                isProtected.test(
                    (other.catalog().name() + "." + other.identifier()).toLowerCase(Locale.ROOT)))
            .toList();
    return BackgroundThreads.mapConcurrently(
            others, LOADER_THREAD_COUNT, SharedLocations::findPrefix)
        .stream()
        .flatMap(Optional::stream)
        .anyMatch(other -> other.startsWith(prefix) || prefix.startsWith(other));
  }

  private static boolean isNamedAfterTable(String prefix, TableIdentifier table) {
    String namespacePath = "/" + String.join("/", table.namespace().levels());
    return prefix.endsWith(namespacePath + "/" + table.name() + "/")
        || prefix.endsWith(namespacePath + ".db/" + table.name() + "/");
  }

  /**
   * Returns empty if the catalog denies access to {@code table}, or its location is unsupported.
   */
  private static Optional<String> findPrefix(CatalogTable table) {
    try {
      return table.loadMetadata().map(metadata -> CanonicalUris.toPrefix(metadata.location()));
    } catch (WaybillException e) {
      if (e.getCode().isRetryable()) {
        throw e;
      }
      return Optional.empty();
    }
  }
}
