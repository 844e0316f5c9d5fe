package dev.waybill.coordinator.run;

import com.google.protobuf.ByteString;
import dev.waybill.common.id.RunId;
import dev.waybill.coordinator.planning.Planner;
import dev.waybill.coordinator.record.CatalogChange;
import dev.waybill.coordinator.record.CatalogEntry;
import dev.waybill.coordinator.record.CatalogVersion;
import dev.waybill.coordinator.record.QuerySummary;
import dev.waybill.coordinator.record.RepeatedWrite;
import dev.waybill.coordinator.record.RunStatement;
import dev.waybill.coordinator.record.RunTable;
import dev.waybill.coordinator.record.Submission;
import dev.waybill.coordinator.record.TableWrite;
import dev.waybill.coordinator.state.Catalog;
import dev.waybill.coordinator.write.CommitRequest;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Relates the committed writes of a run to the versions of their tables. */
final class WrittenVersions {
  private static final CatalogVersion SUPERSEDED =
      CatalogVersion.newBuilder().setIsSuperseded(true).build();

  private WrittenVersions() {}

  /**
   * Returns what the dependents of {@code statement} read if it reuses {@code write}, or empty for
   * the current version.
   */
  static Optional<CatalogVersion> findReusedVersion(
      ActiveStatement statement, QuerySummary write, Catalog catalog) {
    CatalogChange change = write.getCatalogChange();
    CatalogEntry entry = catalog.entries().get(change.getName());
    if (entry == null) {
      return Optional.of(SUPERSEDED).filter(_ -> write.hasCatalogChange() && !change.getIsDrop());
    } else if (!entry.getQueryId().equals(Catalog.getCreatorId(write).value())) {
      return Optional.of(SUPERSEDED);
    } else if (entry.hasViewText()) {
      return Optional.empty();
    }
    CatalogVersion written =
        Catalog.findWrittenVersion(write)
            .orElseGet(
                () -> CatalogVersion.newBuilder().setTableQueryId(entry.getQueryId()).build());
    // A preceding modification that has run again has a later version, which includes this write.
    CatalogVersion latest =
        streamWriterDependencies(statement, change.getName())
            .filter(writer -> writer.record.getWrite().getKind() == TableWrite.Kind.MODIFY_IN_PLACE)
            .map(writer -> Objects.requireNonNull(writer.outcome).getWrittenVersion())
            .filter(version ->
                version.getState().getSequenceNumber() > written.getState().getSequenceNumber())
            .max(Comparator.comparingLong(version -> version.getState().getSequenceNumber()))
            .orElse(written);
    // A table that predates its Iceberg metadata becomes the snapshot with the number 1.
    boolean isExpired =
        Math.max(1, latest.getState().getSequenceNumber())
            < entry.getState().getOldestSequenceNumber();
    return Optional.of(isExpired ? SUPERSEDED : latest);
  }

  /** Returns what the commit of {@code statement}, which repeats {@code write}, must verify. */
  static Optional<RepeatedWrite> describeRepetition(
      ActiveStatement statement, QuerySummary write, Catalog catalog) {
    Submission earlier = write.getSubmission();
    if (write.getIsCommitUnknown()) {
      return Optional.of(earlier.getRepeatedWrite()).filter(_ -> earlier.hasRepeatedWrite());
    }
    CatalogEntry entry = catalog.entries().get(statement.record.getWrite().getName());
    boolean isRecreated =
        entry != null
            && RunId.isSameRun(statement.record.getRunKey(), entry.getOriginRunKey())
            && !Catalog.listVersions(entry).contains(Catalog.getCreatorId(write));
    RepeatedWrite.Builder repetition =
        RepeatedWrite.newBuilder()
            .setSnapshotId(write.getCatalogChange().getState().getSnapshotId())
            .setIsTableRecreated(isRecreated)
            .setDiscardsOwnWrites(statement.record.getRerun() == RunStatement.Rerun.NAMED);
    RepeatedWrite previous = earlier.getRepeatedWrite();
    if (!isRecreated && earlier.hasRepeatedWrite() && !previous.getIsTableRecreated()) {
      repetition.setFirstSnapshotId(
          previous.hasFirstSnapshotId() ? previous.getFirstSnapshotId() : previous.getSnapshotId());
    }
    return Optional.of(repetition.build());
  }

  /**
   * Returns a supplier, which may block, of the snapshots of {@code tableName} that unfinished
   * statements read.
   */
  static Supplier<LongStream> findPinnedSnapshots(
      Collection<ActiveRun> runs, String tableName, Catalog catalog, Planner planner) {
    // A reader may know a built-in table by its name before a rename.
    String tableId = catalog.getVersion(tableName).getTableQueryId();
    Set<Long> snapshotIds = new HashSet<>();
    Set<ByteString> sourceSnapshots = new HashSet<>();
    runs.stream()
        .flatMap(run -> run.statements.stream())
        .filter(statement -> statement.outcome == null)
        .forEach(statement ->
            InputVersions.of(statement)
                .versionsByName()
                .forEach((name, version) -> {
                  boolean isSameTable =
                      name.equals(tableName)
                          || (version.hasTableQueryId()
                              && version.getTableQueryId().equals(tableId));
                  if (!isSameTable
                      || streamWriterDependencies(statement, name)
                          .anyMatch(writer -> writer.outcome == null)) {
                    return;
                  }
                  RunTable source = statement.run.logged.getTables().get(name);
                  if (version.hasTableQueryId()) {
                    snapshotIds.add(
                        version.hasState()
                            ? version.getState().getSnapshotId()
                            : CommitRequest.ALL_SNAPSHOTS);
                  } else if (source != null && !source.getSnapshot().isEmpty()) {
                    sourceSnapshots.add(source.getSnapshot());
                  }
                }));
    return () ->
        LongStream.concat(
            snapshotIds.stream().mapToLong(id -> id),
            sourceSnapshots.stream()
                .flatMapToLong(
                    content -> planner.restoreInput(content, "").findSnapshotId().stream()));
  }

  private static Stream<ActiveStatement> streamWriterDependencies(
      ActiveStatement statement, String tableName) {
    return statement.record.getDependencyIndexesList().stream()
        .map(statement.run.statements::get)
        .filter(dependency -> dependency.record.getWrite().getName().equals(tableName));
  }
}
