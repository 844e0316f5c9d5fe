package dev.waybill.shuffle.transport;

import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.error.WaybillException;
import dev.waybill.shuffle.output.FetchListener;
import dev.waybill.shuffle.output.OutputStore;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.ServerChannelRecvByteBufAllocator;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.handler.codec.LengthFieldBasedFrameDecoder;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;

/** Serves the current incarnation's outputs on the shuffle port, until its event loops stop. */
public final class ShuffleServer {
  /** Every worker may connect at the same moment. The kernel lowers this to its own limit. */
  private static final int ACCEPT_BACKLOG = 4096;

  private final int port;

  /**
   * Binds the port. {@code fetchTimeout} is the timeout of the clients, and chunks shrink when the
   * unsent responses would exceed {@code responseBufferBytes}.
   */
  public ShuffleServer(
      EventLoopGroup eventLoops,
      InetSocketAddress bindAddress,
      ChannelSecurity security,
      Supplier<OutputStore> storeSupplier,
      FileSource files,
      FetchListener listener,
      Executor diskExecutor,
      Duration fetchTimeout,
      long responseBufferBytes) {
    var environment =
        new FetchRequestHandler.Environment(
            storeSupplier,
            files,
            listener,
            diskExecutor,
            fetchTimeout,
            responseBufferBytes,
            new AtomicInteger());
    ChannelFuture binding =
        new ServerBootstrap()
            .group(eventLoops)
            .channel(NioServerSocketChannel.class)
            .option(ChannelOption.SO_BACKLOG, ACCEPT_BACKLOG)
            // By default a busy event loop accepts only 16 connections in each of its long turns.
            .option(
                ChannelOption.RECVBUF_ALLOCATOR,
                new ServerChannelRecvByteBufAllocator().maxMessagesPerRead(ACCEPT_BACKLOG))
            .option(ChannelOption.SO_REUSEADDR, true)
            .childOption(ChannelOption.SO_KEEPALIVE, true)
            .childHandler(
                new ChannelInitializer<Channel>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    security.serverInitializer().accept(channel);
                    channel
                        .pipeline()
                        .addLast(
                            new LengthFieldBasedFrameDecoder(
                                FetchRequest.MAX_FRAME_BYTES, 0, Integer.BYTES, 0, Integer.BYTES))
                        .addLast(
                            new FetchRequestHandler(
                                environment, createEncoder((SocketChannel) channel)));
                  }
                })
            .bind(bindAddress)
            .awaitUninterruptibly();
    if (!binding.isSuccess()) {
      throw new WaybillException(
          ErrorCode.IO_ERROR,
          "Cannot listen on shuffle address %s:%d: %s"
              .formatted(
                  bindAddress.getHostString(), bindAddress.getPort(), binding.cause().getMessage()),
          binding.cause());
    }
    port = ((InetSocketAddress) binding.channel().localAddress()).getPort();
  }

  public int getPort() {
    return port;
  }

  private static ResponseEncoder createEncoder(SocketChannel channel) {
    InetAddress peer = channel.remoteAddress().getAddress();
    boolean isPeerOnOtherHost =
        !peer.isLoopbackAddress() && !peer.equals(channel.localAddress().getAddress());
    return new ResponseEncoder(isPeerOnOtherHost);
  }
}
