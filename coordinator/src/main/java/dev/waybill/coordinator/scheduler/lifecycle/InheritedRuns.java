package dev.waybill.coordinator.scheduler.lifecycle;

import dev.waybill.coordinator.record.CatalogChange;
import dev.waybill.coordinator.record.CommitAttempt;
import dev.waybill.coordinator.record.RunRecord;
import dev.waybill.coordinator.record.Submission;
import dev.waybill.coordinator.state.DurableState;
import dev.waybill.coordinator.write.CommitRequest;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The runs that an earlier leader logged. The log may be a backup, so their statements may have
 * committed to an external catalog without a record.
 */
final class InheritedRuns {
  /** Up to {@code snapshotId}, the log has every commit of the runs {@code submissionIds}. */
  private record LoggedHistory(long snapshotId, Set<String> submissionIds) {}

  private final Map<String, RunRecord> runsById = new HashMap<>();
  private final Map<String, LoggedHistory> historiesByTable = new HashMap<>();

  InheritedRuns(DurableState state) {
    state.getLoggedRuns().getRuns().forEach((id, run) -> runsById.put(id.value(), run.getRecord()));
    state
        .getCatalog()
        .entries()
        .forEach((name, entry) -> {
          if (entry.hasState() && !entry.hasTable()) {
            historiesByTable.put(
                name, new LoggedHistory(entry.getState().getSnapshotId(), runsById.keySet()));
          }
        });
  }

  /** Returns null if this leader accepted the run of {@code submission}. */
  CommitRequest.@Nullable InheritedRun findRun(Submission submission, String tableName) {
    RunRecord run = runsById.get(submission.getSubmissionId());
    if (run == null) {
      return null;
    }
    LoggedHistory history = historiesByTable.get(tableName);
    return new CommitRequest.InheritedRun(
        run,
        history != null && history.submissionIds().contains(submission.getSubmissionId())
            ? history.snapshotId()
            : null);
  }

  /**
   * Records that the catalog applied {@code attempt}. {@code isVerified} states that the table's
   * history showed no earlier commit of {@code submission}, and so none of its successors.
   */
  void recordCommit(Submission submission, CommitAttempt attempt, boolean isVerified) {
    CatalogChange change = attempt.getOutcome().getCatalogChange();
    LoggedHistory previous = historiesByTable.remove(change.getName());
    Set<String> submissionIds = new HashSet<>();
    if (!attempt.getCreatedMetadata().isEmpty()) {
      submissionIds.addAll(runsById.keySet());
    } else if (previous != null && previous.snapshotId() == attempt.getBaseSnapshotId()) {
      submissionIds.addAll(previous.submissionIds());
    }
    if (isVerified) {
      submissionIds.add(submission.getSubmissionId());
    }
    if (!change.getIsDrop() && !submissionIds.isEmpty()) {
      historiesByTable.put(
          change.getName(), new LoggedHistory(change.getState().getSnapshotId(), submissionIds));
    }
  }
}
