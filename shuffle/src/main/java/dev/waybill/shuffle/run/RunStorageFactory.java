package dev.waybill.shuffle.run;

import java.nio.file.Path;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;

/** Creates storages that share one block pool, disk quota and directory. Thread-safe. */
public final class RunStorageFactory {
  private final Path directory;
  private final BlockPool blockPool;
  private final DiskQuota diskQuota;
  private final Executor deletionExecutor;
  private final AtomicLong fileCount = new AtomicLong();

  /** {@code deletionExecutor} deletes files, which can take seconds. */
  public RunStorageFactory(
      Path directory, BlockPool blockPool, DiskQuota diskQuota, Executor deletionExecutor) {
    this.directory = directory;
    this.blockPool = blockPool;
    this.diskQuota = diskQuota;
    this.deletionExecutor = deletionExecutor;
  }

  /** Returns an empty storage whose file name starts with {@code namePrefix}. */
  public RunStorage createStorage(String namePrefix) {
    Path file = directory.resolve(namePrefix + "-" + fileCount.incrementAndGet() + ".pages");
    return new RunStorage(
        new MemoryByteStore(blockPool), new FileByteStore(file, diskQuota), deletionExecutor);
  }
}
