package dev.waybill.coordinator.write;

import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.error.WaybillException;
import dev.waybill.common.id.IdDigests;
import dev.waybill.coordinator.record.CatalogChange;
import dev.waybill.coordinator.record.Submission;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.SnapshotSummary;
import org.apache.iceberg.SnapshotUpdate;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.util.SnapshotUtil;

/** Marks each snapshot with its statement, so that no later execution commits it again. */
final class CommitIds {
  private static final String QUERY_ID_PROPERTY = "waybill.query-id";
  private static final String COMMIT_ID_PROPERTY = "waybill.commit-id";
  private static final String ROW_COUNT_PROPERTY = "waybill.row-count";

  private CommitIds() {}

  static String getCommitId(Submission submission) {
    return submission.getCommitId().isEmpty()
        ? IdDigests.deriveId(
            List.of(
                submission.getSubmissionId(),
                Integer.toString(submission.getStatementIndex()),
                Long.toString(submission.getTimeMillis())))
        : submission.getCommitId();
  }

  static void markSnapshot(SnapshotUpdate<?> update, Submission submission, long rowCount) {
    update.set(QUERY_ID_PROPERTY, submission.getQueryId());
    update.set(COMMIT_ID_PROPERTY, getCommitId(submission));
    update.set(ROW_COUNT_PROPERTY, Long.toString(rowCount));
  }

  /** Returns the snapshot that {@code submission} has committed, even if it was rolled back. */
  static Optional<Snapshot> findSnapshot(TableMetadata table, Submission submission) {
    String commitId = getCommitId(submission);
    return table.snapshots().stream()
        .filter(snapshot -> snapshot.summary() != null)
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
    Long loggedId = request.entry() == null ? null : request.entry().getState().getSnapshotId();
    Predicate<Snapshot> precedesStatement =
        snapshot ->
            snapshot.timestampMillis() <= request.submission().getTimeMillis()
                || (loggedId != null
                    && (loggedId == snapshot.snapshotId() || loggedId.equals(snapshot.parentId())));
    List<Snapshot> ancestors =
        SnapshotUtil.ancestorIds(table.currentSnapshot(), table::snapshot).stream()
            .map(table::snapshot)
            .toList();
    CatalogChange change = request.plan().getCatalogChange();
    boolean isComplete =
        ancestors.isEmpty()
            || (change.getIsDrop()
                ? table.snapshots().stream().anyMatch(precedesStatement)
                : ancestors.getLast().parentId() == null
                    || ancestors.stream().anyMatch(precedesStatement));
    if (!isComplete) {
      throw new WaybillException(
          ErrorCode.COMMIT_STATE_UNKNOWN,
          "An earlier leader accepted the statement, and the history of %s starts after that, so it is unknown whether the statement has committed"
              .formatted(change.getName()));
    }
  }

  /** Returns the rows that the statement of {@code snapshot} inserted, updated or deleted. */
  static long getRowCount(Snapshot snapshot) {
    Map<String, String> summary = snapshot.summary();
    return Long.parseLong(
        summary.getOrDefault(
            ROW_COUNT_PROPERTY, summary.getOrDefault(SnapshotSummary.ADDED_RECORDS_PROP, "0")));
  }

  /** Before log format 4, only the query id and the time identify a statement. */
  private static boolean isUnmarkedCommit(Snapshot snapshot, Submission submission) {
    return submission.getCommitId().isEmpty()
        && submission.getQueryId().equals(snapshot.summary().get(QUERY_ID_PROPERTY))
        && snapshot.timestampMillis() >= submission.getTimeMillis();
  }
}
