package dev.waybill.shuffle.transport;

import dev.waybill.common.encoding.CorruptPageException;
import dev.waybill.common.io.ByteOutput;
import dev.waybill.shuffle.output.FetchStatus;
import dev.waybill.shuffle.page.ArrayPool;
import dev.waybill.shuffle.transport.ProgressMonitor.ReachableTimeoutException;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Multiplexes the fetches of all tasks from one worker. Response bodies are copied straight into
 * the arrays that readers decode, so an idle connection holds no buffer. All state belongs to the
 * event loop.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the channel.
final class FetchConnection extends SimpleChannelInboundHandler<ByteBuf> {
  private final EventLoop eventLoop;
  private final ArrayPool pool;
  private final LinkMeter meter;
  private final ProgressMonitor monitor;
  private final Map<Integer, CompletableFuture<FetchResponse>> pendingResponses =
      HashMap.newHashMap(1);
  private final List<byte[]> unsentFrames = new ArrayList<>();
  private final byte[] headerBytes = new byte[ResponseHeader.BYTES];
  private @Nullable Channel channel;
  private boolean isAuthenticated;
  private volatile @Nullable IOException failure;
  private int nextRequestId;

  /** The number of consecutive connections to this source that timed out before this one. */
  private final int precedingTimeoutCount;

  private volatile boolean hasReceivedData;

  /** The header of the body that is being received, or null while a header is being received. */
  private @Nullable ResponseHeader header;

  private byte[] target = headerBytes;
  private int receivedLength;

  /** {@code timeout} doubles with each of {@code precedingTimeoutCount}. */
  FetchConnection(
      EventLoop eventLoop,
      ArrayPool pool,
      Duration timeout,
      int precedingTimeoutCount,
      LinkMeter meter,
      Supplier<CompletableFuture<Boolean>> probe) {
    super(ByteBuf.class);
    this.eventLoop = eventLoop;
    this.pool = pool;
    this.meter = meter;
    this.precedingTimeoutCount = precedingTimeoutCount;
    monitor =
        new ProgressMonitor(
            eventLoop,
            timeout.multipliedBy(1L << precedingTimeoutCount),
            probe,
            this::failConnection);
  }

  LinkMeter getMeter() {
    return meter;
  }

  /** Returns whether the probes fail, or the source has sent nothing since a timeout. */
  boolean isUnreachable() {
    return monitor.isUnreachable()
        || (precedingTimeoutCount > 0 && !hasReceivedData && !hasFailed());
  }

  /** Returns the number of consecutive connections, up to this one, that have timed out. */
  int countTimeouts() {
    return failure instanceof ReachableTimeoutException
        ? 1 + (hasReceivedData ? 0 : precedingTimeoutCount)
        : 0;
  }

  boolean hasFailed() {
    return failure != null;
  }

  /** Sends a request from any thread. The result fails with an UncheckedIOException. */
  CompletableFuture<FetchResponse> sendRequest(IntFunction<byte[]> frameOfRequestId) {
    var response = new CompletableFuture<FetchResponse>();
    eventLoop.execute(() -> writeRequest(frameOfRequestId, response));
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
    monitor.recordProgress();
    flushFrames();
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, ByteBuf input) {
    hasReceivedData = true;
    monitor.recordProgress();
    meter.addBytes(input.readableBytes());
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
        if (header.status() != FetchStatus.KEEP_ALIVE) {
          completeResponse(header);
        }
        header = null;
        target = headerBytes;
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

  private void writeRequest(
      IntFunction<byte[]> frameOfRequestId, CompletableFuture<FetchResponse> response) {
    IOException cause = failure;
    if (cause != null) {
      response.completeExceptionally(new UncheckedIOException(cause));
      return;
    }
    if (pendingResponses.isEmpty()) {
      setBusy(true);
    }
    pendingResponses.put(nextRequestId, response);

    unsentFrames.add(frameOfRequestId.apply(nextRequestId++));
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
    if (pendingResponses.isEmpty()) {
      setBusy(false);
    }
    response.complete(new FetchResponse(completedHeader, target));
  }

  private void setBusy(boolean hasPendingRequests) {
    meter.setBusy(hasPendingRequests);
    monitor.setBusy(hasPendingRequests);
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
    setBusy(false);
    if (channel != null) {
      channel.close();
    }
  }
}
