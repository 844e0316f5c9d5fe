package dev.waybill.shuffle.transport;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waybill.common.type.Type;
import dev.waybill.common.vector.Batch;
import dev.waybill.common.vector.LongVector;
import dev.waybill.metadata.StageId;
import dev.waybill.shuffle.ShuffleLimits;
import dev.waybill.shuffle.ShuffleService;
import dev.waybill.shuffle.output.FetchListener;
import dev.waybill.shuffle.output.FetchStatus;
import dev.waybill.shuffle.output.OutputSet;
import dev.waybill.shuffle.output.OutputWriter;
import dev.waybill.shuffle.output.ShuffleOutputs;
import dev.waybill.shuffle.page.ChunkRequest;
import dev.waybill.shuffle.page.PartitionRange;
import dev.waybill.shuffle.run.DiskSpace;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.channel.embedded.EmbeddedChannel;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Sends frames to the test's own server through a plain socket, or to a handler on simulated time.
 */
@Timeout(60)
class ShuffleServerTest {
  private static final StageId SHUFFLE_ID = new StageId(1);
  private static final int MEMORY_BYTES = 32 << 20;
  private static final int KEEP_ALIVES_PER_STALL_TIMEOUT = 24;
  private static final Duration FETCH_TIMEOUT = ShuffleLimits.DEFAULT_FETCH_TIMEOUT;

  @TempDir Path directory;
  private DiskSpace diskSpace;
  @AutoClose private Socket socket = new Socket();
  @AutoClose private ShuffleService service;
  private byte[] requestFrame;

  /** Starts a server whose output is larger than the socket buffers. */
  private void startServer(int memoryBytes, Duration fetchTimeout) throws IOException {
    diskSpace = new DiskSpace(List.of(directory), Long.MAX_VALUE);
    var limits =
        new ShuffleLimits(memoryBytes, 1 << 20, 1 << 20, 16 << 20, 1 << 22, 1, 0, 0, fetchTimeout);
    InetAddress host = InetAddress.getLoopbackAddress();
    service =
        new ShuffleService(
            diskSpace,
            limits,
            new InetSocketAddress(host, 0),
            new ChannelSecurity(_ -> {}, _ -> {}),
            FetchListener.NONE);
    ShuffleOutputs outputs = service.getStore().openShuffle(SHUFFLE_ID, List.of(Type.BIGINT), 1);
    var batch = new Batch(2000, new LongVector(new Random(1).longs(2000).toArray(), null));
    try (OutputWriter writer = outputs.createWriter()) {
      IntStream.range(0, 2000).forEach(_ -> writer.writeBatch(batch, new int[batch.rowCount()]));
      writer.commitOutput(0, 0);
    }
    OutputSet outputSet =
        OutputSet.of(service.getStore().getIncarnation(), SHUFFLE_ID, new int[1], new int[1]);
    requestFrame =
        new FetchRequest(
                0,
                new ChunkRequest(PartitionRange.ofSingleSlice(0, 1), 0, Integer.MAX_VALUE),
                outputSet)
            .encodeFrame();
    connectSocket();
  }

  private void connectSocket() throws IOException {
    socket.close();
    socket = new Socket(InetAddress.getLoopbackAddress(), service.getPort());
    socket.setSoTimeout(30_000);
  }

  @ParameterizedTest
  @ValueSource(ints = {MEMORY_BYTES, 0})
  void freesReleasedShuffleAlthoughSocketIsNotRead(int memoryBytes) throws Exception {
    startServer(memoryBytes, Duration.ofMillis(50));
    ResponseHeader header = requestResponseHeader();
    assertThat(header.bodyLength()).isPositive();
    assertThat(diskSpace.getUsedBytes()).isPositive();

    service.getStore().releaseShuffle(SHUFFLE_ID);

    while (diskSpace.getUsedBytes() > 0) {
      Thread.sleep(5);
    }
    // A response that was read from a file no longer holds the file.
    if (memoryBytes > 0) {
      assertThat(socket.getInputStream().transferTo(OutputStream.nullOutputStream()))
          .isLessThan(header.bodyLength());
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {MEMORY_BYTES, 0})
  void freesReleasedShuffleAlthoughReaderIsPaused(int memoryBytes) throws Exception {
    startServer(memoryBytes, FETCH_TIMEOUT);
    var writtenBytes = new AtomicLong();
    EmbeddedChannel channel = connectPausedReader(writtenBytes);
    channel.writeInbound(Unpooled.wrappedBuffer(requestFrame).skipBytes(Integer.BYTES));
    assertThat(writtenBytes).hasValueGreaterThan(1 << 20);

    service.getStore().releaseShuffle(SHUFFLE_ID);
    advanceFetchTimeouts(channel, 5);
    assertThat(channel.isOpen()).isTrue();
    advanceFetchTimeouts(channel, 2);

    assertThat(channel.isOpen()).isFalse();
    while (diskSpace.getUsedBytes() > 0) {
      Thread.sleep(5);
    }
  }

  @Test
  void closesConnectionAfterCorruptRequest() throws IOException {
    startServer(MEMORY_BYTES, FETCH_TIMEOUT);
    requestFrame[20] ^= 1;
    socket.getOutputStream().write(requestFrame);

    assertThat(socket.getInputStream().read()).isEqualTo(-1);
  }

  @Test
  void closesConnectionAfterOversizedFrameLength() throws IOException {
    startServer(MEMORY_BYTES, FETCH_TIMEOUT);
    socket
        .getOutputStream()
        .write(ByteBuffer.allocate(Integer.BYTES).putInt(FetchRequest.MAX_FRAME_BYTES).array());

    assertThat(socket.getInputStream().read()).isEqualTo(-1);
  }

  /**
   * Requests the output and reads only the header of the response. Like a worker, it reconnects if
   * the server's stall timeout closes the connection before the response exists.
   */
  private ResponseHeader requestResponseHeader() throws IOException {
    socket.getOutputStream().write(requestFrame);
    int keepAliveCount = 0;
    while (true) {
      byte[] bytes = socket.getInputStream().readNBytes(ResponseHeader.BYTES);
      if (bytes.length == 0) {
        assertThat(keepAliveCount).isGreaterThanOrEqualTo(KEEP_ALIVES_PER_STALL_TIMEOUT);
        keepAliveCount = 0;
        connectSocket();
        socket.getOutputStream().write(requestFrame);
        continue;
      }
      ResponseHeader header = ResponseHeader.decodeBytes(bytes);
      if (header.status() != FetchStatus.KEEP_ALIVE) {
        return header;
      }
      keepAliveCount++;
    }
  }

  /** Returns a connection whose responses stay in its outbound buffer. */
  private EmbeddedChannel connectPausedReader(AtomicLong writtenBytes) {
    assertThat(diskSpace.getUsedBytes()).isPositive();
    var channel =
        new EmbeddedChannel(
            new ChannelOutboundHandlerAdapter() {
              @Override
              public void write(
                  ChannelHandlerContext context, Object message, ChannelPromise promise) {
                writtenBytes.addAndGet(((ByteBuf) message).readableBytes());
                var _ = context.write(message, promise);
              }

              @Override
              public void flush(ChannelHandlerContext context) {}
            },
            new FetchRequestHandler(
                new FetchRequestHandler.Environment(
                    service::getStore,
                    FileSource.NONE,
                    FetchListener.NONE,
                    Runnable::run,
                    FETCH_TIMEOUT,
                    MEMORY_BYTES,
                    new AtomicInteger()),
                new ResponseEncoder(/* isPeerOnOtherHost= */ false)));
    channel.freezeTime();
    return channel;
  }

  private static void advanceFetchTimeouts(EmbeddedChannel channel, int timeoutCount) {
    for (long second = 0; second < timeoutCount * FETCH_TIMEOUT.toSeconds(); second++) {
      channel.advanceTimeBy(1, TimeUnit.SECONDS);
      channel.runPendingTasks();
    }
  }
}
