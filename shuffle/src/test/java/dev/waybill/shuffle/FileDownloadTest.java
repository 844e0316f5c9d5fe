package dev.waybill.shuffle;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waybill.metadata.WorkerEntry;
import dev.waybill.shuffle.output.FetchListener;
import dev.waybill.shuffle.page.ArrayPool;
import dev.waybill.shuffle.transport.ChannelSecurity;
import dev.waybill.shuffle.transport.ShuffleClient;
import dev.waybill.shuffle.transport.ShuffleServer;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
class FileDownloadTest {
  private static final int RESPONSE_BUFFER_BYTES = 100_000;

  @ParameterizedTest
  @ValueSource(ints = {0, 1, RESPONSE_BUFFER_BYTES, 511 << 10, 3_000_001})
  void receivesTheWholeFileInResponsesWithinTheServersBudget(int fileSize, @TempDir Path directory)
      throws IOException {
    byte[] expected = new byte[fileSize];
    new Random(1).nextBytes(expected);
    Path file = Files.write(directory.resolve("entry"), expected);
    var eventLoops = new MultiThreadIoEventLoopGroup(2, NioIoHandler.newFactory());
    var security = new ChannelSecurity(_ -> {}, _ -> {});
    var pool = new ArrayPool(1 << 20);
    ByteBuffer actual = ByteBuffer.allocate(fileSize);
    try {
      var server =
          new ShuffleServer(
              eventLoops,
              new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
              security,
              () -> null,
              _ -> FileChannel.open(file),
              FetchListener.NONE,
              Runnable::run,
              ShuffleLimits.DEFAULT_FETCH_TIMEOUT,
              RESPONSE_BUFFER_BYTES);
      var download =
          new FileDownload(
              new ShuffleClient(eventLoops, security, pool, ShuffleLimits.DEFAULT_FETCH_TIMEOUT),
              pool,
              new WorkerEntry(1, new UUID(0, 1), "127.0.0.1", server.getPort(), 1),
              new UUID(0, 2));

      boolean isComplete =
          download.tryReadBytes(
              part -> {
                assertThat(part.remaining()).isLessThanOrEqualTo(RESPONSE_BUFFER_BYTES);
                actual.put(part);
              },
              () -> {});

      assertThat(isComplete).isTrue();
    } finally {
      eventLoops.shutdownGracefully(0, 5, TimeUnit.SECONDS).awaitUninterruptibly();
    }
    assertThat(actual.array()).isEqualTo(expected);
  }
}
