package dev.waybill.testing.differential;

import dev.waybill.benchmark.reference.DuckDb;
import dev.waybill.benchmark.reference.DuckDbReference;
import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.error.WaybillException;
import dev.waybill.common.memory.MemoryPool;
import dev.waybill.common.setting.QuerySettings;
import dev.waybill.common.setting.Setting;
import dev.waybill.coordinator.query.QueryInfo;
import dev.waybill.testing.EmbeddedCluster;
import dev.waybill.testing.Polling;
import dev.waybill.testing.ResultFiles;
import dev.waybill.testing.planner.PlannerFixture;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.sql.Array;
import java.sql.SQLException;
import java.sql.Struct;
import java.sql.Timestamp;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.duckdb.JsonNode;

/** One seeded set of tables, on a cluster of random shape and memory limit, and in DuckDB. */
final class DifferentialSession implements AutoCloseable {
  /** How a query compares with the reference. */
  enum Verdict {
    EQUAL,
    EQUAL_AND_EMPTY,
    /** Equal only with DuckDB's optimizer off, so DuckDB contradicts itself. */
    EQUAL_TO_UNOPTIMIZED,
    /** A value causes an error in both engines. */
    EQUAL_ERROR,
    /** DuckDB does not support the query, or has an internal error. */
    SKIPPED,
    FAILED,
    WRONG_ANSWER,
    /** Two configurations of Waybill are not bit-identical. */
    NOT_DETERMINISTIC;

    boolean isMismatch() {
      return compareTo(SKIPPED) > 0;
    }
  }

  record Outcome(Verdict verdict, String details) {}

  private static final int MAX_MINIMIZATION_STEP_COUNT = 200;
  private static final int MAX_RESAMPLE_COUNT = 2;
  private static final int RECOMPUTATION_INTERVAL = 8;
  private static final long WORKER_MEMORY_BYTES = 256 << 20;
  private static final Pattern VALUE_ERROR =
      Pattern.compile("(Conversion|Out of Range) Error|More than one row");

  private final long dataSeed;
  private final EmbeddedCluster cluster;
  private final List<MemoryPool> operatorPools = new ArrayList<>();
  private final PlannerFixture recomputingRunner;
  private DuckDbReference reference;
  private Map.Entry<String, List<List<Object>>> lastAnswer = Map.entry("", List.of());
  private boolean usesLargestTables;
  private int spilledQueryCount;
  private int recomputedQueryCount;

  DifferentialSession(Path directory, long dataSeed) {
    this.dataSeed = dataSeed;
    Path dataDirectory = directory.resolve("data");
    reference = openReference();
    GeneratedTables.writeFiles(reference.getDatabase(), dataDirectory);
    cluster = new EmbeddedCluster(directory, dataDirectory, 0, 1, WORKER_MEMORY_BYTES);
    recomputingRunner = new PlannerFixture(directory);
    var choices = new Choices(dataSeed, Set.of());
    // The smaller limits make operators spill, although the tables are small.
    long operatorBytes =
        choices.pickElement(
            List.of(64L << 20, 2L << 20, 512L << 10, 128L << 10, 16L << 10, 2L << 10));
    int threadCount = 1 + choices.pickIndex(2);
    for (int remainingCount = 1 + choices.pickIndex(3); remainingCount > 0; remainingCount--) {
      operatorPools.add(new MemoryPool(operatorBytes, threadCount));
      cluster.addWorker(threadCount, WORKER_MEMORY_BYTES, operatorPools.getLast());
    }
  }

  /** Checks the query with {@code seed}. A mismatch is reported for a minimized query. */
  Outcome checkSeed(long seed) {
    Map<String, String> settings = pickSettings(new Choices(~seed, Set.of()));
    Set<Long> simplifiedSeeds = new HashSet<>();
    long querySeed = findQuerySeed(seed);
    var choices = new Choices(querySeed, simplifiedSeeds);
    String sql = generateStatement(choices);
    Outcome outcome = checkQuery(sql, settings);
    boolean hasTimedOut = outcome.details().startsWith(ErrorCode.QUERY_TIMEOUT.name());
    int remainingStepCount =
        outcome.verdict().isMismatch() && !hasTimedOut ? MAX_MINIMIZATION_STEP_COUNT : 0;
    for (Iterator<Long> nodes = choices.listVisitedSeeds().iterator();
        nodes.hasNext() && remainingStepCount > 0; ) {
      long nodeSeed = nodes.next();
      simplifiedSeeds.add(nodeSeed);
      String candidate = generateStatement(new Choices(querySeed, simplifiedSeeds));
      if (candidate.length() < sql.length()) {
        remainingStepCount--;
        Outcome candidateOutcome = checkQuery(candidate, settings);
        if (candidateOutcome.verdict() == outcome.verdict()) {
          sql = candidate;
          outcome = candidateOutcome;
          continue;
        }
      }
      simplifiedSeeds.remove(nodeSeed);
    }
    return new Outcome(
        outcome.verdict(),
        "Seed %d %s: %s\n  %s\n  %s"
            .formatted(
                seed, outcome.verdict(), outcome.details().replace('\n', ' '), sql, settings));
  }

  /** Makes later queries read the tables that have dictionary pages and several batches. */
  void selectLargestTables() {
    usesLargestTables = true;
  }

  private String generateStatement(Choices choices) {
    return QueryGenerator.generateStatement(choices, usesLargestTables);
  }

  /** Replaces most queries without result rows, because those hide most defects. */
  private long findQuerySeed(long seed) {
    var alternatives = new Random(seed);
    long querySeed = seed;
    for (int count = 0; count < MAX_RESAMPLE_COUNT && hasEmptyResult(querySeed); count++) {
      querySeed = alternatives.nextLong();
    }
    return querySeed;
  }

  private boolean hasEmptyResult(long querySeed) {
    try {
      return queryReference(
              RegisteredAggregates.translateToDuckDb(
                  generateStatement(new Choices(querySeed, Set.of()))))
          .isEmpty();
    } catch (DuckDb.DuckDbException e) {
      recoverReference(e);
      return false;
    }
  }

  /** Keeps the last answer, because the selection of a query and its check both need it. */
  private List<List<Object>> queryReference(String sql) {
    if (!sql.equals(lastAnswer.getKey())) {
      lastAnswer = Map.entry(sql, normalizeRows(reference.getDatabase().queryRows(sql)));
    }
    return lastAnswer.getValue();
  }

  private void recoverReference(DuckDb.DuckDbException failure) {
    if (!failure.getMessage().contains("Binder Error")
        && !failure.getMessage().contains("Not implemented")) {
      // An internal error invalidates the whole database.
      reference.close();
      reference = openReference();
    }
  }

  int getRecomputedQueryCount() {
    return recomputedQueryCount;
  }

  int getSpilledQueryCount() {
    return spilledQueryCount;
  }

  void waitUntilMemoryIsReleased() {
    Polling.waitUntil(
        "the operators of session " + dataSeed + " release their memory",
        () -> operatorPools.stream().allMatch(pool -> pool.getReservedBytes() == 0));
  }

  @Override
  public void close() {
    cluster.close();
    recomputingRunner.close();
    reference.close();
  }

  Outcome checkQuery(String sql, Map<String, String> settings) {
    try {
      return compareResults(sql, settings);
    } catch (WaybillException e) {
      return new Outcome(Verdict.FAILED, e.getCode() + " " + e.getMessage());
    } catch (DuckDb.DuckDbException e) {
      recoverReference(e);
      return compareErrors(sql, settings, e.getMessage());
    } catch (RuntimeException | AssertionError e) {
      return new Outcome(
          Verdict.FAILED, e + " at " + Arrays.stream(e.getStackTrace()).limit(6).toList());
    }
  }

  private Outcome compareErrors(String sql, Map<String, String> settings, String referenceError) {
    boolean isValueError = VALUE_ERROR.matcher(referenceError).find();
    try {
      cluster.runQuery(sql, settings);
      return new Outcome(
          isValueError ? Verdict.WRONG_ANSWER : Verdict.SKIPPED,
          "Only DuckDB fails: " + referenceError);
    } catch (WaybillException e) {
      String details = e.getCode() + " " + e.getMessage() + "; DuckDB: " + referenceError;
      if (e.getCode() == ErrorCode.INTERNAL_ERROR || e.getCode() == ErrorCode.QUERY_TIMEOUT) {
        return new Outcome(Verdict.FAILED, details);
      }
      return new Outcome(isValueError ? Verdict.EQUAL_ERROR : Verdict.SKIPPED, details);
    }
  }

  private Outcome compareResults(String sql, Map<String, String> settings) {
    String referenceSql = RegisteredAggregates.translateToDuckDb(sql);
    List<List<Object>> expectedRows = queryReference(referenceSql);
    QueryInfo query = cluster.runQuery(sql, settings);
    spilledQueryCount +=
        query.stages().stream().anyMatch(stage -> stage.spilledBytes() > 0) ? 1 : 0;
    List<Path> files = cluster.getResultFiles(query);
    List<List<Object>> rows = ResultFiles.readRows(files);

    boolean isIdentical =
        QueryGenerator.isOrdered(sql)
            ? expectedRows.equals(normalizeRows(rows))
            : countRows(expectedRows).equals(countRows(normalizeRows(rows)));
    // DuckDB does not determine the last bits or the sign of zero, but our configurations agree.
    // The second plan runs every task twice, and each reader uses either attempt.
    boolean requiresSecondPlan =
        !isIdentical
            || sql.hashCode() % RECOMPUTATION_INTERVAL == 0
            || rows.stream().anyMatch(row -> row.stream().anyMatch(Double.class::isInstance));
    recomputedQueryCount += requiresSecondPlan ? 1 : 0;
    if (requiresSecondPlan) {
      // An inflated table has no partition values.
      recomputingRunner.setUsesTrueTables(sql.contains(GeneratedTables.PARTITIONED_TABLE));
      Map<List<Object>, Long> secondRows =
          countRows(recomputingRunner.runQuery(sql, settings, sql.hashCode()));
      if (!countRows(rows).equals(secondRows)) {
        secondRows.entrySet().removeAll(countRows(rows).entrySet());
        return new Outcome(
            Verdict.NOT_DETERMINISTIC,
            "Only in the plan with recomputed tasks: "
                + secondRows.entrySet().stream().findFirst());
      }
    }
    if (isIdentical) {
      return new Outcome(rows.isEmpty() ? Verdict.EQUAL_AND_EMPTY : Verdict.EQUAL, "");
    }
    Optional<String> difference = reference.findDifference(referenceSql, files);
    if (difference.isPresent() && !equalsUnoptimizedAnswer(referenceSql, files)) {
      return new Outcome(Verdict.WRONG_ANSWER, difference.get());
    }

    return new Outcome(
        difference.isPresent() ? Verdict.EQUAL_TO_UNOPTIMIZED : Verdict.EQUAL,
        difference.orElse(""));
  }

  private DuckDbReference openReference() {
    var opened = new DuckDbReference(1);
    GeneratedTables.createTables(opened.getDatabase(), dataSeed);
    RegisteredScalars.defineMacros(opened.getDatabase());
    return opened;
  }

  private boolean equalsUnoptimizedAnswer(String sql, List<Path> files) {
    reference.getDatabase().execute("PRAGMA disable_optimizer");
    try {
      return reference.findDifference(sql, files).isEmpty();
    } catch (DuckDb.DuckDbException _) {
      return false;
    } finally {
      reference.getDatabase().execute("PRAGMA enable_optimizer");
    }
  }

  /** Gives equal values from JDBC and from Parquet the same boxed form. */
  private static List<List<Object>> normalizeRows(List<List<Object>> rows) {
    return rows.stream()
        .map(row -> row.stream().map(DifferentialSession::normalizeValue).toList())
        .toList();
  }

  private static Object normalizeValue(Object value) {
    return switch (value) {
      case Double _, Float _ -> ((Number) value).doubleValue();
      case Number number -> new BigDecimal(number.toString());
      case Timestamp timestamp -> timestamp.toLocalDateTime();
      case List<?> elements -> elements.stream().map(DifferentialSession::normalizeValue).toList();
      case Map<?, ?> map ->
          normalizeValue(
              map.entrySet().stream()
                  .map(entry -> Arrays.asList(entry.getKey(), entry.getValue()))
                  .toList());
      case Array _, Struct _ -> normalizeValue(Arrays.asList(readChildren(value)));
      case JsonNode json -> json.toString();
      case null, default -> value;
    };
  }

  private static Object[] readChildren(Object value) {
    try {
      return value instanceof Array list
          ? (Object[]) list.getArray()
          : ((Struct) value).getAttributes();
    } catch (SQLException e) {
      throw new IllegalStateException(e);
    }
  }

  private static Map<List<Object>, Long> countRows(List<List<Object>> rows) {
    return rows.stream()
        .collect(
            Collectors.groupingBy(
                DifferentialSession::wrapByteArrays, HashMap::new, Collectors.counting()));
  }

  private static List<Object> wrapByteArrays(List<Object> row) {
    return row.stream()
        .map(value -> value instanceof byte[] bytes ? ByteBuffer.wrap(bytes) : value)
        .toList();
  }

  private static Map<String, String> pickSettings(Choices choices) {
    Map<String, String> settings = new TreeMap<>();
    for (Setting<?> setting : QuerySettings.listSettings()) {
      // The sql settings change the meaning of a statement.
      if (QuerySettings.DEFAULTS.get(setting) instanceof Boolean isEnabled
          && !setting.key().startsWith("sql.")
          && choices.isPicked(setting.equals(QuerySettings.JOIN_BROADCAST) ? 50 : 12)) {
        settings.put(setting.key(), Boolean.toString(!isEnabled));
      }
    }
    settings.put(QuerySettings.QUERY_TIMEOUT.key(), "60s");
    settings.put(
        QuerySettings.SHUFFLE_PARTITIONS.key(),
        choices.pickText("auto", "auto", "2", "3", "7", "16"));
    if (choices.isPicked(85)) {
      settings.put(QuerySettings.SINGLE_TASK_ROWS.key(), "0");
    }
    if (choices.isPicked(20)) {
      settings.put("join.broadcast_limit", choices.pickText("1k", "16k"));
    }
    settings.put(QuerySettings.REUSE_BUCKETS.key(), choices.pickText("auto", "true"));
    if (choices.isPicked(25)) {
      settings.put(QuerySettings.MAX_GROUP_ROWS.key(), "0");
    }

    return settings;
  }
}
