package dev.waybill.testing.planner;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waybill.plan.node.Join;
import dev.waybill.plan.node.JoinType;
import dev.waybill.plan.node.RecursiveUnion;
import dev.waybill.plan.node.Unnest;
import java.io.IOException;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares divided joins with the plan of one task and with DuckDB. */
class OversizedJoinTest extends OversizedGroupFixture {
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
        "SELECT id, region FROM (SELECT id, site FROM readings UNION ALL SELECT -id, site + 1 FROM readings WHERE amount > 9) LEFT JOIN sites USING (site)",
        "SELECT id, EXISTS (FROM readings e WHERE e.gauge <= r.gauge - 100) FROM readings r WHERE NOT EXISTS (FROM readings e WHERE e.site = r.site AND e.tick > r.tick)",
        "SELECT region, count(*), count(DISTINCT tick) FROM readings FULL JOIN sites USING (site) GROUP BY ALL",
        "SELECT site, sum(amount) FROM readings LEFT JOIN sites USING (site) WHERE site IN (SELECT site FROM readings WHERE amount > 20) GROUP BY ALL",
        "WITH r AS (SELECT *, lag(amount) OVER (PARTITION BY site ORDER BY id) previous FROM readings JOIN sites USING (site)) SELECT max(previous) FROM r GROUP BY region UNION ALL SELECT min(previous) FROM r GROUP BY note UNION ALL SELECT count(*) FROM r WHERE previous > 0 UNION ALL SELECT sum(previous + capacity) FROM r"
      })
  void joinsSkewedRows(String sql) throws IOException {
    fixture.assertPlansEqualReference(sql, PLAN_COUNT, FORCED);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT a.id, b.id FROM readings a JOIN readings b ON a.site = b.site AND a.tick BETWEEN b.id AND b.tick + b.amount WHERE b.id < 300",
        "SELECT id FROM readings a WHERE NOT EXISTS (FROM readings b WHERE a.id::VARCHAR > b.tick::VARCHAR AND a.id::VARCHAR <= b.tick::VARCHAR || b.amount::VARCHAR)",
        "SELECT a.id, b.id FROM readings a ASOF LEFT JOIN readings b ON a.site = b.site AND coalesce(a.tick, 0) >= b.id",
        "SELECT a.id, b.id FROM readings a LEFT JOIN readings b ON a.site = b.site AND (a.id + b.id) % 97 = 0"
      })
  void repeatsRowsOfOneInput(String sql) throws IOException {
    assertDivided(sql, Unnest.class);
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
}
