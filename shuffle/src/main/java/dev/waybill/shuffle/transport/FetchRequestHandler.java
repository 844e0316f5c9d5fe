package dev.waybill.shuffle.transport;

import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.error.WaybillException;
import dev.waybill.shuffle.output.FetchListener;
import dev.waybill.shuffle.output.FetchRefusedException;
import dev.waybill.shuffle.output.FetchStatus;
import dev.waybill.shuffle.output.OutputStore;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Answers the requests of one connection. It reads pages only while the connection is writable. */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the channel.
final class FetchRequestHandler extends SimpleChannelInboundHandler<ByteBuf> {
  private static final Logger LOGGER = LoggerFactory.getLogger(FetchRequestHandler.class);
  private static final int MAX_PENDING_REQUESTS = 8192;

  /** A reader that accepts no response for this many fetch timeouts is disconnected. */
  private static final int STALLED_READER_TIMEOUT_COUNT = 6;

  private final Supplier<OutputStore> storeSupplier;
  private final FetchListener listener;
  private final Duration fetchTimeout;
  private final ResponseEncoder encoder;

  /** Responses are created when their turn comes, so only the current one occupies memory. */
  private final Deque<Supplier<ResponseStream>> responses = new ArrayDeque<>(1);

  private @Nullable ResponseStream currentResponse;
  private int pendingRequestCount;
  private boolean isWriting;
  private boolean hasProgressed;
  private boolean isProgressCheckScheduled;

  FetchRequestHandler(
      Supplier<OutputStore> storeSupplier,
      FetchListener listener,
      Duration fetchTimeout,
      ResponseEncoder encoder) {
    super(ByteBuf.class);
    this.encoder = encoder;
    this.storeSupplier = storeSupplier;
    this.listener = listener;
    this.fetchTimeout = fetchTimeout;
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, ByteBuf frame) {
    FetchRequest request = FetchRequest.decodeBody(ByteBufUtil.getBytes(frame));
    if (++pendingRequestCount > MAX_PENDING_REQUESTS) {
      throw new WaybillException(
          ErrorCode.LIMIT_EXCEEDED,
          "A connection has more than " + MAX_PENDING_REQUESTS + " pending fetch requests");
    }
    CompletableFuture<OutputStore.ResolvedOutputs> resolution;
    try {
      resolution =
          storeSupplier
              .get()
              .resolveOutputs(request.outputs(), request.chunk().range().sliceWidth());
    } catch (FetchRefusedException e) {
      sendResponse(
          context,
          () -> ResponseStream.ofRefusal(request.requestId(), e.getStatus(), e.getMessage()));
      return;
    }
    if (resolution.isDone()) {
      sendResponse(context, () -> createResponse(request, resolution.join()));
      return;
    }
    // An interim response keeps the reader from timing out during a long merge.
    resolution
        .orTimeout(fetchTimeout.toMillis() / 4, TimeUnit.MILLISECONDS)
        .whenCompleteAsync(
            (resolved, _) -> sendResponse(context, () -> createResponse(request, resolved)),
            context.executor());
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    writeResponses(context);
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    writeResponses(context);
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    if (!(cause instanceof IOException)) {
      LOGGER.warn(
          "Closing the shuffle connection from {}: {}",
          context.channel().remoteAddress(),
          cause.toString());
    }
    context.close();
  }

  private ResponseStream createResponse(
      FetchRequest request, OutputStore.@Nullable ResolvedOutputs resolved) {
    if (resolved == null) {
      return ResponseStream.ofRefusal(
          request.requestId(), FetchStatus.MERGING, "The outputs are being merged");
    }
    try {
      return encoder.encodeResponse(
          request.requestId(), resolved.serveChunk(request.chunk(), listener));
    } catch (FetchRefusedException e) {
      return ResponseStream.ofRefusal(request.requestId(), e.getStatus(), e.getMessage());
    }
  }

  private void sendResponse(ChannelHandlerContext context, Supplier<ResponseStream> response) {
    responses.addLast(response);
    writeResponses(context);
    scheduleProgressCheck(context);
  }

  private void finishResponse(ResponseStream response) {
    response.close();
    pendingRequestCount--;
    hasProgressed = true;
  }

  /** Unsent responses retain their shuffle's storage, which a paused reader must not do forever. */
  private void scheduleProgressCheck(ChannelHandlerContext context) {
    if (pendingRequestCount > 0 && !isProgressCheckScheduled) {
      isProgressCheckScheduled = true;
      hasProgressed = false;
      context
          .executor()
          .schedule(
              () -> checkProgress(context),
              STALLED_READER_TIMEOUT_COUNT * fetchTimeout.toMillis(),
              TimeUnit.MILLISECONDS);
    }
  }

  private void checkProgress(ChannelHandlerContext context) {
    isProgressCheckScheduled = false;
    if (hasProgressed) {
      scheduleProgressCheck(context);
    } else {
      context.close();
    }
  }

  private void writeResponses(ChannelHandlerContext context) {
    // Writes and flushes change writability, which calls this method again.
    if (isWriting) {
      return;
    }
    isWriting = true;
    try {
      while (!responses.isEmpty() && context.channel().isWritable()) {
        writeMessages(context);
        context.flush();
      }
    } catch (IOException e) {
      exceptionCaught(context, new UncheckedIOException(e));
    } catch (RuntimeException e) {
      exceptionCaught(context, e);
    } finally {
      isWriting = false;
    }
    if (!context.channel().isActive()) {
      responses.clear();
      if (currentResponse != null) {
        currentResponse.close();
        currentResponse = null;
      }
    }
  }

  private void writeMessages(ChannelHandlerContext context) throws IOException {
    boolean supportsFileRegions = context.pipeline().get(SslHandler.class) == null;
    while (!responses.isEmpty() && context.channel().isWritable()) {
      ResponseStream response =
          currentResponse != null ? currentResponse : responses.getFirst().get();
      currentResponse = response;
      Object message = response.readNextMessage(context.alloc(), supportsFileRegions);
      if (response.hasNextMessage()) {
        context.write(message, context.voidPromise());
      } else {
        responses.removeFirst();
        currentResponse = null;
        // Writes complete in order, so no message refers to the storage after the last one.
        context.write(message).addListener(_ -> finishResponse(response));
      }
    }
  }
}
