package dev.waybill.coordinator.run;

import dev.waybill.common.id.QueryId;
import dev.waybill.coordinator.record.QuerySummary;
import dev.waybill.coordinator.state.DurableState;
import dev.waybill.coordinator.state.QueryRecords;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * Loads {@link ActiveStatement#lastCommit} for the writes of one submission, once each. Later
 * commits of their run keys reach them through {@link OverlappingSubmissions#recordCommit}.
 */
final class CommittedWrites {
  private final Map<String, CompletableFuture<Void>> lookupsByName = new HashMap<>();

  /**
   * Returns the statements after {@code statement} that have, or may have, changed {@code name}.
   */
  static Stream<ActiveStatement> streamLaterWrites(ActiveStatement statement, String name) {
    return statement
        .run
        .streamChanges(name)
        .filter(writer ->
            writer.index > statement.index
                && writer.lastCommit != null
                && (writer.lastCommit.hasCatalogChange()
                    || writer.lastCommit.getIsCommitUnknown()));
  }

  /** Removes what no decision needs, because a submission may retain thousands of commits. */
  static QuerySummary trimSummary(QuerySummary summary) {
    QuerySummary.Builder trimmed =
        summary.toBuilder().clearStages().clearResult().clearWriteDirectories();
    if (!summary.getSubmission().getStatementDigest().isEmpty()) {
      trimmed.getSubmissionBuilder().clearSql().clearParameters();
    }
    return trimmed.build();
  }

  /** Loads the commits of the statements that change what {@code statement} reads or writes. */
  CompletableFuture<Void> loadCommits(
      RunContext context, QueryRunner queries, ActiveStatement statement) {
    return CompletableFuture.allOf(
        Stream.concat(
                statement.record.getReadNamesList().stream(),
                Stream.of(statement.record.getWrite().getName()))
            .map(name ->
                lookupsByName.compute(
                    name,
                    (_, lookup) ->
                        lookup == null || lookup.isCompletedExceptionally()
                            ? CompletableFuture.allOf(
                                statement
                                    .run
                                    .streamChanges(name)
                                    .map(writer -> loadCommit(context.state(), queries, writer))
                                    .toArray(CompletableFuture<?>[]::new))
                            : lookup))
            .toArray(CompletableFuture<?>[]::new));
  }

  private static CompletableFuture<Void> loadCommit(
      DurableState state, QueryRunner queries, ActiveStatement writer) {
    return new StatementHistory(state, queries, writer)
        .findQueries()
        .thenAccept(history -> {
          if (writer.lastCommit == null) {
            // The catalog already has a commit whose record is appended but not yet durable.
            writer.lastCommit =
                Optional.ofNullable(history.unfinishedQuery())
                    .map(query -> new QueryId(query.submission().getQueryId()))
                    .map(state.getFinishedQueries()::get)
                    .filter(QueryRecords::isCommittedWrite)
                    .or(() -> history.committedQueries().stream().findFirst())
                    .map(CommittedWrites::trimSummary)
                    .orElse(null);
          }
        });
  }
}
