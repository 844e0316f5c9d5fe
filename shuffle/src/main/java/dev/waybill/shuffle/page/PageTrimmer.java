package dev.waybill.shuffle.page;

import dev.waybill.common.encoding.ByteOutput;
import dev.waybill.common.encoding.PageEncoder;
import dev.waybill.common.type.Type;
import dev.waybill.common.vector.Batch;
import dev.waybill.common.vector.BatchSink;
import java.util.List;

/** Rewrites a page of several partitions without the rows outside {@code [start, end)}. */
final class PageTrimmer {
  private final BatchAssembler assembler;
  private final int[] rowPartitions;
  private final PageEncoder encoder = new PageEncoder();
  private final long[] blockPartitions = new long[Batch.MAX_ROW_COUNT];
  private final long[] blockRowEnds = new long[Batch.MAX_ROW_COUNT];
  private final int start;
  private final int end;

  PageTrimmer(List<Type> types, int start, int end) {
    this.assembler = new BatchAssembler(Projection.ofAllColumns(types));
    this.rowPartitions = assembler.trackPartitions();
    this.start = start;
    this.end = end;
  }

  /** Appends the requested rows of the page at {@code pageOffset}, if any, as one page. */
  void copyPage(byte[] data, int pageOffset, int salt, ByteOutput output) {
    if (ShufflePage.getFirstPartition(data, pageOffset) >= start
        && ShufflePage.getLastPartition(data, pageOffset) < end) {
      output.writeBytes(data, pageOffset, ShufflePage.getLength(data, pageOffset));
      return;
    }
    BatchSink sink = batch -> encodePage(batch, salt, output);
    assembler.appendPage(data, pageOffset, start, end, sink);
    assembler.flushRows(sink);
  }

  private void encodePage(Batch batch, int salt, ByteOutput output) {
    int blockCount = 0;
    for (int rowIndex = 0; rowIndex < batch.rowCount(); rowIndex++) {
      if (rowIndex == 0 || rowPartitions[rowIndex] != rowPartitions[rowIndex - 1]) {
        blockPartitions[blockCount++] = rowPartitions[rowIndex];
      }
      blockRowEnds[blockCount - 1] = rowIndex + 1L;
    }
    int pageOffset = output.getSize();
    ShufflePage.startPage(blockPartitions, blockRowEnds, blockCount, output);
    encoder.encodePage(batch.columns(), 0, batch.rowCount(), output);
    ShufflePage.finishPage(pageOffset, salt, output);
  }
}
