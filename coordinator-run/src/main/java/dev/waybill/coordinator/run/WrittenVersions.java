package dev.waybill.coordinator.run;

import com.google.protobuf.ByteString;
import dev.waybill.common.id.QueryId;
import dev.waybill.coordinator.migration.Version3Records;
import dev.waybill.coordinator.planning.Planner;
import dev.waybill.coordinator.record.CatalogChange;
import dev.waybill.coordinator.record.CatalogEntry;
import dev.waybill.coordinator.record.CatalogVersion;
import dev.waybill.coordinator.record.QuerySummary;
import dev.waybill.coordinator.record.RunTable;
import dev.waybill.coordinator.record.StatementOutcome;
import dev.waybill.coordinator.record.TableWrite;
import dev.waybill.coordinator.state.Catalog;
import dev.waybill.coordinator.state.LoggedRun;
import dev.waybill.coordinator.write.CommitRequest;
import dev.waybill.coordinator.write.TableCommitter;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Relates the committed writes of a run to the versions of their tables. */
final class WrittenVersions {
  /** Matches every time travel clause, and possibly other text. */
  private static final Pattern TIME_TRAVEL = Pattern.compile("(?i)\\bAT\\s*\\(|\\bAS\\s+OF\\b");

  private WrittenVersions() {}

  /**
   * Returns the outcome of {@code statement} if it reuses {@code summary}. {@code previous} is the
   * version of its target that precedes it in the run.
   */
  static StatementOutcome.Builder createReusedOutcome(
      ActiveStatement statement, QuerySummary summary, Catalog catalog, CatalogVersion previous) {
    StatementOutcome.Builder outcome = LoggedRun.createOutcome(summary).setIsReused(true);
    TableWrite write = statement.record.getWrite();
    if (!statement.record.hasWrite()) {
      return outcome;
    } else if (write.getKind() == TableWrite.Kind.DROP) {
      // Unless the table was external, this is the empty version, whatever has the name now.
      return outcome.setWrittenVersion(
          Catalog.findWrittenVersion(summary).orElse(CatalogVersion.getDefaultInstance()));
    }
    if (statement.tableMatch != TableCommitter.TableMatch.SAME
        || (summary.getIsCommitUnknown() && isReplacedOutsideRun(statement, summary, catalog))) {
      return outcome.setWrittenVersion(CatalogVersion.newBuilder().setIsSuperseded(true));
    }
    return outcome.setWrittenVersion(
        summary.getCatalogChange().getName().equals(write.getName())
                && !(previous.getIsObserved() && precedesRerunOfTable(statement, summary))
            ? findReusedVersion(summary, catalog, previous)
            : catalog.observeVersion(write.getName()));
  }

  /**
   * Returns what the dependents of a write read. A skipped CREATE passes on the {@code previous}
   * version, unless another writer has replaced that table meanwhile.
   */
  static CatalogVersion selectVersion(StatementOutcome outcome, CatalogVersion previous) {
    CatalogVersion current = outcome.getWrittenVersion();
    boolean isPassedOn =
        outcome.getIsSkipped()
            && current.getIsObserved()
            && !previous.getIsObserved()
            && switch (previous.getDefinitionCase()) {
              case TABLE_QUERY_ID ->
                  previous.getState().getMetadataPath().isEmpty()
                      || previous.getTableQueryId().equals(current.getTableQueryId());
              case VIEW_TEXT, IS_SUPERSEDED -> true;
              case IS_DROPPED, DEFINITION_NOT_SET -> false;
            };
    boolean staysDropped =
        outcome.getIsSkipped() && !current.getIsObserved() && previous.getIsDropped();
    return isPassedOn || staysDropped ? previous : current;
  }

  /** The statements of a rerun read the current version of the tables that it writes afterwards. */
  private static boolean precedesRerunOfTable(ActiveStatement statement, QuerySummary write) {
    long orderKey = Version3Records.getOrderKey(write);
    return statement.run.getWriters(statement.record.getWrite().getName()).stream()
        .filter(later -> later.index > statement.index && !later.record.getWrite().getKeepsRows())
        .anyMatch(later ->
            later.lastCommit != null
                && !later.record.getKeepsExisting()
                && (later.awaitsRerun()
                    || later.lastCommit.getSubmission().getRerunKey() > orderKey));
  }

  /** The entry of an external table may precede a CREATE of unknown outcome, and proves nothing. */
  private static boolean isReplacedOutsideRun(
      ActiveStatement statement, QuerySummary write, Catalog catalog) {
    var target = new WriteTarget(statement, catalog);
    return target.isRemovedByStatement()
        && !statement.record.getKeepsExisting()
        && target.isCreatedOutsideRun(write)
        && !catalog.getVersion(target.getName()).equals(CatalogVersion.getDefaultInstance());
  }

  private static CatalogVersion findReusedVersion(
      QuerySummary write, Catalog catalog, CatalogVersion previous) {
    CatalogChange change = write.getCatalogChange();
    QueryId creatorId = Catalog.getCreatorId(write);
    if (change.getIsView() && change.getSourceName().isEmpty()) {
      return CatalogVersion.newBuilder().setViewText(change.getViewText()).build();
    }
    CatalogVersion written =
        Catalog.findWrittenVersion(write)
            .orElseGet(
                () -> CatalogVersion.newBuilder().setTableQueryId(creatorId.value()).build());
    // A preceding modification that has run again has a later version, which includes this write.
    boolean isSameSnapshot =
        previous.getTableQueryId().equals(creatorId.value())
            && previous.getState().getSequenceNumber() == written.getState().getSequenceNumber();
    if (!previous.getIsObserved()
        && !isSameSnapshot
        && SupersededInputs.containsWrite(previous, write, catalog)) {
      return previous;
    }
    Optional<CatalogEntry> entry =
        Optional.ofNullable(catalog.entries().get(change.getName()))
            .filter(named -> named.getQueryId().equals(creatorId.value()))
            .or(() -> catalog.findEntryCreatedBy(creatorId));
    // A table that predates its Iceberg metadata becomes the snapshot with the number 1.
    if (entry.isEmpty()
        || Math.max(1, written.getState().getSequenceNumber())
            < entry.get().getState().getOldestSequenceNumber()) {
      boolean isPreviousLater =
          change.getIsInPlace()
              && previous.getIsSuperseded()
              && previous.getState().getSequenceNumber() > change.getState().getSequenceNumber();
      return isPreviousLater
          ? previous
          : written.toBuilder()
              .setIsSuperseded(true)
              .setContentId(Catalog.findWrittenContentId(write))
              .build();
    }
    return entry.get().hasViewText() ? catalog.getVersion(entry.get().getName()) : written;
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
            listUsedVersions(statement)
                .forEach((name, version) -> {
                  boolean isSameTable =
                      name.equals(tableName)
                          || (version.hasTableQueryId()
                              && version.getTableQueryId().equals(tableId));
                  if (isSameTable && mayReadEarlierSnapshot(statement)) {
                    snapshotIds.add(CommitRequest.ALL_SNAPSHOTS);
                  }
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
    return statement
        .streamDependencies()
        .filter(dependency -> dependency.record.getWrite().getName().equals(tableName));
  }

  /** Includes the version that a CREATE passes on if IF NOT EXISTS skips it. */
  private static Map<String, CatalogVersion> listUsedVersions(ActiveStatement statement) {
    Map<String, CatalogVersion> versions =
        new HashMap<>(InputVersions.of(statement).versionsByName());
    if (statement.record.getKeepsExisting()) {
      versions.put(
          statement.record.getWrite().getName(), InputVersions.findPreviousVersion(statement));
    }
    return versions;
  }

  /** Only planning resolves the snapshot that a time travel clause names. */
  private static boolean mayReadEarlierSnapshot(ActiveStatement statement) {
    return Stream.concat(
            Stream.of(statement.record.getSql()),
            InputVersions.of(statement).versionsByName().values().stream()
                .map(CatalogVersion::getViewText))
        .anyMatch(TIME_TRAVEL.asPredicate());
  }
}
