package dev.waybill.shuffle.transport;

import dev.waybill.metadata.StageId;
import dev.waybill.shuffle.output.OutputSet;
import dev.waybill.shuffle.page.Checksums;
import dev.waybill.shuffle.page.ChunkRequest;
import dev.waybill.shuffle.page.PartitionRange;
import dev.waybill.shuffle.page.ReadPattern;
import java.nio.ByteBuffer;
import java.util.UUID;

/** A request frame: its length, a checksum, and the fields in declaration order. */
record FetchRequest(int requestId, ChunkRequest chunk, OutputSet outputs) {
  /** Suffices for two million map outputs on one worker. */
  static final int MAX_FRAME_BYTES = 16 * 1024 * 1024;

  private static final int FIXED_BYTES = 9 * Integer.BYTES + 5 * Long.BYTES;

  byte[] encodeFrame() {
    ByteBuffer buffer = ByteBuffer.allocate(FIXED_BYTES + outputs.outputIds().length * Long.BYTES);
    buffer.putInt(buffer.capacity() - Integer.BYTES).putInt(0).putInt(requestId);
    buffer
        .putInt(chunk.range().start())
        .putInt(chunk.range().end())
        .putInt(chunk.range().sliceWidth());
    buffer.putLong(chunk.cursor()).putInt(chunk.maxBytes());
    buffer.putInt(chunk.pattern().fetchWidth()).putInt(chunk.pattern().decodeWidth());
    buffer.putLong(outputs.incarnation().getMostSignificantBits());
    buffer.putLong(outputs.incarnation().getLeastSignificantBits());
    buffer.putLong(outputs.shuffleId().value()).putLong(outputs.digest());
    buffer.asLongBuffer().put(outputs.outputIds());
    Checksums.writeChecksum(buffer.array(), Integer.BYTES, buffer.capacity(), 0);
    return buffer.array();
  }

  /** Decodes the bytes that follow the length field. */
  static FetchRequest decodeBody(byte[] body) {
    Checksums.verifyChecksum(body, 0, body.length, 0, "fetch request");
    ByteBuffer buffer = ByteBuffer.wrap(body).position(Integer.BYTES);
    int requestId = buffer.getInt();
    var range = new PartitionRange(buffer.getInt(), buffer.getInt(), buffer.getInt());
    var chunk =
        new ChunkRequest(
            range,
            buffer.getLong(),
            buffer.getInt(),
            new ReadPattern(buffer.getInt(), buffer.getInt()));
    var incarnation = new UUID(buffer.getLong(), buffer.getLong());
    var shuffleId = new StageId(buffer.getLong());
    long digest = buffer.getLong();
    long[] outputIds = new long[buffer.remaining() / Long.BYTES];
    buffer.asLongBuffer().get(outputIds);
    return new FetchRequest(
        requestId, chunk, new OutputSet(incarnation, shuffleId, digest, outputIds));
  }
}
