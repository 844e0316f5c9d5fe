package dev.waybill.coordinator.run;

import dev.waybill.coordinator.migration.Version3Records;
import dev.waybill.coordinator.migration.Version5Records;
import dev.waybill.coordinator.record.QuerySummary;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * A rerun is one execution of the named files that dependencies connect. Its key is the order key
 * of the submission that began it, and each of its commits records that key. A named statement
 * executes exactly if its last commit precedes the key. So a retry that keeps the key completes an
 * interrupted rerun and repeats nothing, and a new key executes every statement.
 */
final class RerunKeys {
  private RerunKeys() {}

  /**
   * Returns the key of the latest rerun in the {@code histories} of the named statements, or 0 if
   * there was none. It includes the queries that an earlier leader started.
   */
  static long findLatestKey(List<StatementHistory.Queries> histories) {
    List<QuerySummary> commits =
        histories.stream()
            .flatMap(history ->
                Optional.ofNullable(history.unfinishedQuery())
                    .map(query ->
                        QuerySummary.newBuilder().setSubmission(query.submission()).build())
                    .or(() -> history.committedQueries().stream().findFirst())
                    .stream())
            .toList();
    long key =
        commits.stream().mapToLong(commit -> commit.getSubmission().getRerunKey()).max().orElse(0);
    return key == 0 && commits.stream().anyMatch(RerunKeys::mayBelongToRerun)
        ? commits.stream().mapToLong(Version3Records::getOrderKey).min().orElseThrow()
        : key;
  }

  /**
   * Returns whether one of the named {@code statements}, which are in the order of the run, awaits
   * its rerun although a named write that depends on it does not.
   */
  static boolean hasSkippedWrite(List<ActiveStatement> statements) {
    Set<ActiveStatement> pending = new HashSet<>();
    for (ActiveStatement statement : statements) {
      boolean followsPending = statement.streamDependencies().anyMatch(pending::contains);
      if (followsPending
          && statement.isInNamedFile()
          && statement.lastCommit != null
          && !statement.awaitsRerun()) {
        return true;
      } else if (followsPending
          || (statement.awaitsRerun() && !statement.record.getKeepsExisting())) {
        pending.add(statement);
      }
    }
    return false;
  }

  /** Returns whether a named write has executed or reused a commit, so that the key is final. */
  static boolean isKeyInUse(List<ActiveStatement> statements) {
    return statements.stream()
        .filter(statement -> statement.isInNamedFile() && statement.record.hasWrite())
        .filter(statement -> !statement.record.getKeepsExisting())
        .anyMatch(statement ->
            statement.outcome == null
                ? statement.phase == ActiveStatement.Phase.RUNNING
                : !statement.outcome.hasFailure());
  }

  /** The rerun of a write of unknown outcome continues its file. */
  private static boolean mayBelongToRerun(QuerySummary commit) {
    return commit.getIsCommitUnknown() || Version5Records.isModificationWithoutRerunKey(commit);
  }
}
