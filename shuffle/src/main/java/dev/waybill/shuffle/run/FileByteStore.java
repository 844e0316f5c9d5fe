package dev.waybill.shuffle.run;

import dev.waybill.common.error.WaybillException;
import dev.waybill.common.io.PrivateFiles;
import dev.waybill.common.thread.TaskState;
import dev.waybill.common.thread.TaskTimer;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Objects;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A byte store in one file, which is never synchronized. Callers must not be interrupted, because
 * an interrupt closes the channel for all of them. A {@link FileOffloader} may replace the file
 * with a copy in the store.
 */
public final class FileByteStore implements ByteStore {
  private static final Logger LOGGER = LoggerFactory.getLogger(FileByteStore.class);

  /** Bounds the native buffer that the JDK caches per thread for I/O on heap arrays. */
  private static final int MAX_TRANSFER_BYTES = 256 * 1024;

  /** The result of {@link #reserveRange} for a file that takes no more bytes. */
  static final long SEALED = -1;

  private final Path file;
  private final FileChannel channel;
  private final PageCacheAdvisor advisor;

  /** Readers share it, and closing the channel excludes them. */
  private final ReadWriteLock channelLock = new ReentrantReadWriteLock();

  private volatile OverflowStore.@Nullable StoredFile storedFile;
  private volatile boolean isDeleted;
  private volatile long accessNanos = System.nanoTime();
  private long length;
  private int pendingWriteCount;
  private boolean isSealed;

  private FileByteStore(Path file, FileChannel channel) {
    this.file = file;
    this.channel = channel;
    advisor = new PageCacheAdvisor(file);
  }

  static FileByteStore createFile(Path file) {
    try {
      PrivateFiles.createDirectories(Objects.requireNonNull(file.getParent()));
      FileChannel channel =
          FileChannel.open(
              file,
              StandardOpenOption.CREATE_NEW,
              StandardOpenOption.READ,
              StandardOpenOption.WRITE);
      return new FileByteStore(file, channel);
    } catch (IOException e) {
      throw WaybillException.fromIoFailure("Cannot create shuffle file " + file, e);
    }
  }

  @Override
  public void readBytes(long address, ByteBuffer target) throws IOException {
    accessNanos = System.nanoTime();
    channelLock.readLock().lock();
    try {
      OverflowStore.StoredFile stored = storedFile;
      if (stored == null) {
        readChannel(address, target);
      } else {
        stored.readBytes(address, target);
      }
    } finally {
      channelLock.readLock().unlock();
    }
  }

  private void readChannel(long address, ByteBuffer target) throws IOException {
    int limit = target.limit();

    try (var _ = TaskTimer.enterState(TaskState.DISK)) {
      while (target.position() < limit) {
        target.limit(target.position() + Math.min(limit - target.position(), MAX_TRANSFER_BYTES));
        int byteCount = channel.read(target, address);
        if (byteCount < 0) {
          throw new EOFException("Shuffle file %s ends before offset %d".formatted(file, address));
        }
        address += byteCount;
      }
    }
  }

  @Override
  public void announceRead(long start, long end, long limit) {
    if (channelLock.readLock().tryLock()) {
      try {
        if (channel.isOpen()) {
          advisor.announceRange(start, end, limit);
        }
      } finally {
        channelLock.readLock().unlock();
      }
    }
  }

  /** Writes {@code data[0, byteCount)} to a range of {@link #reserveRange}. */
  void writeBytes(long address, byte[] data, int byteCount) {
    try (var _ = TaskTimer.enterState(TaskState.DISK)) {
      for (int offset = 0; offset < byteCount; ) {

        ByteBuffer source =
            ByteBuffer.wrap(data, offset, Math.min(byteCount - offset, MAX_TRANSFER_BYTES));
        offset += channel.write(source, address + offset);
      }
    } catch (IOException e) {

      throw WaybillException.fromIoFailure("Cannot write shuffle file " + file, e);
    } finally {
      accessNanos = System.nanoTime();
      synchronized (this) {
        pendingWriteCount--;
      }
    }
  }

  /** Returns the length that the file has once all started writes are complete. */
  synchronized long getLength() {
    return length;
  }

  /** Reserves {@code byteCount} bytes at the end, and returns their address or {@link #SEALED}. */
  synchronized long reserveRange(int byteCount) {
    if (isSealed) {
      return SEALED;
    }
    pendingWriteCount++;
    length += byteCount;
    return length - byteCount;
  }

  /** Ends all writing, unless a write is in progress. */
  synchronized boolean trySeal() {
    isSealed |= pendingWriteCount == 0;
    return isSealed;
  }

  Path getPath() {
    return file;
  }

  long getAccessNanos() {
    return accessNanos;
  }

  boolean isDeleted() {
    return isDeleted;
  }

  /** Serves the sealed file from {@code copy}. Returns false if it was deleted meanwhile. */
  boolean replaceFile(OverflowStore.StoredFile copy) {
    channelLock.writeLock().lock();
    try {
      if (!isDeleted) {
        storedFile = copy;
        deleteLocalFile();
        return true;
      }
    } finally {
      channelLock.writeLock().unlock();
    }
    copy.deleteFile();
    return false;
  }

  /** Deletes the file or its copy, and returns whether it was on the disk. */
  boolean deleteFile() {
    channelLock.writeLock().lock();
    try {
      isDeleted = true;
      deleteLocalFile();
    } finally {
      channelLock.writeLock().unlock();
    }
    OverflowStore.StoredFile stored = storedFile;
    if (stored != null) {
      stored.deleteFile();
    }
    return stored == null;
  }

  private void deleteLocalFile() {
    advisor.close();
    try {
      channel.close();
      Files.deleteIfExists(file);
    } catch (IOException e) {
      LOGGER.warn("Cannot delete shuffle file {}: {}", file, e.toString());
    }
  }
}
