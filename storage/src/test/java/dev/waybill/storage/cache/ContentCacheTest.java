package dev.waybill.storage.cache;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ContentCacheTest {
  private static final int VALUE_BYTES = 100;
  private static final int ENTRY_DISK_BYTES = 4096;

  @TempDir Path root;
  private long capacityBytes = 10 * ENTRY_DISK_BYTES;

  @Test
  void evictsPinnedEntriesOnlyAfterTheirRelease() {
    CacheKey recoveredKey = createKey(1).withLayout("a");
    CacheKey addedKey = createKey(2).withLayout("a");
    assertThat(writePlannedEntry(openCache("build"), recoveredKey)).isTrue();
    ContentCache cache = openCache("build");
    cache.pinLayouts(Set.of("a", "b"));
    assertThat(writePlannedEntry(cache, addedKey)).isTrue();
    assertThat(writePlannedEntry(cache, createKey(3).withLayout("c"))).isTrue();
    accessValue(cache, 4);

    capacityBytes = 0;
    cache.refreshCapacity();

    assertThat(cache.copyEntrySizes()).containsOnlyKeys(recoveredKey, addedKey);
    assertThat(cache.getPinnedBytesByLayout())
        .isEqualTo(Map.of("a", 2L * ENTRY_DISK_BYTES, "b", 0L));
    assertThat(writePlannedEntry(cache, createKey(5).withLayout("a"))).isFalse();
    cache.pinLayouts(Set.of("b"));
    cache.refreshCapacity();
    assertThat(cache.getUsedBytes()).isZero();
    assertThat(cache.getPinnedBytes()).isZero();
  }

  @Test
  void evictsTheEntriesOfAPinnedLayoutThatTheWorkerNoLongerHolds() {
    List<CacheKey> keys =
        IntStream.range(0, 3).mapToObj(index -> createKey(index).withLayout("a")).toList();
    ContentCache cache = openCache("build");
    cache.pinLayouts(Set.of("a"));
    keys.forEach(key -> assertThat(writePlannedEntry(cache, key)).isTrue());
    cache.setPinned(keys.getFirst(), false);

    cache.pinOnly("a", Set.copyOf(keys.subList(0, 2)));
    cache.pinLayouts(Set.of("a", "b"));
    capacityBytes = 0;
    cache.refreshCapacity();

    assertThat(cache.copyEntrySizes()).containsOnlyKeys(keys.subList(0, 2));
    assertThat(cache.getPinnedBytes()).isEqualTo(2L * ENTRY_DISK_BYTES);
  }

  @Test
  void displacesTheLatestPinnedEntriesThatTheStoreHas() {
    List<CacheKey> keys =
        IntStream.range(0, 30).mapToObj(index -> createKey(index).withLayout("a")).toList();
    ContentCache cache = openCache("build");
    cache.pinLayouts(Set.of("a"));
    for (CacheKey key : keys) {
      assertThat(writePlannedEntry(cache, key)).isTrue();
      if (keys.indexOf(key) >= 2) {
        cache.markStored(key);
      }
    }
    cache.pinOnly("a", Set.copyOf(keys));
    assertThat(cache.copyEntrySizes()).hasSize(10).containsKeys(keys.get(2), keys.get(8));

    capacityBytes = 0;
    cache.refreshCapacity();

    assertThat(cache.copyEntrySizes()).containsOnlyKeys(keys.subList(0, 2));
  }

  private static boolean writePlannedEntry(ContentCache cache, CacheKey key) {
    try (EntryWriter writer = cache.createPlannedEntry(key)) {
      writer.appendFrame(createValue(0), 0, VALUE_BYTES);
      return writer.commit();
    }
  }

  @Test
  void keepsEntriesAcrossARestartOfTheSameBuildOnly() {
    ContentCache first = openCache("build 1");
    accessValue(first, 1);

    assertThat(accessValue(openCache("build 1"), 1)).isTrue();
    ContentCache upgraded = openCache("build 2");
    assertThat(upgraded.getUsedBytes()).isZero();
    assertThat(upgraded.getCacheId()).isEqualTo(first.getCacheId());
    assertThat(root.toFile().list()).hasSize(1);
  }

  @Test
  void treatsEveryCorruptByteAndTruncationAsAMiss() throws IOException {
    ContentCache cache = openCache("build");
    accessValue(cache, 1);
    Path path = getPath(1);
    byte[] original = Files.readAllBytes(path);

    for (int index = 0; index < original.length; index++) {
      byte[] corrupt = original.clone();
      corrupt[index] ^= (byte) 0x81;
      Files.write(path, corrupt);
      assertThat(accessValue(cache, 1)).as("byte %d", index).isFalse();
      Files.write(path, Arrays.copyOf(original, index));
      assertThat(accessValue(openCache("build"), 1)).as("length %d", index).isFalse();
    }
    Files.write(getPath(2), original);
    assertThat(accessValue(openCache("build"), 2)).isFalse();
  }

  @Test
  void keepsPartOfACyclicScanThatDoesNotFit() {
    ContentCache cache = openCache("build");

    long hitCount =
        IntStream.range(0, 500).filter(index -> accessValue(cache, index % 100)).count();

    assertThat(hitCount).isEqualTo(4 * 10);
    assertThat(cache.getUsedBytes()).isEqualTo(capacityBytes);
    assertThat(IntStream.range(0, 15).filter(_ -> accessValue(cache, 1000))).isNotEmpty();
  }

  @Test
  void evictsWhenTheCapacityShrinksButKeepsOpenEntriesReadable() throws CacheReadException {
    ContentCache cache = openCache("build");
    accessValue(cache, 1);
    byte[] actual = new byte[VALUE_BYTES];

    try (EntryReader reader = cache.openEntry(createKey(1))) {
      capacityBytes = 0;
      cache.refreshCapacity();
      reader.readFrame(0, actual);
    }

    assertThat(actual).isEqualTo(createValue(1));
    assertThat(accessValue(cache, 1)).isFalse();
    assertThat(getPath(1)).doesNotExist();
  }

  @Test
  void permitsOneWriterPerKeyAndDiscardsAnUncommittedWrite() {
    ContentCache cache = openCache("build");
    CompletableFuture<Void> waiter;
    try (EntryWriter writer = cache.createEntry(createKey(1), EntryKind.DOWNLOAD)) {
      writer.appendFrame(createValue(2), 0, VALUE_BYTES);
      assertThat(cache.createEntry(createKey(1), EntryKind.DOWNLOAD)).isNull();
      waiter = CompletableFuture.runAsync(() -> cache.awaitWrite(createKey(1)));
    }

    waiter.join();
    assertThat(cache.getUsedBytes()).isZero();
    assertThat(accessValue(cache, 1)).isFalse();
    assertThat(accessValue(cache, 1)).isTrue();
  }

  @Test
  void storesFirstUsesOnlyWhileDifferentQueriesRepeatThem() {
    ContentCache cache = openCache("build");

    assertThat(isStoredAfterAccess(cache, 1, "query 1")).isFalse();
    assertThat(isStoredAfterAccess(cache, 1, "query 1")).isFalse();
    assertThat(isStoredAfterAccess(cache, 1, "query 2")).isTrue();
    assertThat(isStoredAfterAccess(cache, 2, "query 2")).isTrue();
    assertThat(isStoredAfterAccess(cache, 3, "query 2")).isFalse();
  }

  @Test
  void storesADownloadAtItsFirstUseAndTranscodesItAtItsThird() {
    ContentCache cache = openCache("build");
    CacheKey chunkKey = createKey(2);
    cache.recordAccess(createKey(1), 1 << 30, "");

    cache.putBytes(createKey(1), createValue(1), 0, VALUE_BYTES);

    assertThat(cache.containsEntry(createKey(1))).isTrue();
    for (int useCount = 1; useCount <= 3; useCount++) {
      cache.recordAccess(chunkKey, 1 << 30, "query " + useCount);
      try (EntryWriter writer = cache.createEntry(chunkKey, EntryKind.TRANSCODED_REMOTE_CHUNK)) {
        assertThat(writer != null).isEqualTo(useCount == 3);
      }
    }
  }

  private static boolean isStoredAfterAccess(ContentCache cache, int id, String queryId) {
    cache.recordAccess(createKey(id), 1 << 30, queryId);
    try (EntryWriter writer = cache.createEntry(createKey(id), EntryKind.TRANSCODED_LOCAL_CHUNK)) {
      if (writer != null) {
        writer.appendFrame(createValue(id), 0, VALUE_BYTES);
      }
      return writer != null && writer.commit();
    }
  }

  @Test
  void ignoresAFailedWrite() throws IOException {
    ContentCache cache = openCache("build");
    Files.createDirectories(getPath(1).resolve("child"));

    accessValue(cache, 1);

    assertThat(cache.containsEntry(createKey(1))).isFalse();
    assertThat(cache.getUsedBytes()).isZero();
  }

  /** Returns whether the value was cached, and stores it otherwise. */
  private static boolean accessValue(ContentCache cache, int id) {
    cache.recordAccess(createKey(id), VALUE_BYTES, "");
    try (EntryReader reader = cache.openEntry(createKey(id))) {
      if (reader != null) {
        byte[] actual = new byte[reader.getFrameLength(0)];
        reader.readFrame(0, actual);
        assertThat(actual).isEqualTo(createValue(id));
        return true;
      }
    } catch (CacheReadException _) {
      assertThat(cache.containsEntry(createKey(id))).isFalse();
    }
    cache.putBytes(createKey(id), createValue(id), 0, VALUE_BYTES);
    return false;
  }

  @Test
  void sweepsTheEntriesOfDeletedFilesAndOldEntries() {
    ContentCache writer = openCache("build");
    writer.putBytes(createKey(1).withSourceUri("/deleted"), new byte[9], 0, 9);
    writer.putBytes(createKey(2).withSourceUri("/present"), new byte[9], 0, 9);
    ContentCache cache = openCache("build");

    CacheSweeper.sweepEntries(cache, _ -> Set.of("/deleted"), Instant.now());
    assertThat(getPath(1)).doesNotExist();
    assertThat(getPath(2)).exists();

    CacheSweeper.sweepEntries(cache, _ -> Set.of(), Instant.now().plus(Duration.ofDays(15)));
    assertThat(getPath(2)).doesNotExist();
  }

  private ContentCache openCache(String namespace) {
    return new ContentCache(root, namespace, 1 << 20, _ -> capacityBytes);
  }

  private Path getPath(int id) {
    return new CacheDirectory(root, "build").getEntryPath(createKey(id));
  }

  private static CacheKey createKey(int id) {
    return CacheKey.of("test", Integer.toString(id));
  }

  private static byte[] createValue(int id) {
    byte[] value = new byte[VALUE_BYTES];
    new SplittableRandom(id).nextBytes(value);
    return value;
  }
}
