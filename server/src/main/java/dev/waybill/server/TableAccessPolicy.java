package dev.waybill.server;

import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.error.WaybillException;
import dev.waybill.coordinator.AccessService;
import dev.waybill.coordinator.access.Rights;
import dev.waybill.storage.iceberg.IcebergCatalogs;
import dev.waybill.storage.store.Locations;
import dev.waybill.storage.table.ExternalCatalogs;
import java.util.List;
import java.util.Map;

/** Restricts the locations at which a client may add tables to those below {@code allowedRoots}. */
public record TableAccessPolicy(List<String> allowedRoots) {
  /** The root that allows every location that the server processes can read. */
  public static final String ANY_LOCATION = Locations.ANY_LOCATION;

  /**
   * A user also needs a grant on the location, which would otherwise bypass the rights on tables.
   */
  public void checkTables(Map<String, String> extraTables, AccessService access) {
    extraTables.forEach((name, uri) ->
        access.authorizeAction("ADD_TABLE", name, rights -> checkTable(name, uri, rights)));
  }

  public void checkTable(String name, String uri, Rights rights) {
    if (name.endsWith(ExternalCatalogs.CATALOG_SUFFIX)) {
      rights.checkAdministrator();
      checkCatalog(
          name.substring(0, name.length() - ExternalCatalogs.CATALOG_SUFFIX.length()), uri);
      return;
    }
    rights.checkLocation(uri);
    if (!Locations.containsAny(allowedRoots, uri)) {
      throw new WaybillException(
          ErrorCode.PERMISSION_DENIED,
          "Table %s at %s is outside the coordinator's --data and --table-root locations"
              .formatted(name, uri));
    }
  }

  /** A catalog can name any location. */
  private void checkCatalog(String name, String url) {
    if (!allowedRoots.contains(ANY_LOCATION)) {
      throw new WaybillException(
          ErrorCode.PERMISSION_DENIED,
          "A client can add the catalog %s only if the coordinator has --table-root '*'; give --catalog to the coordinator instead"
              .formatted(name));
    }
    IcebergCatalogs.validateAddedCatalog(name, url);
  }
}
