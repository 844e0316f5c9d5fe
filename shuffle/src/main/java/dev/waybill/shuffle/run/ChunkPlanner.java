package dev.waybill.shuffle.run;

import dev.waybill.shuffle.page.Chunk;
import dev.waybill.shuffle.page.ChunkRequest;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntToLongFunction;

/**
 * Collects the pages of the partitions {@code [partitionStart, partitionEnd)} from one run after
 * another, until a chunk has {@code maxBytes}. The first page is accepted whatever its size. It
 * announces the collected pages to their files, which start to load them.
 */
final class ChunkPlanner {
  /** The result of adding a run of which no page is left. */
  static final int COMPLETE = -1;

  private final int partitionCount;
  private final int partitionStart;
  private final int partitionEnd;
  private final int rangeEnd;
  private final int maxBytes;
  private final List<ChunkPlan.Segment> segments = new ArrayList<>();
  private int byteLength = Chunk.FIXED_HEADER_BYTES;
  private int boundaryPageBytes;

  ChunkPlanner(int partitionCount, ChunkRequest request, int partitionEnd) {
    this.partitionCount = partitionCount;
    this.partitionStart = request.range().start();
    this.partitionEnd = partitionEnd;
    this.rangeEnd = request.range().end();
    this.maxBytes = request.maxBytes();
  }

  /** Adds the pages from {@code minPage}; returns the first that does not fit, or COMPLETE. */
  int addRun(Run run, int minPage) throws IOException {
    if (!run.overlapsPartitions(partitionStart, partitionEnd)) {
      return COMPLETE;
    }
    PageIndex index = run.readIndex();
    int startPage = Math.max(index.findStartPage(partitionStart), minPage);
    int endPage = index.findEndPage(partitionEnd);
    if (startPage >= endPage) {
      return COMPLETE;
    }
    int fittingEndPage =
        findFittingEndPage(
            startPage, endPage, page -> index.getOffset(page) - index.getOffset(startPage));
    int segmentLength = index.getOffset(fittingEndPage) - index.getOffset(startPage);
    if (segmentLength > 0) {
      long address = run.address() + index.getOffset(startPage);
      addSegment(
          new ChunkPlan.Segment(
              run.store(), address, segmentLength, run.salt(), run.includedTags()));
      if (!(run.store() instanceof MemoryByteStore)) {
        run.store()
            .announceRead(
                address,
                address + segmentLength,
                run.address() + index.getOffset(index.findEndPage(rangeEnd)));
      }
      if (partitionStart > 0 || partitionEnd < partitionCount) {
        boundaryPageBytes +=
            Math.min(
                segmentLength,
                index.getSharedPageBytes(startPage) + index.getSharedPageBytes(fittingEndPage - 1));
      }
    }
    return fittingEndPage < endPage ? fittingEndPage : COMPLETE;
  }

  ChunkPlan createPlan(long outputDigest, long layoutId, long nextCursor) {
    var header = new Chunk.Header(outputDigest, layoutId, nextCursor, partitionStart, partitionEnd);
    byte[] headerBytes = Chunk.encodeHeader(header, segments);
    return new ChunkPlan(headerBytes, segments, byteLength, boundaryPageBytes);
  }

  private void addSegment(ChunkPlan.Segment segment) {
    segments.add(segment);
    byteLength += Chunk.SEGMENT_ENTRY_BYTES + segment.byteLength();
  }

  private int findFittingEndPage(int startPage, int endPage, IntToLongFunction bytesBefore) {
    int availableBytes = maxBytes - byteLength - Chunk.SEGMENT_ENTRY_BYTES;
    int pageIndex = bytesBefore.applyAsLong(endPage) <= availableBytes ? endPage : startPage;
    while (pageIndex < endPage && bytesBefore.applyAsLong(pageIndex + 1) <= availableBytes) {
      pageIndex++;
    }
    return Math.max(pageIndex, segments.isEmpty() ? startPage + 1 : 0);
  }
}
