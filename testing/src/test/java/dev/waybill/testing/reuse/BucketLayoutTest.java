package dev.waybill.testing.reuse;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waybill.common.memory.MemoryPool;
import dev.waybill.coordinator.query.RunInfo;
import dev.waybill.coordinator.query.StageInfo;
import dev.waybill.testing.EmbeddedCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Buckets with several slices and file groups, struct fields, and keys that are not integers. */
class BucketLayoutTest extends EventLakeFixture {
  private static final int FILE_ROW_COUNT = 70_000;
  private static final int FILE_COUNT = 16;

  @Test
  void reusesGroupsWhoseFileIndexesShift() throws IOException {
    for (int fileIndex = 1; fileIndex <= FILE_COUNT; fileIndex++) {
      writeFacts(fileIndex);
    }
    String join = "SELECT count(*), sum(v * k), max(name) FROM facts FULL JOIN keys USING (k)";
    assertThat(runWithDefaultPartitions(join)).isGreaterThan(FILE_COUNT * FILE_ROW_COUNT);

    writeFacts(0);
    Files.delete(getFactFile(9));

    assertThat(runWithDefaultPartitions(join)).isBetween(1L, 4L * FILE_ROW_COUNT);
    assertThat(
            runWithDefaultPartitions(
                "SELECT count(*), sum(f.v * e.v) FROM facts f FULL JOIN events e ON f.k = e.id + 1"))
        .isEqualTo(SharedShuffleTest.EVENT_COUNT);
  }

  @Test
  void reusesALayoutWithStructFieldsThatTheNextRunOmits() {
    writeValues();
    String sql = "SELECT sum(s.a * k), max(name) FROM mixed FULL JOIN keys USING (k)";
    runQueries(sql, sql.replace("s.a", "s.b"));

    assertThat(countShuffledRows(runQueries(sql))).isZero();
  }

  @Test
  void joinsOnFloatingPointNestedStringAndCompositeKeys() {
    writeValues();
    String[] queries =
        Stream.of("f", "s", "l", "t", "k, t")
            .map("SELECT count(*), sum(x.k * y.k) FROM mixed x JOIN mixed y USING (%s)"::formatted)
            .toArray(String[]::new);

    assertThat(countShuffledRows(runQueries(queries))).isPositive();
    assertThat(countShuffledRows(runQueries(queries))).isZero();
  }

  @Test
  void spillsABucketThatExceedsTheOperatorMemory() {
    cluster.close();
    cluster = new EmbeddedCluster(directory.resolve("small"), directory.resolve("data"), 0, 0, 0);
    cluster.addWorker(1, 512L << 20, new MemoryPool(8L << 20, 1));
    for (int fileIndex = 1; fileIndex <= FILE_COUNT; fileIndex++) {
      writeFacts(fileIndex);
    }
    String sql =
        "SELECT sum(n * v) FROM (SELECT v, rank() OVER (PARTITION BY k ORDER BY v) n FROM facts)";

    RunInfo run = awaitAndCompare(submitQueries(Map.of("shuffle.partitions", "2"), sql), sql);

    assertThat(run.statements().getFirst().sumCost(StageInfo::spilledBytes)).isPositive();
    assertThat(
            countShuffledRows(
                awaitAndCompare(submitQueries(Map.of("shuffle.partitions", "2"), sql), sql)))
        .isZero();
  }

  @Test
  void coalescesForcedPartitionsOfBuckets() {
    writeFacts(1);
    String sql = "SELECT max(n) FROM (SELECT rank() OVER (PARTITION BY k ORDER BY v) n FROM facts)";

    RunInfo run =
        awaitAndCompare(
            submitRun(Map.of("reuse.buckets", "true", "shuffle.partitions", "200"), sql), sql);

    assertThat(run.statements().getFirst().stages())
        .isNotEmpty()
        .allMatch(stage -> stage.taskCount() < 200);
  }

  /** Returns the shuffled row count. A forced partition count would give one slice per bucket. */
  private long runWithDefaultPartitions(String sql) {
    return countShuffledRows(
        awaitAndCompare(
            submitRun(Map.of("reuse.buckets", "true", "join.broadcast", "false"), sql), sql));
  }

  private void writeFacts(int fileIndex) {
    reference
        .getDatabase()
        .writeParquet(
            "SELECT i k, i %% 100 + %d v FROM range(%d) t(i)".formatted(fileIndex, FILE_ROW_COUNT),
            getFactFile(fileIndex));
  }

  private Path getFactFile(int fileIndex) {
    return directory.resolve("data/facts/%02d.parquet".formatted(fileIndex));
  }

  private void writeValues() {
    reference
        .getDatabase()
        .writeParquet(
            """
            SELECT i k, {'a': nullif(i % 500, 3), 'b': i % 2, 'c': 1} s, [i % 700, NULL] l, 'key ' || i % 900 t,
              (CASE i % 100 WHEN 0 THEN 'nan'::DOUBLE WHEN 1 THEN 0 ELSE i % 800 END) * if(i % 3 = 0, -1, 1) f
            FROM range(3000) r(i)
            """,
            directory.resolve("data/mixed/0.parquet"));
  }
}
