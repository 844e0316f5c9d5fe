package dev.waybill.shuffle;

import dev.waybill.common.io.ByteOutput;
import dev.waybill.common.type.Type;
import dev.waybill.common.vector.Batch;
import dev.waybill.common.vector.LongVector;
import dev.waybill.common.vector.Vector;
import dev.waybill.shuffle.page.BatchAssembler;
import dev.waybill.shuffle.page.Chunk;
import dev.waybill.shuffle.page.ShufflePage;
import dev.waybill.shuffle.run.EncodedRun;
import dev.waybill.shuffle.run.Run;
import dev.waybill.shuffle.run.RunStorage;
import dev.waybill.shuffle.write.ShuffleWriter;
import dev.waybill.shuffle.write.WriterFactory;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Stores the pages of one {@link RangeFetch}, so that the fetch's projection can read any of its
 * partitions. Pages are copied without decoding, unless their run has so little of each slice that
 * encoding the rows again costs less than locating the pieces. Not thread-safe.
 */
final class RangeCopier implements Chunk.SegmentSink, AutoCloseable {
  /** Locating, reading and verifying one piece of a run costs as much as encoding this much. */
  private static final int MIN_PIECE_BYTES = 768;

  /** Each slice reads and verifies all of a shared page. */
  private static final int MAX_SLICES_PER_PAGE = 4;

  /** Takes the place of a column that is not projected. */
  private static final Vector UNUSED_COLUMN = new LongVector(new long[Batch.MAX_ROW_COUNT], null);

  private final RangeFetch fetch;
  private final int sliceWidth;
  private final WriterFactory writerFactory;
  private final RunStorage storage;
  private final BatchAssembler assembler;
  private final List<Run> runs = new ArrayList<>();
  private final ByteOutput buffer = new ByteOutput();

  /** For each column of a page, its index in the projection or -1. */
  private final int[] projectedIndexes;

  private @Nullable ShuffleWriter writer;

  RangeCopier(RangeFetch fetch, int sliceWidth, WriterFactory writerFactory, RunStorage storage) {
    this.fetch = fetch;
    this.sliceWidth = sliceWidth;
    this.writerFactory = writerFactory;
    this.storage = storage;
    assembler = new BatchAssembler(fetch.projection());
    var _ = assembler.trackPartitions();
    List<Integer> columnIndexes = fetch.projection().columnIndexes();
    projectedIndexes =
        IntStream.rangeClosed(0, columnIndexes.stream().max(Integer::compare).orElse(-1))
            .map(columnIndexes::indexOf)
            .toArray();
  }

  @Override
  public void addSegment(byte[] data, int start, int end, int salt) {
    if (isWorthCopying(data, start, end)) {
      runs.add(storage.appendRun(EncodedRun.copyPages(data, start, end, salt, buffer)));
    } else {
      var _ = assembler.appendPages(data, start, end, fetch.start(), fetch.end(), this::writeBatch);
    }
  }

  List<Run> finishRuns() {
    assembler.flushRows(this::writeBatch);
    if (writer != null) {
      writer.flushRun();
    }
    return runs;
  }

  @Override
  public void close() {
    if (writer != null) {
      writer.close();
    }
  }

  private boolean isWorthCopying(byte[] data, int start, int end) {
    int lastPartition = -1;
    int pageCount = 0;
    for (int offset = start; offset < end; offset += ShufflePage.getLength(data, offset)) {
      int firstPartition = ShufflePage.getFirstPartition(data, offset);
      // Trimming can divide a block between shared pages, which a page index cannot describe.
      if (firstPartition == lastPartition
          && ShufflePage.getLastPartition(data, offset) > firstPartition) {
        return false;
      }
      lastPartition = ShufflePage.getLastPartition(data, offset);
      pageCount++;
    }
    int width =
        Math.min(fetch.end(), lastPartition + 1)
            - Math.max(fetch.start(), ShufflePage.getFirstPartition(data, start));
    int sliceCount = Math.ceilDiv(width, sliceWidth);
    return end - start >= (long) MIN_PIECE_BYTES * sliceCount
        && sliceCount <= MAX_SLICES_PER_PAGE * pageCount;
  }

  private void writeBatch(Batch batch) {
    if (writer == null) {
      List<Type> types =
          Arrays.stream(projectedIndexes)
              .mapToObj(index -> index < 0 ? Type.BIGINT : fetch.projection().types().get(index))
              .toList();
      writer =
          writerFactory.createWriter(
              types, fetch.input().partitionCount(), run -> runs.add(storage.appendRun(run)));
    }
    Vector[] columns =
        Arrays.stream(projectedIndexes)
            .mapToObj(index -> index < 0 ? UNUSED_COLUMN : batch.getColumn(index))
            .toArray(Vector[]::new);
    writer.writeBatch(new Batch(batch.rowCount(), columns), assembler.trackPartitions());
  }
}
