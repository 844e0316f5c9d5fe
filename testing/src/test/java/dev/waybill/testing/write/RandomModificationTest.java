package dev.waybill.testing.write;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import dev.waybill.benchmark.reference.DuckDb;
import dev.waybill.common.setting.QuerySettings;
import dev.waybill.testing.EmbeddedCluster;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Applies one random sequence of modifications in Waybill and in DuckDB, and compares each version.
 */
class RandomModificationTest {
  private static final long FIRST_SEED = Long.getLong("waybill.modification.seed", 0);
  private static final int SEED_COUNT = Integer.getInteger("waybill.modification.seeds", 6);
  private static final int STATEMENT_COUNT =
      Integer.getInteger("waybill.modification.statements", 14);
  private static final List<String> PARTITIONINGS =
      List.of(
          "",
          "PARTITIONED BY (day)",
          "PARTITIONED BY (day, tag)",
          "PARTITIONED BY (month(day), bucket(3, id))",
          "PARTITIONED BY (truncate(1, tag), truncate(100000, amount))",
          "PARTITIONED BY (day) WITH ('format-version' = 3)");
  private static final List<Map<String, String>> SETTINGS =
      List.of(
          Map.of(),
          Map.of(QuerySettings.SINGLE_TASK_ROWS.key(), "0"),
          Map.of(
              QuerySettings.SINGLE_TASK_ROWS.key(),
              "0",
              QuerySettings.JOIN_BROADCAST.key(),
              "false",
              QuerySettings.MAX_GROUP_ROWS.key(),
              "0"),
          Map.of(
              QuerySettings.SHUFFLE_PARTITIONS.key(),
              "3",
              QuerySettings.SHUFFLE_COALESCE.key(),
              "false",
              QuerySettings.SINGLE_TASK_ROWS.key(),
              "0"));
  private static final String CONTENT_QUERY =
      "SELECT concat_ws('|', id, coalesce(day::VARCHAR, '-'), coalesce(tag, '-'), amount) FROM t ORDER BY 1";

  private static EmbeddedCluster cluster;
  private SplittableRandom random;

  @BeforeAll
  static void startCluster(@TempDir Path directory) {
    cluster = new EmbeddedCluster(directory, directory.resolve("data"));
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  static LongStream listSeeds() {
    return LongStream.range(FIRST_SEED, FIRST_SEED + SEED_COUNT);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void matchesDuckDb(long seed) {
    random = new SplittableRandom(seed);
    String partitioning = PARTITIONINGS.get(Math.floorMod(seed, PARTITIONINGS.size()));
    String creation =
        "CREATE OR REPLACE TABLE t (id BIGINT, day DATE, tag VARCHAR, amount DECIMAL(12, 2)) ";
    try (var reference = new DuckDb(1)) {
      reference.execute(creation);
      cluster.runQuery(creation + partitioning, Map.of());
      for (int index = 0; index < STATEMENT_COUNT; index++) {
        Statements statements = createStatements(index == 0 ? 0 : random.nextInt(12), partitioning);
        reference.execute(statements.reference());
        Map<String, String> settings = chooseElement(SETTINGS);
        assertThatCode(() -> cluster.runQuery(statements.actual(), settings))
            .as("%s with %s", statements, settings)
            .doesNotThrowAnyException();
        assertThat(cluster.queryRows(CONTENT_QUERY, Map.of()))
            .as("%s with %s", statements, settings)
            .isEqualTo(reference.queryRows(CONTENT_QUERY));
        String filteredQuery = "SELECT count(*) FROM t WHERE " + createPredicate("t");
        assertThat(cluster.queryRows(filteredQuery, Map.of()))
            .as(filteredQuery)
            .isEqualTo(reference.queryRows(filteredQuery));
      }
    }
  }

  private record Statements(String actual, String reference) {
    /** DuckDB fails on a correlated subquery in MERGE, so it receives the subquery's value. */
    Statements(String sql) {
      this(
          sql,
          sql.replaceAll(
              "\\(SELECT max\\(i\\) [^<]*< (\\w\\.id % 7)\\)", "CASE WHEN $1 > 0 THEN $1 - 1 END"));
    }
  }

  private Statements createStatements(int kind, String partitioning) {
    return switch (kind) {
      case 0, 1 -> new Statements("INSERT INTO t " + createSource());
      case 2 ->
          new Statements(
              "INSERT INTO t (tag, id) SELECT tag, id + 1 FROM t WHERE "
                  + createPredicate("t")
                  + chooseText("", " ORDER BY id"));
      case 3 -> new Statements("DELETE FROM t WHERE " + createPredicate("t"));
      case 4 ->
          new Statements(
              "DELETE FROM t USING (%s) s WHERE t.id = s.id // 3 AND %s"
                  .formatted(createSource(), createPredicate("s")));
      case 5 ->
          new Statements(
              "UPDATE t SET %s WHERE %s".formatted(createAssignments("t"), createPredicate("t")));
      case 6 ->
          new Statements(
              "WITH s AS (%s) UPDATE t SET %s FROM s WHERE t.id = s.id"
                  .formatted(createSource(), createAssignments("s")));
      case 7 -> new Statements(chooseText("OPTIMIZE t", "VACUUM t RETAIN 0 HOURS"), "SELECT 1");
      case 8 -> createOverwrite(partitioning);
      default -> new Statements(createMerge());
    };
  }

  private Statements createOverwrite(String partitioning) {
    String source = createSource();
    if (partitioning.isEmpty()) {
      return new Statements(
          "INSERT OVERWRITE t " + source, "DELETE FROM t; INSERT INTO t " + source);
    } else if (!partitioning.contains("BY (day")) {
      return new Statements("TRUNCATE t");
    } else if (random.nextBoolean()) {
      String day = chooseText("NULL::DATE", createDay());
      return new Statements(
          "INSERT OVERWRITE t PARTITION (day = %s) SELECT id, tag, amount FROM (%s)"
              .formatted(day, source),
          "DELETE FROM t WHERE day IS NOT DISTINCT FROM %1$s; INSERT INTO t SELECT id, %1$s, tag, amount FROM (%2$s)"
              .formatted(day, source));
    }
    return new Statements(
        "INSERT OVERWRITE t " + source,
        "DELETE FROM t USING (%1$s) s WHERE t.day IS NOT DISTINCT FROM s.day AND %2$s; INSERT INTO t %1$s"
            .formatted(
                source,
                partitioning.contains("tag") ? "t.tag IS NOT DISTINCT FROM s.tag" : "true"));
  }

  private String createMerge() {
    return String.join(
        " ",
        "MERGE INTO t USING (" + createSource() + ") s ON t.id = s.id",
        chooseText("", "", "AND t.day >= " + createDay()),
        "WHEN MATCHED AND "
            + createPredicate(chooseText("s", "t"))
            + " THEN "
            + chooseText("DELETE", "DO NOTHING", "UPDATE SET " + createAssignments("s")),
        chooseText(
            "",
            "WHEN MATCHED THEN UPDATE SET " + createAssignments("s"),
            "WHEN MATCHED THEN UPDATE SET *"),
        chooseText(
            "",
            "WHEN NOT MATCHED AND "
                + createPredicate("s")
                + " THEN INSERT (amount, id) VALUES (s.amount * 2, s.id)"),
        chooseText("", "WHEN NOT MATCHED THEN INSERT *"),
        chooseText(
            "",
            "",
            "WHEN NOT MATCHED BY SOURCE AND "
                + createPredicate("t")
                + " THEN "
                + chooseText("DELETE", "UPDATE SET " + createAssignments("t"))));
  }

  /** Returns a query with distinct ids, some of whose days are before 1970. */
  private String createSource() {
    int start = random.nextInt(3000);
    return """
    SELECT i AS id, DATE '1969-12-30' + nullif(i %% %d, 3)::INTEGER AS day, nullif(chr((97 + i %% 3)::INTEGER), 'c') || 'é' AS tag,
      ((i - 1000) * 0.25)::DECIMAL(12, 2) AS amount
    FROM range(%d, %d) r(i)
    """
        .formatted(
            random.nextInt(1, 7), start, start + chooseElement(List.of(0, 1, 300, 5000, 5000)));
  }

  private String createAssignments(String alias) {
    return chooseText(
            "amount = t.amount + @.id",
            "day = @.day + 1, tag = NULL",
            "tag = upper(@.tag), id = -t.id",
            "amount = (SELECT max(i) FROM range(9) r(i) WHERE i < @.id % 7)")
        .replace("@", alias);
  }

  private String createPredicate(String alias) {
    return chooseText(
            "@.id % 5 = " + random.nextInt(5),
            "@.day = " + createDay(),
            "@.day < " + createDay(),
            "@.tag IS NULL",
            "@.tag = 'aé'",
            "@.amount > " + random.nextInt(-300, 1500),
            "@.id = " + random.nextInt(4000),
            "@.id IN (SELECT i * 3 FROM range(900) r(i))")
        .replace("@", alias);
  }

  private String createDay() {
    return "DATE '%s'".formatted(LocalDate.EPOCH.plusDays(random.nextInt(-2, 3)));
  }

  private String chooseText(String... texts) {
    return chooseElement(List.of(texts));
  }

  private <T> T chooseElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }
}
