package dev.waybill.shuffle.run;

import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.error.WaybillException;
import dev.waybill.common.io.ByteOutput;
import dev.waybill.common.memory.MemoryReservation;
import dev.waybill.metadata.StageId;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * Holds runs that are deleted together: in memory while the block pool lasts, otherwise in files.
 * It is reference counted, and starts with one reference. Thread-safe.
 */
public final class RunStorage {
  public static final String SUBDIRECTORY = "shuffle";
  public static final String EXTENSION = "pages";

  private static final long STANDARD_FILE_BYTES = 16L << 20;

  /** The heap size of a run and of the references to it. */
  private static final int DESCRIPTOR_BYTES = 80;

  private static final int INDEX_OVERHEAD_BYTES = 40;

  /** A storage with less than this share of the descriptor memory is never refused. */
  private static final int GUARANTEED_DESCRIPTOR_DIVISOR = 16;

  /** A file grows to this share of the storage, which bounds the number of open files. */
  private static final int FILE_GROWTH_DIVISOR = 128;

  record Location(ByteStore store, long address) {}

  private final RunStorageFactory resources;
  private final MemoryByteStore memory;
  private final StageId stageId;
  private final Runnable cancellationCheck;
  private final MemoryReservation indexMemory;
  private final MemoryReservation descriptorMemory;
  private final List<FileByteStore> files = new ArrayList<>();
  private final AtomicInteger referenceCount = new AtomicInteger(1);
  private final Queue<Runnable> releaseActions = new ConcurrentLinkedQueue<>();
  private long totalFileBytes;

  RunStorage(
      RunStorageFactory resources,
      MemoryByteStore memory,
      StageId stageId,
      Runnable cancellationCheck) {
    this.resources = resources;
    this.memory = memory;
    this.stageId = stageId;
    this.cancellationCheck = cancellationCheck;
    indexMemory = resources.indexPool().createReservation();
    descriptorMemory = resources.descriptorPool().createReservation();
  }

  public Run appendRun(EncodedRun run) {
    return Objects.requireNonNull(storeRun(run, /* allowsFile= */ true));
  }

  /** Returns null if {@code run} does not fit in memory. */
  public @Nullable Run tryAppendToMemory(EncodedRun run) {
    return storeRun(run, /* allowsFile= */ false);
  }

  public synchronized long getRunCount() {
    return descriptorMemory.getBytes() / DESCRIPTOR_BYTES;
  }

  /** Runs {@code action} when the runs are deleted. The caller holds a reference. */
  public void addReleaseAction(Runnable action) {
    releaseActions.add(action);
  }

  /** Adds a reference, or returns false if the runs are already deleted. */
  public boolean tryRetain() {
    return referenceCount.getAndUpdate(count -> count == 0 ? 0 : count + 1) > 0;
  }

  /** Removes a reference. Removing the last one deletes the runs. */
  public void release() {
    if (referenceCount.decrementAndGet() == 0) {
      deleteRuns();
    }
  }

  private synchronized void deleteRuns() {
    memory.releaseBlocks();
    indexMemory.close();
    descriptorMemory.close();
    releaseActions.forEach(resources.deletionExecutor()::execute);
    // The stage stays charged meanwhile, which tells the coordinator that space will appear.
    files.forEach(file ->
        resources
            .deletionExecutor()
            .execute(() -> resources.diskSpace().deleteFile(file, stageId)));
  }

  private @Nullable Run storeRun(EncodedRun run, boolean allowsFile) {
    ByteOutput content = run.content();
    PageIndex index = run.index();
    int indexOffset = content.getSize();
    long indexBytes = reserveHeap(index);
    if (indexBytes == 0) {
      index.encodeTo(content, run.salt());
    }
    int length = content.getSize();
    content.setSize(indexOffset);
    var location = new Location(memory, memory.tryAppendBytes(content.getArray(), length));
    if (location.address() == MemoryByteStore.POOL_EXHAUSTED) {
      if (!allowsFile) {
        releaseHeap(indexBytes);
        return null;
      }
      location = appendToFile(content.getArray(), length);
    }
    return new Run(
        location.store(),
        location.address(),
        run.getPageBytes(),
        indexOffset,
        length,
        indexBytes == 0 ? null : index,
        index.getPartitionStart(),
        index.getPartitionEnd(),
        run.rowCount(),
        run.salt(),
        null);
  }

  /**
   * Reserves one descriptor. Returns the bytes reserved for {@code index}, or 0 if none are left.
   */
  private synchronized long reserveHeap(PageIndex index) {
    long descriptorBytes = descriptorMemory.getBytes() + DESCRIPTOR_BYTES;
    if (descriptorBytes
        <= resources.descriptorPool().getLimitBytes() / GUARANTEED_DESCRIPTOR_DIVISOR) {
      descriptorMemory.forceResize(descriptorBytes);
    } else if (!descriptorMemory.tryResize(descriptorBytes)) {
      throw new WaybillException(
          ErrorCode.LIMIT_EXCEEDED,
          "A shuffle has %d runs and %d bytes on one worker, whose memory cannot index more; increase --worker-memory"
              .formatted(getRunCount(), totalFileBytes));
    }
    long indexBytes = (long) index.getEncodedLength() + INDEX_OVERHEAD_BYTES;
    return indexMemory.tryResize(indexMemory.getBytes() + indexBytes) ? indexBytes : 0;
  }

  private synchronized void releaseHeap(long indexBytes) {
    descriptorMemory.forceResize(descriptorMemory.getBytes() - DESCRIPTOR_BYTES);
    indexMemory.forceResize(indexMemory.getBytes() - indexBytes);
  }

  /**
   * Charges the descriptor of a run that {@link RunInterleaver} stores, and {@code indexBytes} of
   * its indexes.
   */
  synchronized void chargeInterleavedRun(long indexBytes) {
    descriptorMemory.forceResize(descriptorMemory.getBytes() + DESCRIPTOR_BYTES);
    indexMemory.forceResize(indexMemory.getBytes() + indexBytes + INDEX_OVERHEAD_BYTES);
  }

  /**
   * The last quarter stays for page indexes, which every request would otherwise read from the
   * disk.
   */
  public boolean hasIndexMemory() {
    return resources.indexPool().getReservedBytes() < resources.indexPool().getLimitBytes() * 3 / 4;
  }

  Location appendToFile(byte[] data, int length) {
    DiskSpace space = resources.diskSpace();
    space.reserveBytes(stageId, length, cancellationCheck);
    FileByteStore file;
    long address;
    try {
      synchronized (this) {
        long maxFileBytes = Math.max(STANDARD_FILE_BYTES, totalFileBytes / FILE_GROWTH_DIVISOR);
        address =
            files.isEmpty() || files.getLast().getLength() + length > maxFileBytes
                ? FileByteStore.SEALED
                : files.getLast().reserveRange(length);
        if (address == FileByteStore.SEALED) {
          files.add(FileByteStore.createFile(space.createPath(SUBDIRECTORY, EXTENSION)));
          address = files.getLast().reserveRange(length);
          space.addFile(files.getLast(), stageId);
        }
        file = files.getLast();
        totalFileBytes += length;
      }
    } catch (RuntimeException | Error e) {
      space.releaseBytes(stageId, length);
      throw e;
    }
    file.writeBytes(address, data, length);
    return new Location(file, address);
  }
}
