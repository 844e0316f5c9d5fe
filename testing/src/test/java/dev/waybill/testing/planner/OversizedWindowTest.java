package dev.waybill.testing.planner;

import dev.waybill.plan.node.RangeIndex;
import java.io.IOException;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Compares divided windows with the plan of one task and with DuckDB. */
class OversizedWindowTest extends OversizedGroupFixture {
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
            "rank() OVER tied, dense_rank() OVER tied, percent_rank() OVER tied, cume_dist() OVER tied, avg(id) OVER tied",
            "sum(gauge) OVER (tied RANGE 9 PRECEDING), median(id) OVER (tied RANGE BETWEEN 2 FOLLOWING AND 30 FOLLOWING), avg(price) OVER (tied RANGE BETWEEN UNBOUNDED PRECEDING AND 4 FOLLOWING)",
            "max(amount) OVER (tied RANGE BETWEEN 5 PRECEDING AND 3 FOLLOWING EXCLUDE GROUP), count(note) OVER (tied RANGE 40 PRECEDING), sum(amount) OVER tied",
            "avg(id) OVER (%s ORDER BY seen_at RANGE BETWEEN INTERVAL 1 MINUTE PRECEDING AND INTERVAL 5 SECOND PRECEDING)",
            "median(gauge) OVER (%s), count(DISTINCT tick) OVER (%<s), sum(id) OVER (%<s)",
            "sum(gauge) OVER total, count(*) OVER total, last_value(note IGNORE NULLS) OVER total",
            "min(id) OVER (total ROWS BETWEEN 1 FOLLOWING AND UNBOUNDED FOLLOWING), lead(id, 3) OVER total, lag(id) OVER total",
            "row_number() OVER total, max(amount) OVER (total ROWS 7 PRECEDING), sum(id) OVER (total ROWS BETWEEN 2 FOLLOWING AND 7 FOLLOWING), min(gauge) OVER (%s ORDER BY id ROWS 7 PRECEDING)",
            "ntile(5) OVER total, ntile(3) OVER (%s ORDER BY amount, id)")
        .flatMap(calls ->
            Stream.of("", "PARTITION BY site")
                .map(partition ->
                    "SELECT id, %s FROM readings WINDOW tied AS (%s ORDER BY tick DESC NULLS FIRST), total AS (%<s ORDER BY tick DESC NULLS FIRST, id)"
                        .formatted(calls.formatted(partition), partition)));
  }

  @Test
  void definesOnlyTheCostlyBranchOfAUnion() throws IOException {
    String sql =
        """
        SELECT id, max(amount) OVER (PARTITION BY site ORDER BY id ROWS 3 PRECEDING)
        FROM (SELECT id, site, amount FROM readings
              UNION ALL SELECT -1 - tick, min(site), max(amount) FROM readings GROUP BY tick)\
        """;

    assertDivided(sql, RangeIndex.class);
    fixture.assertPlansEqualReference(sql, PLAN_COUNT, FORCED);
  }

  @ParameterizedTest
  @MethodSource("listWindowQueries")
  void dividesWindowPartitions(String sql) throws IOException {
    assertDivided(sql, RangeIndex.class);
    fixture.assertPlansEqualReference(sql, PLAN_COUNT, FORCED);
  }
}
