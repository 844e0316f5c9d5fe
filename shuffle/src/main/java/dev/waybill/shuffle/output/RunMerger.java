package dev.waybill.shuffle.output;

import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.error.WaybillException;
import dev.waybill.common.io.ByteOutput;
import dev.waybill.common.type.Type;
import dev.waybill.common.vector.Batch;
import dev.waybill.common.vector.BatchSink;
import dev.waybill.common.vector.LongVector;
import dev.waybill.common.vector.Vector;
import dev.waybill.shuffle.page.BatchAssembler;
import dev.waybill.shuffle.page.PageGroups;
import dev.waybill.shuffle.page.PartitionRange;
import dev.waybill.shuffle.page.Projection;
import dev.waybill.shuffle.page.ReadPattern;
import dev.waybill.shuffle.page.ShufflePage;
import dev.waybill.shuffle.read.Futures;
import dev.waybill.shuffle.read.ReaderFactory;
import dev.waybill.shuffle.run.EncodedRun;
import dev.waybill.shuffle.run.Run;
import dev.waybill.shuffle.run.RunInterleaver;
import dev.waybill.shuffle.run.RunSet;
import dev.waybill.shuffle.run.RunStorage;
import dev.waybill.shuffle.write.ShuffleWriter;
import dev.waybill.shuffle.write.WriterFactory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;

/**
 * Rewrites many runs with small blocks as runs that cover disjoint partition ranges. The ranges are
 * merged concurrently, each into about one run. Thread-safe.
 */
public final class RunMerger {
  private static final int MIN_FAN_IN = 64;

  /** The size of the reads from each run during a merge. */
  private static final int MERGE_READ_BYTES = 4 * 1024;

  /**
   * A range decodes a whole page of each run at both ends, so it takes at least this much of each.
   */
  private static final int MIN_RANGE_ROWS_PER_RUN = 256;

  /** A chunk repeats a page per run, so smaller shares of a chunk are read several times over. */
  private static final int CHUNK_SHARE_THRESHOLD_FACTOR = 5;

  private static final int ASSUMED_SOURCE_COUNT = 4;
  private static final int MIN_RUN_COUNT = 8;
  private static final int MIN_SLICE_COUNT = 16;

  /** A fetch from shared pages also receives, or the server trims, about one page of each run. */
  private static final int MIN_FETCHED_ROWS_PER_RUN = 3 * ShufflePage.SHARED_PAGE_ROWS;

  private static final int MIN_FETCHED_RUN_COUNT = 4;

  /** A shuffle with more bytes on each worker is read by a task in every slot of the cluster. */
  private static final long LARGE_SHUFFLE_BYTES = 16 << 20;

  /** Only a cluster of hundreds of slots, or a table of as many buckets, has more partitions. */
  private static final int MAX_UNMERGED_BLOCK_COUNT = 1024;

  /** Readers of a large shuffle request chunks of about this many times the usual size. */
  private static final int LARGE_CHUNK_FACTOR = 4;

  /** A disk reads blocks of this size about as fast as larger ones. */
  private static final int LARGE_BLOCK_BYTES = 64 * 1024;

  /** The shuffle whose runs are merged. {@code releaseCheck} throws once it is released. */
  record Target(List<Type> types, int partitionCount, RunStorage storage, Runnable releaseCheck) {}

  private final WriterFactory writerFactory;
  private final ReaderFactory readerFactory;
  private final Executor executor;
  private final long thresholdBytes;
  private final LongSupplier usedFileBytes;
  private final LongSupplier cachedFileBytes;

  /** Creates a merger for runs that hold less than {@code thresholdBytes} of each slice. */
  public RunMerger(
      WriterFactory writerFactory,
      ReaderFactory readerFactory,
      Executor executor,
      long thresholdBytes,
      LongSupplier usedFileBytes,
      LongSupplier cachedFileBytes) {
    this.writerFactory = writerFactory;
    this.readerFactory = readerFactory;
    this.executor = executor;
    this.thresholdBytes = thresholdBytes;
    this.usedFileBytes = usedFileBytes;
    this.cachedFileBytes = cachedFileBytes;
  }

  /** Returns whether merging costs less than reading each run with {@code pattern}. */
  boolean isMergeBeneficial(
      RunSet runs, int partitionCount, PageGroups groups, ReadPattern pattern, int chunkBytes) {
    int runCount = runs.getRuns().size();
    if (runCount > 0
        && groups.alignsRun(runs.getRowCount() / runCount)
        && pattern.fetchWidth() >= partitionCount / groups.getCount()) {
      return false;
    }
    return hasFragmentedFetches(runs, partitionCount, pattern.fetchWidth())
        || hasFragmentedSlices(
            runs, Math.ceilDiv(partitionCount, pattern.decodeWidth()), chunkBytes);
  }

  /**
   * Returns whether readers will have {@code run} merged, because it follows {@code precedingBytes}
   * of a shuffle with many partitions. Merging it before it is stored keeps no second copy.
   */
  static boolean isMergeExpected(EncodedRun run, PageGroups groups, long precedingBytes) {
    return precedingBytes >= LARGE_SHUFFLE_BYTES
        && !groups.alignsRun(run.rowCount())
        && run.blockCount() > MAX_UNMERGED_BLOCK_COUNT
        && run.rowCount() / run.blockCount() < ShufflePage.LARGE_BLOCK_ROWS;
  }

  private boolean hasFragmentedFetches(RunSet runs, int partitionCount, int fetchWidth) {
    int runCount = runs.getRuns().size();
    int fetchCount = Math.ceilDiv(partitionCount, fetchWidth);
    return thresholdBytes > 0
        && runCount >= MIN_FETCHED_RUN_COUNT
        && fetchCount >= MIN_SLICE_COUNT
        && runs.getRowCount() / runCount
            < Math.min(
                (long) partitionCount * ShufflePage.LARGE_BLOCK_ROWS,
                (long) fetchCount * MIN_FETCHED_ROWS_PER_RUN);
  }

  private boolean hasFragmentedSlices(RunSet runs, int sliceCount, int chunkBytes) {
    int runCount = runs.getRuns().size();
    if (runCount < MIN_RUN_COUNT || sliceCount < MIN_SLICE_COUNT) {
      return false;
    }
    long sliceBytesPerRun = runs.getByteCount() / runCount / sliceCount;
    long chunkBytesPerRun =
        Math.max(
            sliceBytesPerRun,
            Math.max(chunkBytes, readerFactory.getMaxChunkBytes(ASSUMED_SOURCE_COUNT)) / runCount);
    return isFragmented(sliceBytesPerRun, chunkBytesPerRun);
  }

  /**
   * Returns whether {@code run}, which cannot stay in memory, is merged before it is written: if it
   * would otherwise be merged later, or if its shuffle is too large for the page cache. The readers
   * of a smaller shuffle load each byte once between them, even if other files have displaced it.
   */
  boolean isMergeBeforeWriteBeneficial(
      EncodedRun run, PageGroups groups, long storedRunCount, long precedingBytes) {
    boolean isAligned = groups.alignsRun(run.rowCount());
    int blockBytes =
        run.getPageBytes()
            / (isAligned ? Math.min(groups.getCount(), run.blockCount()) : run.blockCount());
    long chunkBytesPerRun =
        (long) LARGE_CHUNK_FACTOR
            * readerFactory.getMaxChunkBytes(ASSUMED_SOURCE_COUNT)
            / (storedRunCount + 1);
    boolean exceedsPageCache = precedingBytes >= cachedFileBytes.getAsLong() && isPageCacheFull();
    return run.blockCount() >= MIN_SLICE_COUNT
        && blockBytes < LARGE_BLOCK_BYTES
        && (exceedsPageCache || (!isAligned && isFragmented(blockBytes, chunkBytesPerRun)));
  }

  boolean isPageCacheFull() {
    return usedFileBytes.getAsLong() >= cachedFileBytes.getAsLong();
  }

  private boolean isFragmented(long sliceBytesPerRun, long chunkBytesPerRun) {
    return sliceBytesPerRun < thresholdBytes
        || chunkBytesPerRun < CHUNK_SHARE_THRESHOLD_FACTOR * thresholdBytes;
  }

  /** Returns the number of stored runs that are merged together. */
  int getFanIn() {
    return Math.max(MIN_FAN_IN, readerFactory.getMaxChunkBytes(1) / MERGE_READ_BYTES);
  }

  /**
   * Starts to merge all runs of {@code groups}. If there are several groups, the result has an
   * additional column with the index of each row's group, its tag.
   */
  CompletableFuture<List<Run>> startMerge(List<List<Run>> groups, Target target) {
    if (!target.storage().tryRetain()) {
      return CompletableFuture.failedFuture(
          new WaybillException(
              ErrorCode.CANCELED, "The shuffle was released before its merge started"));
    }
    var input =
        new RunSet(groups.stream().flatMap(List::stream).toList(), target.partitionCount(), 0);
    List<Type> types = groups.size() > 1 ? Projection.addTagColumn(target.types()) : target.types();
    return CompletableFuture.supplyAsync(
            () -> divideRanges(input, types, target.partitionCount()), executor)
        .thenCompose(ranges ->
            Futures.concatenateResults(
                ranges.stream()
                    .map(range ->
                        CompletableFuture.supplyAsync(
                            () -> mergeRange(groups, range, types, target), executor))
                    .toList()))
        .thenApply(runs -> verifyRowCount(input, runs))
        .whenComplete((_, _) -> target.storage().release());
  }

  /** Starts to write all of {@code runs} as stripes. The caller retains the target's storage. */
  CompletableFuture<List<Run>> startInterleaving(
      List<List<Run>> runs, PageGroups groups, Target target) {
    return CompletableFuture.supplyAsync(
        () -> {
          target.releaseCheck().run();
          try {
            return RunInterleaver.writeRuns(
                runs.stream().flatMap(List::stream).toList(), groups, target.storage());
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        },
        executor);
  }

  private List<PartitionRange> divideRanges(RunSet input, List<Type> types, int partitionCount) {
    long maxRowCount =
        Math.max(
            writerFactory.getMaxRunRowCount(types, partitionCount),
            (long) MIN_RANGE_ROWS_PER_RUN * input.getRuns().size());
    long[] rowCounts = new long[partitionCount];
    try {
      input.addPartitionTotals(rowCounts, new long[partitionCount]);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    List<PartitionRange> ranges = new ArrayList<>();
    int start = 0;
    long rowCount = 0;
    for (int partition = 0; partition < partitionCount; partition++) {
      if (rowCount > 0 && rowCount + rowCounts[partition] > maxRowCount) {
        ranges.add(PartitionRange.ofSingleSlice(start, partition));
        start = partition;
        rowCount = 0;
      }
      rowCount += rowCounts[partition];
    }
    ranges.add(PartitionRange.ofSingleSlice(start, partitionCount));
    return ranges;
  }

  private List<Run> mergeRange(
      List<List<Run>> groups, PartitionRange range, List<Type> types, Target target) {
    target.releaseCheck().run();
    return writerFactory.writeRuns(
        types,
        target.partitionCount(),
        target.storage(),
        writer -> {
          try {
            copyRows(groups, range, target, writer);
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        });
  }

  private static void copyRows(
      List<List<Run>> groups, PartitionRange range, Target target, ShuffleWriter writer)
      throws IOException {
    var assembler = new BatchAssembler(Projection.ofAllColumns(target.types()));
    int[] partitions = assembler.trackPartitions();
    var buffer = new ByteOutput();
    long[] tags = new long[Batch.MAX_ROW_COUNT];
    for (int groupIndex = 0; groupIndex < groups.size(); groupIndex++) {
      int tag = groupIndex;
      BatchSink sink =
          batch ->
              writer.writeBatch(groups.size() > 1 ? addTags(batch, tag, tags) : batch, partitions);
      for (Run run : groups.get(groupIndex)) {
        target.releaseCheck().run();
        run.decodePartitions(range.start(), range.end(), buffer, assembler, sink);
      }
      assembler.flushRows(sink);
    }
  }

  private static Batch addTags(Batch batch, int tag, long[] tags) {
    Arrays.fill(tags, 0, batch.rowCount(), tag);
    Vector[] columns = Arrays.copyOf(batch.columns(), batch.columns().length + 1);
    columns[columns.length - 1] = new LongVector(tags, null);
    return new Batch(batch.rowCount(), columns);
  }

  private static List<Run> verifyRowCount(RunSet input, List<Run> mergedRuns) {
    long rowCount = mergedRuns.stream().mapToLong(Run::rowCount).sum();
    if (rowCount != input.getRowCount()) {
      throw new IllegalStateException(
          "A merge wrote %d rows; expected %d".formatted(rowCount, input.getRowCount()));
    }
    return mergedRuns;
  }
}
