package dev.waybill.storage.iceberg;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.error.WaybillException;
import dev.waybill.storage.metastore.Metastore;
import dev.waybill.storage.metastore.Metastores;
import dev.waybill.storage.table.ExternalCatalogs;
import dev.waybill.storage.table.FileIndex;
import dev.waybill.storage.table.HiveTable;
import dev.waybill.storage.table.TableSnapshot;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;

/** The Iceberg REST catalogs and the metastores of a cluster or a submission. Thread-safe. */
public final class IcebergCatalogs implements ExternalCatalogs {
  private static final int MAX_ADDED_CATALOG_COUNT = 64;

  /** The log stores a submission, and other properties hold secrets or name classes. */
  private static final Set<String> SUBMITTED_PROPERTIES = Set.of("uri", "warehouse", "prefix");

  private record CatalogKey(String name, String url) {}

  private final Map<String, CatalogClient> clients = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);

  /** The clients of the catalogs that submissions added, which have no secrets. */
  private final Cache<CatalogKey, CatalogClient> addedClients;

  public IcebergCatalogs(Map<String, String> urlsByName) {
    this(urlsByName, System.getenv());
  }

  public IcebergCatalogs(Map<String, String> urlsByName, Map<String, String> environment) {
    urlsByName.forEach((name, url) -> clients.put(name, new CatalogClient(name, url, environment)));
    addedClients = Caffeine.newBuilder().maximumSize(MAX_ADDED_CATALOG_COUNT).build();
  }

  private IcebergCatalogs(IcebergCatalogs parent) {
    clients.putAll(parent.clients);
    addedClients = parent.addedClients;
  }

  /** Throws INVALID_ARGUMENT unless a submission can add this catalog. */
  public static void validateAddedCatalog(String name, String url) {
    if (Metastores.isGlueUri(url)) {
      throw new WaybillException(
          ErrorCode.INVALID_ARGUMENT,
          "The catalog %s would use the coordinator's AWS credentials, so --catalog must be given when the cluster starts"
              .formatted(name));
    } else if (!SUBMITTED_PROPERTIES.containsAll(CatalogClient.parseUrl(name, url).keySet())) {
      throw new WaybillException(
          ErrorCode.INVALID_ARGUMENT,
          "The URL of the catalog %s can have only the parameters warehouse and prefix, unless --catalog is given when the cluster starts"
              .formatted(name));
    }
  }

  /** Throws INVALID_ARGUMENT unless a cluster can have these catalogs. */
  public static void validateCatalogs(Map<String, String> urlsByName) {
    urlsByName.forEach(CatalogClient::parseUrl);
  }

  /** An added catalog has the secrets of a configured one only if it has the same name and URL. */
  @Override
  public IcebergCatalogs addCatalogs(Map<String, String> extraTables) {
    var result = new IcebergCatalogs(this);
    extraTables.forEach((key, url) -> {
      if (key.endsWith(CATALOG_SUFFIX)) {
        String name = key.substring(0, key.length() - CATALOG_SUFFIX.length());
        result.clients.compute(
            name,
            (_, configured) ->
                configured != null && configured.getUrl().equals(url)
                    ? configured
                    : addedClients.get(
                        new CatalogKey(name, url), _ -> new CatalogClient(name, url, Map.of())));
      }
    });
    return result;
  }

  @Override
  public boolean ownsName(String name) {
    List<String> parts = splitName(name);
    return parts.size() >= 3 && !parts.contains("") && clients.containsKey(parts.getFirst());
  }

  /**
   * Returns the catalog and identifier of {@code name}, or empty unless {@link #ownsName}. It
   * blocks.
   */
  public Optional<CatalogTable> findTable(String name) {
    List<String> parts = splitName(name);
    return Optional.ofNullable(clients.get(parts.getFirst()))
        .filter(_ -> ownsName(name))
        .map(client -> client.locateTable(parts.subList(1, parts.size())));
  }

  @Override
  public Optional<TableSnapshot> resolveSnapshot(String name, FileIndex index) {
    return findTable(name)
        .flatMap(CatalogTable::loadMetadata)
        .map(metadata -> IcebergSnapshots.createSnapshot(name, metadata, index));
  }

  /** Returns the metastore of the table {@code name}, if it is in one, without I/O. */
  public Optional<Metastore> findMetastore(String name) {
    return Optional.ofNullable(clients.get(splitName(name).getFirst()))
        .filter(_ -> ownsName(name))
        .flatMap(CatalogClient::findMetastore);
  }

  @Override
  public Optional<HiveTable> findHiveTable(String name) {
    List<String> parts = splitName(name);
    return findMetastore(name)
        .filter(_ -> parts.size() == 3)
        .flatMap(metastore ->
            metastore
                .findTable(parts.get(1), parts.get(2))
                .filter(entry -> entry.findIcebergMetadata().isEmpty())
                .map(entry -> new HiveTable(entry, metastore)));
  }

  @Override
  public List<String> listTableNames() {
    return clients.values().stream()
        .flatMap(client -> client.listTableNames().stream())
        .sorted()
        .toList();
  }

  private static List<String> splitName(String name) {
    return List.of(name.split("\\.", -1));
  }
}
