package dev.waybill.testing.sql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waybill.common.type.Field;
import dev.waybill.common.type.Type;
import dev.waybill.common.vector.Batch;
import dev.waybill.common.vector.LongVector;
import dev.waybill.storage.writer.ParquetWriter;
import dev.waybill.testing.EmbeddedCluster;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Both zeros and two NaN bit patterns, each in its own file and map task, form two keys. */
class FloatingPointKeyTest {
  private static final long[] VALUE_BITS = {
    0, Long.MIN_VALUE, 0x7FF8000000000000L, 0xFFF8000000000123L
  };

  private static final Map<String, String> EXPECTED_ROWS =
      Map.of(
          "SELECT x, count(*) FROM t GROUP BY x ORDER BY x", "[[0.0, 2], [NaN, 2]]",
          "SELECT DISTINCT x FROM t ORDER BY x", "[[0.0], [NaN]]",
          "SELECT count(DISTINCT x) FROM t", "[[2]]",
          "SELECT count(*) FROM t a JOIN t b ON a.x = b.x", "[[8]]",
          "SELECT count(*) FROM t a JOIN t b ON a.x <= b.x AND a.x >= b.x", "[[8]]",
          "SELECT count(*) FILTER (WHERE a.x = b.x) FROM t a, t b", "[[8]]",
          "SELECT id FROM t WHERE x NOT IN (SELECT x FROM t WHERE id = 3) ORDER BY id",
              "[[0], [1]]",
          "SELECT count(*) OVER (PARTITION BY x) FROM t", "[[2], [2], [2], [2]]",
          "SELECT rank() OVER (ORDER BY x) FROM t ORDER BY id", "[[1], [1], [3], [3]]",
          "SELECT id FROM t ORDER BY x, id", "[[0], [1], [2], [3]]");

  @TempDir Path directory;

  @Test
  void treatsZerosAndNansAsEqualInEveryOperator() throws IOException {
    writeTable(Files.createDirectories(directory.resolve("data/t")));
    try (var cluster =
        new EmbeddedCluster(directory.resolve("cluster"), directory.resolve("data"))) {
      for (String allowsBroadcast : List.of("true", "false")) {
        Map<String, String> settings =
            Map.of(
                "scan.coalesce",
                "false",
                "shuffle.partitions",
                "64",
                "join.broadcast",
                allowsBroadcast);
        EXPECTED_ROWS.forEach((sql, expected) ->
            assertThat(cluster.queryRows(sql, settings)).as(sql).hasToString(expected));
      }
    }
  }

  private static void writeTable(Path tableDirectory) throws IOException {
    List<Field> fields = List.of(new Field("id", Type.BIGINT), new Field("x", Type.DOUBLE));
    for (int id = 0; id < VALUE_BITS.length; id++) {
      try (OutputStream output = Files.newOutputStream(tableDirectory.resolve(id + ".parquet"))) {
        var writer = new ParquetWriter(fields, output);
        writer.addBatch(
            new Batch(
                1,
                new LongVector(new long[] {id}, null),
                new LongVector(new long[] {VALUE_BITS[id]}, null)));
        writer.finishFile();
      }
    }
  }
}
