package dev.waybill.storage.iceberg;

import java.util.List;
import java.util.Optional;
import org.apache.iceberg.HasTableOperations;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableOperations;
import org.apache.iceberg.catalog.Catalog;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.exceptions.NoSuchNamespaceException;
import org.apache.iceberg.exceptions.NoSuchTableException;
import org.apache.iceberg.rest.CatalogHandlers;
import org.apache.iceberg.rest.requests.UpdateTableRequest;
import org.apache.iceberg.rest.requests.UpdateTableRequestParser;

/** The name of a table in a REST catalog or a metastore. The table need not exist. */
public record CatalogTable(Catalog catalog, TableIdentifier identifier) {
  /** Returns the current metadata, or empty if the table does not exist. It blocks. */
  public Optional<TableMetadata> loadMetadata() {
    return IcebergErrors.runRead(
        "the table %s of the catalog %s".formatted(identifier, catalog.name()),
        () -> {
          try {
            return catalog.loadTable(identifier) instanceof HasTableOperations table
                ? Optional.of(table.operations().current())
                : Optional.empty();
          } catch (NoSuchTableException | NoSuchNamespaceException e) {
            return Optional.empty();
          }
        });
  }

  /** Like {@link #loadMetadata}, but its heap use does not depend on the table's history. */
  public Optional<TableMetadata> loadMetadataWithoutSnapshots() {
    return ScopedValue.where(CatalogHttpClient.OMITS_SNAPSHOTS, true).call(this::loadMetadata);
  }

  /** Returns the other visible tables of the catalog. It blocks. */
  public List<CatalogTable> listOtherTables() {
    return IcebergErrors.runRead(
        "the catalog " + catalog.name(),
        () ->
            CatalogClient.listCandidates(() -> CatalogClient.listAllTables(catalog)).stream()
                .filter(other -> !other.equals(identifier))
                .map(other -> new CatalogTable(catalog, other))
                .toList());
  }

  /**
   * Sends {@code request} once, through the {@code operations} of a loaded table. The library alone
   * asserts no reference for an expiry, and validates timestamps against this host's clock.
   */
  public void sendUpdate(TableOperations operations, UpdateTableRequest request) {
    if (catalog instanceof MetastoreCatalog) {
      // This validates the requirements on the version that it replaces, as a server does.
      var _ = CatalogHandlers.updateTable(catalog, identifier, request);
      return;
    }
    ScopedValue.where(CatalogHttpClient.REQUEST_BODY, UpdateTableRequestParser.toJson(request))
        .run(() -> operations.commit(operations.current(), operations.current()));
  }
}
