package dev.waybill.execution.spill;

import dev.waybill.common.encoding.PageEncoder;
import dev.waybill.common.io.ByteOutput;
import dev.waybill.common.io.LittleEndian;
import dev.waybill.common.thread.TaskState;
import dev.waybill.common.thread.TaskTimer;
import dev.waybill.common.vector.Batch;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.util.zip.CRC32C;

/** Frames pages with their length and checksum. The files of one operator share its buffers. */
final class SpillWriter {
  static final int HEADER_BYTES = 2 * Integer.BYTES;

  private final PageEncoder encoder = new PageEncoder();
  private final ByteOutput frame = new ByteOutput();

  static int computeChecksum(byte[] data, int offset, int length) {
    var checksum = new CRC32C();
    checksum.update(data, offset, length);
    return (int) checksum.getValue();
  }

  /** Appends {@code batch} to {@code channel}, and returns the number of bytes written. */
  int writePage(Batch batch, FileChannel channel) throws IOException {
    frame.setSize(0);
    frame.writeLong(0);
    encoder.encodePage(batch.columns(), 0, batch.rowCount(), frame);
    byte[] data = frame.getArray();
    int pageLength = frame.getSize() - HEADER_BYTES;
    LittleEndian.putInt(data, 0, pageLength);
    LittleEndian.putInt(data, Integer.BYTES, computeChecksum(data, HEADER_BYTES, pageLength));
    ByteBuffer buffer = ByteBuffer.wrap(data, 0, frame.getSize());
    try (var _ = TaskTimer.enterState(TaskState.DISK)) {
      while (buffer.hasRemaining()) {
        channel.write(buffer);
      }
    }
    return frame.getSize();
  }
}
