package dev.waybill.testing.fault;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.params.provider.Arguments.argumentSet;

import dev.waybill.benchmark.reference.DuckDb;
import dev.waybill.cli.client.WaybillClient;
import dev.waybill.common.setting.QuerySettings;
import dev.waybill.coordinator.query.QueryInfo;
import dev.waybill.coordinator.query.QueryRequest;
import dev.waybill.testing.ProcessCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** Long, repeated and wide rows fit in a worker process of 256 MiB. */
@Timeout(300)
class WorkerHeapTest {
  /** Every 400th message has 64 KB. */
  private static final String EVENTS =
      "SELECT i AS id, least(i % 400, 1) AS severity, if(i % 400 = 0, repeat(md5(i::VARCHAR), 2000), 'ok') AS message FROM range(400000) t(i)";

  @TempDir static Path directory;
  private static ProcessCluster cluster;
  private static WaybillClient client;

  @BeforeAll
  static void startCluster() throws IOException {
    Path dataDirectory = Files.createDirectories(directory.resolve("data"));
    try (var database = new DuckDb(1)) {
      database.writeParquet(
          "SELECT 'Message ' || i % 10000 || repeat(' Lorem ipsum dolor ' || i % 10, 48) AS body FROM range(60000) t(i)",
          dataDirectory.resolve("messages.parquet"));
      database.writeParquet(
          "SELECT i AS id, repeat('Terms and conditions ' || i % 5, 4000) AS body FROM range(2000) t(i)",
          dataDirectory.resolve("terms.parquet"));
      database.writeParquet(
          "SELECT i AS id, "
              + repeatTerm(
                  "i * 104729 %% 1000003 + %1$d AS n%1$d, 'value-' || i + %1$d AS s%1$d", 260)
              + " FROM range(6000) t(i)",
          dataDirectory.resolve("wide.parquet"));
      database.writeParquet(
          "SELECT "
              + "{z: '-0.0'::DOUBLE, n: ".repeat(16)
              + "repeat(md5(i::VARCHAR), 400)"
              + "}".repeat(16)
              + " AS s FROM range(50) t(i)",
          dataDirectory.resolve("structs.parquet"));
      database.execute(
          "COPY (%s) TO '%s' (ROW_GROUP_SIZE 10000)"
              .formatted(EVENTS, dataDirectory.resolve("events.parquet")));
    }
    cluster =
        new ProcessCluster(
            directory.resolve("cluster"),
            dataDirectory,
            1,
            "--worker-threads=1",
            "--worker-memory=256m");
    client = cluster.createClient();
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  static Stream<Arguments> listQueries() {
    return Stream.of(
        argumentSet(
            "large dictionary",
            1,
            "FROM (SELECT ["
                + repeatTerm("count(*) FILTER (lower(trim(body)) LIKE '%%dolor %d%%')", 10)
                + "] AS counts FROM messages) WHERE list_min(counts) = 6000 AND list_max(counts) = 6000"),
        argumentSet(
            "projection of repeated strings",
            1,
            "SELECT count(*) FROM terms HAVING sum(length(CASE WHEN id % 10 <> 0 THEN body ELSE '' END)) = 1800 * 88000"),
        argumentSet(
            "filter on repeated strings",
            200,
            "SELECT id FROM terms WHERE body || id % 10 LIKE '%27'"),
        argumentSet(
            "window over adjacent long rows",
            1001,
            "SELECT id FROM events QUALIFY length(lag(message, 1, message) OVER (ORDER BY severity, id)) > 2"),
        argumentSet(
            "window that repeats a long row",
            4000,
            "SELECT id FROM events WHERE id < 4000 QUALIFY strlen(first_value(message) OVER (ORDER BY id)) > 2"),
        argumentSet(
            "keys that repeat a long string",
            2000,
            "SELECT md5(body), count(*) FROM terms GROUP BY body, id"),
        argumentSet(
            "replaced aggregate states",
            50_000,
            "SELECT arg_max(repeat(md5(id::VARCHAR), 32), id) AS body FROM events WHERE id < 100000 GROUP BY id % 50000 HAVING body = repeat(md5(max(id)::VARCHAR), 32)"),
        argumentSet(
            "wide PIVOT",
            10_000,
            "PIVOT (SELECT id % 1000 AS x, id // 2 AS g, id / 7 AS v FROM events WHERE id < 20000) ON x IN ("
                + repeatTerm("%d", 1000)
                + ") USING sum(v) GROUP BY g"),
        argumentSet("sort of adjacent long rows", 400_000, "FROM events ORDER BY severity, id"),
        argumentSet(
            "500 grouping keys",
            6000,
            "SELECT " + repeatTerm("n%1$d, s%1$d", 250) + ", count(*) FROM wide GROUP BY ALL"),
        argumentSet(
            "outer structs with -0.0",
            50,
            "SELECT 1 FROM structs WHERE (SELECT count(*) FROM range(3) t(i) WHERE i < length(s::VARCHAR)) = 3"),
        argumentSet("wide DISTINCT", 6000, "SELECT DISTINCT * FROM wide"),
        argumentSet(
            "wide deduplication",
            3000,
            "FROM wide QUALIFY row_number() OVER (PARTITION BY id // 2 ORDER BY n3) = 1"));
  }

  @ParameterizedTest
  @MethodSource("listQueries")
  void runsWithinTheHeap(long expectedRowCount, String sql) {
    assertThat(countRows(sql)).isEqualTo(expectedRowCount);
  }

  private static long countRows(String sql) {
    QueryInfo query = client.runQuery(QueryRequest.of(sql, QuerySettings.DEFAULTS), _ -> {});
    assertThat(query.error()).isNull();
    return query.requireResult().rowCount();
  }

  private static String repeatTerm(String template, int count) {
    return IntStream.range(0, count)
        .mapToObj(template::formatted)
        .collect(Collectors.joining(", "));
  }
}
