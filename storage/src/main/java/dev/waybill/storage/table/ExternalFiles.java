package dev.waybill.storage.table;

import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.error.WaybillException;
import dev.waybill.storage.store.ConfinedPaths;
import java.util.List;

/**
 * Keeps the writer of a table's directory from reading other tables with the cluster's credentials.
 */
public final class ExternalFiles {
  private ExternalFiles() {}

  /**
   * Throws PERMISSION_DENIED unless {@code path}, in the form of {@link DataFile#path}, is below
   * {@code tableUri}.
   */
  public static void verifyInsideTable(String tableUri, String path) {
    if (!isInsideTable(tableUri, path)) {
      throw new WaybillException(
          ErrorCode.PERMISSION_DENIED,
          "The metadata of %s refers to %s outside that directory, which requires the coordinator option --external-files and, for an added table, an administrator"
              .formatted(tableUri, DataFile.resolveUri(tableUri, path)));
    }
  }

  /**
   * Throws PERMISSION_DENIED unless a {@code path} of a table is below one of {@code locations}.
   */
  public static void verifyInsideLocations(String tableUri, String path, List<String> locations) {
    String uri = DataFile.resolveUri(tableUri, path);
    if (locations.stream().noneMatch(location -> isInsideTable(location, uri))) {
      throw new WaybillException(
          ErrorCode.PERMISSION_DENIED,
          "The metadata of %s refers to %s, which is outside that directory, in the store or in a source table. That requires a grant on the location, an administrator or the coordinator option --external-files"
              .formatted(tableUri, uri));
    }
  }

  /** Returns {@code path} with the confinement of {@code tableUri}, below which it must be. */
  public static String confinePath(String tableUri, String path) {
    String result = ConfinedPaths.isConfined(tableUri) ? ConfinedPaths.confineUri(path) : path;
    verifyInsideTable(tableUri, result);
    return result;
  }

  private static boolean isInsideTable(String tableUri, String path) {
    String prefix = DataFile.resolveUri(tableUri, path) + "/";
    return prefix.startsWith(tableUri + "/") && !prefix.contains("/../");
  }
}
