package dev.waybill.testing.reuse;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waybill.common.memory.MemoryPool;
import dev.waybill.coordinator.query.RunInfo;
import dev.waybill.storage.bucket.StoredGroup;
import dev.waybill.storage.store.ObjectInfo;
import dev.waybill.storage.store.ObjectStores;
import dev.waybill.worker.WorkerServer;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Three of four workers leave, and the disk of the last one cannot hold the buckets. */
class ShrinkingClusterTest extends EventLakeFixture {
  private static final long DISK_BYTES = 4 << 20;
  private static final String QUERY =
      "SELECT max(n), sum(total) FROM (SELECT k, count(DISTINCT note) n, sum(v) total FROM wide GROUP BY k)";

  @BeforeEach
  void startSmallWorkers() {
    for (int index = 0; index < 4; index++) {
      reference
          .getDatabase()
          .writeParquet(
              "SELECT i %% 5000 k, i v, md5(i::VARCHAR) note FROM range(%d, %d) t(i)"
                  .formatted(index * 60_000, (index + 1) * 60_000),
              directory.resolve("data/wide/" + index + ".parquet"));
    }
    cluster.getWorkers().forEach(cluster::removeWorker);
    for (int index = 0; index < 4; index++) {
      cluster.addWorker(1, 512L << 20, new MemoryPool(128 << 20, 1), List.of(), DISK_BYTES);
    }
  }

  @Test
  void runsWithoutBucketsThatMayNotBeStored() {
    runQueries(/* isStored= */ false);
    cluster.getWorkers().subList(1, 4).forEach(cluster::removeWorker);

    assertThat(countShuffledRows(runQueries(/* isStored= */ false))).isPositive();
    assertThat(directory.resolve("cluster/store").resolve(StoredGroup.DIRECTORY)).doesNotExist();
  }

  @Test
  void readsTheRestFromTheStoreWithoutAScan() {
    assertThat(countShuffledRows(runQueries(/* isStored= */ true))).isPositive();

    List<WorkerServer> leavingWorkers = cluster.getWorkers().subList(1, 4);
    leavingWorkers.stream()
        .map(WorkerServer::startDraining)
        .toList()
        .forEach(CompletableFuture::join);
    leavingWorkers.forEach(cluster::removeWorker);

    assertThat(countShuffledRows(runQueries(/* isStored= */ true))).isZero();
    assertThat(countShuffledRows(runQueries(/* isStored= */ true))).isZero();
    assertThat(
            ObjectStores.open(directory.resolve("cluster/store").toString())
                .listObjects(StoredGroup.DIRECTORY)
                .stream()
                .mapToLong(ObjectInfo::size)
                .sum())
        .isGreaterThan(DISK_BYTES);
  }

  private RunInfo runQueries(boolean isStored) {
    return awaitAndCompare(
        submitQueries(
            Map.of("reuse.store_buckets", Boolean.toString(isStored), "shuffle.partitions", "16"),
            QUERY,
            QUERY),
        QUERY,
        QUERY);
  }
}
