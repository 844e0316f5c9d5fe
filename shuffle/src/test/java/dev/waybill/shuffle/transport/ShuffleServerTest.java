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
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Sends frames to the test's own server through a plain socket. */
@Timeout(60)
class ShuffleServerTest {
  private static final StageId SHUFFLE_ID = new StageId(1);
  private static final int MEMORY_BYTES = 32 << 20;
  private static final int KEEP_ALIVES_PER_STALL_TIMEOUT = 24;

  @TempDir Path directory;
  private DiskSpace diskSpace;
  @AutoClose private Socket socket = new Socket();
  @AutoClose private ShuffleService service;
  private byte[] requestFrame;

  /** Starts a server whose output is larger than the socket buffers. */
  private void startServer(int memoryBytes) throws IOException {
    diskSpace = new DiskSpace(List.of(directory), Long.MAX_VALUE);
    var limits =
        new ShuffleLimits(
            memoryBytes, 1 << 20, 1 << 20, 16 << 20, 1 << 22, 1, 0, 0, Duration.ofMillis(50));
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

  @Test
  void freesReleasedShuffleAlthoughReaderIsPaused() throws Exception {
    startServer(MEMORY_BYTES);

    ResponseHeader header = releaseShuffleDuringResponse();

    assertThat(socket.getInputStream().transferTo(OutputStream.nullOutputStream()))
        .isLessThan(header.bodyLength());
  }

  @Test
  void freesReleasedFilesAlthoughReaderIsPaused() throws Exception {
    startServer(0);

    assertThat(releaseShuffleDuringResponse().bodyLength()).isPositive();
  }

  @Test
  void closesConnectionAfterCorruptRequest() throws IOException {
    startServer(MEMORY_BYTES);
    requestFrame[20] ^= 1;
    socket.getOutputStream().write(requestFrame);

    assertThat(socket.getInputStream().read()).isEqualTo(-1);
  }

  @Test
  void closesConnectionAfterOversizedFrameLength() throws IOException {
    startServer(MEMORY_BYTES);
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

  /** Reads only the header of a response, releases the shuffle and waits for its disk space. */
  private ResponseHeader releaseShuffleDuringResponse() throws Exception {
    ResponseHeader header = requestResponseHeader();
    assertThat(diskSpace.getUsedBytes()).isPositive();

    service.getStore().releaseShuffle(SHUFFLE_ID);

    while (diskSpace.getUsedBytes() > 0) {
      Thread.sleep(5);
    }
    return header;
  }
}
