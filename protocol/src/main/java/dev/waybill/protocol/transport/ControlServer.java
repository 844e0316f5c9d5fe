package dev.waybill.protocol.transport;

import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.error.WaybillException;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.net.InetSocketAddress;
import java.util.concurrent.TimeUnit;

/** Accepts control connections. The listener is called on one I/O thread. */
public final class ControlServer implements AutoCloseable {
  private final EventLoopGroup eventLoop =
      new MultiThreadIoEventLoopGroup(
          1, new DefaultThreadFactory("control-server", true), NioIoHandler.newFactory());
  private final InetSocketAddress address;

  public ControlServer(
      InetSocketAddress bindAddress, TransportSecurity security, ConnectionListener listener) {
    ChannelFuture binding =
        new ServerBootstrap()
            .group(eventLoop)
            .channel(NioServerSocketChannel.class)
            .option(ChannelOption.SO_REUSEADDR, true)
            .childHandler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    security.secureServerChannel(channel);
                    NettyConnection.installHandlers(channel, listener);
                  }
                })
            .bind(bindAddress)
            .awaitUninterruptibly();
    if (!binding.isSuccess()) {
      close();
      throw new WaybillException(
          ErrorCode.IO_ERROR,
          "Cannot listen on %s: %s".formatted(bindAddress, binding.cause().getMessage()),
          binding.cause());
    }
    address = (InetSocketAddress) binding.channel().localAddress();
  }

  public InetSocketAddress getAddress() {
    return address;
  }

  @Override
  public void close() {
    eventLoop.shutdownGracefully(0, 5, TimeUnit.SECONDS).awaitUninterruptibly();
  }
}
