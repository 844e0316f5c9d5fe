package dev.waybill.shuffle.run;

import dev.waybill.shuffle.page.ChunkRequest;
import dev.waybill.shuffle.page.PartitionRange;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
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
  private final boolean isInMemory;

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
      byteTotal += run.pageBytes();
    }

    this.layoutId = saltHash;
    this.rowCount = rowTotal;
    this.byteCount = byteTotal;
    this.isInMemory = runs.stream().allMatch(run -> run.store() instanceof MemoryByteStore);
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

  /** Returns a set of the same outputs that also has {@code addedRuns}. */
  public RunSet withAdditionalRuns(List<Run> addedRuns) {
    return addedRuns.isEmpty()
        ? this
        : new RunSet(
            Stream.concat(runs.stream(), addedRuns.stream()).toList(),
            partitionCount,
            outputDigest);
  }

  public List<Run> getRuns() {
    return runs;
  }

  public boolean isInMemory() {
    return isInMemory;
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

  /** Adds the stored rows, whatever their tags, and the approximate size of each partition. */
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
  public ChunkPlan planChunk(ChunkRequest request) throws IOException {
    PartitionRange range = request.range();
    double targetBytes = TARGET_FILL_FACTOR * request.maxBytes();
    double meanSliceBytes = (double) byteCount * range.sliceWidth() / partitionCount;
    int sliceCount =
        request.cursor() != 0
            ? 1
            : (int) Math.min(range.getSliceCount(), targetBytes / meanSliceBytes);
    for (; sliceCount > 1; sliceCount = sliceCount * 3 / 4) {
      ChunkPlan plan = selectSegments(request, range.getSliceStart(sliceCount), false);
      if (plan != null) {
        return plan;
      }
    }
    return Objects.requireNonNull(selectSegments(request, range.getSliceStart(1), true));
  }

  /** A cursor is the index of a run, in the high word, and of a page of that run. */
  private @Nullable ChunkPlan selectSegments(
      ChunkRequest request, int partitionEnd, boolean allowsPartialChunk) throws IOException {
    var planner = new ChunkPlanner(request, partitionEnd);
    int minPage = (int) request.cursor();
    for (int runIndex = (int) (request.cursor() >>> Integer.SIZE);
        runIndex < runs.size();
        runIndex++) {
      int nextPage = planner.addRun(runs.get(runIndex), minPage);
      if (nextPage != ChunkPlanner.COMPLETE) {
        long nextCursor = ((long) runIndex << Integer.SIZE) | nextPage;
        return allowsPartialChunk ? planner.createPlan(outputDigest, layoutId, nextCursor) : null;
      }
      minPage = 0;
    }
    return planner.createPlan(outputDigest, layoutId, 0);
  }
}
