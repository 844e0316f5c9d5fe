package dev.waybill.coordinator.planning;

import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.error.WaybillException;
import dev.waybill.common.type.TableDefinition;
import dev.waybill.common.type.Type;
import dev.waybill.common.type.TypeCodec;
import dev.waybill.coordinator.migration.Version3Records;
import dev.waybill.coordinator.record.CatalogEntry;
import dev.waybill.coordinator.record.SavedResult;
import dev.waybill.coordinator.state.Catalog;
import dev.waybill.coordinator.state.QueryRecords;
import dev.waybill.coordinator.state.SessionNames;
import dev.waybill.coordinator.write.TableDefinitions;
import dev.waybill.coordinator.write.TableLoader;
import dev.waybill.coordinator.write.TargetTable;
import dev.waybill.protocol.StoreKeys;
import dev.waybill.storage.iceberg.IcebergSnapshots;
import dev.waybill.storage.parquet.ParquetFile;
import dev.waybill.storage.scan.ParquetFiles;
import dev.waybill.storage.store.ObjectInfo;
import dev.waybill.storage.store.ObjectStore;
import dev.waybill.storage.table.DataFile;
import dev.waybill.storage.table.FileIndex;
import dev.waybill.storage.table.FileList;
import dev.waybill.storage.table.HiveTable;
import dev.waybill.storage.table.NumericTextColumn;
import dev.waybill.storage.table.RowStability;
import dev.waybill.storage.table.TableCatalog;
import dev.waybill.storage.table.TableSchema;
import dev.waybill.storage.table.TableSnapshot;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The tables of one query: its extra tables, then the created tables, then the data roots. */
final class QueryCatalog implements TableCatalog {
  private final TableCatalog sourceTables;
  private final Set<String> extraTableNames;
  private final Catalog catalog;
  private final ObjectStore store;
  private final TableLoader loader;
  private final FileIndex index;

  /** The current version of the table that the statement writes, which it then also reads. */
  private final Map<String, Optional<TargetTable>> targets = new ConcurrentHashMap<>();

  private final Map<String, TableSnapshot> createdTables = new ConcurrentHashMap<>();

  QueryCatalog(
      TableCatalog sourceTables,
      Map<String, String> extraTables,
      Catalog catalog,
      ObjectStore store,
      TableLoader loader,
      FileIndex index) {
    this.loader = loader;
    this.index = index;
    this.sourceTables = sourceTables;
    extraTableNames =
        extraTables.keySet().stream()
            .map(name -> name.toLowerCase(Locale.ROOT))
            .collect(Collectors.toSet());
    this.catalog = catalog;
    this.store = store;
  }

  @Override
  public Optional<TableSnapshot> findTable(String name) {
    if (targets.containsKey(name)) {
      return loadTarget(name)
          .map(table -> {
            TableSnapshot snapshot = createSnapshot(table, getEntry(name), table.getSnapshotId());
            return table.hasRowLineage() ? IcebergSnapshots.addRowLineage(snapshot) : snapshot;
          });
    }
    return findCreatedTable(name)
        .map(entry -> createdTables.computeIfAbsent(entry.getName(), _ -> loadCreatedTable(entry)))
        .or(() ->
            SessionNames.findUploadKey(name)
                .flatMap(store::findObject)
                .map(file -> loadUpload(name, file)))
        .or(() -> sourceTables.findTable(name));
  }

  private TableSnapshot loadUpload(String name, ObjectInfo object) {
    int nameIndex = object.key().lastIndexOf('/') + 1;
    try (ParquetFile file = ParquetFile.open(store, object)) {
      return TableSnapshot.of(
          name,
          store.resolveUri(object.key().substring(0, nameIndex - 1)),
          TableSchema.of(ParquetFiles.readFields(store.resolveUri(object.key()))),
          FileList.of(
              List.of(
                  new DataFile(
                      object.key().substring(nameIndex),
                      object.size(),
                      object.version(),
                      file.getFooter().getRowCount()))));
    }
  }

  @Override
  public Optional<HiveTable> findHiveTable(String name) {
    return sourceTables.findHiveTable(name);
  }

  @Override
  public Optional<TableDefinition> findWritableTable(String name) {
    return loadTarget(name).map(table -> describeTable(table, getEntry(name)));
  }

  private TableDefinition describeTable(TargetTable table, CatalogEntry entry) {
    TableDefinition definition = TableDefinitions.describeTable(table.metadata());
    return !Version3Records.hasPaddedColumns(entry)
        ? definition
        : definition.withPaddedColumns(
            NumericTextColumn.findColumns(createSnapshot(table, entry, table.getSnapshotId()))
                .stream()
                .map(NumericTextColumn::toPaddedColumn)
                .toList());
  }

  /** Loads the current version of a built-in or external table, once. */
  Optional<TargetTable> loadTarget(String name) {
    return extraTableNames.contains(name)
        ? Optional.empty()
        : targets.computeIfAbsent(name, _ -> loader.loadTable(name, catalog.entries().get(name)));
  }

  @Override
  public List<String> listSchemaNames() {
    return catalog.entries().keySet().stream()
        .filter(Catalog::isSchema)
        .map(name -> name.substring(0, name.lastIndexOf('.')))
        .toList();
  }

  TableLoader getLoader() {
    return loader;
  }

  Optional<CatalogEntry> findCreatedTable(String name) {
    return Optional.ofNullable(catalog.entries().get(name.toLowerCase(Locale.ROOT)))
        .filter(entry -> entry.hasTable() && !extraTableNames.contains(entry.getName()));
  }

  @Override
  public List<String> listExternalTableNames() {
    return sourceTables.listExternalTableNames();
  }

  @Override
  public List<String> listTableNames() {
    return Stream.concat(
            sourceTables.listTableNames().stream(),
            catalog.entries().values().stream()
                .filter(CatalogEntry::hasTable)
                .map(CatalogEntry::getName))
        .distinct()
        .sorted()
        .toList();
  }

  /** Returns whether the lower-case {@code name} resolves to a table that no statement created. */
  boolean isSourceTable(String name) {
    return extraTableNames.contains(name)
        || (!catalog.entries().containsKey(name)
            && sourceTables.listTableNames().stream().anyMatch(name::equalsIgnoreCase));
  }

  CatalogEntry getEntry(String name) {
    return catalog.entries().getOrDefault(name, CatalogEntry.newBuilder().setName(name).build());
  }

  private TableSnapshot loadCreatedTable(CatalogEntry entry) {
    if (!entry.hasState()) {
      return addEntryProperties(loadResultFiles(entry), entry);
    }
    TargetTable table =
        loader
            .loadTable(entry.getName(), entry)
            .orElseThrow(() ->
                new WaybillException(
                    ErrorCode.TABLE_NOT_FOUND,
                    "The table %s was dropped".formatted(entry.getName())));
    return createSnapshot(table, entry, entry.getState().getSnapshotId());
  }

  private TableSnapshot createSnapshot(TargetTable table, CatalogEntry entry, long snapshotId) {
    TableSnapshot snapshot = table.createSnapshot(entry.getName(), snapshotId, index);
    return loader.isExternal(entry.getName()) ? snapshot : addEntryProperties(snapshot, entry);
  }

  private static TableSnapshot addEntryProperties(TableSnapshot snapshot, CatalogEntry entry) {
    Map<String, Type> comparisonTypes = new HashMap<>();
    entry
        .getComparisonTypesMap()
        .forEach(
            (name, type) -> comparisonTypes.put(name, TypeCodec.decodeType(type.toByteArray())));
    return snapshot
        .withComparisonTypes(comparisonTypes)
        .withRowStability(
            entry.getIsUnordered() || Catalog.isModified(entry)
                ? RowStability.NONE
                : RowStability.ORDER);
  }

  /**
   * Reads a table that predates its Iceberg metadata. The listing only supplies the versions of its
   * files.
   */
  private TableSnapshot loadResultFiles(CatalogEntry entry) {
    String directory = StoreKeys.getResultDirectory(entry.getQueryId());
    Map<String, ObjectInfo> objects =
        store.listObjects(directory).stream()
            .collect(Collectors.toMap(ObjectInfo::key, Function.identity()));
    List<DataFile> files = new ArrayList<>();
    for (SavedResult.File file : entry.getTable().getFilesList()) {
      String key = directory + "/" + file.getName();
      ObjectInfo object = objects.get(key);
      if (object == null || object.size() != file.getSizeBytes()) {
        throw new WaybillException(
            ErrorCode.CORRUPT_FILE,
            "File %s of table %s is missing or does not have %d bytes"
                .formatted(store.resolveUri(key), entry.getName(), file.getSizeBytes()));
      }
      files.add(new DataFile(file.getName(), object.size(), object.version(), file.getRowCount()));
    }
    return TableSnapshot.of(
        entry.getName(),
        store.resolveUri(directory),
        TableSchema.of(QueryRecords.decodeFields(entry.getTable())),
        FileList.of(files));
  }
}
