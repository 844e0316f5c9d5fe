package dev.waybill.shuffle.run;

import dev.waybill.common.io.ByteOutput;
import dev.waybill.shuffle.page.ArrayPool;
import dev.waybill.shuffle.page.Chunk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The content of a {@link Chunk} of {@code byteLength} bytes, before its segments are read.
 *
 * @param boundaryPageBytes the size of the pages that may have rows of unrequested partitions
 */
public record ChunkPlan(
    byte[] headerBytes, List<Segment> segments, int byteLength, int boundaryPageBytes) {
  /** Consecutive pages of one run, with its {@link Run#includedTags}. */
  public record Segment(Extent extent, int salt, @Nullable BitSet includedTags)
      implements Chunk.SegmentEntry {
    @Override
    public int byteLength() {
      return extent.byteLength();
    }
  }

  /** Returns the ranges that hold the segments, in their order. */
  public List<Extent> listExtents() {
    return Extent.coalesceSegments(segments);
  }

  /** Returns whether pages have rows of unrequested attempts, which no reader may receive. */
  public boolean requiresFiltering() {
    for (Segment segment : segments) {
      if (segment.includedTags() != null) {
        return true;
      }
    }
    return false;
  }

  /** Reads and verifies the chunk, without filtering it. */
  public Chunk readChunk(ArrayPool pool) throws IOException {
    byte[] data = pool.acquireBytes(byteLength + ByteOutput.PADDING_BYTES);
    ByteBuffer target = ByteBuffer.wrap(data).put(headerBytes);
    for (Extent extent : listExtents()) {
      extent.copyBytes(target);
    }
    return new Chunk(data, byteLength);
  }
}
