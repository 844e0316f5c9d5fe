package dev.waybill.coordinator.planning;

import com.google.protobuf.ByteString;
import dev.waybill.common.error.WaybillException;
import dev.waybill.common.id.Principal;
import dev.waybill.common.setting.DialectOptions;
import dev.waybill.common.setting.QuerySettings;
import dev.waybill.common.type.Field;
import dev.waybill.common.type.ParameterValue;
import dev.waybill.coordinator.access.Privilege;
import dev.waybill.coordinator.access.Rights;
import dev.waybill.coordinator.query.TableInfo;
import dev.waybill.coordinator.record.CatalogEntry;
import dev.waybill.coordinator.record.QuerySummary;
import dev.waybill.coordinator.record.Submission;
import dev.waybill.coordinator.state.Catalog;
import dev.waybill.coordinator.write.IcebergCommitter;
import dev.waybill.coordinator.write.LaterWrites;
import dev.waybill.coordinator.write.MaintenanceSnapshots;
import dev.waybill.coordinator.write.OutputPlanner;
import dev.waybill.coordinator.write.TableCommitter;
import dev.waybill.coordinator.write.TableLoader;
import dev.waybill.coordinator.write.TargetTable;
import dev.waybill.plan.PlanPrinter;
import dev.waybill.plan.node.PlanStageId;
import dev.waybill.plan.stage.QueryPlan;
import dev.waybill.plan.stage.StageOutput;
import dev.waybill.plan.stage.StageStatistics;
import dev.waybill.plan.stage.TableChange;
import dev.waybill.protocol.StoreKeys;
import dev.waybill.sql.QueryPlanner;
import dev.waybill.sql.bucket.BucketOffer;
import dev.waybill.sql.bucket.QueryDemands;
import dev.waybill.sql.cost.ClusterShape;
import dev.waybill.sql.cost.CostModel;
import dev.waybill.sql.dependency.DependencySharing;
import dev.waybill.sql.frontend.AnalysisContext;
import dev.waybill.sql.frontend.AnalyzedStatement;
import dev.waybill.sql.frontend.SqlFrontend;
import dev.waybill.sql.frontend.StatementDescription;
import dev.waybill.sql.frontend.parser.TableReferences;
import dev.waybill.storage.iceberg.IcebergCatalogs;
import dev.waybill.storage.store.ObjectStore;
import dev.waybill.storage.table.FileCatalog;
import dev.waybill.storage.table.SnapshotSet;
import dev.waybill.storage.table.TableCatalog;
import dev.waybill.storage.table.TableSnapshot;
import java.lang.ref.WeakReference;
import java.time.Instant;
import java.time.InstantSource;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.function.LongPredicate;
import java.util.stream.Gatherers;

/** Turns every kind of SQL statement into a plan that ends with an ordinary saved result. */
public final class SqlPlanner implements Planner {
  private static final String STATUS_COLUMN = "status";

  private static final int MAX_PREFETCHED_COLUMN_COUNT = 32;
  private static final int COLUMNS_PER_PREFETCH = 3;
  private static final String WARM_UP_SQL =
      """
      WITH t AS (SELECT * FROM (VALUES (1, 'a'), (2, 'b')) AS v(k, s))
      SELECT a.s, sum(CASE WHEN b.k > 1 THEN b.k * 1.5 END), rank() OVER (ORDER BY count(*))
      FROM t a JOIN t b ON a.k = b.k WHERE a.s IN ('a', 'b') GROUP BY a.s ORDER BY 2 LIMIT 1
      """;

  private final FileCatalog files;
  private final List<String> tableRoots;
  private final ObjectStore store;
  private final TableLoader loader;
  private final Function<Principal, Rights> rightsOfPrincipal;

  /** The latest input of each table URI while any query holds it, so that queries share it. */
  private final Map<String, WeakReference<InputTable>> sharedInputs = new ConcurrentHashMap<>();

  public SqlPlanner(
      FileCatalog files,
      ObjectStore store,
      IcebergCatalogs catalogs,
      List<String> tableRoots,
      Function<Principal, Rights> rightsOfPrincipal) {
    this.tableRoots = tableRoots;
    this.rightsOfPrincipal = rightsOfPrincipal;
    loader = new TableLoader(store, files.getDataRoots(), catalogs);
    this.files = files;
    this.store = store;
  }

  @Override
  public SnapshotSet openSnapshotSet(Map<String, String> extraTables, Rights rights) {
    return files.openSnapshotSet(extraTables, !rights.isAdministrator());
  }

  public Rights getRights(String principalName) {
    return rightsOfPrincipal.apply(Principal.decodeName(principalName));
  }

  @Override
  public ExecutablePlan planQuery(
      Submission submission,
      SnapshotSet snapshots,
      Catalog catalog,
      ClusterShape shape,
      List<BucketOffer> offers) {
    return planQuery(submission, snapshots, catalog, shape, offers, DependencySharing.NONE);
  }

  @Override
  public ExecutablePlan planQuery(
      Submission submission,
      SnapshotSet snapshots,
      Catalog catalog,
      ClusterShape shape,
      List<BucketOffer> offers,
      DependencySharing sharing) {
    var settings = new QuerySettings(submission.getSettingsMap());
    QueryCatalog tables = openCatalog(submission, snapshots, catalog);
    var readsClock = new AtomicBoolean();
    AnalyzedStatement statement =
        analyzeStatement(submission, tables, catalog, () -> readsClock.set(true));
    var effect = new StatementEffect(statement, submission, tables, catalog);
    effect
        .listTargetNames()
        .forEach(
            name -> authorizeCatalog(submission, tables).checkPrivilege(Privilege.WRITE, name));
    if (!effect.validateChange()) {
      return createTextPlan(STATUS_COLUMN, "SKIPPED", settings);
    }
    Optional<OutputPlanner> writePlanner = effect.createWritePlanner();
    AnalyzedStatement.Query query = effect.findQuery();
    ExecutablePlan plan =
        query == null
            ? createTextPlan(STATUS_COLUMN, "OK", settings)
            : createQueryPlan(
                query, effect.createOutput(query, writePlanner), settings, shape, offers, sharing);
    Map<String, String> contentIds =
        submission.getRunKey().isEmpty()
            ? Map.of()
            : InputContentIds.computeIds(
                submission,
                statement,
                query,
                plan,
                query != null && InputContentIds.requiresReferencePlan(submission, query, plan)
                    ? createQueryPlan(
                        query,
                        effect.createOutput(query, writePlanner),
                        InputContentIds.createReferenceSettings(settings),
                        InputContentIds.REFERENCE_SHAPE,
                        List.of(),
                        DependencySharing.NONE)
                    : plan,
                tables,
                catalog.getViews());
    ExecutablePlan finalPlan =
        switch (statement) {
          case AnalyzedStatement.Explain explain when explain.isAnalyze() ->
              plan.withExplainAnalyze();
          case AnalyzedStatement.Explain _, AnalyzedStatement.ExplainWrite _ ->
              createTextPlan(
                  TextStages.PLAN_COLUMN, PlanPrinter.formatPlan(plan.queryPlan()), settings);
          default -> effect.addChange(plan, writePlanner, readsClock.get());
        };
    authorizeCatalog(submission, tables).locations().checkWrite(finalPlan.record());
    return finalPlan.withContentIds(contentIds);
  }

  @Override
  public TableCommitter getCommitter() {
    return new IcebergCommitter(loader);
  }

  @Override
  public MaintenanceSnapshots.Effect findChangeSince(
      Submission submission, CatalogEntry entry, LongPredicate isEarlierSnapshot) {
    return loader
        .addCatalogs(submission)
        .loadTable(entry.getName(), entry)
        .map(table ->
            MaintenanceSnapshots.findEffect(
                table.metadata(), entry.getState().getSnapshotId(), isEarlierSnapshot))
        .orElse(MaintenanceSnapshots.Effect.OTHER_ROWS);
  }

  public TableLoader getTableLoader() {
    return loader;
  }

  @Override
  public QueryDemands findDemands(ExecutablePlan plan, ClusterShape shape) {
    return QueryDemands.analyzePlan(
        plan.queryPlan(),
        name -> Objects.requireNonNull(plan.tables().get(name)).snapshot(),
        plan.settings(),
        shape);
  }

  @Override
  public InputTable restoreInput(ByteString content, String digest) {
    return new InputTable(files.restoreSnapshot(content.toByteArray()), content, digest);
  }

  @Override
  public CompletableFuture<?> verifyInputs(ExecutablePlan plan) {
    return CompletableFuture.allOf(
        plan.tables().values().stream()
            .map(InputTable::snapshot)
            // The files of created tables are immutable.
            .filter(snapshot ->
                !snapshot.uri().startsWith(store.resolveUri(StoreKeys.getResultDirectory(""))))
            .map(files::verifySnapshot)
            .toArray(CompletableFuture<?>[]::new));
  }

  @Override
  public void evictTable(String tableUri) {
    files.getIndex().evictTable(tableUri);
  }

  @Override
  public void startIndexSweep() {
    files.getIndex().startSweep();
  }

  @Override
  public int getSkippedFileCount(String tableUri) {
    return files.getIndex().getSkippedFileCount(tableUri);
  }

  @Override
  public void prefetchStatistics(TableSnapshot table, Set<String> words) {
    // Each call is one request, so that several workers share the work.
    table.getFields().stream()
        .map(Field::name)
        .filter(name -> words.contains(name.toLowerCase(Locale.ROOT)))
        .limit(MAX_PREFETCHED_COLUMN_COUNT)
        .gather(Gatherers.windowFixed(COLUMNS_PER_PREFETCH))
        .forEach(table.statistics()::prefetchColumns);
  }

  @Override
  public ExecutablePlan replanQuery(
      ExecutablePlan plan,
      Set<PlanStageId> startedStageIds,
      Map<PlanStageId, StageStatistics> statistics,
      ClusterShape shape) {
    QueryPlan revisedPlan =
        QueryPlanner.replan(plan.queryPlan(), startedStageIds, statistics, plan.settings(), shape);
    return revisedPlan.equals(plan.queryPlan())
        ? plan
        : plan.revise(revisedPlan, startedStageIds, shape.slotCount());
  }

  /** Plans {@code submission} and returns its result columns. */
  public List<Field> checkQuery(
      Submission submission, SnapshotSet snapshots, Catalog catalog, ClusterShape shape) {
    ExecutablePlan plan = planQuery(submission, snapshots, catalog, shape, List.of());
    if (plan.record().hasWrite()) {
      return IcebergCommitter.REPORT_FIELDS;
    }
    return (plan.record().getIsExplainAnalyze()
            ? plan.withAnalysisStage(List.of(), Map.of(), shape)
            : plan)
        .getResultFields();
  }

  public StatementDescription describeStatement(Submission submission, Catalog catalog) {
    return SqlFrontend.describeStatement(
        submission.getSql(),
        createContext(
            submission,
            openCatalog(
                submission,
                openSnapshotSet(
                    submission.getExtraTablesMap(), getRights(submission.getPrincipal())),
                catalog),
            catalog));
  }

  /** Initializes the parser, the function registry and the optimizer, without reading a table. */
  public void warmUpPlanner() {
    var _ =
        planQuery(
            Submission.newBuilder().setSql(WARM_UP_SQL).build(),
            files.openSnapshotSet(Map.of()),
            new Catalog(Map.of()),
            new ClusterShape(1, 1, 1L << 30),
            List.of());
  }

  public List<TableInfo> listTables(Catalog catalog, Principal principal) {
    Submission submission = Submission.newBuilder().setPrincipal(principal.name()).build();
    AuthorizedCatalog authorized =
        authorizeCatalog(
            submission, openCatalog(submission, files.openSnapshotSet(Map.of()), catalog));
    Map<String, TableInfo> tables = new TreeMap<>();
    authorized.listTableNames().forEach(name -> tables.put(name, new TableInfo(name, false)));
    authorized.selectViews(catalog).keySet().stream()
        .filter(name -> !TableReferences.isFunctionName(name))
        .forEach(name -> tables.put(name, new TableInfo(name, true)));
    return List.copyOf(tables.values());
  }

  private QueryCatalog openCatalog(Submission submission, SnapshotSet snapshots, Catalog catalog) {
    return new QueryCatalog(
        snapshots,
        submission.getExtraTablesMap(),
        catalog,
        store,
        loader.addCatalogs(submission),
        files.getIndex());
  }

  private AuthorizedCatalog authorizeCatalog(Submission submission, TableCatalog tables) {
    Rights rights = getRights(submission.getPrincipal());
    return new AuthorizedCatalog(
        tables,
        submission,
        rights,
        new ExternalLocations(
            loader.addCatalogs(submission), submission, rights, files.getIndex().confinesTables()),
        new PathAccess(files, tableRoots, rights));
  }

  private AnalyzedStatement analyzeStatement(
      Submission submission, QueryCatalog tables, Catalog catalog) {
    return analyzeStatement(submission, tables, catalog, () -> {});
  }

  /** Runs {@code clockListener} if the statement uses the submission time. */
  private AnalyzedStatement analyzeStatement(
      Submission submission, QueryCatalog tables, Catalog catalog, Runnable clockListener) {
    // A CREATE reads its own table at the current version, not at the run's snapshot.
    Optional.ofNullable(
            submission.hasWrite()
                ? submission.getWrite().getName()
                : SqlFrontend.findCreatedName(
                    submission.getSql(), DialectOptions.of(submission.getSettingsMap())))
        .filter(tables.getLoader()::isExternal)
        .ifPresent(tables::loadTarget);
    AnalysisContext context = createContext(submission, tables, catalog);
    InstantSource clock =
        () -> {
          clockListener.run();
          return context.submissionTime().instant();
        };
    return SqlFrontend.analyzeStatement(
        submission.getSql(),
        new AnalysisContext(
            context.tables(), context.views(), context.parameters(), clock, context.dialect()));
  }

  private AnalysisContext createContext(
      Submission submission, TableCatalog tables, Catalog catalog) {
    AuthorizedCatalog authorized = authorizeCatalog(submission, tables);
    return new AnalysisContext(
        authorized,
        authorized.selectViews(catalog),
        ParameterValue.combineMaps(
            submission.getParametersMap(), submission.getParameterTypesMap()),
        Instant.ofEpochMilli(submission.getTimeMillis()),
        DialectOptions.of(submission.getSettingsMap()));
  }

  @Override
  public Catalog assumeStatement(Submission submission, SnapshotSet snapshots, Catalog catalog) {
    QueryCatalog tables = openCatalog(submission, snapshots, catalog);
    try {
      return new StatementEffect(
              analyzeStatement(submission, tables, catalog), submission, tables, catalog)
          .assumeChange();
    } catch (WaybillException e) {
      // The check of that statement reports the error.
      return catalog;
    }
  }

  @Override
  public void verifyPossibleRowChanges(
      Submission submission, SnapshotSet snapshots, Catalog catalog) {
    QueryCatalog tables = openCatalog(submission, snapshots, catalog);
    String name = submission.getWrite().getName();
    Set<String> changeableUris = null;
    boolean mayInsertRows = true;
    try {
      if (!(analyzeStatement(submission, tables, catalog) instanceof AnalyzedStatement.Write write
          && write.change() instanceof TableChange.ChangeRows change)) {
        return;
      }
      AnalyzedStatement.Query query = Objects.requireNonNull(write.input()).query();
      changeableUris =
          ReadDigests.listChangeableUris(
              query, name, new QuerySettings(submission.getSettingsMap()));
      // Without added rows, the query returns only a file path and a row position.
      mayInsertRows = change.hasSource() && query.fields().size() > 2;
    } catch (WaybillException e) {
      // A statement that uses a column which the rerun will add may change any row.
      if (e.getCode().isRetryable()) {
        throw e;
      }
    }
    TargetTable target = tables.loadTarget(name).orElseThrow();
    LaterWrites.of(target, submission, catalog.entries().get(name))
        .verifyPossibleRowChanges(target, changeableUris, mayInsertRows);
  }

  @Override
  public ExecutablePlan planRowDigests(
      Submission submission,
      SnapshotSet snapshots,
      Catalog catalog,
      ClusterShape shape,
      Set<String> inputNames) {
    var settings = new QuerySettings(submission.getSettingsMap());
    QueryCatalog tables = openCatalog(submission, snapshots, catalog);
    var effect =
        new StatementEffect(
            analyzeStatement(submission, tables, catalog), submission, tables, catalog);
    AnalyzedStatement.Query query =
        RowDigestQueries.createQuery(
            Objects.requireNonNull(effect.findQuery()), inputNames, settings);
    return createQueryPlan(
        query,
        new StageOutput.Result(query.fields()),
        settings,
        shape,
        List.of(),
        DependencySharing.NONE);
  }

  @Override
  public Map<String, String> readRowDigests(QuerySummary query, Set<String> inputNames) {
    String directory = StoreKeys.getResultDirectory(query.getSubmission().getQueryId());
    return RowDigestQueries.readDigests(
        query.getResult().getFilesList().stream()
            .map(file -> store.resolveUri(directory + "/" + file.getName()))
            .toList(),
        inputNames);
  }

  private ExecutablePlan createQueryPlan(
      AnalyzedStatement.Query query,
      StageOutput.Result output,
      QuerySettings settings,
      ClusterShape shape,
      List<BucketOffer> offers,
      DependencySharing sharing) {
    Map<String, InputTable> inputs = new TreeMap<>();
    query.tables().forEach((name, snapshot) -> inputs.put(name, shareInput(snapshot)));
    return ExecutablePlan.create(
        QueryPlanner.planQuery(query, output, settings, shape, offers, sharing),
        inputs,
        // Workers do not know the shape of the cluster.
        new CostModel(settings, shape).triesLocalReduction()
            ? settings.withValue(QuerySettings.SHUFFLE_REMOTE, "true")
            : settings,
        shape.slotCount());
  }

  private static ExecutablePlan createTextPlan(
      String columnName, String text, QuerySettings settings) {
    return ExecutablePlan.create(
        new QueryPlan(List.of(TextStages.createStage(new PlanStageId(0), columnName, text))),
        Map.of(),
        settings,
        1);
  }

  private InputTable shareInput(TableSnapshot snapshot) {
    sharedInputs.values().removeIf(reference -> reference.refersTo(null));
    WeakReference<InputTable> latest = sharedInputs.get(snapshot.uri());
    InputTable shared = latest == null ? null : latest.get();
    if (shared != null && shared.hasContentOf(snapshot)) {
      return shared;
    }
    InputTable input = InputTable.encodeSnapshot(snapshot);
    sharedInputs.put(snapshot.uri(), new WeakReference<>(input));
    return input;
  }
}
