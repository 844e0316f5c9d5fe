package dev.waybill.coordinator.scheduler.lifecycle;

import dev.waybill.common.id.SubmissionId;
import dev.waybill.coordinator.migration.Version3Records;
import dev.waybill.coordinator.record.CatalogChange;
import dev.waybill.coordinator.record.CatalogEntry;
import dev.waybill.coordinator.record.CommitAttempt;
import dev.waybill.coordinator.record.QuerySummary;
import dev.waybill.coordinator.record.RunRecord;
import dev.waybill.coordinator.record.Submission;
import dev.waybill.coordinator.record.TableState;
import dev.waybill.coordinator.record.UnverifiedRuns;
import dev.waybill.coordinator.state.DurableState;
import dev.waybill.coordinator.write.CommitRequest;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The runs that an earlier leader logged. The log may be a backup, so their statements may have
 * committed to an external catalog without a record.
 */
final class InheritedRuns {
  private final DurableState state;
  private final Map<String, RunRecord> runsById = new HashMap<>();
  private final UnverifiedRuns allRuns;

  InheritedRuns(DurableState state) {
    this.state = state;
    state.getLoggedRuns().getRuns().forEach((id, run) -> runsById.put(id.value(), run.getRecord()));
    long maxOrderKey =
        runsById.values().stream().mapToLong(Version3Records::getOrderKey).max().orElse(0);
    allRuns = UnverifiedRuns.newBuilder().setMaxOrderKey(maxOrderKey).build();
  }

  /** Returns null if this leader accepted the run of {@code submission}. */
  CommitRequest.@Nullable InheritedRun findRun(
      Submission submission, @Nullable CatalogEntry entry) {
    RunRecord run = runsById.get(submission.getSubmissionId());
    if (run == null) {
      return null;
    }
    return new CommitRequest.InheritedRun(
        run.getTimeMillis(),
        findExternalState(entry)
            .filter(logged -> !containsRun(logged.getUnverifiedRuns(), run))
            .map(TableState::getSnapshotId)
            .orElse(null));
  }

  /**
   * Returns the outcome of {@code attempt} with its {@link UnverifiedRuns}. A new table has none.
   */
  QuerySummary addUnverifiedRuns(CommitAttempt attempt, CommitRequest request) {
    return attempt.getCreatedMetadata().isEmpty()
        ? addUnverifiedRuns(attempt.getOutcome(), request, attempt.getBaseSnapshotId())
        : attempt.getOutcome();
  }

  /** Returns {@code outcome}, which names an existing snapshot, with its {@link UnverifiedRuns}. */
  QuerySummary addUnverifiedRuns(QuerySummary outcome, CommitRequest request) {
    return addUnverifiedRuns(
        outcome, request, outcome.getCatalogChange().getState().getSnapshotId());
  }

  private QuerySummary addUnverifiedRuns(
      QuerySummary outcome, CommitRequest request, long baseSnapshotId) {
    CatalogChange change = outcome.getCatalogChange();
    // Any inherited run may have committed a snapshot that the log lacks.
    UnverifiedRuns previous =
        findExternalState(request.entry())
            .filter(logged -> logged.getSnapshotId() == baseSnapshotId)
            .map(TableState::getUnverifiedRuns)
            .orElse(allRuns);
    if (!change.getIsExternal() || !change.hasState() || previous.getMaxOrderKey() == 0) {
      return outcome;
    }
    Set<String> verifiedIds = new TreeSet<>(previous.getVerifiedSubmissionIdsList());
    verifiedIds.removeIf(id -> !state.getLoggedRuns().getRuns().containsKey(new SubmissionId(id)));
    // A statement that has not committed has no successor that has.
    if (request.requiresHistory()) {
      verifiedIds.add(request.submission().getSubmissionId());
    }
    QuerySummary.Builder marked = outcome.toBuilder();
    marked
        .getCatalogChangeBuilder()
        .getStateBuilder()
        .getUnverifiedRunsBuilder()
        .setMaxOrderKey(previous.getMaxOrderKey())
        .addAllVerifiedSubmissionIds(verifiedIds);
    return marked.build();
  }

  private static Optional<TableState> findExternalState(@Nullable CatalogEntry entry) {
    return Optional.ofNullable(entry)
        .filter(logged -> logged.hasState() && !logged.hasTable())
        .map(CatalogEntry::getState);
  }

  private static boolean containsRun(UnverifiedRuns runs, RunRecord run) {
    return Version3Records.getOrderKey(run) <= runs.getMaxOrderKey()
        && !runs.getVerifiedSubmissionIdsList().contains(run.getSubmissionId());
  }
}
