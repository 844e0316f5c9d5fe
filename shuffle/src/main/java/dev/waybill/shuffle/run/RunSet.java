package dev.waybill.shuffle.run;

import dev.waybill.shuffle.page.Chunk;
import dev.waybill.shuffle.page.ChunkRequest;
import dev.waybill.shuffle.page.PartitionRange;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The runs, all in one {@link RunStorage}, that hold the rows of some map outputs. Immutable. */
public final class RunSet {
  /** The fraction of the size limit at which a chunk aims, so that most estimates fit. */
  private static final double TARGET_FILL_FACTOR = 0.9;

  private final List<Run> runs;
  private final int partitionCount;
  private final long outputDigest;
  private final long layoutId;
  private final long rowCount;
  private final long byteCount;

  /** {@code outputDigest} is the sum of the digests of the map outputs in {@code runs}. */
  public RunSet(List<Run> runs, int partitionCount, long outputDigest) {
    this.runs = List.copyOf(runs);
    this.partitionCount = partitionCount;
    this.outputDigest = outputDigest;
    long saltHash = 0;
    long rowTotal = 0;
    long byteTotal = 0;
    for (Run run : runs) {
      saltHash = saltHash * 0x9E3779B97F4A7C15L + run.salt();
      rowTotal += run.rowCount();
      byteTotal += run.index().getByteLength();
    }
    this.layoutId = saltHash;
    this.rowCount = rowTotal;
    this.byteCount = byteTotal;
  }

  public static RunSet concatenate(Collection<RunSet> parts, int partitionCount) {
    List<Run> runs = new ArrayList<>();
    long outputDigest = 0;
    for (RunSet part : parts) {
      runs.addAll(part.runs);
      outputDigest += part.outputDigest;
    }
    return new RunSet(runs, partitionCount, outputDigest);
  }

  public List<Run> getRuns() {
    return runs;
  }

  public long getOutputDigest() {
    return outputDigest;
  }

  public long getRowCount() {
    return rowCount;
  }

  public long getByteCount() {
    return byteCount;
  }

  /** Adds the exact row count and the approximate size of each partition to the arrays. */
  public void addPartitionTotals(long[] rowCounts, long[] byteCounts) throws IOException {
    for (Run run : runs) {
      BlockSizes sizes = run.readBlockSizes();
      for (int blockIndex = 0; blockIndex < sizes.blockCount(); blockIndex++) {
        int partition = (int) sizes.partitions()[blockIndex];
        rowCounts[partition] += sizes.rowCounts()[blockIndex];
        byteCounts[partition] += sizes.byteCounts()[blockIndex];
      }
    }
  }

  /**
   * Selects as many whole slices as fit in the request's size limit, or else a part of the first.
   */
  public ChunkPlan planChunk(ChunkRequest request) {
    PartitionRange range = request.range();
    double targetBytes = TARGET_FILL_FACTOR * request.maxBytes();
    double meanSliceBytes = (double) byteCount * range.sliceWidth() / partitionCount;
    int sliceCount =
        request.cursor() != 0
            ? 1
            : (int) Math.min(range.getSliceCount(), targetBytes / meanSliceBytes);
    for (; sliceCount > 1; sliceCount /= 2) {
      ChunkPlan plan = selectSegments(request, range.getSliceStart(sliceCount), false);
      if (plan != null) {
        return plan;
      }
    }
    return Objects.requireNonNull(selectSegments(request, range.getSliceStart(1), true));
  }

  /** A cursor is the index of a run, in the high word, and of a page of that run. */
  private @Nullable ChunkPlan selectSegments(
      ChunkRequest request, int partitionEnd, boolean allowsPartialChunk) {
    List<ChunkPlan.Segment> segments = new ArrayList<>();
    int byteLength = Chunk.FIXED_HEADER_BYTES;
    int firstRunIndex = (int) (request.cursor() >>> Integer.SIZE);
    long nextCursor = 0;
    int boundaryPageBytes = 0;
    for (int runIndex = firstRunIndex; runIndex < runs.size() && nextCursor == 0; runIndex++) {
      Run run = runs.get(runIndex);
      PageIndex index = run.index();
      int startPage =
          Math.max(
              index.findStartPage(request.range().start()),
              runIndex == firstRunIndex ? (int) request.cursor() : 0);
      int endPage = index.findEndPage(partitionEnd);
      if (startPage >= endPage) {
        continue;
      }
      int availableBytes = request.maxBytes() - byteLength - Chunk.SEGMENT_ENTRY_BYTES;
      int fittingEndPage =
          Math.max(
              findFittingEndPage(index, startPage, endPage, availableBytes),
              segments.isEmpty() ? startPage + 1 : 0);
      if (fittingEndPage < endPage) {
        if (!allowsPartialChunk) {
          return null;
        }
        nextCursor = ((long) runIndex << Integer.SIZE) | fittingEndPage;
      }
      int segmentLength = index.getOffset(fittingEndPage) - index.getOffset(startPage);
      if (segmentLength > 0) {
        segments.add(
            new ChunkPlan.Segment(
                run.store(),
                run.address() + index.getOffset(startPage),
                segmentLength,
                run.salt()));
        byteLength += Chunk.SEGMENT_ENTRY_BYTES + segmentLength;
        if (request.range().start() > 0 || partitionEnd < partitionCount) {
          boundaryPageBytes +=
              Math.min(
                  segmentLength,
                  index.getSharedPageBytes(startPage)
                      + index.getSharedPageBytes(fittingEndPage - 1));
        }
      }
    }
    var header =
        new Chunk.Header(outputDigest, layoutId, nextCursor, request.range().start(), partitionEnd);
    return new ChunkPlan(
        Chunk.encodeHeader(header, segments), segments, byteLength, boundaryPageBytes);
  }

  private static int findFittingEndPage(
      PageIndex index, int startPage, int endPage, int availableBytes) {
    long maxOffset = (long) index.getOffset(startPage) + availableBytes;
    int pageIndex = index.getOffset(endPage) <= maxOffset ? endPage : startPage;
    while (pageIndex < endPage && index.getOffset(pageIndex + 1) <= maxOffset) {
      pageIndex++;
    }
    return pageIndex;
  }
}
