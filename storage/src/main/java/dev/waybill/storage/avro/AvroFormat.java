package dev.waybill.storage.avro;

import com.github.benmanes.caffeine.cache.Cache;
import com.google.common.collect.Maps;
import com.google.gson.Gson;
import dev.waybill.common.io.FileSplit;
import dev.waybill.common.io.TableHandle;
import dev.waybill.common.type.Field;
import dev.waybill.storage.lake.MetadataCaches;
import dev.waybill.storage.listing.TableFiles;
import dev.waybill.storage.scan.ColumnRange;
import dev.waybill.storage.scan.HivePartitions;
import dev.waybill.storage.scan.RowBlockReader;
import dev.waybill.storage.scan.ScanOptions;
import dev.waybill.storage.scan.TableReader;
import dev.waybill.storage.store.ObjectInfo;
import dev.waybill.storage.store.ObjectStore;
import dev.waybill.storage.table.DataFile;
import dev.waybill.storage.table.FileIndex;
import dev.waybill.storage.table.FileList;
import dev.waybill.storage.table.FileMetadata;
import dev.waybill.storage.table.FileSegment;
import dev.waybill.storage.table.PathTable;
import dev.waybill.storage.table.RowFormat;
import dev.waybill.storage.table.SchemaMerger;
import dev.waybill.storage.table.TableSnapshot;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Gatherers;
import org.apache.avro.AvroRuntimeException;
import org.apache.avro.NameValidator;
import org.apache.avro.Schema;

/**
 * An Avro file, or a directory of them with optional {@code key=value} partitions. Columns are
 * combined by name.
 */
public final class AvroFormat implements RowFormat {
  public static final String NAME = "avro";
  private static final String SUFFIX = ".avro";
  private static final int MAX_REQUEST_COUNT = 32;
  private static final long MIN_DELEGATED_BYTES = 256 << 10;
  private static final int BYTES_PER_BLOCK = 40;
  private static final Gson GSON = new Gson();
  private static final Cache<AvroFile, AvroFile.Description> DESCRIPTIONS =
      MetadataCaches.createCache(
          Runtime.getRuntime().maxMemory() / 16,
          (_, description) ->
              description.schema().length()
                  + (long) BYTES_PER_BLOCK * description.layout().blockOffsets().size());

  @Override
  public String getName() {
    return NAME;
  }

  @Override
  public Optional<String> findTableName(String fileName) {
    return Optional.of(fileName)
        .filter(name -> name.endsWith(SUFFIX))
        .map(name -> name.substring(0, name.length() - SUFFIX.length()));
  }

  @Override
  public boolean recognizesTable(ObjectStore location) {
    return location.getUri().endsWith(SUFFIX)
        || TableFiles.findFirstFile(location).filter(key -> key.endsWith(SUFFIX)).isPresent();
  }

  @Override
  public Optional<TableSnapshot> resolveSnapshot(
      String tableName, ObjectStore location, FileIndex index) {
    return createSnapshot(tableName, location, index.listDataFiles(location, _ -> true), index);
  }

  @Override
  public Optional<TableSnapshot> resolvePath(
      PathTable path, String tableName, ObjectStore location, FileIndex index) {
    return createSnapshot(
        tableName, location, index.listDataFiles(location, path.createFileFilter()), index);
  }

  @Override
  public TableReader createReader(
      TableHandle table,
      List<Field> fields,
      List<ColumnRange> ranges,
      List<FileSplit> splits,
      ScanOptions options) {
    List<String> names = List.of(GSON.fromJson(table.layout(), String[].class));
    return new RowBlockReader(
        table.uri(),
        names,
        (split, startOffset, endOffset, storedFields) ->
            new AvroFile(split.uri(), split.fileSize(), split.version())
                .openBlocks(
                    GSON.fromJson(split.attributes().getFirst(), RowBlockReader.Layout.class)
                        .blockOffsets()
                        .getFirst(),
                    startOffset,
                    endOffset,
                    new AvroRowDecoder(
                        storedFields,
                        storedFields.stream()
                            .map(field -> RowBlockReader.splitName(names, field.name()))
                            .toList())),
        fields,
        splits,
        options.counters());
  }

  @Override
  public String serveRequest(String request) {
    return GSON.toJson(GSON.fromJson(request, AvroFile.class).describeFile());
  }

  private static Optional<TableSnapshot> createSnapshot(
      String tableName, ObjectStore location, List<ObjectInfo> objects, FileIndex index) {
    Optional<TableSnapshot> latest =
        index
            .findLatestSnapshot(tableName, location.getUri())
            .filter(snapshot ->
                snapshot.handle().formatName().equals(NAME)
                    && snapshot.files().hasObjects(objects));
    if (objects.isEmpty() || latest.isPresent()) {
      return latest;
    }
    Map<String, Optional<Field>> columns = new LinkedHashMap<>();
    Set<String> schemas = new HashSet<>();
    Function<ObjectInfo, AvroFile> toFile =
        object -> new AvroFile(location.resolveUri(object.key()), object.size(), object.version());
    Set<String> partitionNames = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
    var files =
        new FileList(
            objects.stream()
                .gather(
                    Gatherers.mapConcurrent(
                        MAX_REQUEST_COUNT,
                        object -> Map.entry(object, describeFile(toFile.apply(object), index))))
                .map(entry -> {
                  ObjectInfo object = entry.getKey();
                  RowBlockReader.Layout layout = entry.getValue().layout();
                  if (schemas.add(entry.getValue().schema())) {
                    addColumns(toFile.apply(object), entry.getValue().schema(), columns);
                  }
                  Map<String, Optional<String>> partitionTexts =
                      HivePartitions.parsePath(object.key(), null);
                  partitionNames.addAll(partitionTexts.keySet());
                  return new FileMetadata(
                      new DataFile(
                          object.key(),
                          object.size(),
                          object.version(),
                          layout.rowIndexes().getLast(),
                          List.of(GSON.toJson(layout)),
                          /* mayHaveDeletedRows= */ false),
                      partitionTexts,
                      List.of(),
                      List.of());
                })
                .gather(Gatherers.windowFixed(FileSegment.TYPICAL_FILE_COUNT))
                .map(FileSegment::new)
                .toList());
    columns.keySet().removeIf(partitionNames::contains);
    Map<String, String> unsupportedColumns = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
    Maps.filterValues(columns, Optional::isEmpty)
        .keySet()
        .forEach(name ->
            unsupportedColumns.put(
                name,
                "The Avro column '%s' is recursive, is a union of several types, or has conflicting types in its files"
                    .formatted(name)));
    List<Field> fields = columns.values().stream().flatMap(Optional::stream).toList();
    return Optional.of(
        index.addSnapshot(
            tableName,
            new TableHandle(
                NAME, location.getUri(), GSON.toJson(fields.stream().map(Field::name).toList())),
            SchemaMerger.addPartitionFields(
                tableName, location.getUri(), files, fields, unsupportedColumns),
            files,
            null));
  }

  private static AvroFile.Description describeFile(AvroFile file, FileIndex index) {
    return DESCRIPTIONS.get(
        file,
        _ ->
            (file.size() < MIN_DELEGATED_BYTES
                    ? Optional.<String>empty()
                    : index.sendRequest(NAME, GSON.toJson(file)))
                .map(text -> GSON.fromJson(text, AvroFile.Description.class))
                .orElseGet(file::describeFile));
  }

  private static void addColumns(
      AvroFile file, String schemaText, Map<String, Optional<Field>> columns) {
    try {
      for (Schema.Field field :
          new Schema.Parser(NameValidator.NO_VALIDATION)
              .setValidateDefaults(false)
              .parse(schemaText)
              .getFields()) {
        AvroTypes.findSqlType(field.schema())
            .ifPresentOrElse(
                type -> AvroTypes.mergeField(columns, new Field(field.name(), type)),
                () -> columns.put(field.name().toLowerCase(Locale.ROOT), Optional.empty()));
      }
    } catch (AvroRuntimeException e) {
      throw file.translateFailure(e);
    }
  }
}
