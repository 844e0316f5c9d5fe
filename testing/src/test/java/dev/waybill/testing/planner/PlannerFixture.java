package dev.waybill.testing.planner;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waybill.benchmark.reference.DuckDbReference;
import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.error.WaybillException;
import dev.waybill.common.setting.QuerySettings;
import dev.waybill.common.setting.Setting;
import dev.waybill.common.type.Field;
import dev.waybill.plan.stage.QueryPlan;
import dev.waybill.plan.stage.StageOutput;
import dev.waybill.sql.QueryPlanner;
import dev.waybill.sql.bucket.BucketDemand;
import dev.waybill.sql.bucket.LayoutSelection;
import dev.waybill.sql.bucket.LayoutSelector;
import dev.waybill.sql.bucket.QueryDemands;
import dev.waybill.sql.cost.ClusterShape;
import dev.waybill.sql.frontend.AnalysisContext;
import dev.waybill.sql.frontend.AnalyzedStatement;
import dev.waybill.sql.frontend.SqlFrontend;
import dev.waybill.storage.table.ColumnStatistics;
import dev.waybill.storage.table.DataFile;
import dev.waybill.storage.table.FileCatalog;
import dev.waybill.storage.table.FileList;
import dev.waybill.storage.table.TableSnapshot;
import dev.waybill.storage.table.TableStatistics;
import dev.waybill.storage.writer.ParquetWriter;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Small multi-file tables, and assertions that every plan of a query has the same result. */
public final class PlannerFixture implements AutoCloseable {
  static final ClusterShape SHAPE = new ClusterShape(2, 2, 1L << 30, 1L << 40, 2);

  private static final int FILE_COUNT = 4;
  private static final List<String> OPTIMIZER_SWITCHES =
      QuerySettings.listSettings().stream()
          .filter(setting ->
              setting.key().startsWith("optimizer.") && setting.defaultText().equals("true"))
          .map(Setting::key)
          .toList();

  private static final Map<String, String> NO_RULES =
      OPTIMIZER_SWITCHES.stream().collect(Collectors.toMap(key -> key, _ -> "false"));

  private final Path directory;
  private final FileCatalog catalog;
  private final DuckDbReference reference = new DuckDbReference(1);

  private boolean usesTrueTables;

  /** The plans that failed their check, and were replaced as a run would. */
  int violationCount;

  /** Further queries of the run, whose demands add to the offered buckets. */
  List<String> otherQueries = List.of();

  public PlannerFixture(Path directory) {
    this.directory = directory;
    catalog = new FileCatalog(List.of(directory.resolve("data").toString()));
  }

  /**
   * Creates a table with the columns {@code selectList}, an expression list over the row index i.
   */
  void createTable(String name, int rowCount, String selectList) throws IOException {
    Path tableDirectory = Files.createDirectories(directory.resolve("data").resolve(name));
    for (int fileIndex = 0; fileIndex < FILE_COUNT; fileIndex++) {
      reference
          .getDatabase()
          .writeParquet(
              "SELECT %s FROM range(%d, %d, %d) t(i)"
                  .formatted(selectList, fileIndex, rowCount, FILE_COUNT),
              tableDirectory.resolve(fileIndex + ".parquet"));
    }
    reference.getDatabase().registerTables(directory.resolve("data"));
  }

  AnalyzedStatement.Query analyzeQuery(String sql) {
    return (AnalyzedStatement.Query)
        SqlFrontend.analyzeStatement(
            sql, AnalysisContext.of(catalog.openSnapshotSet(Map.of()), Instant.EPOCH));
  }

  /** Plans as if each table had a random multiple of its rows, so that cost-based rules apply. */
  public List<List<Object>> runQuery(String sql, Map<String, String> overrides, long seed) {
    var settings = new QuerySettings(overrides);
    AnalyzedStatement.Query query = analyzeQuery(sql);
    try {
      return new RandomizedPlanRunner(query, settings, SHAPE, seed)
          .runPlan(planQuery(query, settings, seed));
    } catch (WaybillException e) {
      if (e.getCode() != ErrorCode.DEPENDENCY_VIOLATED) {
        throw e;
      }
      violationCount++;
      return runQuery(
          sql, settings.withValue(QuerySettings.DEPENDENCY_CHECKS, "false").overrides(), seed);
    }
  }

  QueryPlan planQuery(AnalyzedStatement.Query query, QuerySettings settings, long seed) {
    var random = new SplittableRandom(seed);
    Map<String, TableSnapshot> inflatedTables = new TreeMap<>(query.tables());
    if (!usesTrueTables) {
      inflatedTables.replaceAll(
          (_, table) -> inflateTable(table, (long) Math.pow(10, random.nextInt(7))));
    }
    var inflatedQuery = new AnalyzedStatement.Query(query.root(), query.fields(), inflatedTables);
    QueryPlan plan = QueryPlanner.planQuery(inflatedQuery, settings, SHAPE);
    if (settings.get(QuerySettings.REUSE_BUCKETS) == QuerySettings.Policy.ALWAYS) {
      List<BucketDemand> demands =
          new ArrayList<>(
              QueryDemands.analyzePlan(plan, inflatedTables::get, settings, SHAPE).demands());
      for (String sql : otherQueries) {
        AnalyzedStatement.Query other = analyzeQuery(sql);
        demands.addAll(
            QueryDemands.analyzePlan(
                    QueryPlanner.planQuery(other, settings, SHAPE),
                    other.tables()::get,
                    settings,
                    SHAPE)
                .demands());
      }
      plan =
          QueryPlanner.planQuery(
              inflatedQuery,
              new StageOutput.Result(inflatedQuery.fields()),
              settings,
              SHAPE,
              LayoutSelector.selectLayouts(
                      LayoutSelection.EMPTY, demands, List.of(), settings, SHAPE)
                  .listOffers());
    }
    return plan;
  }

  /** Returns the rows without optional rules, after checking that random plans return the same. */
  List<List<Object>> assertPlansAgree(String sql, int planCount) {
    return assertPlansAgree(sql, planCount, Map.of());
  }

  /** {@code overrides} replace random settings. The first plan then has only them. */
  List<List<Object>> assertPlansAgree(String sql, int planCount, Map<String, String> overrides) {

    List<List<Object>> expected = runAndDescribeFailure(sql, NO_RULES, 0);
    boolean isOrdered = sql.matches("(?s).*ORDER BY [^()]*");
    for (int planIndex = 0; planIndex < planCount; planIndex++) {
      long seed = 1000L * sql.hashCode() + planIndex;
      Map<String, String> settings =
          planIndex == 0 && !overrides.isEmpty()
              ? new TreeMap<>()
              : createRandomSettings(new SplittableRandom(seed));
      settings.putAll(overrides);
      assertThat(formatRows(runAndDescribeFailure(sql, settings, seed), isOrdered))
          .as("%s%nwith seed %d and %s", sql, seed, settings)
          .isEqualTo(formatRows(expected, isOrdered));
    }
    return expected;
  }

  /** Returns the error code or the sorted rows, after checking that random plans have the same. */
  String assertOutcomesAgree(String sql, int planCount) {
    String expected = computeOutcome(sql, NO_RULES, 0);
    for (int planIndex = 0; planIndex < planCount; planIndex++) {
      long seed = 1000L * sql.hashCode() + planIndex;
      Map<String, String> settings = createRandomSettings(new SplittableRandom(seed));
      assertThat(computeOutcome(sql, settings, seed))
          .as("%s%nwith seed %d and %s", sql, seed, settings)
          .isEqualTo(expected);
    }
    return expected;
  }

  private String computeOutcome(String sql, Map<String, String> settings, long seed) {
    try {
      return formatRows(runQuery(sql, settings, seed), false).toString();
    } catch (WaybillException e) {
      return e.getCode().name();
    }
  }

  void assertPlansEqualReference(String sql, int planCount) throws IOException {
    assertPlansEqualReference(sql, planCount, Map.of());
  }

  void assertPlansEqualReference(String sql, int planCount, Map<String, String> overrides)
      throws IOException {
    assertRowsEqualReference(sql, assertPlansAgree(sql, planCount, overrides));
  }

  /** Selects planning for the true tables, which unlike the inflated ones have file bounds. */
  public void setUsesTrueTables(boolean newUsesTrueTables) {
    usesTrueTables = newUsesTrueTables;
  }

  private void assertRowsEqualReference(String sql, List<List<Object>> rows) throws IOException {
    List<Field> fields = analyzeQuery(sql).fields();
    Path resultFile = Files.createTempFile(directory, "result", ".parquet");
    try (OutputStream output = Files.newOutputStream(resultFile)) {
      var writer = new ParquetWriter(fields, output);
      rows.forEach(row ->
          writer.addBatch(
              RandomizedPlanRunner.createBatch(
                  fields.stream().map(Field::type).toList(), List.of(row))));
      writer.finishFile();
    }
    reference.assertResult(sql, List.of(resultFile));
    Files.delete(resultFile);
  }

  @Override
  public void close() {
    reference.close();
  }

  private List<List<Object>> runAndDescribeFailure(
      String sql, Map<String, String> settings, long seed) {
    try {
      return runQuery(sql, settings, seed);
    } catch (RuntimeException e) {
      throw new AssertionError(
          "%s%nfailed with seed %d and %s: %s".formatted(sql, seed, settings, e), e);
    }
  }

  private static List<String> formatRows(List<List<Object>> rows, boolean isOrdered) {
    Stream<String> lines = rows.stream().map(List::toString);
    return (isOrdered ? lines : lines.sorted()).toList();
  }

  private static Map<String, String> createRandomSettings(SplittableRandom random) {
    Map<String, String> settings = new TreeMap<>();
    OPTIMIZER_SWITCHES.stream()
        .filter(_ -> random.nextInt(10) == 0)
        .forEach(key -> settings.put(key, "false"));
    settings.put("scan.pruning", String.valueOf(random.nextInt(3) > 0));
    settings.put("join.broadcast", String.valueOf(random.nextInt(3) > 0));
    settings.put("shuffle.partitions", List.of("auto", "1", "3", "7").get(random.nextInt(4)));
    settings.put("optimizer.single_task_rows", random.nextBoolean() ? "0" : "100000");

    settings.put("reuse.buckets", random.nextBoolean() ? "true" : "auto");
    settings.put("optimizer.max_group_rows", random.nextInt(3) == 0 ? "0" : "2000000");
    settings.put("join.broadcast_limit", random.nextInt(4) == 0 ? "0" : "auto");
    return settings;
  }

  private static TableSnapshot inflateTable(TableSnapshot table, long factor) {

    List<DataFile> files = new ArrayList<>();
    table
        .files()
        .forEach(file ->
            files.add(
                new DataFile(file.path(), file.size(), file.version(), file.rowCount() * factor)));
    return new TableSnapshot(
        table.name(),
        table.handle(),
        table.schema(),
        FileList.of(files),
        inflateStatistics(table.statistics(), factor));
  }

  /** Makes about half of the columns look like keys. */
  private static TableStatistics inflateStatistics(TableStatistics statistics, long factor) {
    return factor == 1
        ? statistics
        : name -> {
          ColumnStatistics column = statistics.getColumnStatistics(name);
          return new SplittableRandom(name.hashCode() + factor).nextBoolean()
              ? column
              : new ColumnStatistics(
                  column.distinctCount() * (double) factor,
                  0,
                  null,
                  null,
                  column.averageLength(),
                  column.storedBytes());
        };
  }
}
