package dev.waybill.shuffle.run;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.waybill.common.error.WaybillException;
import dev.waybill.common.io.ByteOutput;
import dev.waybill.metadata.StageId;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class DiskSpaceTest {
  private static final int RUN_BYTES = 1000;
  private static final StageId HOLDER_ID = new StageId(1);
  private static final StageId WAITER_ID = new StageId(2);

  @TempDir private Path directory;

  @Test
  void reportsShortageUntilReleaseUnblocksWriter() throws InterruptedException {
    var space = new DiskSpace(List.of(directory), 1000, Duration.ofMinutes(1));
    space.reserveBytes(HOLDER_ID, 900, () -> {});
    assertThat(space.getShortage()).isEmpty();

    var reservation =
        CompletableFuture.runAsync(() -> space.reserveBytes(WAITER_ID, 200, () -> {}));
    while (space.getShortage().isEmpty()) {
      Thread.sleep(1);
    }
    assertThat(space.getShortage()).isEqualTo(Map.of(HOLDER_ID, 900L, WAITER_ID, 0L));

    space.releaseBytes(HOLDER_ID, 900);
    reservation.join();
    assertThat(space.getShortage()).isEmpty();
    assertThat(space.getUsedBytes()).isEqualTo(200);
  }

  @Test
  void evictsOnlyUnpinnedCacheEntries() {
    var space = new DiskSpace(List.of(directory), 1000, Duration.ofMillis(10));
    var cacheBytes = new AtomicLong(900);
    space.attachCache(
        new DiskSpace.Cache() {
          @Override
          public long getUsedBytes() {
            return cacheBytes.get();
          }

          @Override
          public long getPinnedBytes() {
            return 300;
          }

          @Override
          public void evictExcessEntries() {
            cacheBytes.set(space.getCacheCapacity(cacheBytes.get(), 0));
          }
        });

    space.reserveBytes(HOLDER_ID, 600, () -> {});

    assertThat(cacheBytes).hasValue(400);
    assertThatThrownBy(() -> space.reserveBytes(WAITER_ID, 101, () -> {}))
        .hasMessageContaining("require 1001 bytes");
  }

  @Test
  void keepsEveryRunOfQueriesThatFitOnlyOneAtATime() throws Exception {
    long limitBytes = 100 * RUN_BYTES;
    var space = new DiskSpace(List.of(directory), limitBytes, Duration.ofSeconds(3));
    var store = new MemoryOverflow();
    space.attachStore(store);
    List<Callable<RunStorage>> queries = new ArrayList<>();
    for (int index = 1; index <= 4; index++) {
      int seed = index;
      queries.add(() -> {
        RunStorage storage = createStorage(space, new StageId(seed));
        var random = new SplittableRandom(seed);
        Map<Run, byte[]> contents = new IdentityHashMap<>();
        for (int count = 0; count < 90; count++) {
          byte[] content = new byte[RUN_BYTES];
          random.nextBytes(content);
          contents.put(storage.appendRun(encodeRun(content)), content);
          assertThat(space.getUsedBytes()).isLessThanOrEqualTo(limitBytes);
          for (Map.Entry<Run, byte[]> entry : contents.entrySet()) {
            Run run = entry.getKey();
            assertThat(run.store().readArray(run.address(), RUN_BYTES))
                .startsWith(entry.getValue());
          }
        }
        return storage;
      });
    }

    try (var executor = Executors.newFixedThreadPool(queries.size())) {
      executor.invokeAll(queries).forEach(future -> future.resultNow().release());
    }

    assertThat(space.getOffloadedBytes()).isGreaterThanOrEqualTo(260L * RUN_BYTES);
    assertThat(space.getUsedBytes()).isZero();
    assertThat(store.files).isEmpty();
    assertThat(directory.resolve(RunStorage.SUBDIRECTORY)).isEmptyDirectory();
  }

  @Test
  void refusesAQueryThatExceedsTheLimitAlone() {
    var space = new DiskSpace(List.of(directory), 3 * RUN_BYTES, Duration.ofMillis(30));
    space.attachStore(new MemoryOverflow());
    space.assignStage(HOLDER_ID, "query");
    space.assignStage(WAITER_ID, "query");
    RunStorage storage = createStorage(space, HOLDER_ID);
    storage.appendRun(encodeRun(new byte[2 * RUN_BYTES]));

    assertThatThrownBy(() -> space.reserveBytes(WAITER_ID, 2 * RUN_BYTES, () -> {}))
        .hasMessageContaining("the worker's disk limit");
    assertThat(space.getOffloadedBytes()).isZero();
    storage.release();
  }

  private static RunStorage createStorage(DiskSpace space, StageId stageId) {
    return new RunStorageFactory(new BlockPool(0, 0), 1 << 20, space, Runnable::run)
        .createStorage(stageId, () -> {});
  }

  private static EncodedRun encodeRun(byte[] content) {
    var output = new ByteOutput();
    output.writeBytes(content, 0, content.length);
    var index = new PageIndex.Builder();
    index.addPage(0, 0, content.length);
    return new EncodedRun(output, index.build(), 1, 1, 0);
  }

  private static final class MemoryOverflow implements OverflowStore {
    final Map<Path, byte[]> files = new ConcurrentHashMap<>();

    @Override
    public boolean sharesDisk() {
      return false;
    }

    @Override
    public StoredFile uploadFile(Path file) {
      try {
        files.put(file, Files.readAllBytes(file));
      } catch (IOException e) {
        throw WaybillException.fromIoFailure("Cannot read " + file, e);
      }
      return new StoredFile() {
        @Override
        public void readBytes(long offset, ByteBuffer target) {
          target.put(files.get(file), (int) offset, target.remaining());
        }

        @Override
        public void deleteFile() {
          files.remove(file);
        }
      };
    }
  }
}
