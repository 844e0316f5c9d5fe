package dev.waybill.protocol.transport;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.socket.nio.NioSocketChannel;
import java.net.InetSocketAddress;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Keeps one control connection open, by reconnecting whenever it closes. */
@SuppressWarnings("FutureReturnValueIgnored") // Every failure completes the close future.
public final class ControlConnector implements AutoCloseable {
  private static final int CONNECT_TIMEOUT_MILLIS = 3000;
  private static final int MIN_RECONNECT_DELAY_MILLIS = 20;
  private static final int MAX_RECONNECT_DELAY_MILLIS = 500;

  private final EventLoop eventLoop;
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
    this.eventLoop = eventLoop;
    this.bootstrap =
        new Bootstrap()
            .group(eventLoop)
            .channel(NioSocketChannel.class)
            .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MILLIS)
            .remoteAddress(address)
            .handler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    security.secureClientChannel(channel);
                    NettyConnection.installHandlers(channel, listener);
                  }
                });
    eventLoop.execute(this::connect);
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

  private void connect() {
    if (!isClosed) {
      long startNanos = System.nanoTime();
      currentChannel = bootstrap.connect().channel();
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
    eventLoop.schedule(this::connect, delayMillis, TimeUnit.MILLISECONDS);
  }
}
