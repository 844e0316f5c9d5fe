package dev.waybill.coordinator;

import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.id.Principal;
import dev.waybill.common.id.QueryId;
import dev.waybill.common.id.RunId;
import dev.waybill.common.id.SubmissionId;
import dev.waybill.common.setting.QuerySettings;
import dev.waybill.common.type.Field;
import dev.waybill.coordinator.access.PoolInfo;
import dev.waybill.coordinator.access.Privilege;
import dev.waybill.coordinator.access.Rights;
import dev.waybill.coordinator.cluster.ClusterEvent;
import dev.waybill.coordinator.cluster.ClusterStatus;
import dev.waybill.coordinator.cluster.Metric;
import dev.waybill.coordinator.query.QueryError;
import dev.waybill.coordinator.query.QueryInfo;
import dev.waybill.coordinator.query.QueryPage;
import dev.waybill.coordinator.query.QueryRequest;
import dev.waybill.coordinator.query.RunInfo;
import dev.waybill.coordinator.query.RunProfile;
import dev.waybill.coordinator.query.RunRequest;
import dev.waybill.coordinator.query.StatementCheck;
import dev.waybill.coordinator.query.TableInfo;
import dev.waybill.coordinator.query.UnfinishedRun;
import dev.waybill.coordinator.state.Catalog;
import dev.waybill.coordinator.state.TemporaryNames;
import dev.waybill.sql.frontend.StatementDescription;
import dev.waybill.storage.store.ObjectStore;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.stream.Stream;
import org.apache.iceberg.TableMetadata;

/**
 * Restricts a principal to its own queries, runs and pools, and audits its actions. The planner
 * enforces the rights on tables.
 */
record AuthorizedQueryService(QueryService delegate) implements QueryService {
  @Override
  public QueryInfo submitQuery(QueryRequest request) {
    return delegate.submitQuery(request.withSettings(assignPool(request.settings())));
  }

  @Override
  public QueryInfo getQuery(QueryId queryId) {
    return checkOwner(delegate.getQuery(queryId));
  }

  @Override
  public QueryInfo getQueryForDownload(QueryId queryId) {
    QueryInfo query = getQuery(queryId);
    getAccess()
        .authorizeAction(
            "DOWNLOAD",
            queryId.value(),
            rights -> {
              query.readNames().stream()
                  .filter(name -> !Catalog.isInformationTable(name))
                  .forEach(name -> rights.checkPrivilege(Privilege.READ, name));
              query.readLocations().forEach(rights::checkLocation);
            });
    if (!query.principal().equals(getAccess().getRights().principal())) {
      getAccess().recordAction("DOWNLOAD", queryId.value());
    }
    return query;
  }

  @Override
  public QueryInfo awaitQuery(QueryId queryId, Duration timeout) {
    return checkOwner(delegate.awaitQuery(queryId, timeout));
  }

  @Override
  public List<QueryInfo> listQueries() {
    Rights rights = getAccess().getRights();
    return delegate.listQueries().stream()
        .filter(query -> rights.controlsWorkOf(query.principal()))
        .toList();
  }

  @Override
  public QueryPage listQueryHistory(long endSequence, String searchText) {
    return delegate.listQueryHistory(endSequence, searchText);
  }

  @Override
  public QueryInfo cancelQuery(QueryId queryId) {
    if (!getQuery(queryId).state().isTerminal()) {
      getAccess().recordAction("CANCEL_QUERY", queryId.value());
    }
    return delegate.cancelQuery(queryId);
  }

  @Override
  public void deleteQuery(QueryId queryId) {
    delegate.deleteQuery(getQuery(queryId).queryId());
  }

  @Override
  public RunInfo submitRun(RunRequest request) {
    return delegate.submitRun(request.withSettings(assignPool(request.settings())));
  }

  @Override
  public RunInfo awaitRun(SubmissionId submissionId, OptionalInt finishedCount, Duration timeout) {
    RunInfo run = delegate.awaitRun(submissionId, finishedCount, timeout);
    checkOwner(run.principal(), "ACCESS_RUN", submissionId.value());
    return run;
  }

  @Override
  public RunProfile getRunProfile(SubmissionId submissionId) {
    return delegate.getRunProfile(getRunOverview(submissionId).submissionId());
  }

  @Override
  public List<UnfinishedRun> listUnfinishedRuns() {
    return delegate.listUnfinishedRuns().stream()
        .filter(entry -> getAccess().getRights().controlsWorkOf(entry.run().principal()))
        .toList();
  }

  @Override
  public List<RunInfo> listRuns() {
    return selectVisibleRuns(delegate.listRuns());
  }

  @Override
  public List<RunInfo> listSubmissions(RunId runId) {
    // Each user has separate run ids, and an administrator's own take precedence.
    List<RunInfo> runs = selectVisibleRuns(delegate.listSubmissions(runId));
    Principal caller = getAccess().getRights().principal();
    List<RunInfo> ownRuns = runs.stream().filter(run -> run.principal().equals(caller)).toList();
    return ownRuns.isEmpty() ? runs : ownRuns;
  }

  private List<RunInfo> selectVisibleRuns(List<RunInfo> runs) {
    Rights rights = getAccess().getRights();
    return runs.stream().filter(run -> rights.controlsWorkOf(run.principal())).toList();
  }

  @Override
  public RunInfo cancelRun(SubmissionId submissionId) {
    if (!getRunOverview(submissionId).state().isTerminal()) {
      getAccess().recordAction("CANCEL_RUN", submissionId.value());
    }
    return delegate.cancelRun(submissionId);
  }

  @Override
  public String getStatementText(SubmissionId submissionId, int statementIndex) {
    return delegate.getStatementText(getRunOverview(submissionId).submissionId(), statementIndex);
  }

  @Override
  public List<Field> checkQuery(QueryRequest request) {
    return getAccess().recordDenial("CHECK", "", () -> delegate.checkQuery(request));
  }

  @Override
  public StatementDescription describeStatement(QueryRequest request) {
    return getAccess().recordDenial("PREPARE", "", () -> delegate.describeStatement(request));
  }

  @Override
  public List<String> listCreatedTables() {
    Rights rights = getAccess().getRights();
    return delegate.listCreatedTables().stream()
        .filter(
            name -> rights.hasPrivilege(Privilege.READ, name) && !TemporaryNames.isTemporary(name))
        .toList();
  }

  @Override
  public Optional<TableMetadata> loadCreatedTable(String name) {
    return authorizeLoad(name).flatMap(delegate::loadCreatedTable);
  }

  @Override
  public Optional<TablePartitioning> findPartitioning(String name) {
    return authorizeLoad(name).flatMap(delegate::findPartitioning);
  }

  /** Returns {@code name} unless it is that of a temporary table. */
  private Optional<String> authorizeLoad(String name) {
    getAccess()
        .authorizeAction("LOAD_TABLE", name, rights -> rights.checkPrivilege(Privilege.READ, name));
    return TemporaryNames.isTemporary(name) ? Optional.empty() : Optional.of(name);
  }

  @Override
  public QueryService forPrincipal(Principal caller) {
    return delegate.forPrincipal(caller);
  }

  @Override
  public AccessService getAccess() {
    return delegate.getAccess();
  }

  @Override
  public List<StatementCheck> checkRun(RunRequest request) {
    List<StatementCheck> checks = delegate.checkRun(request);
    getAccess()
        .recordDenials(
            "CHECK",
            "",
            checks.stream()
                .flatMap(check -> Stream.ofNullable(check.error()))
                .filter(error -> error.code() == ErrorCode.PERMISSION_DENIED)
                .map(QueryError::message)
                .distinct()
                .toList());
    return checks;
  }

  @Override
  public List<TableInfo> listTables() {
    return delegate.listTables();
  }

  @Override
  public ClusterStatus getClusterStatus() {
    return delegate.getClusterStatus();
  }

  @Override
  public List<ClusterEvent> listClusterEvents() {
    return delegate.listClusterEvents();
  }

  @Override
  public Map<Metric, Long> getMetrics() {
    return delegate.getMetrics();
  }

  @Override
  public ObjectStore getStore() {
    return delegate.getStore();
  }

  private QuerySettings assignPool(QuerySettings settings) {
    String poolName =
        getAccess().selectPool(settings.overrides().get(QuerySettings.QUERY_POOL.key()));
    return poolName.equals(PoolInfo.DEFAULT_NAME)
        ? settings
        : settings.withValue(QuerySettings.QUERY_POOL, poolName);
  }

  private QueryInfo checkOwner(QueryInfo query) {
    checkOwner(query.principal(), "ACCESS_QUERY", query.queryId().value());
    return query;
  }

  private void checkOwner(Principal owner, String action, String id) {
    getAccess()
        .authorizeAction(
            action,
            id,
            rights -> {
              if (!rights.controlsWorkOf(owner)) {
                throw rights.createDenial("does not own " + id);
              }
            });
  }
}
