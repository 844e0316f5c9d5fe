package dev.waybill.testing.write;

import static dev.waybill.testing.TestRuns.describeOutcomes;
import static org.assertj.core.api.Assertions.assertThat;

import dev.waybill.coordinator.log.FencedLog;
import dev.waybill.coordinator.log.SalvagedLog;
import dev.waybill.coordinator.record.LogRecord;
import dev.waybill.coordinator.record.QuerySummary;
import dev.waybill.coordinator.record.StateSnapshot;
import dev.waybill.coordinator.state.DurableState;
import dev.waybill.coordinator.state.InputIdentity;
import dev.waybill.storage.store.ObjectStore;
import dev.waybill.storage.store.ObjectStores;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Before log format 4, a write recorded only the files that its optimized plan had selected. */
class EarlierRunIdTest extends WriteFixture {
  private static final String DELETION =
      "a: DELETE FROM t WHERE v IN (SELECT v FROM feed WHERE day = 1)";

  @Test
  void repeatsNoJoinWhoseTargetNowSkipsFewerFiles() {
    runSql("CREATE TABLE t AS SELECT 1 AS v");
    writeFeed(1, 1);
    writeFeed(1, 50);
    String script = DELETION + "; INSERT INTO t SELECT v FROM feed WHERE day = 1";
    runNight(1, script);
    convertSummariesToVersion3();
    writeFeed(2, 7);

    assertThat(describeOutcomes(runNight(1, List.of("a#1", "--keep-writes"), script)))
        .containsExactly("a#1 reused", "a reused");
    assertThat(runSql("FROM t ORDER BY v")).isEqualTo("[[1], [50]]");
  }

  @Test
  void reportsALateFileThatTheBoundsOfTheTargetSkip() {
    runSql("CREATE TABLE t AS SELECT * FROM (VALUES (0), (1), (2)) r(v)");
    writeFeed(1, 1);
    runNight(1, DELETION);
    convertSummariesToVersion3();
    assertThat(runNight(1, DELETION)).containsExactly("a reused");
    writeFeed(1, 50);

    assertThat(runNight(1, DELETION)).containsExactly("a WRITE_ALREADY_COMMITTED");
    writeFeed(1, 2);
    assertThat(describeOutcomes(runNight(1, List.of("a"), DELETION))).containsExactly("a executed");
    assertThat(runSql("FROM t")).isEqualTo("[[0]]");
  }

  private void convertSummariesToVersion3() {
    stopCluster();
    ObjectStore store = ObjectStores.open(directory.resolve("store").toString());
    StateSnapshot.Builder state =
        DurableState.replayLog(FencedLog.recoverLog(store)).createSnapshot().toBuilder();
    for (LogRecord.Builder record : state.getRecordsBuilderList()) {
      if (record.hasQueryFinished()) {
        QuerySummary.Builder summary = record.getQueryFinishedBuilder();
        summary.getSubmissionBuilder().clearRunOwnerId().clearOrderKey();
        Map.copyOf(summary.getContentIdsByInputMap())
            .forEach((name, id) ->
                summary.putContentIdsByInput(name, InputIdentity.parseText(id).selectionId()));
      }
    }
    new SalvagedLog(store).replaceState(state.build().toByteArray());
    startCluster();
  }
}
