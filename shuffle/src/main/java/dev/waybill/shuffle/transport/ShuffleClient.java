package dev.waybill.shuffle.transport;

import dev.waybill.metadata.FetchActivity;
import dev.waybill.metadata.WorkerEntry;
import dev.waybill.shuffle.output.OutputSet;
import dev.waybill.shuffle.page.ArrayPool;
import dev.waybill.shuffle.page.ChunkRequest;
import dev.waybill.shuffle.transport.ProgressMonitor.ReachableTimeoutException;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.socket.nio.NioSocketChannel;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one connection to each source incarnation. Thread-safe.
 *
 * <p>A request to a silent but reachable source is repeated on a new connection with twice the
 * timeout. With a constant timeout, a source whose backlog exceeds it would serve only readers that
 * have left (journal/suspicion.md). Meanwhile the source is reported as unreachable.
 */
public final class ShuffleClient {
  /** Allows for one retransmission of the connection request, which Linux sends after 1 s. */
  private static final int PROBE_TIMEOUT_MILLIS = 1500;

  private static final int MAX_TIMEOUT_RETRY_COUNT = 2;
  private static final int BUSY_SOURCE_PERCENT = 90;
  private static final int MAX_REMOVED_INCARNATION_COUNT = 4096;
  private static final AdaptiveRecvByteBufAllocator RECEIVE_ALLOCATOR =
      new AdaptiveRecvByteBufAllocator(16 * 1024, 64 * 1024, 256 * 1024);

  private final EventLoopGroup eventLoops;
  private final ChannelSecurity security;
  private final ArrayPool pool;
  private final Duration timeout;
  private final Map<UUID, FetchConnection> connections = new HashMap<>();
  private final LinkedHashSet<UUID> removedIncarnations = new LinkedHashSet<>();
  private final ProbeSample probeSample = new ProbeSample(ThreadLocalRandom.current().nextInt());

  private long lastPollNanos = System.nanoTime();

  /** A connection fails if it has pending requests and receives nothing for {@code timeout}. */
  public ShuffleClient(
      EventLoopGroup eventLoops, ChannelSecurity security, ArrayPool pool, Duration timeout) {
    this.eventLoops = eventLoops;
    this.security = security;
    this.pool = pool;
    this.timeout = timeout;
  }

  /** Sends one request. The result fails with an UncheckedIOException if the connection does. */
  public CompletableFuture<FetchResponse> fetchChunk(
      WorkerEntry worker, OutputSet outputs, ChunkRequest request) {
    return sendRequest(worker, id -> new FetchRequest(id, request, outputs).encodeFrame());
  }

  /** Like {@link #fetchChunk}, but repeats the request after a timeout of a reachable source. */
  public CompletableFuture<FetchResponse> fetchChunkWithRetries(
      WorkerEntry worker, OutputSet outputs, ChunkRequest request) {
    CompletableFuture<FetchResponse> response = fetchChunk(worker, outputs, request);
    for (int index = 0; index < MAX_TIMEOUT_RETRY_COUNT; index++) {
      response =
          response.exceptionallyCompose(failure ->
              isReachableTimeout(failure)
                  ? fetchChunk(worker, outputs, request)
                  : CompletableFuture.failedFuture(failure));
    }
    return response;
  }

  private static boolean isReachableTimeout(@Nullable Throwable failure) {
    return failure != null
        && (failure instanceof ReachableTimeoutException || isReachableTimeout(failure.getCause()));
  }

  /**
   * Like {@link #fetchChunk}. The response has the size of the file, then the bytes of the range.
   */
  public CompletableFuture<FetchResponse> fetchFileRange(
      WorkerEntry worker, UUID contentId, long offset, int maxBytes) {
    return sendRequest(
        worker, id -> new FileRequest(id, contentId, offset, maxBytes).encodeFrame());
  }

  private CompletableFuture<FetchResponse> sendRequest(
      WorkerEntry worker, IntFunction<byte[]> frameOfRequestId) {
    FetchConnection connection = findOrOpenConnection(worker);
    return connection == null
        ? CompletableFuture.failedFuture(new UncheckedIOException(createRemovalError()))
        : connection.sendRequest(frameOfRequestId);
  }

  /** Fails the pending and future requests to a worker that was removed from the cluster. */
  public synchronized void disconnectWorker(WorkerEntry worker) {
    removedIncarnations.add(worker.incarnation());
    if (removedIncarnations.size() > MAX_REMOVED_INCARNATION_COUNT) {
      removedIncarnations.removeFirst();
    }
    FetchConnection connection = connections.remove(worker.incarnation());
    if (connection != null) {
      connection.abort(createRemovalError());
    }
  }

  /**
   * Opens and closes a connection to {@code peer}. Its kernel accepts it, so the result does not
   * depend on its load, its disk or its garbage collector.
   */
  public CompletableFuture<Boolean> probePeer(WorkerEntry peer) {
    var result = new CompletableFuture<Boolean>();
    ChannelFuture connection =
        createBootstrap(eventLoops.next(), PROBE_TIMEOUT_MILLIS)
            .option(ChannelOption.AUTO_READ, false)
            .handler(new ChannelInboundHandlerAdapter())
            .connect(peer.host(), peer.shufflePort());
    var _ =
        connection.addListener(_ -> {
          result.complete(connection.isSuccess());
          // Netty closes a channel that failed, and may never have registered it.
          if (connection.isSuccess()) {
            var _ = connection.channel().close();
          }
        });
    return result;
  }

  /** A source outside the sample counts as reachable, until its connection times out. */
  private synchronized CompletableFuture<Boolean> probeIfSampled(WorkerEntry source) {
    return probeSample.containsSource(source.workerId(), connections.size())
        ? probePeer(source)
        : CompletableFuture.completedFuture(true);
  }

  /** Returns the activity since the previous call. */
  public synchronized FetchActivity pollFetchActivity() {
    long nowNanos = System.nanoTime();
    long intervalNanos = nowNanos - lastPollNanos;
    lastPollNanos = nowNanos;
    List<LinkMeter.Sample> samples =
        connections.values().stream()
            .map(connection -> connection.getMeter().pollSample(nowNanos))
            .sorted(Comparator.comparingLong(LinkMeter.Sample::busyNanos).reversed())
            .toList();
    List<LinkMeter.Sample> busySamples =
        samples.stream()
            .filter(sample -> 100 * sample.busyNanos() > BUSY_SOURCE_PERCENT * intervalNanos)
            .limit(FetchActivity.MAX_SOURCE_COUNT)
            .toList();
    return new FetchActivity(
        samples.stream().mapToLong(LinkMeter.Sample::receivedBytes).sum(),
        busySamples.stream().map(LinkMeter.Sample::sourceId).toList(),
        busySamples.stream().map(LinkMeter.Sample::receivedBytes).toList(),
        connections.values().stream()
            .filter(FetchConnection::isUnreachable)
            .limit(FetchActivity.MAX_SOURCE_COUNT)
            .map(connection -> connection.getMeter().getSourceId())
            .toList(),
        samples.isEmpty() ? 0 : samples.getFirst().sourceId(),
        samples.isEmpty()
            ? 0
            : (int)
                TimeUnit.NANOSECONDS.toMillis(
                    samples.getFirst().busyNanos() - samples.get(samples.size() / 2).busyNanos()));
  }

  private static Bootstrap createBootstrap(EventLoop eventLoop, int connectTimeoutMillis) {
    return new Bootstrap()
        .group(eventLoop)
        .channel(NioSocketChannel.class)
        // Lets a restarted worker bind its port while it is the local port of this connection.
        .option(ChannelOption.SO_REUSEADDR, true)
        .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, connectTimeoutMillis);
  }

  private synchronized @Nullable FetchConnection findOrOpenConnection(WorkerEntry worker) {
    if (removedIncarnations.contains(worker.incarnation())) {
      return null;
    }
    FetchConnection connection = connections.get(worker.incarnation());
    if (connection == null || connection.hasFailed()) {
      int timeoutCount = connection == null ? 0 : connection.countTimeouts();
      connection = openConnection(worker, Math.min(MAX_TIMEOUT_RETRY_COUNT, timeoutCount));
      connections.put(worker.incarnation(), connection);
    }
    return connection;
  }

  private FetchConnection openConnection(WorkerEntry worker, int precedingTimeoutCount) {
    EventLoop eventLoop = eventLoops.next();
    var connection =
        new FetchConnection(
            eventLoop,
            pool,
            timeout,
            precedingTimeoutCount,
            new LinkMeter(worker.workerId()),
            () -> probeIfSampled(worker));
    var _ =
        createBootstrap(eventLoop, 0)
            .option(ChannelOption.RECVBUF_ALLOCATOR, RECEIVE_ALLOCATOR)
            .handler(
                new ChannelInitializer<Channel>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    security.clientInitializer().accept(channel);
                    channel.pipeline().addLast(connection);
                  }
                })
            .connect(worker.host(), worker.shufflePort())
            .addListener(result -> {
              if (!result.isSuccess()) {
                connection.abort(result.cause());
              }
            });
    return connection;
  }

  private static IOException createRemovalError() {
    return new IOException("The worker was removed from the cluster");
  }
}
