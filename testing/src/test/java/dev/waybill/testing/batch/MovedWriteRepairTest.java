package dev.waybill.testing.batch;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.waybill.coordinator.query.RunInfo;
import dev.waybill.coordinator.state.LogRepair;
import dev.waybill.storage.store.ObjectInfo;
import dev.waybill.storage.store.ObjectStore;
import dev.waybill.storage.store.ObjectStores;
import dev.waybill.testing.ExpectedFailure;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

/** Repairs a log that has lost the commit of a write whose source table is dropped. */
class MovedWriteRepairTest extends RunFixture {
  @Test
  void keepsMovedRowsIfAnotherLostWriteReadsTheEarlierVersion() {
    String script =
        "load: INSERT INTO copied FROM history; INSERT INTO history FROM inbox; DROP TABLE inbox";
    cluster.runQuery("CREATE TABLE inbox AS SELECT 42 AS v", Map.of());
    cluster.runQuery("CREATE TABLE copied (v INTEGER)", Map.of());
    RunInfo run = runForDay("monday", 1, script);
    List<String> resultFileNames =
        run.statements().subList(0, 2).stream()
            .map(statement -> cluster.getResultFiles(service.getQuery(statement.queryId())))
            .map(files -> files.getFirst().getFileName().toString())
            .toList();
    cluster.close();
    ObjectStore store = ObjectStores.open(directory.resolve("store").toString());
    resultFileNames.stream()
        .map(fileName -> findCommitKey(store, fileName))
        .collect(Collectors.toSet())
        .forEach(store::deleteObject);

    new LogRepair(store).applyRepair();
    startCoordinator();
    addWorker();
    runKeepingWrites("monday", script);

    ExpectedFailure.verifyOutcome(
        cluster.queryRows("FROM history ORDER BY v", Map.of()).toString(), "[[0], [42]]", "[[0]]");
  }

  /** Returns the key of the first log entry that contains {@code resultFileName}. */
  private static String findCommitKey(ObjectStore store, String resultFileName) {
    return store.listObjects("log/entries").stream()
        .map(ObjectInfo::key)
        .sorted()
        .filter(key ->
            new String(store.readObject(key).orElseThrow(), ISO_8859_1).contains(resultFileName))
        .findFirst()
        .orElseThrow();
  }
}
