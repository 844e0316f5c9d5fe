package dev.waybill.testing.batch;

import static dev.waybill.testing.TestRuns.createRequest;
import static dev.waybill.testing.TestRuns.describeOutcomes;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.waybill.common.id.QueryId;
import dev.waybill.coordinator.query.QueryState;
import dev.waybill.coordinator.query.RunInfo;
import dev.waybill.coordinator.query.StatementInfo;
import dev.waybill.coordinator.query.TableInfo;
import dev.waybill.testing.Polling;
import dev.waybill.testing.TestRuns;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Repeated and concurrent submissions of one run id. */
class RepeatedRunTest extends RunFixture {
  private static final String ENDLESS =
      "endless: SELECT count(*) FROM range(100000) a(x), range(100000) b(y) WHERE sin(x + y) > 2";

  @Test
  void appendsOnceWhateverChangesBetweenSubmissions() {
    assertThat(describeOutcomes(runForDay("night", 1, APPEND))).containsExactly("append executed");

    writeValue("feed/day=2/a", 2);
    RunInfo withUnusedChanges =
        executeRun(createRequest("night", Map.of("day", "1", "unused", "x"), APPEND));
    writeValue("feed/day=1/late", 3);
    assertThat(runForDay("night", 1, APPEND).statements().getFirst().error().message())
        .contains("changed: feed", "--keep-writes", "--rerun append");
    RunInfo withChangedInput = runKeepingWrites("night", APPEND);

    assertThat(describeOutcomes(withChangedInput)).containsExactly("append reused");
    assertThat(withUnusedChanges.statements().getFirst().changedInputs()).isEmpty();
    assertThat(withChangedInput.statements().getFirst().changedInputs()).containsExactly("feed");
    for (RunInfo changed :
        List.of(runForDay("night", 2, APPEND), runForDay("night", 1, APPEND + " AND v > 0"))) {
      assertThat(describeOutcomes(changed)).containsExactly("append WRITE_ALREADY_COMMITTED");
    }
    assertThat(countHistoryRows()).isEqualTo(2L);
  }

  @Test
  void appendsOnceAfterItsQueryWasDeleted() {
    QueryId queryId = runForDay("monday", 1, APPEND).statements().getFirst().queryId();
    Path dataDirectory = directory.resolve("store/results/" + queryId + "/data");
    assertThat(dataDirectory).exists();
    runForDay("tuesday", 1, APPEND);
    Polling.waitUntil("the replaced version is deleted", () -> Files.notExists(dataDirectory));
    service.deleteQuery(queryId);

    assertThat(describeOutcomes(runForDay("monday", 1, APPEND))).containsExactly("append reused");
    assertThat(countHistoryRows()).isEqualTo(3L);
  }

  @Test
  void retainsAModificationThatCanNoLongerBePlanned() {
    String rename = "rename: CREATE OR REPLACE TABLE history AS SELECT v AS renamed FROM history";
    runForDay("night", 1, rename);

    assertThat(describeOutcomes(runForDay("night", 1, rename))).containsExactly("rename reused");
  }

  @Test
  void appendsOnceInConcurrentSubmissions() {
    String[] pipeline = {
      "stage: CREATE TABLE staging AS SELECT v FROM feed",
      "append: CREATE OR REPLACE TABLE history AS SELECT * FROM history UNION ALL SELECT * FROM staging",
      "report: SELECT count(*) FROM history, staging",
      "drop: DROP TABLE staging"
    };

    List<RunInfo> runs =
        IntStream.range(0, 4).mapToObj(_ -> submitRun(createRequest("night", pipeline))).toList();

    assertThat(runs)
        .map(run -> TestRuns.awaitRun(service, run))
        .allSatisfy(run -> {
          assertThat(run.state()).isEqualTo(QueryState.SUCCEEDED);
          assertThat(readValue(run, "report")).isEqualTo(2L);
        });
    assertThat(service.listTables()).map(TableInfo::name).containsExactly("feed", "history");
  }

  @Test
  void recomputesOnlyQueriesWhoseSelectedFilesChanged() {
    String[] queries = {
      "one_day: SELECT sum(v)::BIGINT FROM feed WHERE day = :day",
      "total: SELECT sum(v)::BIGINT FROM feed"
    };
    runForDay("night", 1, queries);
    writeValue("feed/day=2/a", 10);

    RunInfo repeated = runForDay("night", 1, queries);

    assertThat(describeOutcomes(repeated)).containsExactly("one_day reused", "total executed");
    assertThat(readValue(repeated, "total")).isEqualTo(11L);
  }

  @Test
  void neverReadsALaterVersionThanItsDependencyCommitted() {
    String report = "report: SELECT count(*) FROM history";
    runForDay("monday", 1, APPEND, report);
    runForDay("tuesday", 1, APPEND, report);

    RunInfo repeated = runForDay("monday", 1, APPEND, report, "added: SELECT max(v) FROM history");

    assertThat(describeOutcomes(repeated))
        .containsExactly("append reused", "report reused", "added TABLE_NOT_FOUND");
    assertThat(readValue(repeated, "report")).isEqualTo(2L);
  }

  @Test
  void keepsAnotherRunsAppendWhenTheInputOfACreationChanges() {
    String creation = "create: CREATE OR REPLACE TABLE history AS SELECT v FROM feed";
    runForDay("monday", 1, creation);
    runForDay("tuesday", 1, APPEND);
    writeValue("feed/day=1/a", 5);

    for (RunInfo refused :
        List.of(
            runForDay("monday", 1, creation),
            rerunStatements("monday", List.of("create"), creation))) {
      assertThat(describeOutcomes(refused)).containsExactly("create WRITE_ALREADY_COMMITTED");
    }
    assertThat(runKeepingWrites("monday", creation).statements().getFirst().changedInputs())
        .containsExactly("feed");
    assertThat(countHistoryRows()).isEqualTo(2L);
  }

  @Test
  void neverRepeatsAReaderOnAVersionAfterItsWriter() {
    String append = APPEND.replace("append: ", "append: -- depends_on: before\n");
    String before = "before: SELECT count(*) FROM history";
    runForDay("monday", 1, append, before);
    runForDay("tuesday", 1, append, before);

    assertThat(readValue(runForDay("monday", 1, append, before), "before")).isEqualTo(1L);
    assertThat(describeOutcomes(runForDay("monday", 1, append, before + " WHERE v >= 0")))
        .containsExactly("before TABLE_NOT_FOUND", "append DEPENDENCY_FAILED");
    cluster.runQuery("CREATE OR REPLACE TABLE history AS FROM range(5) t(v)", Map.of());
    assertThat(readValue(runForDay("monday", 1, append, before), "before")).isEqualTo(1L);
  }

  @Test
  void runsAReaderBeforeTheModificationThatReadsItsOutput() {
    String[] pipeline = {
      "append: CREATE OR REPLACE TABLE history AS FROM history UNION ALL FROM new_rows",
      "select: CREATE TABLE new_rows AS SELECT v FROM feed EXCEPT FROM history",
      "added: SELECT count(*) FROM new_rows",
      "total: SELECT count(*) FROM history",
      "drop: DROP TABLE new_rows"
    };
    RunInfo first = runForDay("night", 1, pipeline);
    writeValue("feed/day=1/late", 2);

    assertThat(describeOutcomes(runForDay("night", 1, pipeline)))
        .startsWith("select WRITE_ALREADY_COMMITTED");
    RunInfo repeated = runKeepingWrites("night", pipeline);

    assertThat(repeated.statements()).allMatch(StatementInfo::isReused);
    assertThat(repeated.statements().getFirst().changedInputs()).containsExactly("feed");
    for (RunInfo run : List.of(first, repeated)) {
      assertThat(readValue(run, "added")).isEqualTo(1L);
      assertThat(readValue(run, "total")).isEqualTo(2L);
    }
  }

  @Test
  void retainsTheReadersOfATableThatTheRunDropped() {
    String[] pipeline = {
      "report: SELECT count(*) FROM history, feed",
      "copy: CREATE TABLE archive AS FROM history",
      "drop: DROP TABLE history"
    };
    runForDay("night", 1, pipeline);

    RunInfo repeated = runForDay("night", 1, pipeline);

    assertThat(describeOutcomes(repeated))
        .containsExactly("report reused", "copy reused", "drop reused");
    assertThat(repeated.statements().getFirst().changedInputs()).isEmpty();
    runForDay("night", 1, "create: CREATE TABLE history AS FROM range(5) t(v)");
    assertThat(readValue(runForDay("night", 1, pipeline), "report")).isEqualTo(5L);
  }

  @Test
  void continuesAfterAnEarlierSubmissionIsCanceled() {

    RunInfo earlier = submitRun(createRequest("night", ENDLESS));
    Polling.waitUntil("the query starts", () -> findQueryId(earlier) != null);
    QueryId sharedQueryId = findQueryId(earlier);
    RunInfo later = submitRun(createRequest("night", ENDLESS));
    Polling.waitUntil("the query is shared", () -> sharedQueryId.equals(findQueryId(later)));

    service.cancelRun(earlier.submissionId());

    assertThat(service.awaitRun(later.submissionId(), OptionalInt.empty(), Duration.ZERO).state())
        .isEqualTo(QueryState.RUNNING);
    Polling.waitUntil(
        "the later submission starts its own query",
        () ->
            service.listQueries().stream().anyMatch(query -> query.state() == QueryState.RUNNING));
    assertThat(describeOutcomes(service.cancelRun(later.submissionId())))
        .containsExactly("endless CANCELED");
  }

  @Test
  void continuesAfterALaterSubmissionIsCanceled() {
    RunInfo earlier = submitRun(createRequest("night", ENDLESS));
    Polling.waitUntil("the query starts", () -> findQueryId(earlier) != null);
    QueryId sharedQueryId = findQueryId(earlier);
    RunInfo later = submitRun(createRequest("night", ENDLESS));
    Polling.waitUntil("the query is shared", () -> sharedQueryId.equals(findQueryId(later)));

    assertThat(describeOutcomes(service.cancelRun(later.submissionId())))
        .containsExactly("endless CANCELED");

    assertThat(service.getQuery(sharedQueryId).state()).isEqualTo(QueryState.RUNNING);
    assertThat(service.cancelRun(earlier.submissionId()).state()).isEqualTo(QueryState.CANCELED);
  }

  @Test
  void rerunsAModificationOncePerInputSnapshotAndKeepsLaterWrites() {
    String[] pipeline = {
      "append: INSERT INTO history SELECT v FROM feed WHERE day = :day",
      "report: SELECT count(*) FROM history"
    };
    rerunStatements("monday", List.of("append"), pipeline);
    writeValue("feed/day=2/a", 2);
    runForDay("tuesday", 2, pipeline);

    assertThat(describeOutcomes(rerunStatements("monday", List.of("append"), pipeline)))
        .containsExactly("append reused", "report reused");
    writeValue("feed/day=1/late", 3);
    assertThat(describeOutcomes(rerunStatements("monday", List.of("Append.sql"), pipeline)))
        .containsExactly("append executed", "report executed");
    assertThat(describeOutcomes(rerunStatements("monday", List.of("append"), pipeline)))
        .containsExactly("append reused", "report reused");
    assertThat(readValue(runForDay("monday", 1, pipeline), "report")).isEqualTo(5L);
  }

  @Test
  void rerunsDependentsExceptModifications() {
    String[] pipeline = {
      "stage: CREATE TABLE staging AS SELECT v FROM feed",
      "copy: CREATE TABLE copied AS FROM staging",
      "report: SELECT count(*) FROM copied",
      "append: CREATE OR REPLACE TABLE history AS FROM history UNION ALL FROM staging",
      "other: SELECT 1"
    };
    runForDay("night", 1, pipeline);

    assertThat(describeOutcomes(rerunStatements("night", List.of("stage"), pipeline)))
        .containsExactly(
            "stage executed", "copy executed", "report executed", "append reused", "other reused");
    writeValue("feed/day=1/late", 2);
    assertThat(describeOutcomes(rerunStatements("night", List.of("stage"), pipeline)))
        .contains("append WRITE_ALREADY_COMMITTED");
    assertThat(describeOutcomes(rerunStatements("night", List.of("append", "stage"), pipeline)))
        .contains("append executed");
    assertThat(countHistoryRows()).isEqualTo(4L);
    assertThatThrownBy(() -> rerunStatements("night", List.of("typo"), pipeline))
        .hasMessageContaining("--rerun names 'typo'");
    assertThatThrownBy(() -> runKeepingWrites(null, pipeline)).hasMessageContaining("--run-id");
  }

  @Test
  void ignoresChangesOutsideTheFilesThatAModificationSelects() {
    for (String source : List.of("v FROM feed WHERE day = 0", "count(*) FROM feed WHERE day = 1")) {
      String append =
          "append: CREATE OR REPLACE TABLE history AS FROM history UNION ALL SELECT " + source;
      String runId = "night" + source.length();
      runForDay(runId, 1, append);
      writeValue("feed/day=2/" + runId, 2);

      assertThat(describeOutcomes(runForDay(runId, 1, append)))
          .as(source)
          .containsExactly("append reused");
    }
  }
}
