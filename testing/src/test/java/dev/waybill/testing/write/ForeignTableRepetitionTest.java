package dev.waybill.testing.write;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waybill.testing.EmbeddedCluster;
import java.io.IOException;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Repeated runs beside a second cluster that writes to the same REST catalog. */
class ForeignTableRepetitionTest extends WriteFixture {
  private TestRestCatalog server;

  @BeforeEach
  void startCatalog() throws IOException {
    server = new TestRestCatalog(directory.resolve("warehouse"));
  }

  @AfterEach
  void stopCatalog() {
    server.close();
  }

  @Override
  Map<String, String> getExtraTables() {
    return Map.of("lake.*", server.getUrl());
  }

  @Test
  void keepsAForeignTableWithTheNameOfItsStagingTable() {
    String script =
        "a: CREATE OR REPLACE TABLE lake.db.s AS SELECT 1 AS v; FROM lake.db.s; DROP TABLE lake.db.s";
    runNight(1, script);
    runOnOtherCluster("a: CREATE TABLE lake.db.s AS SELECT 100 AS v");

    assertThat(runNight(1, script)).startsWith("a#1 TABLE_ALREADY_EXISTS");
    assertThat(runSql("FROM lake.db.s")).isEqualTo("[[100]]");
  }

  @Test
  void keepsTheRowsOfAnotherClusterWithTheSameRunId() {
    String creation = "a: CREATE OR REPLACE TABLE lake.db.t AS SELECT v FROM feed";
    writeFeed(1, 1);
    runNight(1, creation);
    runOnOtherCluster("b: INSERT INTO lake.db.t VALUES (100)");
    writeFeed(1, 2);

    assertThat(runNight(1, creation)).containsExactly("a WRITE_ALREADY_COMMITTED");
    assertThat(runSql("SELECT sum(v) FROM lake.db.t")).isEqualTo("[[101]]");
  }

  private void runOnOtherCluster(String statement) {
    EmbeddedCluster original = cluster;
    try (var other =
        new EmbeddedCluster(
            directory.resolve("other"), directory.resolve("data"), 1, 2, 512L << 20)) {
      cluster = other;
      assertThat(runNight(1, statement)).allMatch(outcome -> outcome.endsWith("executed"));
    } finally {
      cluster = original;
    }
  }
}
