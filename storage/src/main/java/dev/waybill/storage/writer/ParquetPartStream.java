package dev.waybill.storage.writer;

import dev.waybill.storage.store.BackgroundReads;
import dev.waybill.storage.store.ObjectInfo;
import dev.waybill.storage.store.ObjectReader;
import dev.waybill.storage.store.ObjectStore;
import dev.waybill.storage.store.ObjectStores;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.Function;

/**
 * The bytes of several Parquet files in sequence, with the leading magic number of each replaced by
 * the little-endian length of its footer. A consumer that knows the file sizes can thus separate
 * pages from footers without buffering a file, and resume at any offset.
 *
 * <p>Blocks are read in parallel, ahead of the consumer. Each stream may always hold one block; all
 * further blocks share a budget of the process.
 */
public final class ParquetPartStream extends InputStream {
  private static final int BLOCK_BYTES = 1 << 20;
  private static final int MAX_PREFETCHED_BLOCK_COUNT = 64;
  private static final int MAX_PREFETCHED_BYTES = 16 << 20;
  private static final Semaphore PREFETCH_BUDGET =
      new Semaphore((int) Math.min(64 << 20, Runtime.getRuntime().maxMemory() / 10));

  private record Block(CompletableFuture<byte[]> content, int reservedBytes) {}

  private final Function<ObjectInfo, ObjectReader> readerFactory;
  private final Deque<ObjectInfo> unreadFiles;
  private final Deque<Block> blocks = new ArrayDeque<>();
  private final int maxBlockCount;

  /** The position of the next block in the first unread file. */
  private long filePosition;

  private int reservedBytes;
  private ByteBuffer currentBlock = ByteBuffer.allocate(0);

  public ParquetPartStream(ObjectStore store, List<ObjectInfo> files, long offset) {
    this(store::openReader, ObjectStores.isRemote(store.getUri()), files, offset);
  }

  public ParquetPartStream(
      Function<ObjectInfo, ObjectReader> readerFactory,
      boolean isRemote,
      List<ObjectInfo> files,
      long offset) {
    this.readerFactory = readerFactory;
    unreadFiles = new ArrayDeque<>(files);
    maxBlockCount = isRemote ? MAX_PREFETCHED_BLOCK_COUNT : 2;
    advancePosition(offset);
  }

  /** Restores the next file of {@code parts}, which has {@code sizeBytes}, into {@code output}. */
  public static void copyFile(InputStream parts, long sizeBytes, OutputStream output)
      throws IOException {
    parts.skipNBytes(Integer.BYTES);
    new FileAssembler(List.of(), output).copyBytes(parts, sizeBytes - Integer.BYTES);
  }

  @Override
  public int read() {
    return loadBlock() ? Byte.toUnsignedInt(currentBlock.get()) : -1;
  }

  @Override
  public int read(byte[] target, int offset, int length) {
    if (length > 0 && !loadBlock()) {
      return -1;
    }
    int count = Math.min(length, currentBlock.remaining());
    currentBlock.get(target, offset, count);
    return count;
  }

  @Override
  public void close() {
    for (Block block : blocks) {
      var _ =
          block.content().whenComplete((_, _) -> PREFETCH_BUDGET.release(block.reservedBytes()));
    }
    blocks.clear();
  }

  private boolean loadBlock() {
    if (currentBlock.hasRemaining()) {
      return true;
    }
    startReads();
    if (blocks.isEmpty()) {
      return false;
    }
    currentBlock = ByteBuffer.wrap(BackgroundReads.awaitResult(blocks.getFirst().content()));
    int releasedBytes = blocks.removeFirst().reservedBytes();
    reservedBytes -= releasedBytes;
    PREFETCH_BUDGET.release(releasedBytes);
    return true;
  }

  private void startReads() {
    while (!unreadFiles.isEmpty()
        && blocks.size() < maxBlockCount
        && reservedBytes < MAX_PREFETCHED_BYTES) {
      ObjectInfo file = unreadFiles.getFirst();
      long position = filePosition;
      int length = (int) Math.min(BLOCK_BYTES, file.size() - position);
      int requiredBytes = blocks.isEmpty() ? 0 : length;
      if (!PREFETCH_BUDGET.tryAcquire(requiredBytes)) {
        return;
      }
      reservedBytes += requiredBytes;
      blocks.add(
          new Block(
              BackgroundReads.startRead(() -> readBlock(file, position, length)), requiredBytes));
      advancePosition(length);
    }
  }

  private void advancePosition(long byteCount) {
    filePosition += byteCount;
    while (!unreadFiles.isEmpty() && filePosition >= unreadFiles.getFirst().size()) {
      filePosition -= unreadFiles.removeFirst().size();
    }
  }

  private byte[] readBlock(ObjectInfo file, long position, int length) {
    byte[] block = new byte[length];
    try (ObjectReader reader = readerFactory.apply(file)) {
      reader.readFully(position, block, 0, length);
      long footerLengthPosition = file.size() - 2 * Integer.BYTES;
      if (length == file.size()) {
        System.arraycopy(block, (int) footerLengthPosition, block, 0, Integer.BYTES);
      } else if (position < Integer.BYTES) {
        reader.readFully(footerLengthPosition + position, block, 0, Integer.BYTES - (int) position);
      }
      reader.verifyUnchanged();
    }
    return block;
  }
}
