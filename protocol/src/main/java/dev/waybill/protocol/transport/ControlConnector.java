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
  private static final int RECONNECT_DELAY_MILLIS = 100;

  private final EventLoop eventLoop;
  private final Bootstrap bootstrap;
  private @Nullable Channel currentChannel;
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
      currentChannel = bootstrap.connect().channel();
      currentChannel
          .closeFuture()
          .addListener(_ ->
              eventLoop.schedule(this::connect, RECONNECT_DELAY_MILLIS, TimeUnit.MILLISECONDS));
    }
  }
}
