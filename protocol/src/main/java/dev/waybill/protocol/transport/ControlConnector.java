package dev.waybill.protocol.transport;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.socket.nio.NioChannelOption;
import io.netty.channel.socket.nio.NioSocketChannel;
import java.net.InetSocketAddress;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import jdk.net.ExtendedSocketOptions;
import org.jspecify.annotations.Nullable;

/** Keeps one control connection open, by reconnecting whenever it closes. */
@SuppressWarnings("FutureReturnValueIgnored") // Every failure completes the close future.
public final class ControlConnector implements AutoCloseable {
  private static final int CONNECT_TIMEOUT_MILLIS = 3000;

  /** A standby sends nothing, so only a probe reveals that its host has restarted. */
  private static final int KEEPALIVE_SECONDS = 1;

  private static final int MIN_RECONNECT_DELAY_MILLIS = 20;
  private static final int MAX_RECONNECT_DELAY_MILLIS = 500;
  private static final Executor RESOLVER_THREADS =
      Executors.newCachedThreadPool(
          Thread.ofPlatform().name("control-resolver-", 0).daemon().factory());

  private final EventLoop eventLoop;
  private final Supplier<InetSocketAddress> resolver;
  private final Bootstrap bootstrap;
  private @Nullable Channel currentChannel;
  private long delayMillis = MIN_RECONNECT_DELAY_MILLIS;
  private boolean isClosed;

  /** Starts connecting. {@code listener} is called on {@code eventLoop}. */
  public ControlConnector(
      EventLoop eventLoop,
      InetSocketAddress address,
      TransportSecurity security,
      ConnectionListener listener) {
    this(
        eventLoop,
        () ->
            address.isUnresolved()
                ? new InetSocketAddress(address.getHostString(), address.getPort())
                : address,
        security,
        listener);
  }

  /** {@code resolver} may block. It returns an unresolved address if the name is unknown. */
  ControlConnector(
      EventLoop eventLoop,
      Supplier<InetSocketAddress> resolver,
      TransportSecurity security,
      ConnectionListener listener) {
    this.resolver = resolver;
    this.eventLoop = eventLoop;
    this.bootstrap =
        new Bootstrap()
            .group(eventLoop)
            .channel(NioSocketChannel.class)
            .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MILLIS)
            .option(ChannelOption.SO_KEEPALIVE, true)
            .option(NioChannelOption.of(ExtendedSocketOptions.TCP_KEEPIDLE), KEEPALIVE_SECONDS)
            .option(NioChannelOption.of(ExtendedSocketOptions.TCP_KEEPINTERVAL), KEEPALIVE_SECONDS)
            .handler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    security.secureClientChannel(channel);
                    NettyConnection.installHandlers(channel, listener);
                  }
                });
    eventLoop.execute(this::resolveAddress);
  }

  @Override
  public void close() {
    eventLoop.execute(() -> {
      isClosed = true;
      if (currentChannel != null) {
        currentChannel.close();
      }
    });
  }

  /** A lookup on the event loop would stop the heartbeats to the other coordinators. */
  private void resolveAddress() {
    if (!isClosed) {
      CompletableFuture.supplyAsync(resolver, RESOLVER_THREADS)
          .thenAcceptAsync(this::connect, eventLoop);
    }
  }

  private void connect(InetSocketAddress address) {
    if (address.isUnresolved()) {
      scheduleReconnect(0);
    } else if (!isClosed) {
      long startNanos = System.nanoTime();
      currentChannel = bootstrap.connect(address).channel();
      currentChannel
          .closeFuture()
          .addListener(_ ->
              scheduleReconnect(TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos)));
    }
  }

  /** The delay grows by 5% per failure, so it stays short while a coordinator starts. */
  private void scheduleReconnect(long connectionMillis) {
    delayMillis =
        connectionMillis > MAX_RECONNECT_DELAY_MILLIS
            ? MIN_RECONNECT_DELAY_MILLIS
            : Math.min(MAX_RECONNECT_DELAY_MILLIS, delayMillis + delayMillis / 20);
    eventLoop.schedule(this::resolveAddress, delayMillis, TimeUnit.MILLISECONDS);
  }
}
