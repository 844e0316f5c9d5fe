package dev.waybill.testing.planner;

import dev.waybill.plan.node.RangeIndex;
import dev.waybill.plan.node.Window;
import java.io.IOException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares divided aggregates and limits with the plan of one task and with DuckDB. */
class OversizedAggregateTest extends OversizedGroupFixture {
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
        "SELECT site, median(amount), count(*), count(note), sum(id) FILTER (amount IS NULL), max(gauge), min(note) FROM readings GROUP BY site",
        "SELECT mad(gauge), count(*), sum(price), max(zero) FROM readings WHERE id % 7 = 8",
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
        "SELECT site, first(note ORDER BY tick, id), last(gauge ORDER BY tick, id), first(id ORDER BY amount DESC, id) FILTER (id > 1400) FROM readings GROUP BY site",
        "SELECT id, (SELECT e.id FROM readings e WHERE e.site = r.site AND e.tick < r.tick ORDER BY e.tick DESC, e.id LIMIT 1) FROM readings r",
        "SELECT list(a.tick ORDER BY a.tick NULLS FIRST)[:5], avg(a.id) FROM readings a FULL JOIN readings b ON a.amount = b.id",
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
}
