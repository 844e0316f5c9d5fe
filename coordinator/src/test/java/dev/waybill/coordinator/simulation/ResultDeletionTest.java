package dev.waybill.coordinator.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.error.WaybillException;
import dev.waybill.coordinator.simulation.SyntheticQuery.Volume;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The files of a deleted query do not wait for the rotation of the sweep through older results. */
class ResultDeletionTest {
  private static final int OLDER_RESULT_COUNT = 20_000;
  private static final long SWEEP_INTERVAL_MILLIS = 30 * 60_000;

  private final SimulatedCluster cluster = SimulatedCluster.start(1, 2);
  private SimulatedClient client;
  private String resultDirectory;

  @BeforeEach
  void runQuery() {
    client = cluster.submitQuery(SyntheticQuery.createChain(2, 2, Volume.TINY));
    cluster.awaitSuccess(client);
    resultDirectory = "results/" + client.queryId;
    cluster.events.runFor(30_000);
    for (int index = 0; index < OLDER_RESULT_COUNT; index++) {
      // Every sweep's batch of older results precedes the query's id.
      cluster.store.objects.put(
          "results/%s%04x/part".formatted(getPrecedingIdPrefix(), index), new byte[0]);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void repeatsADeletionThatTheStoreRefused(boolean restartsLeader) {
    refuseOperation("delete", resultDirectory);
    client.deleteQuery();
    cluster.events.runFor(5000);
    if (restartsLeader) {
      restartLeader();
    }
    cluster.events.runFor(30_000);
    assertThat(listResultKeys()).isNotEmpty();

    cluster.store.operationListener = (_, _) -> {};
    cluster.events.runFor(60_000);

    assertThat(listResultKeys()).isEmpty();
    assertThat(cluster.store.objects).containsKey("queries/" + client.queryId);
  }

  @Test
  void deletesAFileThatAPausedWorkerWritesAfterTheDeletion() {
    client.deleteQuery();
    cluster.events.runFor(30_000);
    assertThat(listResultKeys()).isEmpty();

    cluster.store.objects.put(resultDirectory + "/late.parquet", new byte[0]);
    cluster.events.runFor(SWEEP_INTERVAL_MILLIS);

    assertThat(listResultKeys()).isEmpty();
  }

  @Test
  void repeatsASweepWhoseListingFailed() {
    String uncommittedKey = resultDirectory + "/late.parquet";
    cluster.store.objects.put(uncommittedKey, new byte[0]);
    refuseOperation("list", "results");
    restartLeader();
    cluster.events.runFor(30_000);

    cluster.store.operationListener = (_, _) -> {};
    cluster.events.runFor(60_000);

    assertThat(listResultKeys()).isNotEmpty().doesNotContain(uncommittedKey);
  }

  private String getPrecedingIdPrefix() {
    String queryId = client.queryId.value();
    return "%08x".formatted(Long.parseLong(queryId.substring(0, 8), 16) - 1) + "0".repeat(12);
  }

  private void refuseOperation(String operationName, String keyPrefix) {
    cluster.store.operationListener =
        (name, key) -> {
          if (name.equals(operationName) && key.startsWith(keyPrefix)) {
            throw new WaybillException(ErrorCode.STORE_UNAVAILABLE, "Simulated failure of " + key);
          }
        };
  }

  private void restartLeader() {
    cluster.restartCoordinator(cluster.coordinators.indexOf(cluster.findLeader()));
  }

  private List<String> listResultKeys() {
    return cluster.store.listKeys(resultDirectory);
  }
}
