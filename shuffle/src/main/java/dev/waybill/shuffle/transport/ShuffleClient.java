package dev.waybill.shuffle.transport;

import dev.waybill.metadata.WorkerEntry;
import dev.waybill.shuffle.output.OutputSet;
import dev.waybill.shuffle.page.ArrayPool;
import dev.waybill.shuffle.page.ChunkRequest;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.socket.nio.NioSocketChannel;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Keeps one connection to each source incarnation. Thread-safe. */
public final class ShuffleClient {
  private static final int MAX_REMOVED_INCARNATION_COUNT = 4096;
  private static final AdaptiveRecvByteBufAllocator RECEIVE_ALLOCATOR =
      new AdaptiveRecvByteBufAllocator(16 * 1024, 64 * 1024, 256 * 1024);

  private final EventLoopGroup eventLoops;
  private final ChannelSecurity security;
  private final ArrayPool pool;
  private final Duration timeout;
  private final Map<UUID, FetchConnection> connections = new HashMap<>();
  private final LinkedHashSet<UUID> removedIncarnations = new LinkedHashSet<>();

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
    FetchConnection connection = findOrOpenConnection(worker);
    return connection == null
        ? CompletableFuture.failedFuture(new UncheckedIOException(createRemovalError()))
        : connection.sendRequest(outputs, request);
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

  private synchronized @Nullable FetchConnection findOrOpenConnection(WorkerEntry worker) {
    if (removedIncarnations.contains(worker.incarnation())) {
      return null;
    }
    FetchConnection connection = connections.get(worker.incarnation());
    if (connection == null || connection.hasFailed()) {
      connection = openConnection(worker);
      connections.put(worker.incarnation(), connection);
    }
    return connection;
  }

  private FetchConnection openConnection(WorkerEntry worker) {
    EventLoop eventLoop = eventLoops.next();
    var connection = new FetchConnection(eventLoop, pool, timeout);
    var _ =
        new Bootstrap()
            .group(eventLoop)
            .channel(NioSocketChannel.class)
            // Lets a restarted worker bind its port while it is the local port of this connection.
            .option(ChannelOption.SO_REUSEADDR, true)
            .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, 0)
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
