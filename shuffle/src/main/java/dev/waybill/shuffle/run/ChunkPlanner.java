package dev.waybill.shuffle.run;

import dev.waybill.shuffle.page.Chunk;
import dev.waybill.shuffle.page.ChunkRequest;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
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

  /** Makes the pieces of a stripe adjacent. Readers accept the segments in any order. */
  private static final Comparator<ChunkPlan.Segment> FILE_ORDER =
      (left, right) ->
          left.extent().store().equals(right.extent().store())
              ? Long.compare(left.extent().address(), right.extent().address())
              : ((FileByteStore) left.extent().store())
                  .getPath()
                  .compareTo(((FileByteStore) right.extent().store()).getPath());

  private final int partitionStart;
  private final int partitionEnd;
  private final int rangeEnd;
  private final int maxBytes;
  private final List<ChunkPlan.Segment> segments = new ArrayList<>();
  private final List<ChunkPlan.Segment> interleavedSegments = new ArrayList<>();
  private int byteLength = Chunk.FIXED_HEADER_BYTES;
  private int boundaryPageBytes;

  ChunkPlanner(ChunkRequest request, int partitionEnd) {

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
        findFittingEndPage(index, startPage, endPage, run.store() instanceof InterleavedByteStore);
    int segmentLength = index.getOffset(fittingEndPage) - index.getOffset(startPage);
    if (segmentLength > 0) {
      long address = run.address() + index.getOffset(startPage);
      if (run.store() instanceof InterleavedByteStore store) {
        for (Extent piece : store.locateRange(address, address + segmentLength)) {
          addSegment(run, piece, interleavedSegments);
        }
      } else {
        addSegment(run, new Extent(run.store(), address, segmentLength), segments);
        if (run.store() instanceof FileByteStore file) {
          file.announceRead(
              address,
              address + segmentLength,
              run.address() + index.getOffset(index.findEndPage(rangeEnd)));
        }
      }
      boundaryPageBytes +=
          Math.min(
              segmentLength,
              index.getBoundaryPageBytes(startPage, partitionStart, partitionEnd)
                  + index.getBoundaryPageBytes(fittingEndPage - 1, partitionStart, partitionEnd));
    }
    return fittingEndPage < endPage ? fittingEndPage : COMPLETE;
  }

  ChunkPlan createPlan(long outputDigest, long layoutId, long nextCursor) {
    interleavedSegments.sort(FILE_ORDER);
    Extent.coalesceSegments(interleavedSegments).forEach(Extent::announceRead);
    segments.addAll(interleavedSegments);
    var header = new Chunk.Header(outputDigest, layoutId, nextCursor, partitionStart, partitionEnd);
    byte[] headerBytes = Chunk.encodeHeader(header, segments);
    return new ChunkPlan(headerBytes, segments, byteLength, boundaryPageBytes);
  }

  private void addSegment(Run run, Extent extent, List<ChunkPlan.Segment> target) {
    target.add(new ChunkPlan.Segment(extent, run.salt(), run.includedTags()));
    byteLength += Chunk.SEGMENT_ENTRY_BYTES + extent.byteLength();
  }

  private int findFittingEndPage(
      PageIndex index, int startPage, int endPage, boolean isInterleaved) {
    // Each page of an interleaved run may become a segment.
    long entryBytesPerPage = isInterleaved ? Chunk.SEGMENT_ENTRY_BYTES : 0;
    IntToLongFunction bytesBefore =
        page ->
            index.getOffset(page)
                - index.getOffset(startPage)
                + entryBytesPerPage * (page - startPage - 1);
    int availableBytes = maxBytes - byteLength - Chunk.SEGMENT_ENTRY_BYTES;
    int pageIndex = bytesBefore.applyAsLong(endPage) <= availableBytes ? endPage : startPage;
    while (pageIndex < endPage && bytesBefore.applyAsLong(pageIndex + 1) <= availableBytes) {
      pageIndex++;
    }
    return Math.max(pageIndex, byteLength == Chunk.FIXED_HEADER_BYTES ? startPage + 1 : 0);
  }
}
