package dev.waybill.testing.store;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Message;
import dev.waybill.common.id.Principal;
import dev.waybill.common.id.SubmissionId;
import dev.waybill.coordinator.AccessService;
import dev.waybill.coordinator.UserService;
import dev.waybill.coordinator.log.FencedLog;
import dev.waybill.coordinator.query.QueryState;
import dev.waybill.coordinator.query.RunInfo;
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
import java.util.Objects;
import java.util.OptionalInt;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Opens a store that 6fc8127f wrote. It has a log snapshot, removed users, repeated runs, restored
 * writes to a REST catalog, and the run night-2 with five planned writes and a queued one.
 */
class Version4StoreTest {
  private static final String ANALYST_TOKEN =
      "waybill_ab9f1b16359efa1a91126c257f8a3ccbf0e1094178ea62e55a8c8bd87113f22f";

  @TempDir Path directory;
  @TempDir Path dataDirectory;

  @BeforeEach
  void copyFixture() throws IOException {
    TestFiles.copyDirectory(
        Path.of("src/test/resources/stores/version-4-unfinished"), directory.resolve("store"));
  }

  @Test
  void decodesTheFieldsThatTheFirstFixtureLacks() throws IOException {
    FencedLog.Recovery log =
        FencedLog.recoverLog(ObjectStores.open(directory.resolve("store").toString()));
    Set<String> fieldNames = new HashSet<>();
    collectFieldNames(StateSnapshot.parseFrom(log.snapshot().orElseThrow()), fieldNames);
    for (byte[] record : log.records()) {
      collectFieldNames(LogRecord.parseFrom(record), fieldNames);
    }

    assertThat(fieldNames)
        .contains(
            "CommitAttempt.tombstone_namespace",
            "LogRecord.access_request_id",
            "QuerySummary.inherited_run_millis",
            "RepeatedWrite.clock_key",
            "RepeatedWrite.preceding_run_keys",
            "RepeatedWrite.write_series_id",
            "StateSnapshot.access_request_ids",
            "StateSnapshot.next_user_generations",
            "StatementOutcome.inherited_run_millis",
            "TableState.run_owner_id",
            "TableState.unverified_runs",
            "TableState.write_series_id",
            "Token.request_id",
            "UserRecord.generation",
            "WritePlan.reads_clock");
  }

  @Test
  void finishesEachWriteOnce() {
    try (var cluster = new EmbeddedCluster(directory, dataDirectory, 1, 1, 512L << 20)) {
      RunInfo run =
          cluster
              .getService()
              .awaitRun(
                  new SubmissionId("c0d9067a212e92f733442b1c"),
                  OptionalInt.empty(),
                  Duration.ofMinutes(2));
      assertThat(run.state())
          .as("%s", TestRuns.describeOutcomes(run))
          .isEqualTo(QueryState.SUCCEEDED);

      for (int night = 1; night <= 2; night++) {
        RunInfo repetition =
            TestRuns.executeRun(
                cluster.getService(),
                TestRuns.createRequest(
                    "night-" + night,
                    "append: CREATE OR REPLACE TABLE history AS FROM history UNION ALL SELECT "
                        + night));
        assertThat(TestRuns.describeOutcomes(repetition)).containsExactly("append reused");
      }
      Map.of(
              "FROM history", "[[0], [1], [2]]",
              "FROM days", "[[0], [2]]",
              "FROM tags", "[[0], [2]]",
              "FROM parcels", "[[12, 1], [12, 2]]",
              "SELECT count(*) FROM stamps", "[[2]]")
          .forEach((sql, expectedRows) ->
              assertThat(cluster.queryRows(sql + " ORDER BY ALL", Map.of()))
                  .as(sql)
                  .hasToString(expectedRows));
    }
  }

  @Test
  void restoresUserGenerationsAndAccessRequests() {
    try (var cluster = new EmbeddedCluster(directory, dataDirectory, 0, 0, 0)) {
      AccessService access = cluster.getService().getAccess();
      UserService users = access.getUsers();

      access.withRequestId("removal").getUsers().deleteUser("analyst");
      users.putUser("intern", List.of());
      String internToken = Objects.requireNonNull(users.createToken("intern", null).secret());

      assertThat(users.findTokenOwner(UserService.computeDigest(ANALYST_TOKEN)))
          .contains(Principal.ofUser("analyst", 1));
      assertThat(users.findTokenOwner(UserService.computeDigest(internToken)))
          .contains(Principal.ofUser("intern", 1));
    }
  }

  static void collectFieldNames(Object value, Set<String> fieldNames) {
    if (value instanceof List<?> elements) {
      elements.forEach(element -> collectFieldNames(element, fieldNames));
    } else if (value instanceof Message message) {
      assertThat(message.getUnknownFields().asMap().keySet())
          .allMatch(message.getDescriptorForType()::isReservedNumber);
      message
          .getAllFields()
          .forEach((field, child) -> {
            fieldNames.add(field.getContainingType().getName() + "." + field.getName());
            collectFieldNames(child, fieldNames);
          });
    }
  }
}
