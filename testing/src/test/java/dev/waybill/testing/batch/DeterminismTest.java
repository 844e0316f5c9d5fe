package dev.waybill.testing.batch;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waybill.benchmark.data.Workload;
import dev.waybill.cli.batch.BatchReport;
import dev.waybill.cli.support.LocalFiles;
import dev.waybill.testing.ProcessCluster;
import dev.waybill.testing.ResultFiles;
import dev.waybill.testing.TestData;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DeterminismTest {
  private static final Map<String, String> ORDER_SENSITIVE_QUERIES =
      Map.of(
          "ties",
              "SELECT shipment_id, row_number() OVER (PARTITION BY carrier_id ORDER BY service_level) FROM shipments",
          "limit_ties",
              "SELECT event_id, event_type FROM shipment_events ORDER BY event_type LIMIT 50",
          "limit_scan",
              "SELECT event_id FROM shipment_events WHERE delay_minutes > 2000 LIMIT 3000",
          "limit_join",
              "SELECT e.event_id, s.weight_kg FROM shipment_events e JOIN shipments s USING (shipment_id) LIMIT 50",
          "aggregates",
              "SELECT facility_id, sum(temperature_c), avg(temperature_c), stddev(temperature_c), any_value(device_id), string_agg(note, ',') FROM shipment_events GROUP BY 1");

  @TempDir Path directory;

  @Test
  void returnsBitIdenticalRowsForEveryClusterShapeAndPlan() throws IOException {
    Path queryDirectory = directory.resolve("queries");
    Workload.NIGHTLY.writeQueries(queryDirectory);
    Workload.WIDE.writeQueries(queryDirectory);
    ORDER_SENSITIVE_QUERIES.forEach(
        (name, sql) -> LocalFiles.writeTextAtomically(queryDirectory.resolve(name + ".sql"), sql));
    Path expectedDirectory = directory.resolve("expected");
    Path actualDirectory = directory.resolve("actual");
    try (var cluster =
        new ProcessCluster(
            directory.resolve("one"),
            TestData.NIGHTLY.getDataDirectory(),
            1,
            "--worker-threads=1")) {
      cluster.runBatch(queryDirectory, expectedDirectory, "--set=shuffle.partitions=1");
    }

    try (var cluster =
        new ProcessCluster(directory.resolve("seven"), TestData.NIGHTLY.getDataDirectory(), 7)) {
      for (int partitionCount : List.of(1, 1000)) {
        for (boolean allowsBroadcast : List.of(true, false)) {
          BatchReport report =
              cluster.runBatch(
                  queryDirectory,
                  actualDirectory,
                  "--set=scan.coalesce=false",
                  "--set=shuffle.partitions=" + partitionCount,
                  "--set=join.broadcast=" + allowsBroadcast);

          assertThat(report.queries())
              .hasSize(18)
              .extracting(BatchReport.Query::name)
              .filteredOn(name ->
                  !countRows(actualDirectory, name).equals(countRows(expectedDirectory, name)))
              .as(
                  "differing results with %d partitions and join.broadcast=%s",
                  partitionCount, allowsBroadcast)
              .isEmpty();
        }
      }
    }
  }

  private static Map<List<Object>, Long> countRows(Path outputDirectory, String name) {
    return ResultFiles.readRows(List.of(outputDirectory.resolve(name + ".parquet"))).stream()
        .collect(Collectors.groupingBy(row -> row, Collectors.counting()));
  }
}
