package dev.waybill.shuffle.page;

import dev.waybill.common.encoding.PageEncoder;
import dev.waybill.common.io.ByteOutput;
import dev.waybill.common.type.Type;
import dev.waybill.common.vector.Batch;
import dev.waybill.common.vector.BatchSelector;
import dev.waybill.common.vector.BatchSink;
import dev.waybill.common.vector.LongVector;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Rewrites pages without the rows outside {@code [start, end)}, and those of other attempts. */
final class PageTrimmer {
  private final List<Type> types;

  /** By whether they decode the tag column. */
  private final Map<Boolean, BatchAssembler> assemblers = new HashMap<>();

  private final BatchSelector selector;
  private final int[] selectedRows = new int[Batch.MAX_ROW_COUNT];
  private final PageEncoder encoder = new PageEncoder(PageEncoder.Use.TRANSFER);
  private final long[] blockPartitions = new long[Batch.MAX_ROW_COUNT];
  private final long[] blockRowEnds = new long[Batch.MAX_ROW_COUNT];
  private final int start;
  private final int end;

  PageTrimmer(List<Type> types, int start, int end) {
    this.types = types;
    this.selector = new BatchSelector(Projection.addTagColumn(types));
    this.start = start;
    this.end = end;
  }

  /** Appends the requested rows of the page at {@code pageOffset}, if any, as one page. */
  void copyPage(
      byte[] data, int pageOffset, int salt, @Nullable BitSet includedTags, ByteOutput output) {
    if (includedTags == null
        && ShufflePage.getFirstPartition(data, pageOffset) >= start
        && ShufflePage.getLastPartition(data, pageOffset) < end) {
      output.writeBytes(data, pageOffset, ShufflePage.getLength(data, pageOffset));
      return;
    }
    BatchAssembler assembler =
        assemblers.computeIfAbsent(
            includedTags != null,
            hasTags ->
                new BatchAssembler(
                    Projection.ofAllColumns(hasTags ? Projection.addTagColumn(types) : types)));
    int[] rowPartitions = assembler.trackPartitions();
    BatchSink sink =
        batch -> {
          int rowCount =
              includedTags == null
                  ? batch.rowCount()
                  : selectRows(batch, includedTags, rowPartitions);
          if (rowCount == batch.rowCount()) {
            encodePage(batch, rowPartitions, salt, output);
          } else if (rowCount > 0) {
            encodePage(
                selector.selectRows(batch, selectedRows, 0, rowCount), rowPartitions, salt, output);
          }
        };
    assembler.appendPage(data, pageOffset, start, end, sink);
    assembler.flushRows(sink);
  }

  /** Fills {@link #selectedRows}, compacts {@code rowPartitions} and returns the number of rows. */
  private int selectRows(Batch batch, BitSet includedTags, int[] rowPartitions) {
    long[] tags = ((LongVector) batch.getColumn(types.size())).values();
    int count = 0;
    for (int rowIndex = 0; rowIndex < batch.rowCount(); rowIndex++) {
      if (includedTags.get((int) tags[rowIndex])) {
        rowPartitions[count] = rowPartitions[rowIndex];
        selectedRows[count++] = rowIndex;
      }
    }
    return count;
  }

  private void encodePage(Batch batch, int[] rowPartitions, int salt, ByteOutput output) {
    int blockCount = 0;
    for (int rowIndex = 0; rowIndex < batch.rowCount(); rowIndex++) {
      if (rowIndex == 0 || rowPartitions[rowIndex] != rowPartitions[rowIndex - 1]) {
        blockPartitions[blockCount++] = rowPartitions[rowIndex];
      }
      blockRowEnds[blockCount - 1] = rowIndex + 1L;
    }
    int pageOffset = output.getSize();
    ShufflePage.startPage(blockPartitions, blockRowEnds, blockCount, output);
    encoder.encodePage(batch.columns(), 0, batch.rowCount(), blockCount == 1, output);
    ShufflePage.finishPage(pageOffset, salt, output);
  }
}
