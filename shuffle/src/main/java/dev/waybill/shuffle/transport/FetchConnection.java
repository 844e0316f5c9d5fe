package dev.waybill.shuffle.transport;

import dev.waybill.common.encoding.ByteOutput;
import dev.waybill.common.encoding.CorruptPageException;
import dev.waybill.shuffle.output.OutputSet;
import dev.waybill.shuffle.page.ArrayPool;
import dev.waybill.shuffle.page.ChunkRequest;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Multiplexes the fetches of all tasks from one worker. Response bodies are copied straight into
 * the arrays that readers decode, so an idle connection holds no buffer. All state belongs to the
 * event loop.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the channel.
final class FetchConnection extends SimpleChannelInboundHandler<ByteBuf> {
  /**
   * The timeout is counted in checks, so a pause of this process does not look like a silent peer.
   */
  private static final int CHECKS_PER_TIMEOUT = 8;

  private final EventLoop eventLoop;
  private final ArrayPool pool;
  private final Duration timeout;
  private final Map<Integer, CompletableFuture<FetchResponse>> pendingResponses =
      HashMap.newHashMap(1);
  private final List<byte[]> unsentFrames = new ArrayList<>();
  private final byte[] headerBytes = new byte[ResponseHeader.BYTES];
  private @Nullable Channel channel;
  private boolean isAuthenticated;
  private volatile @Nullable IOException failure;
  private int nextRequestId;
  private boolean isProgressCheckScheduled;
  private int checksWithoutProgress;

  /** The header of the body that is being received, or null while a header is being received. */
  private @Nullable ResponseHeader header;

  private byte[] target = headerBytes;
  private int receivedLength;

  FetchConnection(EventLoop eventLoop, ArrayPool pool, Duration timeout) {
    super(ByteBuf.class);
    this.eventLoop = eventLoop;
    this.pool = pool;
    this.timeout = timeout;
  }

  boolean hasFailed() {
    return failure != null;
  }

  /** Sends a request from any thread. The result fails with an UncheckedIOException. */
  CompletableFuture<FetchResponse> sendRequest(OutputSet outputs, ChunkRequest request) {
    var response = new CompletableFuture<FetchResponse>();
    eventLoop.execute(
        () -> writeRequest(new FetchRequest(nextRequestId++, request, outputs), response));
    return response;
  }

  /** Fails the pending requests and closes the connection, from any thread. */
  void abort(Throwable cause) {
    eventLoop.execute(() -> failConnection(cause));
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    channel = context.channel();
    if (hasFailed()) {
      context.close();
    }
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    isAuthenticated = true;
    checksWithoutProgress = 0;
    flushFrames();
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, ByteBuf input) {
    checksWithoutProgress = 0;
    while (!hasFailed()) {
      int expectedLength = header == null ? ResponseHeader.BYTES : header.bodyLength();
      int length = Math.min(input.readableBytes(), expectedLength - receivedLength);
      input.readBytes(target, receivedLength, length);
      receivedLength += length;
      if (receivedLength < expectedLength) {
        return;
      }
      receivedLength = 0;
      if (header == null) {
        header = ResponseHeader.decodeBytes(headerBytes);
        target = pool.acquireBytes(header.bodyLength() + ByteOutput.PADDING_BYTES);
      } else {
        completeResponse(header);
      }
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    failConnection(new IOException("The connection was closed"));
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    failConnection(cause);
  }

  private void writeRequest(FetchRequest request, CompletableFuture<FetchResponse> response) {
    IOException cause = failure;
    if (cause != null) {
      response.completeExceptionally(new UncheckedIOException(cause));
      return;
    }
    if (pendingResponses.isEmpty()) {
      checksWithoutProgress = 0;
    }
    pendingResponses.put(request.requestId(), response);
    scheduleProgressCheck();
    unsentFrames.add(request.encodeFrame());
    flushFrames();
  }

  private void flushFrames() {
    if (isAuthenticated && channel != null) {
      for (byte[] frame : unsentFrames) {
        channel.write(Unpooled.wrappedBuffer(frame), channel.voidPromise());
      }
      unsentFrames.clear();
      channel.flush();
    }
  }

  private void completeResponse(ResponseHeader completedHeader) {
    CompletableFuture<FetchResponse> response =
        pendingResponses.remove(completedHeader.requestId());
    if (response == null) {
      throw new CorruptPageException(
          "A response has the unknown requestId " + completedHeader.requestId());
    }
    response.complete(new FetchResponse(completedHeader, target, pool));
    header = null;
    target = headerBytes;
  }

  private void scheduleProgressCheck() {
    if (!isProgressCheckScheduled) {
      isProgressCheckScheduled = true;
      eventLoop.schedule(
          this::checkProgress, timeout.toMillis() / CHECKS_PER_TIMEOUT, TimeUnit.MILLISECONDS);
    }
  }

  private void checkProgress() {
    isProgressCheckScheduled = false;
    if (pendingResponses.isEmpty()) {
      return;
    }
    if (++checksWithoutProgress > CHECKS_PER_TIMEOUT) {
      failConnection(
          new SocketTimeoutException("No data arrived within " + timeout.toMillis() + " ms"));
    } else {
      scheduleProgressCheck();
    }
  }

  private void failConnection(Throwable cause) {
    if (hasFailed()) {
      return;
    }
    IOException error =
        cause instanceof IOException ioException
            ? ioException
            : new IOException(cause.getMessage(), cause);
    failure = error;
    target = headerBytes;
    pendingResponses
        .values()
        .forEach(response -> response.completeExceptionally(new UncheckedIOException(error)));
    pendingResponses.clear();
    if (channel != null) {
      channel.close();
    }
  }
}
