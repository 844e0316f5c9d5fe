package dev.waybill.storage.store;

import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/**
 * Hides the latency of a remote store. Announced ranges are combined or divided into blocks, which
 * download in parallel within a memory budget. Any other read goes directly to the store.
 */
final class PrefetchingReader implements ObjectReader {
  private static final int PROCESS_BUDGET_BYTES =
      (int) Math.min(512 << 20, Runtime.getRuntime().maxMemory() / 10);
  private static final int READER_BUDGET_BYTES = Math.min(32 << 20, PROCESS_BUDGET_BYTES / 2);
  private static final int BLOCK_BYTES = READER_BUDGET_BYTES / 16;

  /** Downloading a gap of this size costs less than another request. */
  private static final int MAX_GAP_BYTES = 128 << 10;

  private static final Semaphore PROCESS_BUDGET = new Semaphore(PROCESS_BUDGET_BYTES);

  /** One request for a range of the object. Thread-safe. */
  @FunctionalInterface
  interface RangeSource {
    void readRange(long position, byte[] target, int targetOffset, int length);
  }

  private static final class Block {
    final long start;
    long end;

    /** The announced bytes that have not been read. A released block has none. */
    long unreadBytes;

    /** The fraction of its range that precedes the block. A caller reads all ranges in lockstep. */
    double rangeFraction;

    @Nullable Block predecessorInRange;
    @Nullable CompletableFuture<byte[]> download;

    Block(long start, long end) {
      this.start = start;
      this.end = end;
      unreadBytes = end - start;
    }

    int getLength() {
      return (int) (end - start);
    }
  }

  private record BlockPlan(List<ByteRange> ranges, NavigableMap<Long, Block> blocks) {}

  private final RangeSource source;
  private final Deque<Block> downloadQueue = new ArrayDeque<>();
  private BlockPlan currentPlan = planBlocks(List.of());
  private BlockPlan followingPlan = planBlocks(List.of());
  private int reservedBytes;

  PrefetchingReader(RangeSource source) {
    this.source = source;
  }

  @Override
  public void prefetchRanges(List<ByteRange> ranges, List<ByteRange> followingRanges) {
    currentPlan.blocks().values().forEach(this::releaseBlock);
    if (followingPlan.ranges().equals(ranges)) {
      currentPlan = followingPlan;
    } else {
      followingPlan.blocks().values().forEach(this::releaseBlock);
      currentPlan = planBlocks(ranges);
    }
    followingPlan = planBlocks(followingRanges);
    downloadQueue.clear();
    for (BlockPlan plan : List.of(currentPlan, followingPlan)) {
      plan.blocks().values().stream()
          .sorted(Comparator.comparingDouble(block -> block.rangeFraction))
          .forEach(downloadQueue::add);
    }
    startQueuedDownloads();
  }

  @Override
  public void readFully(long position, byte[] target, int targetOffset, int length) {
    int readBytes = 0;
    while (readBytes < length) {
      readBytes +=
          readPrefix(position + readBytes, target, targetOffset + readBytes, length - readBytes);
      startQueuedDownloads();
    }
  }

  @Override
  public void close() {
    prefetchRanges(List.of(), List.of());
  }

  private int readPrefix(long position, byte[] target, int targetOffset, int length) {
    Map.Entry<Long, Block> entry = currentPlan.blocks().floorEntry(position);
    if (entry == null
        || position >= entry.getValue().end
        || !tryStartDownload(entry.getValue(), READER_BUDGET_BYTES)) {
      source.readRange(position, target, targetOffset, length);
      return length;
    }
    Block block = entry.getValue();
    int count = (int) Math.min(length, block.end - position);
    byte[] data = BackgroundReads.awaitResult(Objects.requireNonNull(block.download));
    System.arraycopy(data, (int) (position - block.start), target, targetOffset, count);
    block.unreadBytes -= count;
    if (block.unreadBytes <= 0) {
      releaseBlock(block);
    }
    // Earlier blocks of the range have unread bytes if the caller skipped pages.
    while (block.predecessorInRange != null) {
      releaseBlock(block.predecessorInRange);
      block.predecessorInRange = block.predecessorInRange.predecessorInRange;
    }
    return count;
  }

  private void startQueuedDownloads() {
    // Blocks that are never read must leave some budget for those that are.
    while (!downloadQueue.isEmpty()) {
      Block block = downloadQueue.getFirst();
      if (block.unreadBytes > 0 && !tryStartDownload(block, READER_BUDGET_BYTES / 4 * 3)) {
        return;
      }
      downloadQueue.removeFirst();
    }
  }

  private boolean tryStartDownload(Block block, int budgetBytes) {
    int length = block.getLength();
    if (block.download == null
        && block.unreadBytes > 0
        && reservedBytes + length <= budgetBytes
        && PROCESS_BUDGET.tryAcquire(length)) {
      reservedBytes += length;
      block.download =
          BackgroundReads.startRead(() -> {
            byte[] data = new byte[length];
            source.readRange(block.start, data, 0, length);
            return data;
          });
    }
    return block.download != null;
  }

  private void releaseBlock(Block block) {
    if (block.download != null) {
      reservedBytes -= block.getLength();
      var _ = block.download.whenComplete((_, _) -> PROCESS_BUDGET.release(block.getLength()));
    }
    block.download = null;
    block.unreadBytes = 0;
  }

  private static BlockPlan planBlocks(List<ByteRange> ranges) {
    NavigableMap<Long, Block> blocks = new TreeMap<>();
    Block combined = null;
    for (ByteRange range :
        ranges.stream().sorted(Comparator.comparingLong(ByteRange::offset)).toList()) {
      long end = range.offset() + range.length();
      if (range.length() > BLOCK_BYTES) {
        divideRange(range, blocks);
        combined = null;
      } else if (combined != null
          && range.offset() - combined.end <= MAX_GAP_BYTES
          && end - combined.start <= BLOCK_BYTES) {
        combined.end = Math.max(combined.end, end);
        combined.unreadBytes += range.length();
      } else {
        combined = new Block(range.offset(), end);
        blocks.put(combined.start, combined);
      }
    }
    return new BlockPlan(ranges, blocks);
  }

  private static void divideRange(ByteRange range, Map<Long, Block> blocks) {
    Block predecessor = null;
    for (long offset = 0; offset < range.length(); offset += BLOCK_BYTES) {
      var block =
          new Block(
              range.offset() + offset,
              range.offset() + Math.min(range.length(), offset + BLOCK_BYTES));
      block.rangeFraction = (double) offset / (double) range.length();
      block.predecessorInRange = predecessor;
      blocks.put(block.start, block);
      predecessor = block;
    }
  }
}
