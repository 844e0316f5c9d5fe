package dev.waybill.testing.batch;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waybill.common.id.IdDigests;
import dev.waybill.common.id.Principal;
import dev.waybill.common.id.QueryId;
import dev.waybill.common.setting.QuerySettings;
import dev.waybill.common.type.Field;
import dev.waybill.common.type.Type;
import dev.waybill.coordinator.query.QueryRequest;
import dev.waybill.coordinator.query.RunInfo;
import dev.waybill.coordinator.query.RunRequest;
import dev.waybill.coordinator.record.QuerySummary;
import dev.waybill.coordinator.record.Submission;
import dev.waybill.coordinator.state.QueryArchive;
import dev.waybill.coordinator.state.QueryRecords;
import dev.waybill.testing.Polling;
import dev.waybill.testing.ResultFiles;
import dev.waybill.testing.TestRuns;
import java.nio.file.Files;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Request ids, run ids and table names that several objects have had. */
class RequestIdentityTest extends RunFixture {
  @Test
  void keepsTheResultOfAQueryWithTheRequestIdOfARun() {
    RunRequest request = TestRuns.createRequest(null, "a: SELECT 2");
    QueryId queryId = executeQuery(request.requestId(), "SELECT 1", "");

    assertThat(readValue(executeRun(request), "a")).hasToString("2");
    assertThat(ResultFiles.readRows(cluster.getResultFiles(service.getQuery(queryId))))
        .hasToString("[[1]]");
  }

  @Test
  void executesARequestOnceIfItsRunKeyIsAddedOrRemoved() {
    String insert = "INSERT INTO history VALUES (1)";
    QueryId unkeyedId = executeQuery("first", insert, "");
    QueryId keyedId = executeQuery("second", insert, "monday/a");

    assertThat(executeQuery("first", insert, "tuesday/a")).isEqualTo(unkeyedId);
    Polling.waitUntil("the run is archived", () -> Files.exists(directory.resolve("store/runs")));
    assertThat(executeQuery("second", insert, "")).isEqualTo(keyedId);
    assertThat(countHistoryRows()).isEqualTo(3L);
  }

  @Test
  void prefersTheAdministratorsOwnSubmissionsOfARunId() {
    RunInfo own = runForDay("monday", 1, "a: SELECT 1");
    service.getAccess().getUsers().putUser("analyst", List.of());
    TestRuns.executeRun(
        service.forPrincipal(new Principal("analyst")),
        TestRuns.createRequest("monday", "a: SELECT 2"));

    assertThat(service.forPrincipal(Principal.ADMINISTRATOR).listSubmissions(own.runId()))
        .map(RunInfo::submissionId)
        .containsExactly(own.submissionId());
  }

  @Test
  void pinsTheSnapshotOfAWaitingReaderAcrossARename() {
    RunInfo run =
        submitRun(
            TestRuns.createRequest(
                null,
                "endless: SELECT count(*) FROM range(100000) a(x), range(100000) b(y) WHERE sin(x + y) > 2",
                "reader: FROM history"));
    Polling.waitUntil("the first query starts", () -> findQueryId(run) != null);
    cluster.runQuery("ALTER TABLE history RENAME TO renamed", Map.of());
    cluster.runQuery("INSERT OVERWRITE renamed VALUES (1)", Map.of());
    cluster.runQuery("VACUUM renamed RETAIN 0 HOURS", Map.of());
    service.cancelQuery(findQueryId(run));

    assertThat(readValue(TestRuns.awaitRun(service, run), "reader")).hasToString("0");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void reusesAnArchivedDropOfFormatVersion1(boolean wasSkipped) {
    String sql = "DROP TABLE IF EXISTS history";
    QuerySummary.Builder drop =
        QuerySummary.newBuilder()
            .setSubmission(
                Submission.newBuilder()
                    .setQueryId(IdDigests.deriveId(List.of(sql)))
                    .setRunKey("setup/drop")
                    .setSql(sql))
            .setResult(
                QueryRecords.encodeResult(List.of(new Field("status", Type.VARCHAR)), List.of()));
    if (!wasSkipped) {
      drop.getCatalogChangeBuilder().setName("history").setIsDrop(true);
    }
    new QueryArchive(service.getStore()).writeSummary(drop.build());

    assertThat(TestRuns.describeOutcomes(runKeepingWrites("setup", "drop: " + sql)))
        .containsExactly("drop reused");
    assertThat(countHistoryRows()).isEqualTo(1L);
  }

  private QueryId executeQuery(String requestId, String sql, String runKey) {
    var request =
        new QueryRequest(requestId, "", sql, Map.of(), QuerySettings.DEFAULTS, Map.of(), runKey);
    return service
        .awaitQuery(service.submitQuery(request).queryId(), Duration.ofMinutes(1))
        .queryId();
  }
}
