package dev.waybill.storage.text;

import com.google.gson.Gson;
import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.error.WaybillException;
import dev.waybill.common.io.FileSplit;
import dev.waybill.common.io.TableHandle;
import dev.waybill.common.type.Field;
import dev.waybill.storage.listing.TableFiles;
import dev.waybill.storage.scan.ColumnRange;
import dev.waybill.storage.scan.RowBlockReader;
import dev.waybill.storage.scan.ScanOptions;
import dev.waybill.storage.scan.TableReader;
import dev.waybill.storage.store.ObjectInfo;
import dev.waybill.storage.store.ObjectStore;
import dev.waybill.storage.table.FileIndex;
import dev.waybill.storage.table.PathTable;
import dev.waybill.storage.table.RowFormat;
import dev.waybill.storage.table.TableSnapshot;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;

/** A CSV or JSON Lines file, or a directory of them with optional {@code key=value} partitions. */
public final class TextFormat implements RowFormat {
  public static final String NAME = "text";

  private static final Gson GSON = new Gson();

  static TableHandle createHandle(String uri, List<TextColumn> columns) {
    return new TableHandle(NAME, uri, GSON.toJson(columns));
  }

  @Override
  public String getName() {
    return NAME;
  }

  /** A single {@code .json} file in a data root is more often a document than a table. */
  @Override
  public Optional<String> findTableName(String fileName) {
    return TextFile.findKind(fileName)
        .filter(kind -> !kind.equals("json"))
        .map(_ -> TextFile.removeSuffix(fileName));
  }

  @Override
  public boolean recognizesTable(ObjectStore location) {
    return TextFile.findKind(location.getUri())
        .or(() -> TableFiles.findFirstFile(location).flatMap(TextFile::findKind))
        .isPresent();
  }

  @Override
  public Optional<TableSnapshot> resolveSnapshot(
      String tableName, ObjectStore location, FileIndex index) {
    List<ObjectInfo> objects = index.listDataFiles(location, _ -> true);
    if (objects.isEmpty()
        || objects.stream().anyMatch(object -> object.key().endsWith(".parquet"))) {
      return Optional.empty();
    }
    objects.forEach(object ->
        verifySameKind(
            location.resolveUri(objects.getFirst().key()), location.resolveUri(object.key())));
    return createSnapshot(tableName, location, objects, TextOptions.NONE, index);
  }

  @Override
  public Optional<TableSnapshot> resolvePath(
      PathTable path,
      Predicate<ObjectInfo> filter,
      String tableName,
      ObjectStore location,
      FileIndex index) {
    List<ObjectInfo> objects = index.listDataFiles(location, filter);
    var options = new TextOptions(path.options());
    if (!options.readsLines() || options.findColumnNames().isPresent()) {
      return objects.isEmpty()
          ? Optional.empty()
          : createSnapshot(tableName, location, objects, options, index);
    }
    // The first record of the table names the fields of all files.
    return objects.stream()
        .map(object ->
            new TextFile(
                location.resolveUri(object.key()), object.size(), object.version(), options))
        .map(file -> file.readSyntax().columnNames())
        .filter(names -> !names.isEmpty())
        .findFirst()
        .flatMap(names ->
            createSnapshot(tableName, location, objects, options.withColumnNames(names), index));
  }

  private static Optional<TableSnapshot> createSnapshot(
      String tableName,
      ObjectStore location,
      List<ObjectInfo> objects,
      TextOptions options,
      FileIndex index) {
    return index
        .findLatestSnapshot(tableName, location.getUri())
        .filter(snapshot ->
            snapshot.handle().formatName().equals(NAME) && snapshot.files().hasObjects(objects))
        .or(() ->
            Optional.of(
                TextSnapshotBuilder.createSnapshot(tableName, location, objects, options, index)));
  }

  @Override
  public TableReader createReader(
      TableHandle table,
      List<Field> fields,
      List<ColumnRange> ranges,
      List<FileSplit> splits,
      ScanOptions options) {
    var blocks = new TextBlocks(List.of(GSON.fromJson(table.layout(), TextColumn[].class)));
    return new RowBlockReader(
        table.uri(), blocks.getColumnNames(), blocks, fields, splits, options.counters());
  }

  @Override
  public String serveRequest(String request) {
    return TextProfiler.serveRequest(request);
  }

  private static void verifySameKind(String firstUri, String uri) {
    Function<String, Optional<Boolean>> isJson =
        name -> TextFile.findKind(name).map(kind -> kind.contains("json"));
    if (isJson.apply(uri).isEmpty() || !isJson.apply(uri).equals(isJson.apply(firstUri))) {
      throw new WaybillException(
          ErrorCode.SCHEMA_CONFLICT,
          "A table has either CSV files or JSON Lines files and nothing else, but found %s and %s"
              .formatted(firstUri, uri));
    }
  }
}
