package dev.waybill.storage.iceberg;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.error.WaybillException;
import dev.waybill.storage.lake.LakeFormat;
import dev.waybill.storage.store.ObjectStore;
import dev.waybill.storage.store.ObjectStores;
import dev.waybill.storage.table.ExternalFiles;
import dev.waybill.storage.table.FileFilter;
import dev.waybill.storage.table.FileIndex;
import dev.waybill.storage.table.FileSelection;
import dev.waybill.storage.table.TableSnapshot;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.LongStream;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.util.LocationUtil;

/** An Apache Iceberg table, named by a metadata file or by a directory with a version hint. */
public final class IcebergFormat extends LakeFormat {
  public static final String NAME = "iceberg";

  private static final String HINT_KEY = "metadata/version-hint.text";
  private static final List<String> METADATA_SUFFIXES =
      List.of(".metadata.json", ".gz.metadata.json", ".metadata.json.gz");

  @Override
  public String getName() {
    return NAME;
  }

  @Override
  public boolean recognizesTable(ObjectStore location) {
    return isMetadataFile(location) || location.findObject(HINT_KEY).isPresent();
  }

  @Override
  public Optional<TableSnapshot> resolveSnapshot(
      String tableName, ObjectStore location, FileIndex index) {
    return findMetadataFile(location)
        .map(uri -> {
          if (index.confinesTables() && !isMetadataFile(location)) {
            ExternalFiles.verifyInsideTable(location.getUri(), uri);
          }
          TableMetadata metadata = IcebergSnapshots.readMetadata(uri);
          String root = findRoot(uri, metadata);
          if (index.confinesTables()) {
            ExternalFiles.verifyInsideTable(getTableDirectory(uri), root);
          }
          return IcebergSnapshots.createSnapshot(
              tableName,
              () ->
                  IcebergState.of(metadata, root, metadata.schema(), metadata.currentSnapshot())
                      .withConfinement(index.confinesTables()),
              index);
        });
  }

  @Override
  public TableSnapshot restoreSnapshot(String tableName, String state, FileIndex index) {
    return IcebergSnapshots.createSnapshot(tableName, () -> IcebergState.parseState(state), index);
  }

  @Override
  public FileSelection selectFiles(TableSnapshot snapshot, FileFilter filter) {
    var version = (IcebergVersion) Objects.requireNonNull(snapshot.version());
    FileSelection files = version.state().restrictFiles(super.selectFiles(snapshot, filter));
    for (BucketField bucket : version.bucketFields()) {
      for (FileFilter.BoundsCondition condition : filter.boundsConditions()) {
        if (!condition.values().isEmpty()
            && snapshot.schema().getField(condition.fieldIndex()).equals(bucket.column())) {
          files = bucket.selectFiles(files, condition.values());
        }
      }
    }
    return files;
  }

  @Override
  public void evictTable(String tableUri) {
    ManifestSegments.evictTable(tableUri);
  }

  private static boolean isMetadataFile(ObjectStore location) {
    return METADATA_SUFFIXES.stream().anyMatch(location.getUri()::endsWith);
  }

  private static Optional<String> findMetadataFile(ObjectStore location) {
    if (isMetadataFile(location)) {
      return location.findObject("").map(_ -> location.getUri());
    }
    return location
        .readObject(HINT_KEY)
        .map(bytes -> followHint(location, new String(bytes, UTF_8).strip()));
  }

  /** The hint is written after a commit, so later versions can exist. */
  private static String followHint(ObjectStore table, String hint) {
    boolean isNumber = hint.matches("[0-9]{1,18}");
    String uri =
        findVersionFile(table, "v" + hint)
            .or(() -> findVersionFile(table, hint.replaceFirst("\\.metadata\\.json$", "")))
            .orElseThrow(() ->
                new WaybillException(
                    ErrorCode.CORRUPT_FILE,
                    "%s names the version '%s', which has no metadata file"
                        .formatted(table.resolveUri(HINT_KEY), hint)));
    if (!isNumber) {
      return uri;
    }
    return LongStream.iterate(Long.parseLong(hint) + 1, version -> version + 1)
        .mapToObj(version -> findVersionFile(table, "v" + version))
        .takeWhile(Optional::isPresent)
        .map(Optional::orElseThrow)
        .reduce(uri, (_, later) -> later);
  }

  private static Optional<String> findVersionFile(ObjectStore table, String name) {
    return METADATA_SUFFIXES.stream()
        .map(suffix -> "metadata/" + name + suffix)
        .filter(key -> table.findObject(key).isPresent())
        .findFirst()
        .map(table::resolveUri);
  }

  /** Metadata has absolute paths. If the table was copied, they are resolved against the copy. */
  private static String findRoot(String metadataUri, TableMetadata metadata) {
    String prefix = LocationUtil.stripTrailingSlash(metadata.location()) + "/";
    ObjectStore directory = ObjectStores.open(getTableDirectory(metadataUri));
    boolean hasManifestList =
        Optional.ofNullable(metadata.currentSnapshot())
            .map(Snapshot::manifestListLocation)
            .filter(path -> path.startsWith(prefix) && !directory.getUri().equals(metadataUri))
            .flatMap(path -> directory.findObject(path.substring(prefix.length())))
            .isPresent();
    return ((hasManifestList || metadata.currentSnapshot() == null)
            ? directory
            : ObjectStores.open(metadata.location()))
        .getUri();
  }

  private static String getTableDirectory(String metadataUri) {
    return metadataUri.replaceFirst("/metadata/[^/]*$", "");
  }
}
