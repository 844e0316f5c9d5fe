package dev.waybill.protocol.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.handler.ssl.util.SelfSignedCertificate;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.security.cert.CertificateException;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
class ControlTransportTest {
  private static final InetSocketAddress LOOPBACK =
      new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);

  private static final class RecordingListener implements ConnectionListener {
    final BlockingQueue<Connection> connections = new LinkedBlockingQueue<>();
    final BlockingQueue<byte[]> frames = new LinkedBlockingQueue<>();
    final BlockingQueue<Connection> closedConnections = new LinkedBlockingQueue<>();

    @Override
    public void onConnected(Connection connection) {
      connections.add(connection);
    }

    @Override
    public void onFrame(Connection connection, byte[] frame) {
      frames.add(frame);
    }

    @Override
    public void onClosed(Connection connection) {
      closedConnections.add(connection);
    }
  }

  private final EventLoopGroup clientLoop =
      new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
  private final RecordingListener serverListener = new RecordingListener();
  private final RecordingListener clientListener = new RecordingListener();

  @AfterEach
  void stopClientLoop() {
    clientLoop.shutdownGracefully(0, 5, TimeUnit.SECONDS).awaitUninterruptibly();
  }

  @Test
  void keepsTheEventLoopRunningWhileANameLookupBlocks() throws InterruptedException {
    TransportSecurity security = TransportSecurity.createPlaintext("secret");
    var lookup = new CompletableFuture<InetSocketAddress>();
    try (var server = new ControlServer(LOOPBACK, security, serverListener);
        var _ = new ControlConnector(clientLoop.next(), lookup::join, security, clientListener);
        var _ =
            new ControlConnector(
                clientLoop.next(), server.getAddress(), security, clientListener)) {
      Connection first = clientListener.connections.poll(30, TimeUnit.SECONDS);
      lookup.complete(server.getAddress());

      assertThat(first).isNotNull();
      assertThat(clientListener.connections.take()).isNotSameAs(first);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void deliversFramesInOrderAndReconnects(boolean usesTls) throws Exception {
    TransportSecurity security =
        usesTls ? createTlsSecurity() : TransportSecurity.createPlaintext("secret");
    var random = new SplittableRandom(3);
    List<byte[]> frames =
        IntStream.concat(
                IntStream.of(0, 1, 32_763, 32_764, 32_765, 0, 5 << 20), random.ints(500, 0, 3000))
            .mapToObj(byte[]::new)
            .toList();
    frames.forEach(random::nextBytes);
    try (var server = new ControlServer(LOOPBACK, security, serverListener);
        var _ =
            new ControlConnector(
                clientLoop.next(), server.getAddress(), security, clientListener)) {
      Connection connection = serverListener.connections.take();
      frames.forEach(connection::send);
      connection.flush();

      for (byte[] frame : frames) {
        assertThat(Arrays.mismatch(clientListener.frames.take(), frame)).isEqualTo(-1);
      }
      connection.send(new byte[] {7});
      connection.close();
      assertThat(clientListener.frames.take()).containsExactly(7);
      assertThat(clientListener.closedConnections.take())
          .isSameAs(clientListener.connections.take());
      assertThat(serverListener.connections.take()).isNotSameAs(connection);
    }
  }

  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void deliversFramesThatEndNearChunkBoundary() {
    var channel = createEmbeddedChannel(_ -> {}, serverListener);
    Connection connection = serverListener.connections.remove();

    for (int frameBytes = 32_756; frameBytes <= 32_776; frameBytes++) {
      connection.send(new byte[frameBytes]);
      connection.flush();
      while (!channel.outboundMessages().isEmpty()) {
        channel.writeInbound(channel.<Object>readOutbound());
      }

      assertThat(serverListener.frames.remove()).hasSize(frameBytes);
    }
  }

  @Test
  void refusesWrongProofWithoutRevealingItsOwn() throws IOException {
    try (var server =
            new ControlServer(
                LOOPBACK, TransportSecurity.createPlaintext("secret"), serverListener);
        var socket = new Socket(server.getAddress().getAddress(), server.getAddress().getPort())) {
      socket.getOutputStream().write(new byte[64]);

      assertThat(socket.getInputStream().readAllBytes()).hasSize(64).endsWith(new byte[32]);
      assertThat(serverListener.connections).isEmpty();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"secret", "other secret"})
  void connectsOnlyIfBothEndsKnowSecret(String clientSecret) {
    var server =
        createEmbeddedChannel(
            TransportSecurity.createPlaintext("secret")::secureServerChannel, serverListener);
    var client =
        createEmbeddedChannel(
            TransportSecurity.createPlaintext(clientSecret)::secureClientChannel, clientListener);

    client.writeInbound(server.<Object>readOutbound());
    server.writeInbound(client.readOutbound(), client.readOutbound());
    client.writeInbound(server.<Object>readOutbound());

    int expectedCount = clientSecret.equals("secret") ? 1 : 0;
    assertThat(serverListener.connections).hasSize(expectedCount);
    assertThat(clientListener.connections).hasSize(expectedCount);
    assertThat(List.of(server.isOpen(), client.isOpen())).containsOnly(expectedCount == 1);
  }

  @Test
  void copiesBoundedPartOfFrameForSlowReaderAndClosesOnOverflow() {
    var channel =
        createEmbeddedChannel(
            stalled ->
                stalled
                    .pipeline()
                    .addLast(
                        new ChannelOutboundHandlerAdapter() {
                          @Override
                          public void flush(ChannelHandlerContext context) {
                            // The peer reads nothing.
                          }
                        }),
            serverListener);
    Connection connection = serverListener.connections.remove();
    byte[] frame = new byte[8 << 20];

    connection.send(frame);
    connection.flush();
    assertThat(channel.bytesBeforeWritable()).isBetween(1L, 128L << 10);
    IntStream.range(0, 16).forEach(_ -> connection.send(frame));

    assertThat(channel.isOpen()).isFalse();
  }

  private static EmbeddedChannel createEmbeddedChannel(
      Consumer<Channel> initializer, ConnectionListener listener) {
    return new EmbeddedChannel(
        new ChannelInitializer<>() {
          @Override
          protected void initChannel(Channel channel) {
            initializer.accept(channel);
            NettyConnection.installHandlers(channel, listener);
          }
        });
  }

  @SuppressWarnings("deprecation") // Its replacement requires Bouncy Castle.
  private static TransportSecurity createTlsSecurity() throws CertificateException {
    var certificate = new SelfSignedCertificate();
    try {
      return TransportSecurity.createTls(
          "secret", certificate.certificate().toPath(), certificate.privateKey().toPath());
    } finally {
      certificate.delete();
    }
  }
}
