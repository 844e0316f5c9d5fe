package dev.waybill.testing.spark;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Reruns a random script over tables and directories. Its retries must change no row, whatever
 * maintenance its inputs receive. The property {@code retry.seeds} sets the number of seeds.
 */
class RerunRetryTest extends SparkScriptFixture {
  private static final String TABLES =
      """
      CREATE SCHEMA ${schema};
      CREATE TABLE feed AS SELECT 1 v, 0 d0, 0 d1, 0 d2;
      INSERT INTO feed VALUES (2, 0, 0, 0);
      CREATE TABLE managed (v INT, p INT) USING iceberg PARTITIONED BY (p);
      CREATE TABLE files (v INT, p INT) USING csv PARTITIONED BY (p) LOCATION '${root}/files';
      CREATE TABLE nested (v INT) USING csv LOCATION '${root}/files/p=2';
      CREATE TABLE history (v INT);
      INSERT INTO managed VALUES (10, 0);
      INSERT INTO files VALUES (20, 0)
      """;
  private static final List<String> SOURCES = List.of("feed", "managed", "files", "nested");
  private static final List<String> WRITES =
      List.of(
          "INSERT INTO history SELECT sum(v) FROM %s",
          "INSERT INTO managed SELECT sum(v), 1 FROM %s",
          "INSERT INTO files SELECT count(*), 1 FROM %s",
          "INSERT INTO nested SELECT count(*) FROM %s",
          "INSERT OVERWRITE managed PARTITION (p = 1) SELECT count(*) FROM %s",
          "INSERT OVERWRITE files PARTITION (p = 1) SELECT count(*) FROM %s");
  private static final List<String> MAINTENANCE =
      List.of(
          "OPTIMIZE feed",
          "ALTER TABLE feed ADD COLUMN a%d INT",
          "ALTER TABLE feed RENAME COLUMN d%1$d TO r%1$d",
          "ALTER TABLE feed DROP COLUMN d%d");

  static LongStream listSeeds() {
    return LongStream.range(0, Integer.getInteger("retry.seeds", 8));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void changesNoRowInARetry(long seed) {
    var random = new Random(new SplittableRandom(seed).nextLong());
    runScripts(TABLES);
    String script =
        Stream.concat(
                Stream.of("INSERT INTO history SELECT v FROM feed"),
                Stream.generate(
                        () -> chooseText(random, WRITES).formatted(chooseText(random, SOURCES)))
                    .limit(2 + random.nextInt(3)))
            .collect(Collectors.joining(";\n"));
    List<String> events = new ArrayList<>(List.of(script));
    assertThat(runNight(script)).as("%s", events).allMatch(outcome -> outcome.endsWith("executed"));
    assertThat(runNight(script, "f0"))
        .as("%s", events)
        .allMatch(outcome -> outcome.endsWith("executed"));
    String expectedRows = readTables();

    for (int retryIndex = 0; retryIndex < 3; retryIndex++) {
      assertThat(runNight(script, "f0"))
          .as("%s", events)
          .allMatch(outcome -> outcome.endsWith("reused"));
      events.add(chooseText(random, MAINTENANCE).formatted(retryIndex));
      runScripts(events.getLast());
    }
    assertThat(runNight(script)).as("%s", events).allMatch(outcome -> outcome.endsWith("reused"));
    assertThat(readTables()).as("%s", events).isEqualTo(expectedRows);

    runScripts("INSERT INTO feed (v) VALUES (3)");
    assertThat(runNight(script, "f0"))
        .as("%s", events)
        .allMatch(outcome -> outcome.endsWith("executed"));
  }

  private String readTables() {
    return runScripts(
        "SELECT 1, v FROM managed UNION ALL SELECT 2, v FROM files UNION ALL SELECT 3, v FROM history");
  }

  private static String chooseText(Random random, List<String> texts) {
    return texts.get(random.nextInt(texts.size()));
  }
}
