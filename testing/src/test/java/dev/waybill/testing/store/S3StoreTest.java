package dev.waybill.testing.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.waybill.common.io.FileSplit;
import dev.waybill.common.type.Field;
import dev.waybill.common.type.Type;
import dev.waybill.common.vector.Batch;
import dev.waybill.common.vector.LongVector;
import dev.waybill.storage.cache.ContentCache;
import dev.waybill.storage.scan.ColumnRange;
import dev.waybill.storage.scan.FileInterpreter;
import dev.waybill.storage.scan.ParquetFiles;
import dev.waybill.storage.scan.ScanCursor;
import dev.waybill.storage.scan.ScanOptions;
import dev.waybill.storage.store.FencingStore;
import dev.waybill.storage.store.ObjectInfo;
import dev.waybill.storage.store.ObjectStore;
import dev.waybill.storage.store.ObjectStores;
import dev.waybill.storage.store.ObjectWriter;
import dev.waybill.storage.store.ReadCounters;
import dev.waybill.storage.table.DataFile;
import dev.waybill.storage.table.FileCatalog;
import dev.waybill.storage.table.SplitPlan;
import dev.waybill.storage.table.TableSnapshot;
import dev.waybill.storage.writer.ParquetWriter;
import dev.waybill.testing.MinioServer;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import software.amazon.awssdk.services.s3.S3Client;

class S3StoreTest extends ObjectStoreContract {
  @TempDir static Path directory;
  private static MinioServer server;

  @BeforeAll
  static void startServer() throws IOException, InterruptedException {
    server = MinioServer.start(directory);
  }

  @AfterAll
  static void stopServer() {
    if (server != null) {
      server.close();
    }
  }

  @Override
  String createStoreUri() {
    return server.getUri(UUID.randomUUID().toString());
  }

  @Test
  void listsMoreObjectsThanOnePageHolds() {
    List<String> keys = IntStream.range(1000, 2010).mapToObj(Integer::toString).toList();
    keys.parallelStream().forEach(key -> store.putObject(key, new byte[0]));

    assertThat(store.listObjects("")).extracting(ObjectInfo::key).isEqualTo(keys);
    assertThat(store.listChildren("")).isEqualTo(keys);
  }

  @Test
  void refusesTheCommitOfAnAbortedUpload() {
    var fencingStore = (FencingStore) store;
    try (ObjectWriter writer = fencingStore.createAbortableObject("key", _ -> {})) {
      assertThat(writer.commit()).isEqualTo(store.getObjectInfo("key"));
    }
    try (ObjectWriter writer =
        fencingStore.createAbortableObject(
            "key", uploadId -> fencingStore.abortUpload("key", uploadId))) {
      writer.write(1);
      assertThatThrownBy(writer::commit).hasMessageContaining("upload does not exist");
    }
    assertThat(store.getObjectInfo("key").size()).isZero();
  }

  @Test
  void refusesAnExpiredDeletion() {
    var fencingStore = (FencingStore) store;
    store.putObject("a b", new byte[1]);
    Instant startTime = Instant.now().minusSeconds(60);

    assertThatThrownBy(() ->
            fencingStore.deleteObjectWithin(
                fencingStore.getObjectInfo("a b"), startTime, Duration.ofSeconds(10)))
        .hasMessageContaining("expired");
    assertThat(store.findObject("a b")).isPresent();

    fencingStore.deleteObjectWithin(
        fencingStore.getObjectInfo("a b"), startTime, Duration.ofDays(1));
    assertThat(store.findObject("a b")).isEmpty();
  }

  @Test
  void retainsOneVersionOfRewrittenObject() {
    try (S3Client client = server.createClient()) {
      client.createBucket(request -> request.bucket("versioned"));
      client.putBucketVersioning(request ->
          request
              .bucket("versioned")
              .versioningConfiguration(versioning -> versioning.status("Enabled")));
      ObjectStore versioned = ObjectStores.open("s3://versioned/store");

      for (byte counter = 1; counter <= 10; counter++) {
        versioned.rewriteObject("lease/1", new byte[] {counter});
      }

      var listing = client.listObjectVersions(request -> request.bucket("versioned"));
      assertThat(listing.versions()).hasSize(1);
      assertThat(listing.deleteMarkers()).isEmpty();
      assertThat(versioned.readObject("lease/1").orElseThrow()).containsExactly(10);
    }
  }

  @Test
  void doesNotMistakeAMissingBucketForAnEmptyStore() {
    ObjectStore missing = ObjectStores.open("s3://missing-bucket/store");

    assertThatThrownBy(() -> missing.listObjects(""))
        .hasMessageContaining("s3://missing-bucket/store");
    assertThatThrownBy(() -> missing.readObject("key"))
        .hasMessageContaining("s3://missing-bucket/store/key");
  }

  @Test
  void combinesFootersThatWereReadInParts() {
    List<String> names = IntStream.range(100, 175).mapToObj(Integer::toString).toList();
    names.forEach(name -> writeRandomFile("events/" + name, 1));

    TableSnapshot table =
        new FileCatalog(List.of(store.getUri()))
            .openSnapshotSet(Map.of())
            .findTable("events")
            .orElseThrow();

    assertThat(table.files()).extracting(DataFile::path).isEqualTo(names);
    assertThat(table.getRowCount())
        .isPositive()
        .isEqualTo(75 * table.files().getFile(0).rowCount());
  }

  @Test
  void scansAPartitionedTableOfSmallAndLargeFiles() {
    long expectedSum = 0;
    for (int partition = 0; partition < 20; partition++) {
      expectedSum +=
          partition * writeRandomFile("events/k=" + partition + "/part", partition == 7 ? 700 : 3);
    }
    store.putObject("events/_SUCCESS", new byte[0]);
    TableSnapshot table =
        new FileCatalog(List.of(store.getUri()))
            .openSnapshotSet(Map.of())
            .findTable("events")
            .orElseThrow();
    SplitPlan plan = table.planSplits(7 << 20, true);

    long actualSum = 0;
    for (int taskIndex = 0; taskIndex < plan.getTaskCount(); taskIndex++) {
      try (var cursor =
          new ScanCursor(table.uri(), table.getFields(), List.of(), plan.getSplits(taskIndex))) {
        for (int rowCount = cursor.nextBatch(); rowCount > 0; rowCount = cursor.nextBatch()) {
          long partition = ((LongVector) cursor.readColumn(1)).values()[0];
          actualSum +=
              partition
                  * Arrays.stream(((LongVector) cursor.readColumn(0)).values(), 0, rowCount).sum();
        }
      }
    }
    assertThat(actualSum).isEqualTo(expectedSum);
  }

  @Test
  void downloadsEachVersionOfAFileOnce(@TempDir Path cacheDirectory) {
    var cache = new ContentCache(cacheDirectory, "build", 1 << 20, _ -> 1 << 30);
    for (String sourceKey : List.of("first", "second")) {
      long expectedSum = writeRandomFile(sourceKey, 300);
      store.putObject("table", store.readObject(sourceKey).orElseThrow());
      FileSplit split = ParquetFiles.createSplit(store.resolveUri("table"));
      var cachedReadCounters = new ReadCounters();

      assertThat(sumValues(split, cache, new ReadCounters())).isEqualTo(expectedSum);
      assertThat(
              IntStream.range(0, 4)
                  .parallel()
                  .mapToLong(_ -> sumValues(split, cache, new ReadCounters())))
          .containsOnly(expectedSum);
      assertThat(sumValues(split, cache, cachedReadCounters)).isEqualTo(expectedSum);

      assertThat(cachedReadCounters.downloadedBytes().sum()).isZero();
      assertThat(cachedReadCounters.scannedBytes().sum())
          .isBetween(300L * Batch.MAX_ROW_COUNT * Long.BYTES, split.fileSize());
    }
  }

  private static long sumValues(FileSplit split, ContentCache cache, ReadCounters counters) {
    long sum = 0;
    try (var cursor =
        new ScanCursor(
            FileInterpreter.ofDirectory(split.uri()),
            List.of(new Field("v", Type.BIGINT)),
            List.of(),
            List.of(split),
            new ScanOptions(false, cache, counters))) {
      cursor.startPrefetching();
      cursor.narrowRanges(List.of(new ColumnRange(0, 0L, null)));
      for (int rowCount = cursor.nextBatch(); rowCount > 0; rowCount = cursor.nextBatch()) {
        sum += Arrays.stream(((LongVector) cursor.readColumn(0)).values(), 0, rowCount).sum();
      }
    }
    return sum;
  }

  /** Returns the wrapping sum of the values. */
  private long writeRandomFile(String key, int batchCount) {
    var random = new SplittableRandom(key.hashCode());
    long sum = 0;
    try (ObjectWriter output = store.createObject(key)) {
      var writer = new ParquetWriter(List.of(new Field("v", Type.BIGINT)), output, 3 << 20);
      for (int batchIndex = 0; batchIndex < batchCount; batchIndex++) {
        long[] values = random.longs(Batch.MAX_ROW_COUNT).toArray();
        sum += Arrays.stream(values).sum();
        writer.addBatch(new Batch(values.length, new LongVector(values, null)));
      }
      writer.finishFile();
      output.commit();
    }
    return sum;
  }
}
