package dev.waybill.shuffle.transport;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.waybill.shuffle.output.FetchStatus;
import dev.waybill.shuffle.output.ServedChunk;
import dev.waybill.shuffle.run.ChunkPlan;
import dev.waybill.shuffle.run.Extent;
import dev.waybill.shuffle.run.MemoryByteStore;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.util.ArrayList;
import java.util.List;

/**
 * The bytes of one response. Large extents in memory are sent without copying; the others are
 * copied together, which saves system calls.
 *
 * @param buffers at least one buffer, each of which the sender releases
 * @param releaseAction must run once no buffer is in use
 */
record Response(List<ByteBuf> buffers, Runnable releaseAction) {
  private static final int MAX_FILE_RANGE_BYTES = 1 << 20;
  private static final int MIN_ZERO_COPY_BYTES = 4 * 1024;

  /** The allocator pools buffers of this size, but not those of a whole large chunk. */
  private static final int COPY_BUFFER_BYTES = 128 * 1024;

  /** Reads {@code chunk}, which the caller closes. */
  static Response ofChunk(int requestId, ServedChunk chunk) throws IOException {
    ChunkPlan plan = chunk.plan();
    List<Extent> extents = plan.listExtents();
    int zeroCopyBytes = 0;
    for (Extent extent : extents) {
      zeroCopyBytes += isZeroCopyExtent(extent) ? extent.byteLength() : 0;
    }
    var builder =
        new Builder(
            new ResponseHeader(requestId, FetchStatus.OK, plan.byteLength()), zeroCopyBytes);
    try {
      builder.copyArray(plan.headerBytes(), plan.headerBytes().length);
      for (Extent extent : extents) {
        if (isZeroCopyExtent(extent)) {
          builder.addViews(extent);
        } else {
          builder.copyExtent(extent);
        }
      }
    } catch (IOException | RuntimeException | Error e) {
      builder.finishBuffers().forEach(ByteBuf::release);
      throw e;
    }
    return new Response(
        builder.finishBuffers(), zeroCopyBytes > 0 ? chunk.duplicate()::close : () -> {});
  }

  /**
   * Returns the size of {@code file}, followed by at most {@code maxBytes} of the requested bytes.
   */
  static Response ofFileRange(FileRequest request, FileChannel file, long maxBytes)
      throws IOException {
    if (request.offset() < 0
        || Integer.compareUnsigned(request.maxBytes(), MAX_FILE_RANGE_BYTES) > 0) {
      throw new IOException("Invalid range in " + request);
    }
    long fileSize = file.size();
    int length =
        Math.clamp(fileSize - request.offset(), 0, (int) Math.min(request.maxBytes(), maxBytes));
    var builder =
        new Builder(
            new ResponseHeader(request.requestId(), FetchStatus.OK, Long.BYTES + length), 0);
    try {
      builder.copyArray(ByteBuffer.allocate(Long.BYTES).putLong(fileSize).array(), Long.BYTES);
      builder.copyFile(file, request.offset(), length);
    } catch (IOException | RuntimeException | Error e) {
      builder.finishBuffers().forEach(ByteBuf::release);
      throw e;
    }
    return new Response(builder.finishBuffers(), () -> {});
  }

  static Response ofStatus(int requestId, FetchStatus status, String message) {
    byte[] body = message.getBytes(UTF_8);
    return ofBytes(new ResponseHeader(requestId, status, body.length), body);
  }

  static Response ofBytes(ResponseHeader header, byte[] body) {
    var builder = new Builder(header, 0);
    builder.copyArray(body, header.bodyLength());
    return new Response(builder.finishBuffers(), () -> {});
  }

  private static boolean isZeroCopyExtent(Extent extent) {
    return extent.store() instanceof MemoryByteStore && extent.byteLength() >= MIN_ZERO_COPY_BYTES;
  }

  /** Collects views of stored extents and, between them, slices of its copy buffers. */
  private static final class Builder {
    private final List<ByteBuf> buffers = new ArrayList<>();
    private ByteBuf copyBuffer = Unpooled.EMPTY_BUFFER;
    private int unallocatedBytes;

    Builder(ResponseHeader header, int zeroCopyBytes) {
      unallocatedBytes = ResponseHeader.BYTES + header.bodyLength() - zeroCopyBytes;
      copyArray(header.encodeBytes(), ResponseHeader.BYTES);
    }

    void copyArray(byte[] data, int length) {
      for (int offset = 0; offset < length; ) {
        ByteBuffer target = claimBytes(length - offset);
        target.put(0, data, offset, target.remaining());
        offset += target.remaining();
      }
    }

    void copyExtent(Extent extent) throws IOException {
      for (int offset = 0; offset < extent.byteLength(); ) {
        ByteBuffer target = claimBytes(extent.byteLength() - offset);
        extent.store().readBytes(extent.address() + offset, target);
        offset += target.position();
      }
    }

    void copyFile(FileChannel file, long position, int length) throws IOException {
      for (int offset = 0; offset < length; ) {
        ByteBuffer target = claimBytes(length - offset);
        while (target.hasRemaining()) {
          if (file.read(target, position + offset + target.position()) < 0) {
            throw new EOFException("The file ends before offset " + (position + length));
          }
        }
        offset += target.position();
      }
    }

    void addViews(Extent extent) {
      addCopiedBytes();
      for (int offset = 0; offset < extent.byteLength(); ) {
        ByteBuffer view =
            ((MemoryByteStore) extent.store())
                .sliceBytes(extent.address() + offset, extent.byteLength() - offset);
        offset += view.remaining();
        buffers.add(Unpooled.wrappedBuffer(view));
      }
    }

    List<ByteBuf> finishBuffers() {
      replaceCopyBuffer(Unpooled.EMPTY_BUFFER);
      return buffers;
    }

    /** Returns the next 1 to {@code maxLength} bytes of the response, which the caller fills. */
    private ByteBuffer claimBytes(int maxLength) {
      if (!copyBuffer.isWritable()) {
        int capacity = Math.min(unallocatedBytes, COPY_BUFFER_BYTES);
        replaceCopyBuffer(ByteBufAllocator.DEFAULT.directBuffer(capacity, capacity));
        unallocatedBytes -= capacity;
      }
      int offset = copyBuffer.writerIndex();
      int length = Math.min(maxLength, copyBuffer.writableBytes());
      return copyBuffer.writerIndex(offset + length).nioBuffer(offset, length).slice();
    }

    private void replaceCopyBuffer(ByteBuf nextBuffer) {
      addCopiedBytes();
      copyBuffer.release();
      copyBuffer = nextBuffer;
    }

    private void addCopiedBytes() {
      if (copyBuffer.isReadable()) {
        buffers.add(copyBuffer.readRetainedSlice(copyBuffer.readableBytes()));
      }
    }
  }
}
