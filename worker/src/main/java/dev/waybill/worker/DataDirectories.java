package dev.waybill.worker;

import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.error.WaybillException;
import dev.waybill.common.io.PrivateFiles;
import dev.waybill.protocol.message.DiskStatus;
import dev.waybill.shuffle.run.DiskSpace;
import dev.waybill.shuffle.run.RunStorage;
import dev.waybill.storage.cache.ContentCache;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A worker's locked directories, usually one per disk. Shuffle and spill files are spread over all
 * of them, and are deleted at startup and at shutdown. The first also holds the table cache.
 */
final class DataDirectories implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(DataDirectories.class);
  private static final String SPILL = "spill";
  private static final Map<String, String> EXTENSIONS_BY_SUBDIRECTORY =
      Map.of(RunStorage.SUBDIRECTORY, RunStorage.EXTENSION, SPILL, SPILL);

  private final Path firstRoot;
  private final String diskId;
  private final ResourceStack resources;
  private final DiskSpace diskSpace;

  private DataDirectories(Path firstRoot, ResourceStack resources, DiskSpace diskSpace) {
    this.firstRoot = firstRoot;
    diskId = DiskSpace.identifyDisk(firstRoot);
    this.resources = resources;
    this.diskSpace = diskSpace;
  }

  static DataDirectories open(List<Path> roots, long diskLimitBytes) {
    var resources = new ResourceStack();
    try {
      roots.forEach(root -> openDirectory(root, resources));
      return new DataDirectories(roots.getFirst(), resources, new DiskSpace(roots, diskLimitBytes));
    } catch (RuntimeException e) {
      resources.close();
      throw e;
    }
  }

  Path getCacheDirectory() {
    return firstRoot.resolve("cache");
  }

  Path getPythonDirectory() {
    return firstRoot.resolve("python-processes");
  }

  /** Returns the free space of the disk that holds the cache. */
  long readCacheDiskFreeBytes() {
    return firstRoot.toFile().getUsableSpace();
  }

  DiskSpace getDiskSpace() {
    return diskSpace;
  }

  /** Returns a path that no other spill file has. */
  Path createSpillPath() {
    return diskSpace.createPath(SPILL, SPILL);
  }

  /**
   * Returns whether shuffle and spill files occupy more than half of the space that they may use.
   */
  boolean isSpaceLow() {
    return diskSpace.getUsedBytes() > diskSpace.getAvailableBytes();
  }

  /** Describes the disk space for the coordinator's ledger. */
  DiskStatus describeSpace(ContentCache cache) {
    return DiskStatus.newBuilder()
        .setDiskId(diskId)
        .setLimitBytes(diskSpace.getLimitBytes())
        .setFreeBytes(Math.max(0, diskSpace.getFreeBytes()))
        .setUsedBytes(diskSpace.getUsedBytes() + cache.getUsedBytes())
        .setUnevictableBytes(diskSpace.getUsedBytes() + cache.getPinnedBytes())
        .putAllPinnedBytesByLayout(cache.getPinnedBytesByLayout())
        .setEvictedBytes(cache.getEvictedBytes())
        .setBypassedBytes(cache.getBypassedBytes())
        .setOffloadedBytes(diskSpace.getOffloadedBytes())
        .build();
  }

  @Override
  public void close() {
    resources.close();
  }

  private static void openDirectory(Path root, ResourceStack resources) {
    try {
      PrivateFiles.createDirectories(root);
      lockDirectory(
          root,
          resources.addResource(
              FileChannel.open(
                  root.resolve("worker.lock"),
                  StandardOpenOption.CREATE,
                  StandardOpenOption.WRITE)));
      for (String subdirectory : EXTENSIONS_BY_SUBDIRECTORY.keySet()) {
        PrivateFiles.restrictDirectory(root.resolve(subdirectory));
      }
    } catch (IOException e) {
      throw new WaybillException(
          ErrorCode.IO_ERROR, "Cannot use the data directory %s: %s".formatted(root, e), e);
    }
    deleteTemporaryFiles(root);
    resources.<AutoCloseable>addResource(() -> deleteTemporaryFiles(root));
  }

  private static void deleteTemporaryFiles(Path root) {
    EXTENSIONS_BY_SUBDIRECTORY.forEach((subdirectory, extension) -> {
      try (DirectoryStream<Path> files =
          Files.newDirectoryStream(root.resolve(subdirectory), "*." + extension)) {
        for (Path file : files) {
          Files.deleteIfExists(file);
        }
      } catch (IOException e) {
        LOGGER.warn("Cannot delete the temporary files in {}: {}", root, e.toString());
      }
    });
  }

  private static void lockDirectory(Path root, FileChannel lockChannel) throws IOException {
    String message = "Another worker uses the data directory " + root;
    try {
      if (lockChannel.tryLock() == null) {
        throw new WaybillException(ErrorCode.INVALID_ARGUMENT, message);
      }
    } catch (OverlappingFileLockException e) {
      throw new WaybillException(ErrorCode.INVALID_ARGUMENT, message, e);
    }
  }
}
