package dev.waybill.testing.batch;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waybill.common.error.WaybillException;
import dev.waybill.coordinator.query.QueryState;
import dev.waybill.coordinator.query.RunRequest;
import dev.waybill.coordinator.state.LogRepair;
import dev.waybill.storage.store.ObjectStores;
import dev.waybill.testing.TestRuns;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/**
 * Loses one entry, or three adjacent ones, of the log of two nights, and follows the advice of the
 * repair. {@code -Drepair.cases=1000} tests every position instead of a sample.
 */
class PipelineRepairTest extends RunFixture {
  private static final int CASE_COUNT = Integer.getInteger("repair.cases", 8);
  private static final String[] NIGHT = {
    "a: CREATE TABLE IF NOT EXISTS orders (day INTEGER, v INTEGER)",
    "b: INSERT INTO orders VALUES (:day, 1); INSERT INTO orders VALUES (:day, 2); UPDATE orders SET v = v * 10 WHERE day = :day",
    "c: CREATE OR REPLACE TABLE history AS FROM history UNION ALL SELECT CAST(:day AS INTEGER)",
    "d: CREATE TABLE fresh (v BIGINT); INSERT INTO fresh SELECT sum(v) FROM orders; DROP TABLE IF EXISTS revenue; ALTER TABLE fresh RENAME TO revenue",
    "e: CREATE TABLE staging AS SELECT CAST(:day AS INTEGER) AS v; INSERT INTO days FROM staging; DROP TABLE staging"
  };

  @Test
  @Timeout(1800)
  void neitherDropsNorRepeatsAReadableCommit() throws IOException {
    cluster.runQuery("CREATE TABLE days (v INTEGER)", Map.of());
    int firstIndex = listEntries().size();
    for (int day = 1; day <= 2; day++) {
      assertThat(runForDay("night-" + day, day, NIGHT).state()).isEqualTo(QueryState.SUCCEEDED);
    }
    int endIndex = listEntries().size();
    String expectedRows = readTables();
    cluster.close();
    Path original = directory;
    List<List<Integer>> cases = new ArrayList<>();
    for (int index = firstIndex; index < endIndex; index++) {
      cases.addAll(List.of(List.of(index), List.of(index, index + 1, index + 2)));
    }
    Collections.shuffle(cases, new Random(1));

    for (List<Integer> lostIndexes : cases.subList(0, Math.min(CASE_COUNT, cases.size()))) {
      directory = Files.createTempDirectory(original, "case");
      copyDirectory(original.resolve("store"), directory.resolve("store"));
      List<Path> entries = listEntries();
      for (int index : lostIndexes) {
        Files.delete(entries.get(index));
      }
      var repair = new LogRepair(ObjectStores.open(directory.resolve("store").toString()));
      repair.applyRepair();
      startCoordinator();
      addWorker();
      List<String> outcomes = new ArrayList<>();
      for (int day = 1; day <= 2; day++) {
        String runId = "night-" + day;
        boolean keepsWrites =
            repair.getFindings().stream().anyMatch(finding -> finding.contains("--keep-writes"));
        outcomes.addAll(
            TestRuns.describeOutcomes(
                executeRun(
                    TestRuns.createRequest(runId, Map.of("day", Integer.toString(day)), NIGHT)
                        .withRepetition(new RunRequest.Repetition(keepsWrites, List.of())))));
      }

      assertThat(readTables()).as("%s%n%s", repair.getFindings(), outcomes).isEqualTo(expectedRows);
      cluster.close();
    }
  }

  private String readTables() {
    return Stream.of("orders", "history", "revenue", "days")
        .map(name -> {
          try {
            return name + cluster.queryRows("FROM " + name + " ORDER BY ALL", Map.of());
          } catch (WaybillException e) {
            return name + e.getMessage();
          }
        })
        .collect(Collectors.joining(" "));
  }

  private List<Path> listEntries() throws IOException {
    try (Stream<Path> entries = Files.list(directory.resolve("store/log/entries"))) {
      return entries
          .filter(entry -> !entry.getFileName().toString().startsWith("."))
          .sorted()
          .toList();
    }
  }

  private static void copyDirectory(Path source, Path target) throws IOException {
    try (Stream<Path> paths = Files.walk(source)) {
      for (Path path : paths.toList()) {
        Files.copy(path, target.resolve(source.relativize(path)));
      }
    }
  }
}
