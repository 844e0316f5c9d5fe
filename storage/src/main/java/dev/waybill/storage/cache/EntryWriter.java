package dev.waybill.storage.cache;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.error.WaybillException;
import dev.waybill.common.io.ByteOutput;
import dev.waybill.common.thread.TaskState;
import dev.waybill.common.thread.TaskTimer;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.StandardCopyOption;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Writes one entry. After a failure of the disk it ignores further frames. Not thread-safe.
 *
 * <p>The file has the frames, the source URI and a trailer: the length and CRC-32C of each frame,
 * the key, the frame count, and the CRC-32C of the trailer.
 */
public final class EntryWriter implements AutoCloseable {
  /** Bounds the direct buffer that the JDK retains for each thread that transfers a heap array. */
  static final int MAX_TRANSFER_BYTES = 256 << 10;

  private final ContentCache cache;
  private final CacheKey key;
  private final CacheDirectory directory;
  private final boolean isPlanned;
  private final ByteOutput trailer = new ByteOutput();
  private @Nullable FileChannel channel;
  private long reservedBytes;
  private int frameCount;
  private boolean hasFailed;
  private boolean isFinished;

  EntryWriter(ContentCache cache, CacheKey key, CacheDirectory directory, boolean isPlanned) {
    this.cache = cache;
    this.isPlanned = isPlanned;
    this.key = key;
    this.directory = directory;
  }

  public void appendFrame(byte[] source, int offset, int length) {
    addFrameRecord(source, offset, length);
    writeBytes(source, offset, length);
  }

  /** Appends adjacent frames with one write. Frame {@code i} ends at {@code endOffsets[i]}. */
  public void appendFrames(byte[] source, int[] endOffsets) {
    int offset = 0;
    for (int endOffset : endOffsets) {
      addFrameRecord(source, offset, endOffset - offset);
      offset = endOffset;
    }
    writeBytes(source, 0, offset);
  }

  private void addFrameRecord(byte[] source, int offset, int length) {
    trailer.writeInt(length);
    trailer.writeInt(computeChecksum(source, offset, length));
    frameCount++;
  }

  public long getWrittenBytes() {
    return reservedBytes;
  }

  public int getFrameCount() {
    return frameCount;
  }

  /** Publishes the entry, or returns false if it does not fit or the disk has failed. */
  public boolean commit() {
    byte[] sourceUri = key.sourceUri().getBytes(StandardCharsets.UTF_8);
    writeBytes(sourceUri, 0, sourceUri.length);
    trailer.writeLong(key.high());
    trailer.writeLong(key.low());
    trailer.writeInt(frameCount);
    trailer.writeInt(computeChecksum(trailer.getArray(), 0, trailer.getSize()));
    writeBytes(trailer.getArray(), 0, trailer.getSize());
    finishWrite();
    return !hasFailed;
  }

  /** Appends bytes of this entry's file in another cache, instead of frames. */
  public void appendCopiedBytes(ByteBuffer bytes) {
    writeBytes(bytes.array(), bytes.arrayOffset() + bytes.position(), bytes.remaining());
  }

  /** Publishes the copied file. Throws DISK_FULL if it does not fit or the disk has failed. */
  public void commitCopy() {
    finishWrite();
    if (hasFailed) {
      throw new WaybillException(ErrorCode.DISK_FULL, "The cache cannot store the entry " + key);
    }
  }

  /** Discards the entry unless it was committed. */
  @Override
  public void close() {
    if (!isFinished) {
      hasFailed = true;
      finishWrite();
    }
  }

  static int computeChecksum(byte[] data, int offset, int length) {
    var checksum = new CRC32C();
    checksum.update(data, offset, length);
    return (int) checksum.getValue();
  }

  private void writeBytes(byte[] source, int offset, int length) {
    hasFailed =
        hasFailed
            || !(isPlanned
                ? cache.tryReservePinnedBytes(length)
                : cache.tryReserveBytes(length, reservedBytes + length));
    if (hasFailed) {
      return;
    }
    reservedBytes += length;
    try (var _ = TaskTimer.enterState(TaskState.DISK)) {
      if (channel == null) {
        channel =
            FileChannel.open(directory.getTemporaryPath(key), CREATE, TRUNCATE_EXISTING, WRITE);
      }
      for (int writtenBytes = 0; writtenBytes < length; ) {
        int transferBytes = Math.min(length - writtenBytes, MAX_TRANSFER_BYTES);
        writtenBytes +=
            channel.write(ByteBuffer.wrap(source, offset + writtenBytes, transferBytes));
      }
    } catch (IOException e) {
      recordFailure(e);
    }
  }

  private void finishWrite() {
    isFinished = true;
    try {
      if (channel != null) {
        channel.close();
      }
      if (!hasFailed) {
        Files.move(
            directory.getTemporaryPath(key),
            directory.getEntryPath(key),
            StandardCopyOption.ATOMIC_MOVE);
      }
    } catch (IOException e) {
      recordFailure(e);
    } finally {
      if (hasFailed) {
        cache.deleteFile(directory.getTemporaryPath(key));
      }
      cache.finishWrite(key, reservedBytes, isPlanned, !hasFailed);
    }
  }

  private void recordFailure(IOException failure) {
    hasFailed = true;
    cache.logFailure(failure);
  }
}
