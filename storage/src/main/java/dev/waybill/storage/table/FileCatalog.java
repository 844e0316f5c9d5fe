package dev.waybill.storage.table;

import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.error.WaybillException;
import dev.waybill.storage.store.ObjectStore;
import dev.waybill.storage.store.ObjectStores;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The tables below data roots and at explicit URIs, with one cache for all queries. */
public final class FileCatalog {
  private static final String FILE_SUFFIX = ".parquet";

  private record TableLocation(String name, String uri) {}

  private final List<ObjectStore> dataRoots;
  private final SnapshotCache cache = new SnapshotCache();

  public FileCatalog(List<String> dataRoots) {
    this.dataRoots = dataRoots.stream().map(ObjectStores::open).toList();
  }

  /**
   * Returns the catalog of one query, without I/O. It sees every file that was complete before this
   * call, and returns the same snapshot for a name each time.
   *
   * @param extraTables the URI of each additional table, which hides a table of the same name
   */
  public TableCatalog openQueryCatalog(Map<String, String> extraTables) {
    return new QueryCatalog(extraTables);
  }

  private static List<TableLocation> listTables(ObjectStore root) {
    List<TableLocation> tables = new ArrayList<>();
    for (String child : root.listChildren("")) {
      TableFiles.refuseLogBasedFormat(root, child);
      if (TableFiles.isHidden(child)) {
        continue;
      }
      if (child.endsWith("/")) {
        String name = child.substring(0, child.length() - 1);
        tables.add(new TableLocation(removeFileSuffix(name), root.resolveUri(name)));
      } else if (!removeFileSuffix(child).equals(child)) {
        tables.add(new TableLocation(removeFileSuffix(child), root.resolveUri(child)));
      }
    }
    return tables;
  }

  /** Applies to directories too, since Spark users often name them {@code NAME.parquet}. */
  private static String removeFileSuffix(String name) {
    return name.toLowerCase(Locale.ROOT).endsWith(FILE_SUFFIX)
        ? name.substring(0, name.length() - FILE_SUFFIX.length())
        : name;
  }

  private static Map<String, List<TableLocation>> groupByName(Stream<TableLocation> locations) {
    return locations
        .distinct()
        .collect(
            Collectors.groupingBy(
                TableLocation::name,
                () -> new TreeMap<>(String.CASE_INSENSITIVE_ORDER),
                Collectors.toList()));
  }

  private final class QueryCatalog implements TableCatalog {
    private final long querySequence = cache.nextSequence();
    private final Map<String, List<TableLocation>> extraTables;
    private final Map<TableLocation, TableSnapshot> snapshots = new HashMap<>();
    private @Nullable Map<String, List<TableLocation>> allTables;

    QueryCatalog(Map<String, String> extraUris) {
      extraTables =
          groupByName(
              extraUris.entrySet().stream()
                  .map(entry -> new TableLocation(entry.getKey(), entry.getValue())));
    }

    @Override
    public synchronized Optional<TableSnapshot> findTable(String name) {
      List<TableLocation> locations =
          (extraTables.containsKey(name) ? extraTables : getAllTables()).get(name);
      if (locations == null) {
        return Optional.empty();
      }
      if (locations.size() > 1) {
        throw new WaybillException(
            ErrorCode.SCHEMA_CONFLICT,
            "Table name '%s' is ambiguous: it names both %s and %s"
                .formatted(name, locations.get(0).uri(), locations.get(1).uri()));
      }
      return Optional.of(
          snapshots.computeIfAbsent(
              locations.getFirst(),
              location ->
                  cache.getSnapshot(
                      location.name(), ObjectStores.open(location.uri()), querySequence)));
    }

    @Override
    public synchronized List<String> listTableNames() {
      return List.copyOf(getAllTables().keySet());
    }

    private Map<String, List<TableLocation>> getAllTables() {
      if (allTables == null) {
        allTables = groupByName(dataRoots.stream().flatMap(root -> listTables(root).stream()));
        allTables.putAll(extraTables);
      }
      return allTables;
    }
  }
}
