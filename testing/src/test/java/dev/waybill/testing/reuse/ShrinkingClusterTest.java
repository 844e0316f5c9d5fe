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
import org.junit.jupiter.api.Test;

/** Three of four workers drain, and the disk of the last one cannot hold the buckets. */
class ShrinkingClusterTest extends EventLakeFixture {
  private static final long DISK_BYTES = 4 << 20;
  private static final String QUERY =
      "SELECT max(n), sum(total) FROM (SELECT k, count(DISTINCT note) n, sum(v) total FROM wide GROUP BY k)";

  @Test
  void readsTheRestFromTheStoreWithoutAScan() {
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
    assertThat(countShuffledRows(runStoringQueries())).isPositive();

    List<WorkerServer> leavingWorkers = cluster.getWorkers().subList(1, 4);
    leavingWorkers.stream()
        .map(WorkerServer::startDraining)
        .toList()
        .forEach(CompletableFuture::join);
    leavingWorkers.forEach(cluster::removeWorker);

    assertThat(countShuffledRows(runStoringQueries())).isZero();
    assertThat(countShuffledRows(runStoringQueries())).isZero();
    assertThat(
            ObjectStores.open(directory.resolve("cluster/store").toString())
                .listObjects(StoredGroup.DIRECTORY)
                .stream()
                .mapToLong(ObjectInfo::size)
                .sum())
        .isGreaterThan(DISK_BYTES);
  }

  private RunInfo runStoringQueries() {
    return awaitAndCompare(
        submitQueries(
            Map.of("reuse.store_buckets", "true", "shuffle.partitions", "16"), QUERY, QUERY),
        QUERY,
        QUERY);
  }
}
