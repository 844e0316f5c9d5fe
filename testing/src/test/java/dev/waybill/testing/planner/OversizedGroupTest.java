package dev.waybill.testing.planner;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waybill.common.setting.QuerySettings;
import dev.waybill.plan.node.Join;
import dev.waybill.plan.node.JoinType;
import dev.waybill.plan.node.PlanNode;
import dev.waybill.plan.node.RangeIndex;
import dev.waybill.plan.node.RecursiveUnion;
import dev.waybill.plan.node.Window;
import dev.waybill.plan.stage.QueryPlan;
import dev.waybill.sql.QueryPlanner;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Forces the division of windows, holistic aggregates and joins on skewed rows with NULL and ties.
 */
class OversizedGroupTest {
  private static final int PLAN_COUNT = Integer.getInteger("waybill.planner.plans", 2);
  private static final Map<String, String> FORCED =
      Map.of("optimizer.max_group_rows", "0", "join.broadcast_limit", "0");

  private static PlannerFixture fixture;

  @BeforeAll
  static void createTables(@TempDir Path directory) throws IOException {
    fixture = new PlannerFixture(directory);
    fixture.setUsesTrueTables(true);
    fixture.createTable(
        "readings",
        1500,
        """
        i id,
        TIMESTAMP '2026-01-31' + to_seconds((hash(i, 10) % 9000 + i % 2 * 28 * 86400)::BIGINT) seen_at,
        CASE WHEN hash(i, 1) % 10 < 4 THEN 0 WHEN hash(i, 1) % 10 < 8 THEN hash(i, 2) % 400 END::INT site,
        nullif(hash(i, 3) % 700, 7)::BIGINT tick,
        CASE WHEN hash(i, 4) % 9 > 0 THEN (hash(i, 5) % 50)::INT - 10 END amount,
        CASE WHEN hash(i, 6) % 40 = 0 THEN 'note ' || hash(i, 7) % 9 END note,
        CASE WHEN i % 11 > 0 THEN (hash(i, 8) % 1000)::DOUBLE / 7 - 30 END gauge,
        ((hash(i, 9) % 5000) / 100)::DECIMAL(9, 2) price,
        ([0.0, -1.0 * 0.0::DOUBLE, 1.5])[1 + i % 3] zero\
        """);
    fixture.createTable("sites", 300, "i::INT site, 'region ' || i % 4 region, i % 17 AS capacity");
  }

  @AfterAll
  static void closeFixture() {
    fixture.close();
  }

  static Stream<String> listWindowQueries() {
    return Stream.of(
            "row_number() OVER total, ntile(7) OVER total",
            "rank() OVER tied, dense_rank() OVER tied, percent_rank() OVER tied, cume_dist() OVER tied",
            "lag(amount) OVER total, lead(note, 9, 'none') OVER total, lag(gauge, -2) OVER total",
            "lag(note, 2 IGNORE NULLS) OVER total, lead(note IGNORE NULLS) OVER total",
            "sum(gauge) OVER tied, count(*) FILTER (amount > 3) OVER tied, max(note) OVER tied",
            "avg(price) OVER (total ROWS UNBOUNDED PRECEDING), row_number() OVER total, lag(id) OVER total",
            "sum(amount) OVER (total ROWS BETWEEN UNBOUNDED PRECEDING AND 1 PRECEDING), var_pop(amount) OVER (total ROWS BETWEEN 3 PRECEDING AND UNBOUNDED FOLLOWING)",
            "sum(amount) OVER (tied RANGE BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING EXCLUDE TIES)",
            "median(gauge) OVER (total ROWS 20 PRECEDING), list(id) OVER (total ROWS BETWEEN 4 PRECEDING AND 2 FOLLOWING EXCLUDE CURRENT ROW), min(id) OVER (total ROWS BETWEEN 9 PRECEDING AND 5 PRECEDING)",
            "last_value(note IGNORE NULLS) OVER total, first_value(id) OVER total, nth_value(note, 3 IGNORE NULLS) OVER total",
            "last_value(id) OVER (total ROWS BETWEEN UNBOUNDED PRECEDING AND UNBOUNDED FOLLOWING), first_value(note IGNORE NULLS) OVER (total ROWS BETWEEN 1 FOLLOWING AND UNBOUNDED FOLLOWING)",
            "ntile(5) OVER total, ntile(3) OVER (%s ORDER BY amount, id)")
        .flatMap(calls ->
            Stream.of("", "PARTITION BY site")
                .map(partition ->
                    "SELECT id, %s FROM readings WINDOW tied AS (%s ORDER BY tick DESC NULLS FIRST), total AS (%<s ORDER BY tick DESC NULLS FIRST, id)"
                        .formatted(calls.formatted(partition), partition)));
  }

  @ParameterizedTest
  @MethodSource("listWindowQueries")
  void dividesWindowPartitions(String sql) throws IOException {
    assertDivided(sql, RangeIndex.class);
    fixture.assertPlansEqualReference(sql, PLAN_COUNT, FORCED);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT zero, lag(zero) OVER (ORDER BY zero), lead(zero, 3) OVER (ORDER BY zero) FROM readings",
        "SELECT site, amount, lag(amount, 2) OVER (PARTITION BY site), row_number() OVER (PARTITION BY site) FROM readings",
        "SELECT site, tick, sum(is_new) OVER (PARTITION BY site ORDER BY tick ROWS UNBOUNDED PRECEDING) FROM (SELECT site, tick, (tick > lag(tick) OVER (PARTITION BY site ORDER BY tick) + 1)::INT is_new FROM readings)",
        "SELECT region, id, sum(gauge) OVER (PARTITION BY region, zero ORDER BY note, amount) FROM readings JOIN sites USING (site)",
        "SELECT site, quantile_disc(zero, 0.2), quantile_cont(zero, 0.5), quantile_disc(zero, 0.34), mad(zero) FROM readings GROUP BY site",
        "SELECT quantile_disc(CASE WHEN id % 3 = 0 THEN INTERVAL 1 MONTH WHEN id % 3 = 1 THEN INTERVAL 30 DAY ELSE INTERVAL 720 HOUR END, [0.1, 0.5, 0.9]) FROM readings"
      })
  void breaksTiesLikeOneTask(String sql) {
    assertDivided(sql, RangeIndex.class);
    var _ = fixture.assertPlansAgree(sql, PLAN_COUNT, FORCED);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT median(amount), quantile_cont(gauge, 0.99), quantile_disc(note, 0.3), count(*) FROM readings",
        "SELECT median(amount), mad(gauge), count(*), count(DISTINCT site), sum(id) FROM readings WHERE id % 7 = 8",
        "SELECT site, quantile_cont(price, [0, 0.37, 1]), median(price) FILTER (amount > 30), stddev_samp(gauge) FROM readings GROUP BY site",
        "SELECT site % 3, mad(amount), mad(price), mad(gauge) FILTER (id > 1490), median(amount) FROM readings GROUP BY ALL",
        "SELECT region, percentile_cont(0.25) WITHIN GROUP (ORDER BY gauge DESC), count(DISTINCT tick), list(id ORDER BY id) FILTER (id < 9) FROM readings LEFT JOIN sites USING (site) GROUP BY ROLLUP (region)",
        "SELECT mode(site), mode(id // 1000 + 5) FILTER (id > 900), mode(id) FILTER (id < 0) FROM readings"
      })
  void countsValuesOfHolisticAggregates(String sql) throws IOException {
    assertDivided(sql, Window.class);
    fixture.assertPlansEqualReference(sql, PLAN_COUNT, FORCED);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT site, (list(note ORDER BY tick DESC, id))[1:3] FROM readings GROUP BY site",
        "SELECT site % 2, (list(gauge ORDER BY amount, id) FILTER (id > 1400))[2], (list(id ORDER BY id))[0:4], count(*) FROM readings JOIN sites USING (site) GROUP BY ALL",
        "SELECT id, tick FROM readings ORDER BY tick DESC, id LIMIT 700 OFFSET 9",
        "SELECT count(*), sum(id) FROM (SELECT * FROM readings ORDER BY note, id LIMIT 700)",
        "SELECT id, (SELECT count(*) FROM readings e WHERE e.site = r.site AND e.tick < r.tick) FROM readings r",
        "SELECT id, (SELECT avg(gauge) + max(price) FROM readings e WHERE e.site IS NOT DISTINCT FROM r.site AND r.tick <= e.tick) FROM readings r",
        "SELECT r.amount, count(e.note), sum(e.id) FILTER (e.amount > 3) FROM readings r LEFT JOIN readings e ON e.gauge > r.gauge GROUP BY ALL",
        "SELECT count(*), min(r.note) FROM readings r JOIN readings e ON e.site = r.site AND e.amount >= r.amount"
      })
  void selectsRowsWithWindows(String sql) throws IOException {
    assertDivided(sql, Window.class);
    fixture.assertPlansEqualReference(sql, PLAN_COUNT, FORCED);
  }

  static Stream<String> listJoinQueries() {
    return Stream.of(
            "a.tick = b.id OR (a.id = b.tick AND b.amount > 0) OR a.id = b.id + 3",
            "a.site = b.site AND a.tick BETWEEN b.tick - 2 AND b.tick + 1",
            "abs(a.tick - b.id) < 2",
            "date_diff('minute', a.seen_at, b.seen_at) BETWEEN 1 AND 2",
            "a.seen_at - b.seen_at <= INTERVAL 90 SECOND AND epoch(b.seen_at - a.seen_at) < -0.5",
            "a.seen_at > b.seen_at + INTERVAL 1 MONTH AND a.seen_at <= b.seen_at + INTERVAL '1 month 2 minutes'",
            "a.tick = b.id OR (b.id IS NULL AND a.tick IS NULL)")
        .flatMap(condition ->
            Stream.of(
                    "SELECT a.id, b.id FROM readings a JOIN readings b ON %s",
                    "SELECT a.id, b.id FROM readings a FULL JOIN readings b ON %s",
                    "SELECT id, EXISTS (FROM readings b WHERE %s) FROM readings a WHERE EXISTS (FROM readings b WHERE %<s) OR id < 9")
                .map(query -> query.formatted(condition)));
  }

  @ParameterizedTest
  @MethodSource("listJoinQueries")
  void findsKeysForEveryJoin(String sql) throws IOException {
    assertThat(findNodes(sql, Join.class))
        .allMatch(join -> !join.keys().isEmpty() && join.type() != JoinType.FULL);
    fixture.assertPlansEqualReference(sql, PLAN_COUNT, FORCED);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT a.id, count(*), sum(b.id) FROM readings a JOIN (SELECT id, tick, CASE WHEN id % 50 = 0 THEN 9999 ELSE tick + id % 7 END end_tick FROM readings) b ON a.tick BETWEEN b.tick AND b.end_tick GROUP BY ALL",
        "SELECT a.id, b.id FROM (SELECT id, 'prefix/of/keys/'[1:10 + id % 9] || tick code FROM readings) a LEFT JOIN (SELECT id, 'prefix/of/keys/' || tick low, 'prefix/of/keys/' || tick || '3' high FROM readings) b ON code >= low AND code < high",
        "SELECT region, count(*), count(DISTINCT tick) FROM readings FULL JOIN sites USING (site) GROUP BY ALL",
        "SELECT site, sum(amount) FROM readings LEFT JOIN sites USING (site) WHERE site IN (SELECT site FROM readings WHERE amount > 20) GROUP BY ALL",
        "WITH r AS (SELECT *, lag(amount) OVER (PARTITION BY site ORDER BY id) previous FROM readings JOIN sites USING (site)) SELECT max(previous) FROM r GROUP BY region UNION ALL SELECT min(previous) FROM r GROUP BY note UNION ALL SELECT count(*) FROM r WHERE previous > 0 UNION ALL SELECT sum(previous + capacity) FROM r"
      })
  void joinsSkewedRows(String sql) throws IOException {
    fixture.assertPlansEqualReference(sql, PLAN_COUNT, FORCED);
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 20})
  void continuesAnUnrolledRecursion(int depth) throws IOException {
    String sql =
        "WITH RECURSIVE chain AS (SELECT id, 0 depth FROM readings WHERE id %% 100 = 0 UNION ALL SELECT r.id, depth + 1 FROM chain JOIN readings r ON r.id = chain.id + 1 WHERE depth < %d) FROM chain"
            .formatted(depth);
    assertThat(findNodes(sql, RecursiveUnion.class)).allMatch(node -> node.firstIteration() > 0);
    fixture.assertPlansEqualReference(sql, PLAN_COUNT, FORCED);
  }

  private static void assertDivided(String sql, Class<? extends PlanNode> nodeClass) {
    assertThat(findNodes(sql, nodeClass)).isNotEmpty();
  }

  private static <T extends PlanNode> List<T> findNodes(String sql, Class<T> nodeClass) {
    QueryPlan plan =
        QueryPlanner.planQuery(
            fixture.analyzeQuery(sql), new QuerySettings(FORCED), PlannerFixture.SHAPE);
    return plan.stages().stream().flatMap(stage -> stage.findNodes(nodeClass).stream()).toList();
  }
}
