package dev.waybill.storage.delta;

import com.google.common.base.Throwables;
import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.error.WaybillException;
import dev.waybill.common.io.TableHandle;
import dev.waybill.storage.store.DatedStore;
import dev.waybill.storage.store.ObjectStore;
import dev.waybill.storage.table.ExternalFiles;
import dev.waybill.storage.table.FileIndex;
import dev.waybill.storage.table.FileList;
import dev.waybill.storage.table.FileListBuilder;
import dev.waybill.storage.table.FileSegment;
import dev.waybill.storage.table.TableSnapshot;
import dev.waybill.storage.table.TimeTravel;
import io.delta.kernel.Snapshot;
import io.delta.kernel.SnapshotBuilder;
import io.delta.kernel.TableManager;
import io.delta.kernel.engine.Engine;
import io.delta.kernel.exceptions.UnsupportedProtocolVersionException;
import io.delta.kernel.exceptions.UnsupportedTableFeatureException;
import io.delta.kernel.internal.ScanImpl;
import io.delta.kernel.internal.SnapshotImpl;
import io.delta.kernel.internal.actions.AddFile;
import io.delta.kernel.internal.util.Utils;
import io.delta.kernel.utils.FileStatus;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Replays the log of one table with the Delta kernel. */
final class DeltaTable {
  private final String name;
  private final String uri;
  private final FileIndex index;
  private final Engine engine;

  DeltaTable(String name, ObjectStore location, FileIndex index) {
    this.name = name;
    this.index = index;
    uri = location.getUri();
    engine = new LogEngine(new LogDirectory((DatedStore) location));
  }

  /** Returns the snapshot at {@code target}, or the latest one if that is null. */
  TableSnapshot readSnapshot(@Nullable TimeTravel target) {
    try {
      Snapshot snapshot = loadVersion(target);
      FileStatus commit = ((SnapshotImpl) snapshot).getLogSegment().getDeltaFileAtEndVersion();
      var version =
          new DeltaVersion(
              snapshot.getVersion(),
              snapshot.getMetadata().getId(),
              commit.getSize() + "@" + commit.getModificationTime(),
              uri,
              index);
      return index
          .findSnapshot(name, uri, version.getState())
          .orElseGet(() -> replayLog(snapshot, version));
    } catch (RuntimeException e) {
      throw translateFailure(
          e, target == null ? ErrorCode.CORRUPT_FILE : ErrorCode.TABLE_NOT_FOUND);
    }
  }

  private Snapshot loadVersion(@Nullable TimeTravel target) {
    SnapshotBuilder builder = TableManager.loadSnapshot(LogDirectory.TABLE_PATH);
    return switch (target) {
      case null -> builder.build(engine);
      case TimeTravel.Version(var version) -> builder.atVersion(version).build(engine);
      case TimeTravel.Timestamp(var time) -> {
        Snapshot latest = loadVersion(null);
        yield time.toEpochMilli() >= latest.getTimestamp(engine)
            ? latest
            : builder.atTimestamp(time.toEpochMilli(), latest).build(engine);
      }
      case TimeTravel.Reference(var reference) ->
          throw new WaybillException(
              ErrorCode.INVALID_QUERY,
              "A Delta Lake version is a number, but found '" + reference + "'");
    };
  }

  private TableSnapshot replayLog(Snapshot snapshot, DeltaVersion version) {
    var columns = new DeltaColumns(snapshot);
    var converter =
        new AddFileConverter(
            columns,
            index.confinesTables() ? path -> ExternalFiles.confinePath(uri, path) : path -> path);
    // The order of the actions changes with each checkpoint, and that of a version's files must
    // not.
    var files = new FileListBuilder<String>(Comparator.naturalOrder());
    try (var rows =
        Utils.intoRows(
            ((ScanImpl) snapshot.getScanBuilder().build())
                .getScanFiles(engine, /* includeStats= */ true))) {
      rows.forEachRemaining(row -> {
        var file = new AddFile(row.getStruct(0));
        files.addFile(converter.readPartitionValues(file).toString(), converter.convertFile(file));
        index.verifyFileCount(uri, files.getFileCount());
      });
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    var handle = new TableHandle(DeltaFormat.NAME, uri, columns.createLayout(uri).encodeLayout());
    return index.addSnapshot(
        name,
        handle,
        columns.createSchema(),
        new FileList(
            files.buildSegments(files.getFileCount() >= FileSegment.LARGE_TABLE_FILE_COUNT)),
        version);
  }

  private WaybillException translateFailure(RuntimeException failure, ErrorCode defaultCode) {
    List<Throwable> causes = Throwables.getCausalChain(failure);
    if (causes.stream().anyMatch(WaybillException.class::isInstance)) {
      return WaybillException.from(failure);
    }
    ErrorCode code =
        switch (failure) {
          case UnsupportedTableFeatureException _,
              UnsupportedProtocolVersionException _,
              UnsupportedOperationException _ ->
              ErrorCode.UNSUPPORTED_FEATURE;
          default ->
              String.valueOf(failure.getMessage()).contains("unsupported Delta data type")
                  ? ErrorCode.UNSUPPORTED_FEATURE
                  : defaultCode;
        };
    String reason =
        failure.getMessage() + (causes.size() == 1 ? "" : " (" + causes.getLast() + ")");
    if (reason.contains("catalogManaged")) {
      // The kernel reports only that its caller did not provide the catalog's latest version.
      code = ErrorCode.UNSUPPORTED_FEATURE;
      reason = "the table feature catalogManaged is not supported";
    }
    return new WaybillException(
        code,
        "Cannot read the Delta Lake table %s: %s"
            .formatted(uri, reason.replace(LogDirectory.TABLE_PATH, uri)),
        failure);
  }
}
