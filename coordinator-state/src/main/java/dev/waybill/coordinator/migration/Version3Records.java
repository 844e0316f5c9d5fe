package dev.waybill.coordinator.migration;

import dev.waybill.common.id.IdDigests;
import dev.waybill.common.id.Principal;
import dev.waybill.coordinator.record.CatalogChange;
import dev.waybill.coordinator.record.CatalogEntry;
import dev.waybill.coordinator.record.QuerySummary;
import dev.waybill.coordinator.record.RunOverview;
import dev.waybill.coordinator.record.RunRecord;
import dev.waybill.coordinator.record.Submission;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Interprets the records of format versions up to 3, which lack owners, commit ids and order keys.
 */
public final class Version3Records {
  private Version3Records() {}

  /**
   * Returns whether the write {@code submission} of a run has such a version. The content id of its
   * table then omits the modifications of its base, and its inputs have no table ids.
   */
  public static boolean lacksOwner(Submission submission) {
    return submission.getRunOwnerId().isEmpty();
  }

  /** Returns a number that orders submissions, whatever the clocks of their leaders showed. */
  public static long getOrderKey(RunRecord run) {
    return Math.max(run.getOrderKey(), run.getTimeMillis());
  }

  public static long getOrderKey(QuerySummary commit) {
    Submission submission = commit.getSubmission();
    return submission.getOrderKey() > 0 ? submission.getOrderKey() : submission.getTimeMillis();
  }

  /** Returns the logged id, or else one that depends on the time at which the statement started. */
  public static String getCommitId(Submission submission) {
    return submission.getCommitId().isEmpty()
        ? IdDigests.deriveId(
            List.of(
                submission.getSubmissionId(),
                Integer.toString(submission.getStatementIndex()),
                Long.toString(submission.getTimeMillis())))
        : submission.getCommitId();
  }

  /** Without a commit id, only its query id and its time identify the snapshot of a statement. */
  public static boolean isUnmarkedCommit(
      Submission submission, @Nullable String snapshotQueryId, long snapshotTimeMillis) {
    return submission.getCommitId().isEmpty()
        && submission.getQueryId().equals(snapshotQueryId)
        && snapshotTimeMillis >= submission.getTimeMillis();
  }

  /**
   * Returns whether the CREATE {@code committed} replaced the version of its previous execution. It
   * kept no history, but no write can lie between the two.
   */
  public static boolean hasReplacedOwnVersion(
      QuerySummary committed, Predicate<String> isQueryOfStatement) {
    CatalogChange change = committed.getCatalogChange();
    return lacksOwner(committed.getSubmission())
        && change.getBaseContentId().isEmpty()
        && isQueryOfStatement.test(change.getBaseQueryId());
  }

  /** Returns whether the statement created {@code entry} before tables had snapshots. */
  public static boolean isOwnTableWithoutSnapshots(CatalogEntry entry, Submission submission) {
    return !entry.hasState()
        && entry.getRunKey().equals(submission.getRunKey())
        && Principal.decodeName(entry.getPrincipal())
            .equals(Principal.decodeName(submission.getPrincipal()));
  }

  /** Returns whether the result of a CREATE is in the data directory of its table. */
  public static boolean hasResultInTable(QuerySummary summary) {
    return summary.getResult().getFilesList().stream()
        .anyMatch(file -> file.getName().contains("/"));
  }

  /** Returns whether {@code entry} has the zero-padded columns that its table's metadata lacks. */
  public static boolean hasPaddedColumns(CatalogEntry entry) {
    return entry.getComparisonTypesCount() > 0;
  }

  /** Returns whether a client canceled the run, of which some statement has not succeeded. */
  public static boolean isCanceled(RunOverview overview) {
    RunRecord run = overview.getRun();
    return run.hasIsCanceled() ? run.getIsCanceled() : overview.getFailedCount() == 0;
  }
}
