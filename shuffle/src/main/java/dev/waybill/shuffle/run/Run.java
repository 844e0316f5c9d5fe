package dev.waybill.shuffle.run;

import dev.waybill.common.io.ByteOutput;
import dev.waybill.common.vector.BatchSink;
import dev.waybill.shuffle.page.BatchAssembler;
import dev.waybill.shuffle.page.ShufflePage;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * The rows of one writer buffer, as pages in ascending partition order. The store has the pages,
 * their {@link BlockSizes}, and their {@link PageIndex} if that does not fit in the heap.
 *
 * @param indexOffset the end of the block sizes
 * @param salt a random value in every page checksum, so that intact pages of another run are
 *     refused
 * @param includedTags if not null, only the rows whose last column has one of these values count
 */
public record Run(
    ByteStore store,
    long address,
    int pageBytes,
    int indexOffset,
    int storedLength,
    @Nullable PageIndex residentIndex,
    int partitionStart,
    int partitionEnd,
    int rowCount,
    int salt,
    @Nullable BitSet includedTags) {

  public Run withIncludedTags(BitSet tags) {
    return new Run(
        store,
        address,
        pageBytes,
        indexOffset,
        storedLength,
        residentIndex,
        partitionStart,
        partitionEnd,
        rowCount,
        salt,
        tags);
  }

  Run withLocation(ByteStore newStore, long newAddress) {
    return new Run(
        newStore,
        newAddress,
        pageBytes,
        indexOffset,
        storedLength,
        residentIndex,
        partitionStart,
        partitionEnd,
        rowCount,
        salt,
        includedTags);
  }

  /**
   * Passes the rows of the partitions {@code [start, end)} to {@code assembler}, whatever their
   * tags.
   */
  public void decodePartitions(
      int start, int end, ByteOutput buffer, BatchAssembler assembler, BatchSink sink)
      throws IOException {
    if (!overlapsPartitions(start, end)) {
      return;
    }
    PageIndex index = readIndex();
    int offset = index.getOffset(index.findStartPage(start));
    int length = index.getOffset(index.findEndPage(end)) - offset;
    byte[] data = buffer.reserveBytes(length);
    store.announceRead(address + offset, address + offset + length, address + pageBytes);
    store.readBytes(address + offset, ByteBuffer.wrap(data, 0, length));
    ShufflePage.verifyPages(data, 0, length, salt);
    var _ = assembler.appendPages(data, 0, length, start, end, sink);
  }

  boolean overlapsPartitions(int start, int end) {
    return start < partitionEnd && end > partitionStart;
  }

  PageIndex readIndex() throws IOException {
    int length = storedLength - indexOffset;
    return residentIndex != null
        ? residentIndex
        : PageIndex.decodeFrom(
            store.readArray(address + indexOffset, length), length, partitionStart, salt);
  }

  BlockSizes readBlockSizes() throws IOException {
    return BlockSizes.decodeFrom(store.readArray(address + pageBytes, indexOffset - pageBytes));
  }
}
