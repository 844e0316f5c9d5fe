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
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A byte store in one file, which is never synchronized. Callers must not be interrupted, because
 * an interrupt closes the channel for all of them.
 */
public final class FileByteStore implements ByteStore {
  private static final Logger LOGGER = LoggerFactory.getLogger(FileByteStore.class);

  /** Bounds the native buffer that the JDK caches per thread for I/O on heap arrays. */
  private static final int MAX_TRANSFER_BYTES = 256 * 1024;

  private final Path file;
  private final FileChannel channel;
  private final PageCacheAdvisor advisor;

  private long length;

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
    advisor.announceRange(start, end, limit);
  }

  /** Writes {@code data[0, byteCount)} at {@code address}. */
  void writeBytes(long address, byte[] data, int byteCount) {
    try (var _ = TaskTimer.enterState(TaskState.DISK)) {
      for (int offset = 0; offset < byteCount; ) {

        ByteBuffer source =
            ByteBuffer.wrap(data, offset, Math.min(byteCount - offset, MAX_TRANSFER_BYTES));
        offset += channel.write(source, address + offset);
      }
    } catch (IOException e) {

      throw WaybillException.fromIoFailure("Cannot write shuffle file " + file, e);
    }
  }

  /** Returns the length that the file has once all started writes are complete. */
  synchronized long getLength() {
    return length;
  }

  /** Reserves {@code byteCount} bytes at the end of the file, and returns their address. */
  synchronized long reserveRange(int byteCount) {
    length += byteCount;
    return length - byteCount;
  }

  void deleteFile() {
    advisor.close();
    try {
      channel.close();
      Files.deleteIfExists(file);
    } catch (IOException e) {
      LOGGER.warn("Cannot delete shuffle file {}: {}", file, e.toString());
    }
  }
}
