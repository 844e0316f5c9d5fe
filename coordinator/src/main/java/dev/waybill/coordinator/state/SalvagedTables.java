package dev.waybill.coordinator.state;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.waybill.coordinator.record.CatalogEntry;
import dev.waybill.coordinator.record.SavedResult;
import dev.waybill.coordinator.record.Submission;
import dev.waybill.coordinator.record.TableState;
import dev.waybill.protocol.StoreKeys;
import dev.waybill.storage.store.ObjectInfo;
import dev.waybill.storage.store.ObjectStore;
import java.io.UncheckedIOException;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;

/** What the files of built-in tables reveal about the lost entries of a log. Operations block. */
record SalvagedTables(ObjectStore store) {
  int countMissingFiles(CatalogEntry entry) {
    // Once a table has metadata, its original files may have been replaced.
    Stream<String> names =
        entry.hasState()
            ? Stream.of(entry.getState().getMetadataPath())
            : entry.getTable().getFilesList().stream().map(SavedResult.File::getName);
    return (int)
        names
            .filter(name ->
                !name.isEmpty() && store.findObject(getKey(entry.getQueryId(), name)).isEmpty())
            .count();
  }

  boolean hasDirectory(String queryId) {
    return !store.listChildren(StoreKeys.getResultDirectory(queryId)).isEmpty();
  }

  /** Returns the query id and run key of each write of a run that {@code entry} contains. */
  List<Submission> listKeyedWrites(CatalogEntry entry) {
    String path = entry.getState().getMetadataPath();
    return (path.isEmpty()
            ? Optional.<TableMetadata>empty()
            : readMetadata(getKey(entry.getQueryId(), path)))
        .stream()
            .flatMap(metadata -> metadata.snapshots().stream())
            .map(snapshot ->
                Submission.newBuilder()
                    .setQueryId(snapshot.summary().getOrDefault("waybill.query-id", ""))
                    .setRunKey(snapshot.summary().getOrDefault("waybill.run-key", ""))
                    .setTimeMillis(snapshot.timestampMillis())
                    .setIsWrite(true)
                    .build())
            .filter(submission -> !submission.getRunKey().isEmpty())
            .toList();
  }

  /**
   * Returns the latest version that has a metadata file in the directory of {@code queryId}. A
   * write stores that file before its commit, so those of the queries that {@code isFailed} accepts
   * are ignored.
   */
  Optional<TableState> findLatestState(String queryId, Predicate<String> isFailed) {
    String prefix = getKey(queryId, "");
    return store.listObjects(prefix + "metadata").stream()
        .map(ObjectInfo::key)
        .filter(key -> key.endsWith("metadata.json"))
        .flatMap(key ->
            readMetadata(key).map(TableMetadata::currentSnapshot).stream()
                .filter(snapshot ->
                    Stream.ofNullable(snapshot.summary().get("waybill.query-id"))
                        .noneMatch(isFailed))
                .map(snapshot -> describeState(key.substring(prefix.length()), snapshot)))
        .max(Comparator.comparingLong(TableState::getSequenceNumber));
  }

  private static TableState describeState(String metadataPath, Snapshot snapshot) {
    return TableState.newBuilder()
        .setMetadataPath(metadataPath)
        .setSnapshotId(snapshot.snapshotId())
        .setSequenceNumber(snapshot.sequenceNumber())
        .build();
  }

  /** A store that loses log entries may also have truncated this file. */
  private Optional<TableMetadata> readMetadata(String key) {
    Optional<byte[]> content = store.readObject(key);
    try {
      return content.map(bytes -> TableMetadataParser.fromJson(new String(bytes, UTF_8)));
    } catch (UncheckedIOException | IllegalArgumentException _) {
      return Optional.empty();
    }
  }

  private static String getKey(String queryId, String path) {
    return StoreKeys.getResultDirectory(queryId) + "/" + path;
  }
}
