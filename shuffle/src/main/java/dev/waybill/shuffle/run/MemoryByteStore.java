package dev.waybill.shuffle.run;

import static dev.waybill.shuffle.run.BlockPool.BLOCK_BYTES;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** A byte store in the blocks of a {@link BlockPool}. */
public final class MemoryByteStore implements ByteStore {
  static final long POOL_EXHAUSTED = -1;

  /** A reserved block. Its first writer allocates it, so that page faults block no other writer. */
  private final class Block {
    private @Nullable ByteBuffer buffer;

    synchronized ByteBuffer getOrAllocateBuffer() {
      if (buffer == null) {
        buffer = pool.takeReservedBlock();
      }
      return buffer;
    }
  }

  private final BlockPool pool;
  private final BlockPool.Use use;
  private final AtomicReference<Block[]> blocks = new AtomicReference<>(new Block[0]);
  private int blockCount;
  private long size;

  MemoryByteStore(BlockPool pool, BlockPool.Use use) {
    this.use = use;
    this.pool = pool;
  }

  @Override
  public void readBytes(long address, ByteBuffer target) {
    while (target.hasRemaining()) {
      int length = getContiguousLength(address, target.remaining());
      target.put(target.position(), getWrittenBuffer(address), getBlockOffset(address), length);
      target.position(target.position() + length);
      address += length;
    }
  }

  /** Returns a view of between 1 and {@code maxLength} bytes that start at {@code address}. */
  public ByteBuffer sliceBytes(long address, int maxLength) {
    return getWrittenBuffer(address)
        .slice(getBlockOffset(address), getContiguousLength(address, maxLength));
  }

  /** Appends {@code data[0, length)} and returns its address, or {@link #POOL_EXHAUSTED}. */
  long tryAppendBytes(byte[] data, int length) {
    long startAddress = tryReserveRange(length);
    for (int offset = 0; startAddress != POOL_EXHAUSTED && offset < length; ) {
      long address = startAddress + offset;
      int copiedLength = getContiguousLength(address, length - offset);
      getBlock(address)
          .getOrAllocateBuffer()
          .put(getBlockOffset(address), data, offset, copiedLength);
      offset += copiedLength;
    }
    return startAddress;
  }

  synchronized void releaseBlocks() {
    Block[] releasedBlocks = blocks.getAndSet(new Block[0]);
    for (int blockIndex = 0; blockIndex < blockCount; blockIndex++) {
      pool.releaseBlock(releasedBlocks[blockIndex].buffer);
    }
    blockCount = 0;
  }

  private synchronized long tryReserveRange(int length) {
    int requiredCount = Math.toIntExact(Math.ceilDiv(size + length, BLOCK_BYTES));
    if (!pool.tryReserveBlocks(requiredCount - blockCount, use)) {
      return POOL_EXHAUSTED;
    }
    if (requiredCount > getBlocks().length) {
      blocks.set(Arrays.copyOf(getBlocks(), 2 * requiredCount));
    }
    while (blockCount < requiredCount) {
      getBlocks()[blockCount++] = new Block();
    }
    size += length;
    return size - length;
  }

  private Block[] getBlocks() {
    return Objects.requireNonNull(blocks.get());
  }

  private Block getBlock(long address) {
    return getBlocks()[(int) (address / BLOCK_BYTES)];
  }

  private ByteBuffer getWrittenBuffer(long address) {
    return Objects.requireNonNull(getBlock(address).buffer);
  }

  private static int getBlockOffset(long address) {
    return (int) (address % BLOCK_BYTES);
  }

  private static int getContiguousLength(long address, int maxLength) {
    return Math.min(maxLength, BLOCK_BYTES - getBlockOffset(address));
  }
}
