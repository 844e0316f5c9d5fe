package dev.waybill.coordinator;

import dev.waybill.common.id.Principal;
import dev.waybill.common.id.QueryId;
import dev.waybill.common.id.RunId;
import dev.waybill.common.id.SubmissionId;
import dev.waybill.coordinator.cluster.ClusterEvent;
import dev.waybill.coordinator.cluster.ClusterStatus;
import dev.waybill.coordinator.cluster.Metric;
import dev.waybill.coordinator.query.QueryInfo;
import dev.waybill.coordinator.query.QueryPage;
import dev.waybill.coordinator.query.RunInfo;
import dev.waybill.coordinator.query.RunProfile;
import dev.waybill.coordinator.query.RunRequest;
import dev.waybill.coordinator.query.StatementCheck;
import dev.waybill.coordinator.query.UnfinishedRun;
import dev.waybill.storage.store.ObjectStore;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import org.apache.iceberg.TableMetadata;

/**
 * What one principal can ask of a coordinator. Methods are thread-safe, block, and throw {@code
 * WaybillException}. On a standby, or if leadership ends during the call, the code is NOT_LEADER
 * and the call can be repeated on the leader. An unknown or deleted query is QUERY_NOT_FOUND.
 */
public interface QueryService extends StatementService {
  /** Returns the service that acts as {@code caller}, and enforces the caller's rights. */
  QueryService forPrincipal(Principal caller);

  AccessService getAccess();

  @Override
  default Principal getPrincipal() {
    return getAccess().getRights().principal();
  }

  QueryInfo getQuery(QueryId queryId);

  @Override
  default QueryInfo getQueryForDownload(QueryId queryId) {
    return getQuery(queryId);
  }

  /** Returns the unfinished and recent queries, newest first, without their result files. */
  List<QueryInfo> listQueries();

  /**
   * Returns the page at the cursor {@code endSequence}; {@link Long#MAX_VALUE} selects the first.
   * It has only the queries whose audit event contains {@code searchText}.
   */
  QueryPage listQueryHistory(long endSequence, String searchText);

  /** Deletes a finished query and its saved result. */
  void deleteQuery(QueryId queryId);

  /**
   * Returns once the run is durable, with all its statements. It then proceeds without the caller.
   * Statements that have no valid order are INVALID_RUN; other errors fail only their statement.
   */
  RunInfo submitRun(RunRequest request);

  /**
   * Waits for at most {@code timeout}. Without {@code finishedCount} it waits for the end of the
   * run and returns all statements. Otherwise it waits until more statements than that have ended,
   * and returns those in the order of their completion, which is the same under every leader.
   */
  RunInfo awaitRun(SubmissionId submissionId, OptionalInt finishedCount, Duration timeout);

  /** Returns where the time of a run went, so far if it is unfinished. */
  RunProfile getRunProfile(SubmissionId submissionId);

  /** Returns a run without its statements. */
  default RunInfo getRunOverview(SubmissionId submissionId) {
    return awaitRun(submissionId, OptionalInt.of(Integer.MAX_VALUE), Duration.ZERO);
  }

  /**
   * Returns the SQL text of a statement. In a finished run, it is empty if the statement has a
   * query.
   */
  String getStatementText(SubmissionId submissionId, int statementIndex);

  /** Returns the unfinished and recent runs, newest first, without their statements. */
  List<RunInfo> listRuns();

  List<UnfinishedRun> listUnfinishedRuns();

  /**
   * Returns the submissions of {@code runId} of any age, newest first, without their statements.
   */
  List<RunInfo> listSubmissions(RunId runId);

  /** Cancels the unfinished statements, and returns the terminal state of the run. */
  RunInfo cancelRun(SubmissionId submissionId);

  /** Plans each statement, in dependency order, as if the earlier ones had created empty tables. */
  List<StatementCheck> checkRun(RunRequest request);

  /** Returns the sorted names of the tables in the built-in catalog. */
  List<String> listCreatedTables();

  /**
   * Returns the current Iceberg metadata of a table in the built-in catalog, for another engine.
   */
  Optional<TableMetadata> loadCreatedTable(String name);

  /** Also works on a standby. */
  ClusterStatus getClusterStatus();

  /** Returns the latest changes of the leader and the workers, oldest first. */
  List<ClusterEvent> listClusterEvents();

  /** Returns a value for every metric; all are 0 on a standby. */
  Map<Metric, Long> getMetrics();

  /** Returns the store that holds the result files. */
  ObjectStore getStore();
}
