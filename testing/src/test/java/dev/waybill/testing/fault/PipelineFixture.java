package dev.waybill.testing.fault;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waybill.cli.client.WaybillClient;
import dev.waybill.common.setting.QuerySettings;
import dev.waybill.coordinator.query.QueryInfo;
import dev.waybill.coordinator.query.QueryRequest;
import dev.waybill.testing.ProcessCluster;
import dev.waybill.testing.TestData;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;

/** A pipeline that appends to a table, so that a repeated statement duplicates rows. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
abstract class PipelineFixture {
  static final long SHIPMENT_COUNT = 62_500;
  static final long CARRIER_COUNT = 120;
  private static final String APPEND_SQL =
      "CREATE OR REPLACE TABLE history AS SELECT * FROM history UNION ALL SELECT * FROM staging";

  @TempDir Path directory;
  ProcessCluster cluster;
  WaybillClient client;
  String runId;
  private int runCount;

  @BeforeAll
  void startCluster(@TempDir Path clusterDirectory) {
    cluster =
        new ProcessCluster(
            clusterDirectory.resolve("cluster"),
            TestData.NIGHTLY.getDataDirectory(),
            2,
            "--coordinators=2");
    client = cluster.createClient();
  }

  @BeforeEach
  void createPipeline() throws IOException {
    runId = "night-" + ++runCount;
    countRows("DROP TABLE IF EXISTS staging");
    countRows("CREATE OR REPLACE TABLE history AS SELECT shipment_id FROM shipments");
    assertThat(countRows("SELECT * FROM history")).isEqualTo(SHIPMENT_COUNT);
    writeQuery("b_staging", "CREATE TABLE staging AS SELECT shipment_id FROM shipments");
    writeQuery("c_append", APPEND_SQL);
  }

  @AfterAll
  void stopCluster() {
    cluster.close();
  }

  void writeQuery(String name, String sql) throws IOException {
    Files.writeString(
        Files.createDirectories(directory.resolve("queries")).resolve(name + ".sql"), sql);
  }

  Object[] createRunArguments(String... options) {
    return new Object[] {
      "run",
      "--cluster",
      cluster.getDirectory(),
      "--output",
      directory.resolve("output"),
      "--run-id=" + runId,
      List.of(options),
      directory.resolve("queries")
    };
  }

  long countRows(String sql) {
    QueryInfo query = client.runQuery(QueryRequest.of(sql, QuerySettings.DEFAULTS), _ -> {});
    assertThat(query.error()).isNull();
    return query.result().rowCount();
  }
}
