package dev.waybill.coordinator.write;

import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.error.WaybillException;
import dev.waybill.coordinator.migration.Version3Records;
import dev.waybill.coordinator.record.CatalogChange;
import dev.waybill.coordinator.record.Submission;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.iceberg.HistoryEntry;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.SnapshotSummary;
import org.apache.iceberg.SnapshotUpdate;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadata.MetadataLogEntry;
import org.apache.iceberg.util.SnapshotUtil;

/** Marks each snapshot with its statement, so that no later execution commits it again. */
final class CommitIds {
  static final String QUERY_ID_PROPERTY = "waybill.query-id";
  static final String COMMIT_ID_PROPERTY = "waybill.commit-id";
  private static final String ROW_COUNT_PROPERTY = "waybill.row-count";

  private CommitIds() {}

  static void markSnapshot(SnapshotUpdate<?> update, Submission submission, long rowCount) {
    update.set(QUERY_ID_PROPERTY, submission.getQueryId());
    update.set(COMMIT_ID_PROPERTY, Version3Records.getCommitId(submission));
    update.set(ROW_COUNT_PROPERTY, Long.toString(rowCount));
  }

  /** Returns the snapshot that {@code submission} has committed, even if it was rolled back. */
  static Optional<Snapshot> findSnapshot(TableMetadata table, Submission submission) {
    String commitId = Version3Records.getCommitId(submission);
    return streamSummarizedSnapshots(table)
        .filter(snapshot ->
            snapshot.summary().containsKey(COMMIT_ID_PROPERTY)
                ? commitId.equals(snapshot.summary().get(COMMIT_ID_PROPERTY))
                : isUnmarkedCommit(snapshot, submission))
        .findFirst();
  }

  /**
   * Throws COMMIT_STATE_UNKNOWN unless the history of the external {@code table} shows that the
   * statement has not committed. An inherited log may be a backup, after which the statement's
   * snapshot can have expired, or the table that it dropped can have been created again.
   */
  static void verifyHistory(TableMetadata table, CommitRequest request) {
    CommitRequest.InheritedRun run = Objects.requireNonNull(request.inheritedRun());
    CatalogChange change = request.plan().getCatalogChange();
    Submission accepted = request.submission().toBuilder().setTimeMillis(run.timeMillis()).build();
    if (!hasHistorySinceRun(table, run, change.getIsDrop())
        || streamSummarizedSnapshots(table)
            .anyMatch(snapshot -> isUnmarkedCommit(snapshot, accepted))) {
      throw new WaybillException(
          ErrorCode.COMMIT_STATE_UNKNOWN,
          "An earlier leader accepted the statement, and the history of %s starts after that or has a commit of its query id, so it is unknown whether the statement has committed"
              .formatted(change.getName()));
    }
  }

  /** A DROP leaves no snapshot, so any evidence that the table precedes it suffices. */
  private static boolean hasHistorySinceRun(
      TableMetadata table, CommitRequest.InheritedRun run, boolean isDrop) {
    long runMillis = run.timeMillis();
    if (table.currentSnapshot() == null && table.lastUpdatedMillis() <= runMillis) {
      return true;
    }
    Long loggedId = run.loggedSnapshotId();
    List<Snapshot> history = isDrop ? table.snapshots() : listContiguousSnapshots(table);
    if (history.stream()
        .anyMatch(snapshot ->
            snapshot.timestampMillis() <= runMillis
                || (loggedId != null
                    && (loggedId == snapshot.snapshotId()
                        || loggedId.equals(snapshot.parentId()))))) {
      return true;
    }
    // A snapshot without a parent may be a replacement, or belong to a newer table of that name.
    // Only the metadata log shows that it directly follows the version at the run's submission.
    long oldestMillis =
        history.stream()
            .mapToLong(Snapshot::timestampMillis)
            .min()
            .orElse(table.lastUpdatedMillis());
    LongPredicate precedesRun = millis -> millis <= runMillis;
    long[] versionMillis =
        table.previousFiles().stream().mapToLong(MetadataLogEntry::timestampMillis).toArray();
    return LongStream.of(versionMillis).anyMatch(precedesRun)
        && (isDrop
            || LongStream.of(versionMillis)
                .allMatch(precedesRun.or(millis -> millis >= oldestMillis)));
  }

  /**
   * Returns the snapshots since which the main branch has lost none. The snapshot log continues
   * across a replacement, and an expiry removes all of its entries up to the expired one.
   */
  private static List<Snapshot> listContiguousSnapshots(TableMetadata table) {
    return Stream.concat(
            SnapshotUtil.ancestorIds(table.currentSnapshot(), table::snapshot).stream(),
            table.snapshotLog().stream().map(HistoryEntry::snapshotId))
        .map(table::snapshot)
        .filter(Objects::nonNull)
        .toList();
  }

  private static Stream<Snapshot> streamSummarizedSnapshots(TableMetadata table) {
    return table.snapshots().stream().filter(snapshot -> snapshot.summary() != null);
  }

  /** Returns the rows that the statement of {@code snapshot} inserted, updated or deleted. */
  static long getRowCount(Snapshot snapshot) {
    Map<String, String> summary = snapshot.summary();
    return Long.parseLong(
        summary.getOrDefault(
            ROW_COUNT_PROPERTY, summary.getOrDefault(SnapshotSummary.ADDED_RECORDS_PROP, "0")));
  }

  private static boolean isUnmarkedCommit(Snapshot snapshot, Submission submission) {
    return Version3Records.isUnmarkedCommit(
        submission, snapshot.summary().get(QUERY_ID_PROPERTY), snapshot.timestampMillis());
  }
}
