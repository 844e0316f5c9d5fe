package dev.waybill.testing.reuse;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** A run whose plans assume that an event's id determines the key of its buckets. */
class DependencyRunTest extends EventLakeFixture {
  private static final String BY_KEY =
      "SELECT sum(n * v), max(id), max(note), max(label), max(amount) FROM (SELECT *, rank() OVER (PARTITION BY k ORDER BY v) n FROM events)";
  private static final String DEDUPLICATED =
      """
      SELECT sum(r * v), max(note), max(label), max(amount) FROM (SELECT *, rank() OVER (PARTITION BY k ORDER BY id) r FROM (
        SELECT *, row_number() OVER (PARTITION BY id ORDER BY v) n FROM events) WHERE n = 1)\
      """;

  @Test
  void shufflesOnlyIfTheDependencyIsViolated() {
    assertThat(countRowsShuffledByQuery()).isZero();

    reference
        .getDatabase()
        .execute(
            """
            COPY (SELECT * REPLACE (k + 1 AS k, v - 1 AS v) FROM read_parquet('%s', hive_partitioning = false) WHERE id = 10050) TO '%s'
            """
                .formatted(getEventFile(1), getEventFile(1).resolveSibling("1.parquet")));

    assertThat(countRowsShuffledByQuery()).isEqualTo(SharedShuffleTest.EVENT_COUNT);
  }

  /** The first run fills the buckets. */
  private long countRowsShuffledByQuery() {
    runQueries(BY_KEY, DEDUPLICATED);
    return countShuffledRows(runQueries(BY_KEY, DEDUPLICATED));
  }
}
