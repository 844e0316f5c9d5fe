package dev.waybill.shuffle.transport;

import dev.waybill.common.encoding.CorruptPageException;
import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.error.WaybillException;
import dev.waybill.shuffle.output.FetchListener;
import dev.waybill.shuffle.output.FetchRefusedException;
import dev.waybill.shuffle.output.FetchStatus;
import dev.waybill.shuffle.output.OutputStore;
import dev.waybill.shuffle.output.ServedChunk;
import dev.waybill.shuffle.page.ChunkRequest;
import dev.waybill.shuffle.read.Futures;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Answers the requests of one connection. All state belongs to the event loop.
 *
 * <p>Responses that may wait for the disk are created on the disk threads, so a slow disk delays
 * neither other connections nor the keep-alive messages that prevent the reader's timeout. Only a
 * few responses exist at a time, so a reader that accepts none holds little memory.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the channel.
final class FetchRequestHandler extends SimpleChannelInboundHandler<ByteBuf> {
  private static final Logger LOGGER = LoggerFactory.getLogger(FetchRequestHandler.class);
  private static final int MAX_PENDING_REQUESTS = 8192;
  private static final int MAX_ACTIVE_RESPONSES = 8;
  private static final int MIN_CHUNK_BYTES = 32 * 1024;
  private static final int KEEP_ALIVES_PER_TIMEOUT = 4;

  /** A connection is closed if no active response is sent within this many fetch timeouts. */
  private static final int STALL_TIMEOUT_COUNT = 6;

  /**
   * What the connections of a server share.
   *
   * @param responseBufferBytes is divided by {@code activeResponseCount} to limit a new chunk
   */
  record Environment(
      Supplier<OutputStore> storeSupplier,
      FileSource files,
      FetchListener listener,
      Executor diskExecutor,
      Duration fetchTimeout,
      long responseBufferBytes,
      AtomicInteger activeResponseCount) {}

  /** {@code responseFactory} receives the size limit of a chunk. */
  private record ResolvedRequest(boolean mayBlock, LongFunction<Response> responseFactory) {}

  private final Environment environment;
  private final ResponseEncoder encoder;
  private final Deque<ResolvedRequest> queuedRequests = new ArrayDeque<>(1);
  private int pendingRequestCount;

  /** The responses that are being created or sent. */
  private int activeResponseCount;

  private int stalledIntervalCount;
  private boolean isStartingResponses;
  private boolean isKeepAliveScheduled;

  FetchRequestHandler(Environment environment, ResponseEncoder encoder) {
    super(ByteBuf.class);
    this.environment = environment;
    this.encoder = encoder;
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, ByteBuf frame) {

    if (++pendingRequestCount > MAX_PENDING_REQUESTS) {
      throw new WaybillException(
          ErrorCode.LIMIT_EXCEEDED,
          "A connection has more than " + MAX_PENDING_REQUESTS + " pending fetch requests");
    }
    byte[] body = ByteBufUtil.getBytes(frame);
    FileRequest fileRequest = FileRequest.tryDecodeBody(body);
    if (fileRequest != null) {
      enqueueRequest(
          context,
          new ResolvedRequest(true, maxBytes -> createFileResponse(fileRequest, maxBytes)));
    } else {
      resolveRequest(context, FetchRequest.decodeBody(body));
    }
    scheduleKeepAlive(context);
  }

  private void resolveRequest(ChannelHandlerContext context, FetchRequest request) {
    CompletableFuture<OutputStore.ResolvedOutputs> outputs = resolveOutputs(request);
    outputs.whenCompleteAsync(
        (resolved, _) ->
            enqueueRequest(
                context,
                new ResolvedRequest(
                    resolved != null && resolved.mayBlock(request.chunk()),
                    maxBytes -> createResponse(request, outputs, maxBytes))),
        outputs.isDone() ? Runnable::run : context.executor());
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

  private CompletableFuture<OutputStore.ResolvedOutputs> resolveOutputs(FetchRequest request) {
    try {
      return environment
          .storeSupplier()
          .get()
          .resolveOutputs(request.outputs(), request.chunk().pattern(), request.chunk().maxBytes());
    } catch (FetchRefusedException e) {
      return CompletableFuture.failedFuture(e);
    }
  }

  private void enqueueRequest(ChannelHandlerContext context, ResolvedRequest request) {
    queuedRequests.addLast(request);
    startResponses(context);
  }

  private void startResponses(ChannelHandlerContext context) {
    // A write that completes at once calls this method again.
    if (isStartingResponses) {
      return;
    }
    isStartingResponses = true;
    while (!queuedRequests.isEmpty()
        && activeResponseCount < MAX_ACTIVE_RESPONSES
        && context.channel().isActive()) {
      ResolvedRequest request = queuedRequests.removeFirst();
      activeResponseCount++;

      boolean mayBlock = request.mayBlock();
      CompletableFuture.supplyAsync(
              () -> request.responseFactory().apply(claimResponseBytes()),
              mayBlock ? environment.diskExecutor() : Runnable::run)
          .whenCompleteAsync(
              (response, failure) -> {
                if (failure != null) {
                  exceptionCaught(context, failure);
                  finishResponse(context);
                } else {
                  writeResponse(context, response).addListener(_ -> finishResponse(context));
                }
              },
              mayBlock ? context.executor() : Runnable::run);
    }
    isStartingResponses = false;
  }

  /**
   * Returns the size limit of a chunk. A request that waits for a disk thread holds no memory yet.
   */
  private long claimResponseBytes() {
    return Math.max(
        MIN_CHUNK_BYTES,
        environment.responseBufferBytes() / environment.activeResponseCount().incrementAndGet());
  }

  private Response createFileResponse(FileRequest request, long maxBytes) {
    try (FileChannel file = environment.files().openFile(request.contentId())) {
      return Response.ofFileRange(request, file, maxBytes);
    } catch (IOException e) {
      return Response.ofStatus(request.requestId(), FetchStatus.OUTPUT_LOST, e.toString());
    }
  }

  private Response createResponse(
      FetchRequest fetch, CompletableFuture<OutputStore.ResolvedOutputs> outputs, long maxBytes) {
    int requestId = fetch.requestId();
    ChunkRequest request = fetch.chunk();
    var limitedRequest =
        new ChunkRequest(
            request.range(),
            request.cursor(),
            (int) Math.min(request.maxBytes(), maxBytes),
            request.pattern());
    try (ServedChunk chunk =
        Futures.awaitResult(outputs, () -> {}).serveChunk(limitedRequest, environment.listener())) {
      return encoder.encodeResponse(requestId, chunk);
    } catch (FetchRefusedException e) {
      return Response.ofStatus(requestId, e.getStatus(), e.getMessage());
    } catch (IOException | CorruptPageException e) {
      return Response.ofStatus(requestId, FetchStatus.OUTPUT_LOST, String.valueOf(e.getMessage()));
    }
  }

  private static ChannelFuture writeResponse(ChannelHandlerContext context, Response response) {
    List<ByteBuf> buffers = response.buffers();
    for (ByteBuf buffer : buffers.subList(0, buffers.size() - 1)) {
      context.write(buffer, context.voidPromise());
    }
    // Writes complete in order, so no buffer refers to the storage after the last one.
    return context
        .writeAndFlush(buffers.getLast())
        .addListener(_ -> response.releaseAction().run());
  }

  private void finishResponse(ChannelHandlerContext context) {
    environment.activeResponseCount().decrementAndGet();
    activeResponseCount--;
    pendingRequestCount--;
    stalledIntervalCount = 0;
    startResponses(context);
  }

  private void scheduleKeepAlive(ChannelHandlerContext context) {
    if (pendingRequestCount > 0 && !isKeepAliveScheduled && context.channel().isActive()) {
      isKeepAliveScheduled = true;
      long delayNanos = environment.fetchTimeout().toNanos() / KEEP_ALIVES_PER_TIMEOUT;
      context.executor().schedule(() -> sendKeepAlive(context), delayNanos, TimeUnit.NANOSECONDS);
    }
  }

  /** Also closes the connection of a paused reader or of a failed disk. */
  private void sendKeepAlive(ChannelHandlerContext context) {
    isKeepAliveScheduled = false;
    if (activeResponseCount > 0
        && ++stalledIntervalCount > STALL_TIMEOUT_COUNT * KEEP_ALIVES_PER_TIMEOUT) {
      context.close();
    } else if (pendingRequestCount > 0) {
      writeResponse(context, Response.ofStatus(0, FetchStatus.KEEP_ALIVE, ""));
      scheduleKeepAlive(context);
    }
  }
}
