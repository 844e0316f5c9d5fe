package dev.waybill.testing.batch;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waybill.common.id.QueryId;
import dev.waybill.coordinator.access.AuditEvent;
import dev.waybill.coordinator.log.FencedLog;
import dev.waybill.coordinator.query.RunInfo;
import dev.waybill.coordinator.state.AuditLog;
import dev.waybill.coordinator.state.DurableState;
import dev.waybill.coordinator.state.LogRepair;
import dev.waybill.storage.store.BackgroundThreads;
import dev.waybill.storage.store.ObjectStore;
import dev.waybill.storage.store.ObjectStores;
import dev.waybill.testing.CommandProcess;
import dev.waybill.testing.Polling;
import dev.waybill.testing.batch.RecordedLog.Extent;
import java.nio.file.Files;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Stores that lose or corrupt acknowledged log entries, snapshots and archive objects. */
class LogRepairTest extends RepairFixture {

  @Test
  void recoversFromTheCorruptionOfAnyRecord() {
    runForDay("monday", 1, APPEND, "report: SELECT count(*) FROM history");
    runForDay("tuesday", 1, APPEND);
    stopAndRecordLog();

    for (int index = 0; index < log.getRecords().size(); index++) {
      for (int count = 1; count <= 4; count++) {
        ObjectStore store =
            ObjectStores.open(directory.resolve("copy-" + index + "-" + count).toString());
        String lostKey =
            log.writeLog(store, RecordedLog.selectRange(index, index + count)).getFirst();
        store.putObject(lostKey, new byte[0]);
        var repair = new LogRepair(store);
        assertThat(repair.getFindings().getFirst()).contains(lostKey + " has a wrong checksum");
        repair.applyRepair();

        assertThat(DurableState.replayLog(FencedLog.recoverLog(store)).getUnfinishedQueries())
            .isEmpty();
        assertThat(new LogRepair(store).isRequired()).isFalse();
      }
    }
  }

  @Test
  void namesLostCommitsAndNeverRepeatsAWriteThatSurvived() {
    String copy = "copy: CREATE TABLE copied AS FROM feed";
    RunInfo monday = runForDay("monday", 1, APPEND, copy);
    runForDay("tuesday", 1, APPEND);
    stopAndRecordLog();

    forEachDamagedStore(
        selectCommits(monday.statements()),
        () -> {
          CommandProcess.Result preview =
              CommandProcess.run("repair", "--store", getStoreDirectory());
          CommandProcess.run("repair", "--store", getStoreDirectory(), "--apply").assertSuccess();
          startCoordinator();
          addWorker();

          assertThat(preview.exitStatus()).isEqualTo(1);
          assertThat(preview.output())
              .contains(
                  "is missing",
                  "(monday/append) lost its commit record, but table history contains its write",
                  "(monday/copy) has no readable outcome");
          assertThat(repeatKeepingWrites(APPEND, copy))
              .containsExactly("append reused", "copy executed");
          assertThat(countHistoryRows()).isEqualTo(3L);
        });
  }

  @Test
  void repairsALogBesideTruncatedArchiveObjects() {
    RunInfo monday = runForDay("monday", 1, APPEND);
    runForDay("tuesday", 1, APPEND);
    stopAndRecordLog();
    List.of(
            "runs/" + monday.submissionId(),
            "queries/" + monday.statements().getFirst().queryId(),
            "audit/0")
        .forEach(key -> openStore().putObject(key, new byte[0]));

    verifyRepairs(
        selectCommits(monday.statements()),
        findings -> {
          assertThat(findings)
              .anyMatch(
                  finding -> finding.contains(monday.submissionId() + " has a wrong checksum"));
          assertThat(repeatKeepingWrites(APPEND)).containsExactly("append reused");
          assertThat(countHistoryRows()).isEqualTo(3L);
        });
  }

  @Test
  void keepsEveryReadableAuditEventAfterAnArchivedPage() {
    QueryId lostId = executeSql("SELECT 1");
    List<String> userNames =
        IntStream.range(0, AuditLog.PAGE_SIZE).mapToObj(index -> "user" + index).toList();
    // Concurrent changes share log entries, so that no snapshot replaces the lost ones.
    BackgroundThreads.mapConcurrently(
        userNames,
        32,
        name -> {
          service.getAccess().getUsers().putUser(name, List.of());
          return name;
        });
    Polling.waitUntil("a page is archived", () -> Files.exists(directory.resolve("store/audit/0")));
    executeSql("SELECT 2");
    stopAndRecordLog();

    verifyRepairs(
        selectQueries(List.of(lostId), List.of(Extent.SUBMISSION, Extent.RUN)),
        _ ->
            assertThat(
                    Stream.of((long) AuditLog.PAGE_SIZE, Long.MAX_VALUE)
                        .flatMap(
                            sequence -> service.getAccess().listAuditEvents(sequence).stream()))
                .map(AuditEvent::target)
                .containsAll(userNames));
  }

  @Test
  void recoversTheTablesOfACorruptSnapshot() {
    executeSql("INSERT INTO history VALUES (1)");
    stopAndRecordLog();
    ObjectStore store = openStore();
    List<String> entryKeys = RecordedLog.listEntryKeys(store);
    store.putObject(entryKeys.getLast().replace("entries", "snapshots"), new byte[0]);
    entryKeys.forEach(store::deleteObject);

    repairAndRestart();

    assertThat(readTables("table_recovered_")).containsExactly("[[0], [1]]");
  }
}
