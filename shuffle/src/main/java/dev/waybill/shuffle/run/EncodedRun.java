package dev.waybill.shuffle.run;

import dev.waybill.common.io.ByteOutput;
import dev.waybill.shuffle.page.ShufflePage;

/**
 * A run that is not stored yet. Its writer reuses {@code content} afterwards.
 *
 * @param content the pages that {@code index} describes, then their {@link BlockSizes}
 */
public record EncodedRun(
    ByteOutput content, PageIndex index, int blockCount, int rowCount, int salt) {
  /**
   * Returns a run of the verified pages {@code data[start, end)}, which replace the content of
   * {@code buffer}. It is only for reading, and so has neither block sizes nor a row count.
   */
  public static EncodedRun copyPages(byte[] data, int start, int end, int salt, ByteOutput buffer) {
    var index = new PageIndex.Builder();
    for (int offset = start; offset < end; offset += ShufflePage.getLength(data, offset)) {
      index.addPage(
          ShufflePage.getFirstPartition(data, offset),
          ShufflePage.getLastPartition(data, offset),
          offset + ShufflePage.getLength(data, offset) - start);
    }
    buffer.setSize(0);
    buffer.writeBytes(data, start, end - start);
    return new EncodedRun(buffer, index.build(), 0, 0, salt);
  }

  public int getPageBytes() {
    return index.getByteLength();
  }
}
