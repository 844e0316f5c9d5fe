package dev.waybill.testing.batch;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waybill.cli.support.LocalFiles;
import dev.waybill.common.error.WaybillException;
import dev.waybill.coordinator.query.QueryState;
import dev.waybill.coordinator.query.RunInfo;
import dev.waybill.coordinator.query.RunRequest;
import dev.waybill.coordinator.query.StatementInfo;
import dev.waybill.testing.TestFiles;
import dev.waybill.testing.TestRuns;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Loses up to 12 adjacent records of the log of two nights, and follows the advice of the repair.
 * The records and their order are equal in every execution. {@code -Drepair.cases=2000} tests every
 * range instead of a fixed sample.
 */
class PipelineRepairTest extends RepairFixture {
  private static final int CASE_COUNT = Integer.getInteger("repair.cases", 8);
  private static final int MAX_LOST_COUNT = 12;
  private static final String[] NIGHT = {
    "a: CREATE TABLE IF NOT EXISTS orders (day INTEGER, v INTEGER)",
    "b: INSERT INTO orders VALUES (:day, 1); INSERT INTO orders VALUES (:day, 2); UPDATE orders SET v = v * 10 WHERE day = :day",
    "c: CREATE OR REPLACE TABLE history AS FROM history UNION ALL SELECT CAST(:day AS INTEGER)",
    "d: CREATE TABLE fresh (v BIGINT); INSERT INTO fresh SELECT sum(v) FROM orders; DROP TABLE IF EXISTS revenue; ALTER TABLE fresh RENAME TO revenue",
    "e: CREATE TABLE staging AS SELECT CAST(:day AS INTEGER) AS v; INSERT INTO days FROM staging; DROP TABLE staging"
  };

  /**
   * Unless {@code isCleanedUp}, the leader has yet to archive the second night, and to delete the
   * tables that it replaced.
   */
  @ParameterizedTest
  @CsvSource({"false, true", "true, true", "true, false"})
  @Timeout(1800)
  void neitherDropsNorRepeatsAReadableCommit(boolean releasesEarly, boolean isCleanedUp) {
    executeSql("CREATE TABLE days (v INTEGER)");
    RunInfo firstNight = runForDay("night-1", 1, NIGHT);
    cluster.awaitIdle();
    Path firstResults = directory.resolve("first-results");
    TestFiles.copyDirectory(getStoreDirectory().resolve("results"), firstResults);
    List<RunInfo> nights = List.of(firstNight, runForDay("night-2", 2, NIGHT));
    assertThat(nights).allMatch(night -> night.state() == QueryState.SUCCEEDED);
    String expectedRows = readTables();
    stopAndRecordLog(releasesEarly);
    if (!isCleanedUp) {
      for (StatementInfo creation : firstNight.statements()) {
        if (Set.of("c", "d#1").contains(creation.name())) {
          Path table = getStoreDirectory().resolve("results/" + creation.queryId());
          LocalFiles.deleteRecursively(table);
          TestFiles.copyDirectory(firstResults.resolve(creation.queryId().value()), table);
          log.removeRelease(creation.queryId());
        }
      }
      log.removeArchivedRun(openStore(), nights.getLast().submissionId());
    }
    int endIndex =
        log.findIndex(record -> record.getQuerySubmitted().getSql().startsWith("FROM orders")) - 1;
    List<BitSet> losses = listLosses(log.findRunIndex(nights.getFirst().submissionId()), endIndex);
    Collections.shuffle(losses, new Random(1));

    verifyRepairs(
        losses.subList(0, Math.min(CASE_COUNT, losses.size())),
        findings -> {
          boolean keepsWrites =
              findings.stream().anyMatch(finding -> finding.contains("--keep-writes"));
          List<String> outcomes = new ArrayList<>();
          for (int day = 1; day <= 2; day++) {
            outcomes.addAll(
                TestRuns.describeOutcomes(
                    executeRun(
                        TestRuns.createRequest(
                                "night-" + day, Map.of("day", Integer.toString(day)), NIGHT)
                            .withRepetition(new RunRequest.Repetition(keepsWrites, List.of())))));
          }

          assertThat(readTables()).as("%s%n%s", findings, outcomes).isEqualTo(expectedRows);
        });
  }

  /** A repair ignores seals and input snapshots, so no range starts or ends at one. */
  private List<BitSet> listLosses(int startIndex, int endIndex) {
    List<Integer> boundaries =
        IntStream.range(startIndex, endIndex)
            .filter(index -> !log.getRecords().get(index).hasStageSealed())
            .filter(index -> !log.getRecords().get(index).hasInputSnapshot())
            .boxed()
            .toList();
    List<BitSet> losses = new ArrayList<>();
    for (int first = 0; first < boundaries.size(); first++) {
      for (int lastIndex :
          boundaries.subList(first, Math.min(first + MAX_LOST_COUNT, boundaries.size()))) {
        losses.add(RecordedLog.selectRange(boundaries.get(first), lastIndex + 1));
      }
    }
    return losses;
  }

  private String readTables() {
    return Stream.of("orders", "history", "revenue", "days")
        .map(name -> {
          try {
            return name + readRows("FROM " + name + " ORDER BY ALL");
          } catch (WaybillException e) {
            return name + e.getMessage();
          }
        })
        .collect(Collectors.joining(" "));
  }
}
