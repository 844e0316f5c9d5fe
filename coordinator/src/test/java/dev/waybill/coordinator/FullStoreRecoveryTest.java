package dev.waybill.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.error.WaybillException;
import dev.waybill.common.id.QueryId;
import dev.waybill.coordinator.log.FencedLog;
import dev.waybill.coordinator.record.LogRecord;
import dev.waybill.coordinator.record.Submission;
import dev.waybill.coordinator.state.DurableState;
import dev.waybill.coordinator.state.QueryRecords;
import dev.waybill.protocol.StoreKeys;
import dev.waybill.storage.store.ObjectInfo;
import dev.waybill.storage.store.ObjectStore;
import dev.waybill.storage.store.ObjectStores;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FullStoreRecoveryTest {
  private static final int BLOCK_BYTES = 4096;
  private static final QueryId LARGE_QUERY_ID = new QueryId("1".repeat(24));
  private static final QueryId SMALL_QUERY_ID = new QueryId("2".repeat(24));
  private static final QueryId ARCHIVED_QUERY_ID = new QueryId("3".repeat(24));

  @TempDir Path directory;

  /** A store of an earlier release has no reserve, and only the block of its lease is spare. */
  @ParameterizedTest
  @ValueSource(strings = {"reserve", "lease/000000000000000001"})
  void failsOnlyTheUnfinishedQueryWithTheLargestFiles(String spareKey) {
    ObjectStore store = ObjectStores.open(directory.toString());
    String clusterId = CoordinatorServer.awaitStore(store, "new-cluster");
    FencedLog.recoverLog(store)
        .log()
        .appendRecords(List.of(encodeSubmission(SMALL_QUERY_ID), encodeSubmission(LARGE_QUERY_ID)));
    store.putObject(spareKey, new byte[1]);
    store.putObject(getFileKey(LARGE_QUERY_ID), new byte[9 * BLOCK_BYTES]);
    store.putObject(getFileKey(SMALL_QUERY_ID), new byte[1]);
    store.putObject(getFileKey(ARCHIVED_QUERY_ID), new byte[20 * BLOCK_BYTES]);
    ObjectStore fullStore = limitCapacity(store, countBlocks(store));

    assertThat(CoordinatorServer.awaitStore(fullStore, "new-cluster")).isEqualTo(clusterId);

    DurableState state = DurableState.replayLog(FencedLog.recoverLog(fullStore));
    assertThat(
            QueryRecords.decodeFailure(state.getFinishedQueries().get(LARGE_QUERY_ID).getFailure())
                .code())
        .isEqualTo(ErrorCode.DISK_FULL);
    assertThat(state.isUnfinished(SMALL_QUERY_ID)).isTrue();
    assertThat(store.listObjects(StoreKeys.RESULTS_DIRECTORY))
        .extracting(ObjectInfo::key)
        .containsExactly(getFileKey(SMALL_QUERY_ID), getFileKey(ARCHIVED_QUERY_ID));
  }

  private static byte[] encodeSubmission(QueryId queryId) {
    return LogRecord.newBuilder()
        .setQuerySubmitted(Submission.newBuilder().setQueryId(queryId.value()))
        .build()
        .toByteArray();
  }

  private static String getFileKey(QueryId queryId) {
    return StoreKeys.getResultDirectory(queryId.value()) + "/part-0.parquet";
  }

  private static long countBlocks(ObjectStore store) {
    return store.listObjects("").stream()
        .mapToLong(object -> Math.ceilDiv(object.size(), BLOCK_BYTES))
        .sum();
  }

  private ObjectStore limitCapacity(ObjectStore store, long maxBlockCount) {
    return (ObjectStore)
        Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {ObjectStore.class},
            (_, method, arguments) -> {
              if (method.getName().startsWith("put")
                  && countBlocks(store) + Math.ceilDiv(((byte[]) arguments[1]).length, BLOCK_BYTES)
                      > maxBlockCount) {
                throw new WaybillException(ErrorCode.DISK_FULL, "No space left on device");
              }
              return method.invoke(store, arguments);
            });
  }
}
