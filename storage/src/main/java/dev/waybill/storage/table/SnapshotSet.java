package dev.waybill.storage.table;

import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.error.WaybillException;
import dev.waybill.storage.store.BackgroundReads;
import dev.waybill.storage.store.ObjectStores;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One snapshot of each source table, for all statements of one submission.
 *
 * <p>A table is resolved at its first use, on the catalog's threads, and includes every file that
 * was complete when the set was opened. Call {@link #resolveTables} before planning, so that {@link
 * #findTable} does not block a planner thread. A permanent failure is retained like a snapshot; a
 * retryable one is not. Thread-safe.
 */
public final class SnapshotSet implements TableCatalog {
  private static final Logger LOGGER = LoggerFactory.getLogger(SnapshotSet.class);

  private final FileCatalog catalog;
  private final Optional<ExternalCatalogs> externalCatalogs;
  private final Map<String, List<TableLocation>> extraLocations;
  private final boolean confinesExtraTables;
  private final Map<String, CompletableFuture<Optional<TableSnapshot>>> snapshots =
      new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
  private final Map<String, Optional<HiveTable>> hiveTables = new ConcurrentHashMap<>();
  private @Nullable CompletableFuture<Map<String, List<TableLocation>>> allLocations;

  SnapshotSet(
      FileCatalog catalog,
      Map<String, String> extraUris,
      boolean confinesExtraTables,
      Optional<ExternalCatalogs> externalCatalogs) {
    this.confinesExtraTables = confinesExtraTables;
    this.externalCatalogs = externalCatalogs;
    this.catalog = catalog;
    extraLocations =
        groupByName(
            extraUris.entrySet().stream()
                .filter(entry -> !entry.getKey().endsWith(ExternalCatalogs.CATALOG_SUFFIX))
                .map(entry -> new TableLocation(entry.getKey(), entry.getValue()))
                .toList());
  }

  /**
   * Starts to resolve {@code names} without blocking, and ignores those that name no table. The
   * result never fails: {@link #findTable} reports a table's error.
   */
  public CompletableFuture<?> resolveTables(Collection<String> names) {
    return CompletableFuture.allOf(
            names.stream().map(this::resolveTable).toArray(CompletableFuture<?>[]::new))
        .handle((_, _) -> true);
  }

  @Override
  public Optional<TableSnapshot> findTable(String name) {
    return BackgroundReads.awaitResult(resolveTable(name));
  }

  @Override
  public Optional<HiveTable> findHiveTable(String name) {
    return externalCatalogs
        .filter(catalogs -> catalogs.ownsName(name) && !extraLocations.containsKey(name))
        .flatMap(catalogs ->
            hiveTables.computeIfAbsent(name.toLowerCase(Locale.ROOT), catalogs::findHiveTable));
  }

  @Override
  public List<String> listExternalTableNames() {
    return externalCatalogs.map(ExternalCatalogs::listTableNames).orElse(List.of());
  }

  @Override
  public List<String> listTableNames() {
    return List.copyOf(BackgroundReads.awaitResult(listLocations()).keySet());
  }

  /**
   * Discards {@code staleSnapshot}, so that the next use resolves its table again. Returns false if
   * it was already discarded, so statements that fail on the same snapshot cause one refresh.
   */
  public synchronized boolean refreshTable(TableSnapshot staleSnapshot) {
    CompletableFuture<Optional<TableSnapshot>> current = snapshots.get(staleSnapshot.name());
    return current != null
        && current.state() == Future.State.SUCCESS
        && current
            .resultNow()
            .map(TableSnapshot::getContentId)
            .equals(Optional.of(staleSnapshot.getContentId()))
        && snapshots.remove(staleSnapshot.name(), current);
  }

  /**
   * Continues on the snapshot that an earlier leader stored with {@link
   * TableSnapshotCodec#encodeSnapshot}, without blocking. If it cannot be restored, the table is
   * resolved again.
   */
  public synchronized void restoreTable(String name, byte[] reference) {
    snapshots.put(
        name,
        BackgroundReads.startRead(() -> Optional.of(catalog.restoreSnapshot(reference)))
            .exceptionallyCompose(failure -> {
              LOGGER.warn("Table {} continues on a new snapshot: {}", name, failure.getMessage());
              return startResolution(name);
            }));
  }

  private synchronized CompletableFuture<Optional<TableSnapshot>> resolveTable(String name) {
    return snapshots.compute(
        name,
        (_, current) ->
            current == null || hasRetryableFailure(current) ? startResolution(name) : current);
  }

  private CompletableFuture<Optional<TableSnapshot>> startResolution(String name) {
    if (!extraLocations.containsKey(name)
        && externalCatalogs.isPresent()
        && externalCatalogs.get().ownsName(name)) {
      return BackgroundReads.startRead(() ->
          externalCatalogs
              .get()
              .resolveSnapshot(name.toLowerCase(Locale.ROOT), catalog.getIndex()));
    }
    return (extraLocations.containsKey(name)
            ? CompletableFuture.completedFuture(extraLocations)
            : listLocations())
        .thenCompose(locationsByName -> {
          List<TableLocation> locations = locationsByName.get(name);
          if (locations == null) {
            return CompletableFuture.completedFuture(Optional.empty());
          }
          if (locations.size() > 1) {
            throw new WaybillException(
                ErrorCode.SCHEMA_CONFLICT,
                "Table name '%s' is ambiguous: it names both %s and %s"
                    .formatted(name, locations.get(0).uri(), locations.get(1).uri()));
          }
          return catalog
              .resolveSnapshot(
                  locations.getFirst(), confinesExtraTables && extraLocations.containsKey(name))
              .thenApply(Optional::of);
        });
  }

  private synchronized CompletableFuture<Map<String, List<TableLocation>>> listLocations() {
    if (allLocations == null || hasRetryableFailure(allLocations)) {
      allLocations =
          BackgroundReads.startRead(() -> {
            Map<String, List<TableLocation>> locations = groupByName(catalog.listTables());
            locations.replaceAll((_, sameName) -> removeHiddenTables(sameName));
            locations.putAll(extraLocations);
            return locations;
          });
    }
    return allLocations;
  }

  /** Any other table hides a text table of the same name, which is often its source or export. */
  private static List<TableLocation> removeHiddenTables(List<TableLocation> locations) {
    List<TableLocation> visible =
        locations.stream()
            .filter(location ->
                locations.size() == 1
                    || !TableFormats.hasRowFormat(ObjectStores.open(location.uri())))
            .toList();
    return visible.isEmpty() ? locations : visible;
  }

  private static boolean hasRetryableFailure(CompletableFuture<?> future) {
    return future.state() == Future.State.FAILED
        && WaybillException.from(future.exceptionNow()).getCode().isRetryable();
  }

  private static Map<String, List<TableLocation>> groupByName(List<TableLocation> locations) {
    return locations.stream()
        .distinct()
        .collect(
            Collectors.groupingBy(
                TableLocation::name,
                () -> new TreeMap<>(String.CASE_INSENSITIVE_ORDER),
                Collectors.toList()));
  }
}
