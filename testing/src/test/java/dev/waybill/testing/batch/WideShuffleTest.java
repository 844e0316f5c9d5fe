package dev.waybill.testing.batch;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waybill.benchmark.reference.DuckDbReference;
import dev.waybill.benchmark.scale.WideQuery;
import dev.waybill.cli.Main;
import dev.waybill.cli.client.WaybillClient;
import dev.waybill.cli.cluster.JvmOptions;
import dev.waybill.cli.cluster.LocalCluster;
import dev.waybill.common.type.Field;
import dev.waybill.common.type.Type;
import dev.waybill.common.vector.Batch;
import dev.waybill.common.vector.LongVector;
import dev.waybill.coordinator.cluster.Metric;
import dev.waybill.coordinator.query.QueryInfo;
import dev.waybill.coordinator.query.StageInfo;
import dev.waybill.storage.writer.ParquetWriter;
import dev.waybill.testing.CommandProcess;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs two 20,000 x 20,000 shuffles of few rows on real processes. */
class WideShuffleTest {
  private static final int WIDTH = 20_000;
  private static final int ROWS_PER_BATCH = 5;
  private static final long MAX_VALUE = 100_000;
  private static final List<Field> EVENT_FIELDS =
      createFields("event_id", "shipment_id", "event_time", "delay_minutes");
  private static final List<Field> SHIPMENT_FIELDS =
      createFields("shipment_id", "customer_id", "promised_at");

  /** Less than one bit for each of the 800 million locations. */
  private static final String COORDINATOR_OPTIONS = "-Xms64m -Xmx64m -Xmn16m";

  @TempDir Path directory;

  @Test
  void runsWideShufflesUnderSmallCoordinatorHeap() throws IOException {
    Path dataDirectory = directory.resolve("data");
    Path referenceDirectory = directory.resolve("reference");
    writeTables(dataDirectory, referenceDirectory);
    LocalCluster cluster = startCluster(dataDirectory);
    try (var reference = new DuckDbReference(referenceDirectory, 1)) {
      WaybillClient client = cluster.createClient(Duration.ofSeconds(30));

      QueryInfo query = client.runQuery(WideQuery.createForcedRequest(WIDTH), _ -> {});

      assertThat(query.error()).isNull();
      assertThat(query.stages())
          .filteredOn(stage -> stage.taskCount() == WIDTH)
          .extracting(StageInfo::outputPartitionCount)
          .containsExactlyInAnyOrder(WIDTH, WIDTH, 1);
      Path resultFile = directory.resolve("result.parquet");
      client.downloadResult(query.queryId(), resultFile);
      reference.assertResult(WideQuery.SQL, List.of(resultFile));
      Map<Metric, Long> metrics = client.getMetrics();
      assertThat(metrics.get(Metric.REDUCE_LAUNCH_BYTES))
          .isBetween(1L, 64 * metrics.get(Metric.REDUCE_TASKS_LAUNCHED));
    } finally {
      cluster.stopProcesses();
    }
  }

  /** Also writes the same rows as one file per table, which DuckDB reads faster. */
  private static void writeTables(Path dataDirectory, Path referenceDirectory) throws IOException {
    var random = new SplittableRandom(1);
    List<Batch> eventBatches = generateBatches(random, EVENT_FIELDS);
    List<Batch> shipmentBatches = generateBatches(random, SHIPMENT_FIELDS);
    for (int fileIndex = 0; fileIndex < WIDTH; fileIndex++) {
      writeFile(
          dataDirectory.resolve("shipment_events", fileIndex + ".parquet"),
          EVENT_FIELDS,
          List.of(eventBatches.get(fileIndex)));
    }
    writeFile(dataDirectory.resolve("shipments/0.parquet"), SHIPMENT_FIELDS, shipmentBatches);
    writeFile(referenceDirectory.resolve("shipment_events/0.parquet"), EVENT_FIELDS, eventBatches);
    writeFile(referenceDirectory.resolve("shipments/0.parquet"), SHIPMENT_FIELDS, shipmentBatches);
  }

  private static List<Batch> generateBatches(SplittableRandom random, List<Field> fields) {
    return Stream.generate(() ->
            new Batch(
                ROWS_PER_BATCH,
                fields.stream()
                    .map(_ ->
                        new LongVector(random.longs(ROWS_PER_BATCH, 0, MAX_VALUE).toArray(), null))
                    .toArray(LongVector[]::new)))
        .limit(WIDTH)
        .toList();
  }

  private static void writeFile(Path file, List<Field> fields, List<Batch> batches)
      throws IOException {
    Files.createDirectories(file.getParent());
    try (OutputStream output = new BufferedOutputStream(Files.newOutputStream(file))) {
      var writer = new ParquetWriter(fields, output);
      batches.forEach(writer::addBatch);
      writer.finishFile();
    }
  }

  private static List<Field> createFields(String... names) {
    return Stream.of(names).map(name -> new Field(name, Type.BIGINT)).toList();
  }

  private LocalCluster startCluster(Path dataDirectory) {
    Path clusterDirectory = directory.resolve("cluster");
    var builder =
        new ProcessBuilder(
            JvmOptions.getJavaExecutable(),
            "-cp",
            System.getProperty("java.class.path"),
            Main.class.getName(),
            "cluster",
            "start",
            clusterDirectory.toString(),
            "--data=" + dataDirectory,
            "--workers=3",
            "--worker-threads=1",
            "--worker-memory=256m");
    builder.environment().put("WAYBILL_COORDINATOR_JAVA_OPTS", COORDINATOR_OPTIONS);
    try (var command = new CommandProcess(builder)) {
      command.waitForExit().assertSuccess();
    }
    return LocalCluster.open(clusterDirectory);
  }
}
