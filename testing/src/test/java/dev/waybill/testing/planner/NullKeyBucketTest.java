package dev.waybill.testing.planner;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waybill.common.setting.QuerySettings;
import dev.waybill.plan.node.Scan;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Joins that preserve the rows with a NULL key, over buckets that omit them. */
class NullKeyBucketTest extends OversizedGroupFixture {
  private static final Map<String, String> ON_BUCKETS =
      Map.of(
          "reuse.buckets",
          "true",
          "join.broadcast",
          "false",
          "optimizer.max_group_rows",
          "0",
          "shuffle.partitions",
          "3");

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT id, amount FROM readings r WHERE NOT EXISTS (FROM sites s WHERE s.site = r.tick AND capacity > amount)",
        "SELECT id, tick, region FROM readings r LEFT JOIN sites s ON s.site = r.tick WHERE amount > 0",
      })
  void scansOnlyTheNullKeysInTheFiles(String sql) throws IOException {
    fixture.otherQueries =
        List.of(
            "SELECT id, amount FROM readings r JOIN sites s ON s.site = r.tick WHERE tick IS NOT NULL");

    assertThat(
            fixture
                .planQuery(fixture.analyzeQuery(sql), new QuerySettings(ON_BUCKETS), 0)
                .stages()
                .stream()
                .flatMap(stage -> stage.findNodes(Scan.class).stream()))
        .filteredOn(scan -> scan.tableName().equals("readings"))
        .map(scan -> scan.buckets() != null)
        .containsExactlyInAnyOrder(true, false);
    fixture.assertPlansEqualReference(sql, 4, ON_BUCKETS);
  }
}
