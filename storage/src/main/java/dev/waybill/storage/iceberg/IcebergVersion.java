package dev.waybill.storage.iceberg;

import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.error.WaybillException;
import dev.waybill.common.type.PaddedColumn;
import dev.waybill.storage.table.FileIndex;
import dev.waybill.storage.table.FileListing;
import dev.waybill.storage.table.TableHistory;
import dev.waybill.storage.table.TableSnapshot;
import dev.waybill.storage.table.TableVersion;
import dev.waybill.storage.table.TimeTravel;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.apache.iceberg.Schema;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.TableMetadata;

/** One snapshot of an Iceberg table. Time travel uses the history in its metadata file. */
record IcebergVersion(
    IcebergState state,
    long snapshotId,
    List<BucketField> bucketFields,
    List<PaddedColumn> paddedColumns,
    FileIndex index)
    implements TableVersion {
  @Override
  public long getSnapshotId() {
    return snapshotId;
  }

  @Override
  public String getState() {
    return state.formatState();
  }

  @Override
  public boolean isRestricted() {
    return state.retainedFiles() != null;
  }

  /** As in Spark, a branch has the current schema, and any other version has its own. */
  @Override
  public TableSnapshot resolveVersion(String tableName, TimeTravel target) {
    if (state.metadataLocation() == null) {
      throw createMissingVersionError("history before its first commit");
    }
    TableMetadata metadata = IcebergSnapshots.readMetadata(state.metadataLocation());
    long id = findSnapshotId(metadata, target);
    Snapshot snapshot = metadata.snapshot(id);
    if (snapshot == null) {
      throw createMissingVersionError(
          "snapshot with the id %d; the current id is %d".formatted(id, snapshotId));
    }
    boolean isBranch =
        target instanceof TimeTravel.Reference(var name) && metadata.ref(name).isBranch();
    Schema schema =
        isBranch || snapshot.schemaId() == null
            ? metadata.schema()
            : Objects.requireNonNull(metadata.schemasById().get(snapshot.schemaId()));
    return IcebergSnapshots.createSnapshot(
        tableName,
        () ->
            IcebergState.of(metadata, state.root(), schema, snapshot)
                .withConfinement(state.isConfined(), state.allowedLocations()),
        index);
  }

  @Override
  public Optional<TableHistory> readHistory() {
    return Optional.ofNullable(state.metadataLocation())
        .map(IcebergSnapshots::readMetadata)
        .map(IcebergHistory::describeTable);
  }

  @Override
  public Optional<FileListing> openFileListing() {
    return Optional.ofNullable(state.metadataLocation())
        .map(location ->
            new ManifestListing(state, IcebergSnapshots.readMetadata(location), snapshotId));
  }

  private long findSnapshotId(TableMetadata metadata, TimeTravel target) {
    return switch (target) {
      case TimeTravel.Version(var id) -> id;
      case TimeTravel.Reference(var name) ->
          Optional.ofNullable(metadata.ref(name))
              .orElseThrow(() ->
                  createMissingVersionError(
                      "branch or tag '%s'; it has %s".formatted(name, metadata.refs().keySet())))
              .snapshotId();
      case TimeTravel.Timestamp(var time) ->
          metadata.snapshotLog().reversed().stream()
              .filter(entry -> !Instant.ofEpochMilli(entry.timestampMillis()).isAfter(time))
              .findFirst()
              .orElseThrow(() -> createMissingVersionError("snapshot at or before " + time))
              .snapshotId();
    };
  }

  private WaybillException createMissingVersionError(String description) {
    return new WaybillException(
        ErrorCode.TABLE_NOT_FOUND,
        "The Iceberg table at %s has no %s".formatted(state.root(), description));
  }
}
