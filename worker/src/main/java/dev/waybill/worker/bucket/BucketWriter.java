package dev.waybill.worker.bucket;

import dev.waybill.common.encoding.PageDecoder;
import dev.waybill.common.encoding.PageEncoder;
import dev.waybill.common.io.ByteOutput;
import dev.waybill.common.type.Field;
import dev.waybill.common.type.Type;
import dev.waybill.common.vector.Batch;
import dev.waybill.common.vector.BytesVector;
import dev.waybill.common.vector.LongVector;
import dev.waybill.common.vector.Vector;
import dev.waybill.execution.sort.OrderStatistics;
import dev.waybill.plan.bucket.FileGroup;
import dev.waybill.shuffle.page.PageSink;
import dev.waybill.shuffle.run.BlockSizes;
import dev.waybill.shuffle.write.PartitionBuffer;
import dev.waybill.shuffle.write.WriterFactory;
import dev.waybill.storage.cache.ContentCache;
import dev.waybill.storage.cache.EntryWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Divides the shuffled rows of a range of buckets by file group, and caches them. It buffers them
 * as encoded pages, so that a group usually becomes one part with large frames. A shuffle page
 * within one group is buffered without decoding it. Not thread-safe.
 */
final class BucketWriter implements PageSink, AutoCloseable {
  /** One of this many shuffle pages is decoded, to measure its strings. */
  private static final int PAGES_PER_SAMPLE = 32;

  /** A larger buffer gives larger frames. */
  private static final long MAX_BUFFER_BYTES = 384 << 20;

  private static final long RESERVATION_STEP_BYTES = 1 << 20;

  private record Page(byte[] data, long firstFileIndex) {}

  /** The rows of one file group that are not written yet. */
  private static final class PendingRows {
    final List<Page> pages = new ArrayList<>();
    long encodedBytes;

    /** An estimate of the memory that {@link PartWriter} requires for the rows. */
    long sortBytes;
  }

  private final int[] startFileIndexes;

  /** By group and bucket. Null for an entry that is already cached. */
  private final List<List<@Nullable EntryWriter>> entries;

  private final PendingRows[] pendingRows;
  private final LongPredicate reserver;
  private final long batchBufferBytes;
  private final int[] columnIndexes;
  private final PartitionBuffer buffer;
  private final PartWriter partWriter;
  private final PageEncoder encoder = new PageEncoder();
  private final ByteOutput page = new ByteOutput();
  private final int[] groupIndexes = new int[Batch.MAX_ROW_COUNT];
  private final PageDecoder fileIndexDecoder;
  private long encodedBytes;
  private long reservedBytes;

  /** The largest {@link PendingRows#sortBytes} so far, which {@link PartWriter} retains. */
  private long maxSortBytes;

  private final PageDecoder decoder;
  private long pageCount;

  /** The mean length of the strings of a row in the last decoded page. */
  private long stringBytesPerRow;

  /**
   * Starts the entries of {@code buckets}, which are adjacent.
   *
   * @param reserver returns whether the writer may use the given number of bytes in total
   */
  BucketWriter(
      List<Bucket> buckets,
      List<FileGroup> groups,
      ContentCache cache,
      WriterFactory writers,
      LongPredicate reserver) {
    this.reserver = reserver;
    List<Type> types = buckets.getFirst().layout().columns().stream().map(Field::type).toList();
    startFileIndexes = groups.stream().mapToInt(FileGroup::startFileIndex).toArray();
    columnIndexes = IntStream.range(0, types.size()).toArray();
    pendingRows = groups.stream().map(_ -> new PendingRows()).toArray(PendingRows[]::new);
    batchBufferBytes = writers.bufferBytes() / 4;
    buffer =
        new PartitionBuffer(
            types, groups.size(), this::encodePages, writers.pool(), batchBufferBytes);
    decoder = new PageDecoder(types);
    fileIndexDecoder = new PageDecoder(List.of(Type.BIGINT), List.of(types.size()));
    partWriter = new PartWriter(buckets.getFirst().layout(), buckets.getFirst().index());
    entries = new ArrayList<>();
    for (FileGroup group : groups) {
      List<@Nullable EntryWriter> groupEntries = new ArrayList<>();
      buckets.forEach(
          bucket -> groupEntries.add(cache.createPlannedEntry(bucket.computeKey(group))));
      entries.add(groupEntries);
    }
  }

  /** Adds rows that have the columns of the layout and the index of their file. */
  @Override
  public void addBatch(Batch batch) {
    long[] fileIndexes = ((LongVector) batch.getColumn(columnIndexes.length)).values();
    long fileIndex = -1;
    int groupIndex = 0;
    for (int row = 0; row < batch.rowCount(); row++) {
      if (fileIndexes[row] != fileIndex) {
        fileIndex = fileIndexes[row];
        groupIndex = findGroupIndex(fileIndex);
      }
      groupIndexes[row] = groupIndex;
    }
    buffer.writeBatch(batch.selectColumns(columnIndexes), groupIndexes);
  }

  @Override
  public boolean tryAddPage(byte[] data, int offset, int endOffset) {
    Batch batch = fileIndexDecoder.decodePage(data, offset);
    long[] fileIndexes = ((LongVector) batch.getColumn(0)).values();
    int rowCount = batch.rowCount();
    int groupIndex = findGroupIndex(OrderStatistics.findMinimum(fileIndexes, 0, rowCount));
    if (groupIndex != findGroupIndex(OrderStatistics.findMaximum(fileIndexes, 0, rowCount))) {
      return false;
    }
    if (pageCount++ % PAGES_PER_SAMPLE == 0) {
      stringBytesPerRow = measureStringBytes(decoder.decodePage(data, offset)) / rowCount;
    }
    addPage(
        groupIndex, new Page(copyPage(data, offset, endOffset), fileIndexes[0]), stringBytesPerRow);
    return true;
  }

  /** Publishes the entries that the cache has room for. */
  void commitEntries() {
    buffer.flushRun();
    for (int groupIndex = 0; groupIndex < entries.size(); groupIndex++) {
      writePart(groupIndex);
      entries.get(groupIndex).stream().filter(Objects::nonNull).forEach(EntryWriter::commit);
    }
  }

  @Override
  public void close() {
    buffer.close();
    entries.stream().flatMap(List::stream).filter(Objects::nonNull).forEach(EntryWriter::close);
  }

  private int findGroupIndex(long fileIndex) {
    int searchResult = Arrays.binarySearch(startFileIndexes, (int) fileIndex);
    return searchResult < 0 ? ~searchResult - 1 : searchResult;
  }

  private void encodePages(PartitionBuffer.SortedRows rows) {
    rows.ranges()
        .accept(
            (columns, blockStart, blockEnd) -> encodeBlocks(rows, columns, blockStart, blockEnd));
  }

  private void encodeBlocks(
      PartitionBuffer.SortedRows rows, Vector[] columns, int blockStart, int blockEnd) {
    BlockSizes blocks = rows.blocks();
    int startRow = 0;
    for (int index = blockStart; index < blockEnd; index++) {
      int groupIndex = (int) blocks.partitions()[index];
      int endRow = startRow + (int) blocks.rowCounts()[index];
      for (int row = startRow; row < endRow; row += Batch.MAX_ROW_COUNT) {
        page.setSize(0);
        encoder.encodePage(columns, row, Math.min(Batch.MAX_ROW_COUNT, endRow - row), page);
        addPage(
            groupIndex,
            new Page(copyPage(page.getArray(), 0, page.getSize()), Long.MAX_VALUE),
            rows.stringBytes() / rows.rowCount());
      }
      startRow = endRow;
    }
  }

  private static long measureStringBytes(Batch batch) {
    return Arrays.stream(batch.columns())
        .mapToLong(column ->
            column instanceof BytesVector strings ? strings.offsets()[batch.rowCount()] : 0)
        .sum();
  }

  private static byte[] copyPage(byte[] data, int offset, int endOffset) {
    return Arrays.copyOfRange(data, offset, endOffset + ByteOutput.PADDING_BYTES);
  }

  private void addPage(int groupIndex, Page newPage, long meanStringBytes) {
    int byteCount = newPage.data().length;
    long rowCount = PageDecoder.readRowCount(newPage.data(), 0);
    PendingRows pending = pendingRows[groupIndex];
    pending.pages.add(newPage);
    pending.encodedBytes += byteCount;
    // A string buffer grows by doubling. Long strings are stored plain, so the page size bounds
    // them.
    pending.sortBytes +=
        rowCount * PartWriter.BYTES_PER_ROW + 2 * Math.max(byteCount, rowCount * meanStringBytes);
    encodedBytes += byteCount;
    if (tryReserveBytes(Math.max(maxSortBytes, pending.sortBytes))) {
      maxSortBytes = Math.max(maxSortBytes, pending.sortBytes);
    } else {
      writePart(
          pending.sortBytes > maxSortBytes
              ? groupIndex
              : IntStream.range(0, pendingRows.length)
                  .boxed()
                  .max(Comparator.comparingLong(index -> pendingRows[index].encodedBytes))
                  .orElseThrow());
    }
  }

  private boolean tryReserveBytes(long sortBytes) {
    long totalBytes = batchBufferBytes + encodedBytes + sortBytes;
    if (totalBytes > reservedBytes && totalBytes <= MAX_BUFFER_BYTES) {
      long newBytes = totalBytes + Math.min(RESERVATION_STEP_BYTES, totalBytes / 8);
      reservedBytes = reserver.test(newBytes) ? newBytes : reservedBytes;
    }
    return totalBytes <= reservedBytes;
  }

  private void writePart(int groupIndex) {
    PendingRows pending = pendingRows[groupIndex];
    if (!pending.pages.isEmpty()) {
      // The rows of a key keep the order of the files, which is often that of its windows.
      pending.pages.sort(Comparator.comparingLong(Page::firstFileIndex));
      partWriter.writePart(
          pending.pages.stream().map(Page::data).toList(), entries.get(groupIndex));
      encodedBytes -= pending.encodedBytes;
      pendingRows[groupIndex] = new PendingRows();
    }
  }
}
