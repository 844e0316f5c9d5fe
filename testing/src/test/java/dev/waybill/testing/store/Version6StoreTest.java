package dev.waybill.testing.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waybill.common.id.SubmissionId;
import dev.waybill.coordinator.QueryService;
import dev.waybill.coordinator.log.FencedLog;
import dev.waybill.coordinator.query.QueryState;
import dev.waybill.coordinator.query.RunInfo;
import dev.waybill.coordinator.query.RunProfile;
import dev.waybill.coordinator.query.RunRequest;
import dev.waybill.coordinator.record.LogRecord;
import dev.waybill.coordinator.record.StateSnapshot;
import dev.waybill.storage.store.ObjectStores;
import dev.waybill.testing.EmbeddedCluster;
import dev.waybill.testing.TestFiles;
import dev.waybill.testing.TestRuns;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Set;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Opens a store of log format 6 and archive format 4 that another build wrote. It has a log
 * snapshot, cached buckets, a table at a location, the run night-1 with its rerun, and the run
 * night-2 with a committed write, a running query and a queued write.
 */
class Version6StoreTest {
  private static final Path FIXTURE = Path.of("src/test/resources/stores/version-6");
  private static final SubmissionId RERUN_ID = new SubmissionId("d59c95e038ec33b80655bf3f");
  private static final SubmissionId UNFINISHED_RUN_ID =
      new SubmissionId("35b37fbdb3cbd57e0b545cb0");

  private static EmbeddedCluster cluster;
  private static QueryService service;

  @BeforeAll
  static void startCluster(@TempDir Path directory, @TempDir Path dataDirectory) {
    TestFiles.copyDirectory(FIXTURE, directory.resolve("store"));
    cluster = new EmbeddedCluster(directory, dataDirectory, 1, 1, 512L << 20);
    service = cluster.getService();
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  void decodesTheFieldsOfVersion6(@TempDir Path directory) throws IOException {
    TestFiles.copyDirectory(FIXTURE, directory.resolve("store"));
    FencedLog.Recovery log =
        FencedLog.recoverLog(ObjectStores.open(directory.resolve("store").toString()));
    Set<String> fieldNames = new HashSet<>();
    Version4StoreTest.collectFieldNames(
        StateSnapshot.parseFrom(log.snapshot().orElseThrow()), fieldNames);
    for (byte[] record : log.records()) {
      Version4StoreTest.collectFieldNames(LogRecord.parseFrom(record), fieldNames);
    }

    assertThat(fieldNames)
        .contains(
            "AuditRecord.query_name",
            "CachedBuckets.holders",
            "LogRecord.run_measured",
            "StageSummary.phase",
            "StageSummary.slot_micros",
            "StageSummary.tail",
            "StateSnapshot.deleted_table_query_ids",
            "Submission.rerun_key");
  }

  @Test
  void repeatsTheRerunOnlyAfterAChange() {
    assertThat(rerunLoad()).containsExactly("load#1 reused", "load reused");
    cluster.runQuery("INSERT INTO feed VALUES (3)", Map.of());

    assertThat(rerunLoad()).containsExactly("load#1 executed", "load executed");
    assertThat(cluster.queryRows("FROM parcels ORDER BY v", Map.of()))
        .hasToString("[[0], [1], [2], [3]]");
  }

  @Test
  void restoresTheProfileOfAnArchivedRun() {
    RunProfile profile = service.getRunProfile(RERUN_ID);

    assertThat(profile.state()).isEqualTo(QueryState.SUCCEEDED);
    assertThat(profile.slotCount()).isOne();
    assertThat(profile.workers()).hasSize(1);
    assertThat(profile.longestTasks()).isNotEmpty();
    assertThat(profile.queries())
        .map(RunProfile.Query::name)
        .containsExactlyInAnyOrder("load#1", "load");
  }

  @Test
  void finishesEachWriteOfTheUnfinishedRunOnce() {
    RunInfo run = service.awaitRun(UNFINISHED_RUN_ID, OptionalInt.empty(), Duration.ofMinutes(2));

    assertThat(TestRuns.describeOutcomes(run))
        .containsExactly("a executed", "b executed", "c executed");
    assertThat(cluster.queryRows("FROM history ORDER BY v", Map.of()))
        .hasToString("[[0], [1], [2]]");
  }

  @Test
  void restoresTheDefinitionOfATableAtALocation() {
    assertThat(cluster.queryRows("SHOW CREATE TABLE scans", Map.of("sql.dialect", "spark")))
        .asString()
        .contains("depot", "day", "waybill-version-6/lake/scans");
  }

  private static List<String> rerunLoad() {
    RunRequest request =
        TestRuns.createRequest(
                "night-1", "load: DELETE FROM parcels WHERE v > 0; INSERT INTO parcels FROM feed")
            .withRepetition(new RunRequest.Repetition(false, List.of("load")));
    return TestRuns.describeOutcomes(TestRuns.executeRun(service, request));
  }
}
