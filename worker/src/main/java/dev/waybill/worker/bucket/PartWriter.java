package dev.waybill.worker.bucket;

import dev.waybill.common.encoding.PageColumns;
import dev.waybill.common.encoding.PageDecoder;
import dev.waybill.common.encoding.PageEncoder;
import dev.waybill.common.io.ByteOutput;
import dev.waybill.common.math.Hashes;
import dev.waybill.common.type.Field;
import dev.waybill.common.type.PhysicalType;
import dev.waybill.common.type.Type;
import dev.waybill.common.vector.Batch;
import dev.waybill.common.vector.BytesVector;
import dev.waybill.common.vector.BytesVectorBuilder;
import dev.waybill.common.vector.DictionaryVector;
import dev.waybill.common.vector.LongVector;
import dev.waybill.common.vector.Selections;
import dev.waybill.common.vector.Vector;
import dev.waybill.common.vector.VectorSelector;
import dev.waybill.execution.hash.AdaptiveColumnBuilder;
import dev.waybill.execution.hash.RowHasher;
import dev.waybill.plan.bucket.BucketLayout;
import dev.waybill.storage.cache.EntryWriter;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Writes pages as one part of each of some adjacent {@link Bucket}s, with the rows ordered by the
 * hash of their key. Equal keys are then adjacent, so a hash table looks up one row of each, and a
 * window gathers neighboring rows (journal/worker-cpu.md). It decodes one column at a time. Not
 * thread-safe.
 */
final class PartWriter {
  /** The memory for ordering a row, and for one of its values without the bytes of a string. */
  static final int BYTES_PER_ROW = 32;

  private final BucketLayout layout;
  private final int firstBucketIndex;
  private final List<Type> types;
  private final RowHasher hasher;
  private final PageDecoder keyDecoder;
  private final List<PageDecoder> columnDecoders;
  private final List<VectorSelector> selectors;
  private final PageEncoder encoder = new PageEncoder();
  private final ByteOutput frames = new ByteOutput();

  /** A string column keeps its dictionary ids in all parts, so readers need not translate them. */
  private final List<AdaptiveColumnBuilder> columns;

  /** Each slice is divided into this many ranges of the hash, so that few keys share a range. */
  private int rangesPerSlice;

  /** The bounds of the last decoded column, which has none if {@code minimum} is larger. */
  private long minimum;

  private long maximum;
  private int decodedRowCount;
  private int[] rangeIndexes = new int[0];
  private int[] rangeOffsets = new int[0];
  private int[] sortedRows = new int[0];

  PartWriter(BucketLayout layout, int firstBucketIndex) {
    this.firstBucketIndex = firstBucketIndex;
    this.layout = layout;
    types = layout.columns().stream().map(Field::type).toList();
    hasher = new RowHasher(types.subList(0, layout.keyCount()), RowHasher.SHUFFLE_SEED);
    keyDecoder = new PageDecoder(types.subList(0, layout.keyCount()));
    columnDecoders = types.stream().map(type -> new PageDecoder(List.of(type))).toList();
    var longColumn = new AdaptiveColumnBuilder(Type.BIGINT);
    columns =
        types.stream()
            .map(type ->
                type.getPhysicalType() == PhysicalType.LONG
                    ? longColumn
                    : new AdaptiveColumnBuilder(type))
            .toList();
    selectors = types.stream().map(VectorSelector::new).toList();
  }

  /** Writes to the non-null elements of {@code entries}, which has one per bucket. */
  void writePart(List<byte[]> pages, List<@Nullable EntryWriter> entries) {
    sortRows(pages, entries.size() * layout.sliceCount());
    var pageColumns = new PageColumns(pages);
    @Nullable LongVector[] bounds = new LongVector[types.size()];
    for (int columnIndex = 0; columnIndex < types.size(); columnIndex++) {
      Vector column = decodeNextColumn(pageColumns, columnIndex);
      bounds[columnIndex] =
          minimum <= maximum ? new LongVector(new long[] {minimum, maximum}, null) : null;
      for (int index = 0; index < entries.size(); index++) {
        EntryWriter entry = entries.get(index);
        if (entry != null) {
          writeColumn(column, selectors.get(columnIndex), index * layout.sliceCount(), entry);
        }
      }
    }
    for (int index = 0; index < entries.size(); index++) {
      EntryWriter entry = entries.get(index);
      if (entry != null) {
        writeFooter(bounds, index * layout.sliceCount(), entry);
      }
    }
  }

  private void extendBounds(Vector page, int rowCount) {
    if (!(page instanceof LongVector longs) || page.nulls() != null) {
      minimum = Long.MAX_VALUE;
      maximum = Long.MIN_VALUE;
      return;
    }
    long[] values = longs.values();
    long low = minimum;
    long high = maximum;
    for (int row = 0; row < rowCount; row++) {
      low = Math.min(low, values[row]);
      high = Math.max(high, values[row]);
    }
    minimum = low;
    maximum = high;
  }

  private void writeFooter(@Nullable LongVector[] bounds, int firstSliceIndex, EntryWriter entry) {
    int[] rowCounts = new int[layout.sliceCount()];
    Arrays.setAll(
        rowCounts,
        index -> getStartRow(firstSliceIndex + index + 1) - getStartRow(firstSliceIndex + index));
    frames.setSize(0);
    PartFooter.writeFooter(rowCounts, bounds, frames);
    entry.appendFrames(frames.getArray(), new int[] {frames.getSize()});
  }

  private int getStartRow(int sliceIndex) {
    return rangeOffsets[sliceIndex * rangesPerSlice];
  }

  private void sortRows(List<byte[]> pages, int sliceCount) {
    int rowCount = pages.stream().mapToInt(page -> PageDecoder.readRowCount(page, 0)).sum();

    rangesPerSlice = Math.ceilDiv(rowCount, sliceCount);
    int rangeCount = rangesPerSlice * sliceCount;
    if (sortedRows.length < rangeCount) {
      sortedRows = new int[rangeCount];
      rangeIndexes = new int[rangeCount];
      rangeOffsets = new int[rangeCount + 1];
    }
    int startRow = 0;
    for (byte[] page : pages) {
      Batch keys = keyDecoder.decodePage(page, 0);
      assignRanges(hasher.hashRows(keys.columns(), keys.rowCount()), keys.rowCount(), startRow);
      startRow += keys.rowCount();
    }
    Selections.groupRows(rangeIndexes, rowCount, rangeCount, rangeOffsets, sortedRows);
  }

  private void assignRanges(long[] hashes, int rowCount, int startRow) {
    int partitionCount = layout.getMaxPartitionCount();
    int firstPartition = firstBucketIndex * layout.sliceCount();
    for (int row = 0; row < rowCount; row++) {
      int sliceIndex = Hashes.getBucket(hashes[row], partitionCount) - firstPartition;
      // The multiplication discards the bits that have selected the partition.
      rangeIndexes[startRow + row] =
          sliceIndex * rangesPerSlice
              + Hashes.getBucket(hashes[row] * partitionCount, rangesPerSlice);
    }
  }

  private Vector decodeNextColumn(PageColumns pages, int columnIndex) {
    AdaptiveColumnBuilder column = columns.get(columnIndex);
    column.reset();
    decodedRowCount = 0;
    minimum = Long.MAX_VALUE;
    maximum = Long.MIN_VALUE;
    pages.decodeNextColumn(
        columnDecoders.get(columnIndex),
        batch -> {
          if (decodedRowCount == 0 || minimum <= maximum) {
            extendBounds(batch.getColumn(0), batch.rowCount());
          }
          decodedRowCount += batch.rowCount();
          column.appendRows(batch.getColumn(0), batch.rowCount(), decodedRowCount);
        });
    Vector values = column.build();
    return values instanceof DictionaryVector encoded
        ? clearUnusedEntries(encoded, decodedRowCount)
        : values;
  }

  /** A part must not hold the values of another group, whose files may be deleted first. */
  private static DictionaryVector clearUnusedEntries(DictionaryVector column, int rowCount) {
    boolean[] isUsed = new boolean[column.entryCount()];
    int unusedCount = isUsed.length;
    for (int row = 0; row < rowCount && unusedCount > 0; row++) {
      if (!isUsed[column.ids()[row]] && !column.isNull(row)) {
        isUsed[column.ids()[row]] = true;
        unusedCount--;
      }
    }
    if (unusedCount == 0) {
      return column;
    }
    BytesVector entries = column.dictionary();
    var builder = new BytesVectorBuilder();
    for (int id = 0; id < isUsed.length; id++) {
      builder.appendBytes(
          entries.data(), entries.getStart(id), isUsed[id] ? entries.getLength(id) : 0);
    }
    return new DictionaryVector(builder.build(), isUsed.length, column.ids(), column.nulls());
  }

  private void writeColumn(
      Vector column, VectorSelector selector, int firstSliceIndex, EntryWriter entry) {
    int[] endOffsets = new int[layout.sliceCount()];
    frames.setSize(0);
    for (int sliceIndex = 0; sliceIndex < endOffsets.length; sliceIndex++) {
      int endRow = getStartRow(firstSliceIndex + sliceIndex + 1);
      for (int row = getStartRow(firstSliceIndex + sliceIndex); row < endRow; ) {
        int rowCount = PartFooter.computePageRowCount(endRow - row);
        Vector[] pageColumns = {selector.selectRows(column, sortedRows, row, rowCount)};
        encoder.encodePage(pageColumns, 0, rowCount, frames);
        row += rowCount;
      }
      endOffsets[sliceIndex] = frames.getSize();
    }
    entry.appendFrames(frames.getArray(), endOffsets);
  }
}
