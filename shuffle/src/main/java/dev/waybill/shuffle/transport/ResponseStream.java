package dev.waybill.shuffle.transport;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.waybill.shuffle.output.FetchStatus;
import dev.waybill.shuffle.output.ServedChunk;
import dev.waybill.shuffle.run.ChunkPlan;
import dev.waybill.shuffle.run.FileByteStore;
import dev.waybill.shuffle.run.MemoryByteStore;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.netty.channel.DefaultFileRegion;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Produces one response as a sequence of bounded messages. Large segments are sent without copying;
 * small ones are copied together, which saves system calls.
 */
final class ResponseStream implements AutoCloseable {
  private static final int COPY_BUFFER_BYTES = 64 * 1024;
  private static final int MIN_ZERO_COPY_MEMORY_BYTES = 4 * 1024;
  private static final int MIN_ZERO_COPY_FILE_BYTES = 32 * 1024;

  private final ByteBuffer prefix;
  private final List<ChunkPlan.Segment> segments;
  private final @Nullable ServedChunk chunk;
  private int remainingBytes;
  private int segmentIndex;
  private int segmentOffset;

  private ResponseStream(ResponseHeader header, byte[] bodyPrefix, @Nullable ServedChunk chunk) {
    int prefixLength = Math.min(bodyPrefix.length, header.bodyLength());
    this.prefix =
        ByteBuffer.allocate(ResponseHeader.BYTES + prefixLength)
            .put(header.encodeBytes())
            .put(bodyPrefix, 0, prefixLength)
            .flip();
    this.segments = chunk == null ? List.of() : chunk.plan().segments();
    this.chunk = chunk;
    this.remainingBytes = ResponseHeader.BYTES + header.bodyLength();
  }

  /** Takes ownership of {@code chunk}. */
  static ResponseStream ofChunk(int requestId, ServedChunk chunk) {
    ChunkPlan plan = chunk.plan();
    return new ResponseStream(
        new ResponseHeader(requestId, FetchStatus.OK, plan.byteLength(), 0),
        plan.headerBytes(),
        chunk);
  }

  static ResponseStream ofRefusal(int requestId, FetchStatus status, String message) {
    byte[] body = message.getBytes(UTF_8);
    return ofBytes(new ResponseHeader(requestId, status, body.length, 0), body);
  }

  static ResponseStream ofBytes(ResponseHeader header, byte[] body) {
    return new ResponseStream(header, body, null);
  }

  boolean hasNextMessage() {
    return remainingBytes > 0;
  }

  /** Returns a ByteBuf or, if {@code supportsFileRegions}, possibly a FileRegion. */
  Object readNextMessage(ByteBufAllocator allocator, boolean supportsFileRegions)
      throws IOException {
    if (prefix.hasRemaining() || !isZeroCopySegment(supportsFileRegions)) {
      return copySmallSegments(allocator, supportsFileRegions);
    }
    ChunkPlan.Segment segment = segments.get(segmentIndex);
    long address = segment.address() + segmentOffset;
    int length = segment.byteLength() - segmentOffset;
    if (segment.store() instanceof MemoryByteStore memory) {
      ByteBuffer slice = memory.sliceBytes(address, length);
      advancePosition(slice.remaining());
      return Unpooled.wrappedBuffer(slice);
    }
    advancePosition(length);
    return new DefaultFileRegion(((FileByteStore) segment.store()).getChannel(), address, length) {
      @Override
      protected void deallocate() {
        // The store owns the channel.
      }
    };
  }

  @Override
  public void close() {
    if (chunk != null) {
      chunk.close();
    }
  }

  private ByteBuf copySmallSegments(ByteBufAllocator allocator, boolean supportsFileRegions)
      throws IOException {
    int capacity = countCopiedBytes(supportsFileRegions);
    ByteBuf message = allocator.directBuffer(capacity);
    try {
      ByteBuffer target = message.nioBuffer(0, capacity).slice();
      int prefixLength = Math.min(capacity, prefix.remaining());
      target.put(prefix.slice(prefix.position(), prefixLength));
      prefix.position(prefix.position() + prefixLength);
      remainingBytes -= prefixLength;
      while (target.position() < capacity) {
        ChunkPlan.Segment segment = segments.get(segmentIndex);
        int length = Math.min(capacity - target.position(), segment.byteLength() - segmentOffset);
        segment
            .store()
            .readBytes(segment.address() + segmentOffset, target.limit(target.position() + length));
        advancePosition(length);
      }
      return message.writerIndex(capacity).retain();
    } finally {
      message.release();
    }
  }

  /** Returns the number of bytes before the next zero-copy segment, at most one buffer's worth. */
  private int countCopiedBytes(boolean supportsFileRegions) {
    long byteCount = (long) prefix.remaining() - segmentOffset;
    for (int index = segmentIndex;
        index < segments.size() && byteCount < COPY_BUFFER_BYTES;
        index++) {
      if (isZeroCopySegment(segments.get(index), supportsFileRegions)) {
        break;
      }
      byteCount += segments.get(index).byteLength();
    }
    return (int) Math.min(byteCount, COPY_BUFFER_BYTES);
  }

  private boolean isZeroCopySegment(boolean supportsFileRegions) {
    return isZeroCopySegment(segments.get(segmentIndex), supportsFileRegions);
  }

  private static boolean isZeroCopySegment(ChunkPlan.Segment segment, boolean supportsFileRegions) {
    return segment.store() instanceof MemoryByteStore
        ? segment.byteLength() >= MIN_ZERO_COPY_MEMORY_BYTES
        : supportsFileRegions && segment.byteLength() >= MIN_ZERO_COPY_FILE_BYTES;
  }

  private void advancePosition(int byteCount) {
    remainingBytes -= byteCount;
    segmentOffset += byteCount;
    if (segmentOffset == segments.get(segmentIndex).byteLength()) {
      segmentIndex++;
      segmentOffset = 0;
    }
  }
}
