package dev.waybill.shuffle;

import static dev.waybill.shuffle.TestWorker.ON_DISK;
import static dev.waybill.shuffle.TestWorker.SHUFFLE_ID;
import static dev.waybill.shuffle.TestWorker.TYPES;
import static dev.waybill.shuffle.TestWorker.createIds;
import static dev.waybill.shuffle.TestWorker.createLimits;
import static dev.waybill.shuffle.TestWorker.createTable;
import static dev.waybill.shuffle.TestWorker.hashId;
import static dev.waybill.shuffle.TestWorker.readAllSlices;
import static dev.waybill.shuffle.TestWorker.writeRows;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.error.WaybillException;
import dev.waybill.common.io.ByteOutput;
import dev.waybill.common.io.LoopbackPorts;
import dev.waybill.metadata.LocationTable;
import dev.waybill.metadata.OutputSource;
import dev.waybill.shuffle.FaultProxy.Fault;
import dev.waybill.shuffle.output.OutputSet;
import dev.waybill.shuffle.output.OutputWriter;
import dev.waybill.shuffle.page.ArrayPool;
import dev.waybill.shuffle.page.Chunk;
import dev.waybill.shuffle.page.ChunkRequest;
import dev.waybill.shuffle.page.PartitionRange;
import dev.waybill.shuffle.page.Projection;
import dev.waybill.shuffle.read.ChunkSource;
import dev.waybill.shuffle.read.ShuffleReader;
import dev.waybill.shuffle.run.RunSet;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(120)
class ShuffleFaultTest {
  private static final int PARTITION_COUNT = 4;
  private static final int RESPONSE_HEADER_BYTES = 16;
  private static final long[] IDS = createIds(0, 2000);

  @TempDir private Path directory;
  @AutoClose private TestWorker reader;
  @AutoClose private TestWorker writer;

  @BeforeEach
  void startWorkers() {
    reader = new TestWorker(1, directory.resolve("reader"), ON_DISK);
    writer = new TestWorker(2, directory.resolve("writer"), ON_DISK);
  }

  /** Failure case 4. */
  @Test
  void isolatesTwoAttemptsOfOneMap() {
    LocationTable table =
        LocationTable.build(SHUFFLE_ID, 1, PARTITION_COUNT, 1, _ -> writer.getEntry(), _ -> 2);
    try (OutputWriter firstAttempt = writer.openShuffle(PARTITION_COUNT).createWriter()) {
      writeRows(firstAttempt, createIds(10_000, 40_000), _ -> 1);
      writer.writeOutput(0, 2, PARTITION_COUNT, IDS, id -> hashId(id, PARTITION_COUNT));
      assertThat(reader.readIds(table)).isEqualTo(IDS);
      writeRows(firstAttempt, createIds(40_000, 70_000), _ -> 2);
      assertThat(reader.readIds(table)).isEqualTo(IDS);
    }
    assertThat(reader.readIds(table)).isEqualTo(IDS);
  }

  /** Failure case 5. The successor holds the same (shuffle, map, attempt) with other rows. */
  @Test
  void refusesFetchForPredecessorOnSamePortAndDirectory() {
    int port = LoopbackPorts.allocatePort(writer.directory);
    writer.close();
    writer = new TestWorker(2, writer.directory, ON_DISK, port, Long.MAX_VALUE);
    LocationTable staleTable = writeSingleOutput();
    writer.close();
    writer = new TestWorker(3, writer.directory, ON_DISK, port, Long.MAX_VALUE);
    writer.writeOutput(0, PARTITION_COUNT, createIds(5000, 7000));

    assertReadFails(reader, staleTable, true, "Incarnation mismatch");
    assertReadFails(writer, staleTable, true, "Incarnation mismatch");
    assertThat(writer.servedChunkCount).hasValue(0);
  }

  @Test
  void refusesFetchOnOpenConnectionAfterIncarnationRestart() {
    LocationTable staleTable = writeSingleOutput();
    assertThat(reader.readIds(staleTable)).isEqualTo(IDS);

    writer.service.restartIncarnation();
    writer.writeOutput(0, PARTITION_COUNT, createIds(5000, 7000));

    assertReadFails(reader, staleTable, true, "Incarnation mismatch");
  }

  /**
   * Failure case 9: the response header, the chunk's index, and the start, middle and end of pages.
   */
  @ParameterizedTest
  @EnumSource(names = {"FLIP_BIT", "CLOSE"})
  void repeatsFetchAfterTransientFault(Fault fault) throws IOException {
    long pageBytes = writer.writeOutput(0, PARTITION_COUNT, IDS);
    int pagesOffset = RESPONSE_HEADER_BYTES + Chunk.FIXED_HEADER_BYTES + Chunk.SEGMENT_ENTRY_BYTES;
    long[] offsets =
        LongStream.concat(
                LongStream.range(0, pagesOffset + 24),
                LongStream.of(pageBytes / 2, pagesOffset + pageBytes - 1))
            .toArray();

    for (long offset : offsets) {
      assertReadSurvives(fault, offset, IDS);
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"FLIP_BIT", "CLOSE"})
  void consumesNoRowTwiceAfterFaultInLaterChunk(Fault fault) throws IOException {
    long[] ids = createIds(0, 100_000);
    writer.writeOutput(0, PARTITION_COUNT, ids);
    var outputs = OutputSet.of(writer.getEntry().incarnation(), SHUFFLE_ID, new int[1], new int[1]);
    int maxChunkBytes =
        ArrayPool.roundLengthDown((int) ON_DISK.fetchWindowBytes() / 2) - ByteOutput.PADDING_BYTES;
    var firstRequest =
        new ChunkRequest(new PartitionRange(0, PARTITION_COUNT, 1), 0, maxChunkBytes);
    // The server resolves the reader's request in the same way.
    RunSet output =
        writer
            .service
            .getStore()
            .resolveOutputs(outputs, firstRequest.pattern(), firstRequest.maxBytes())
            .join()
            .runs();
    assertThat((long) output.planChunk(firstRequest).byteLength())
        .as("the first chunk ends before the second fault")
        .isLessThan(output.getByteCount() - 100);

    assertReadSurvives(
        fault, RESPONSE_HEADER_BYTES + output.planChunk(firstRequest).byteLength(), ids);
    assertReadSurvives(fault, output.getByteCount() - 100, ids);
  }

  @Test
  void reportsUnreachableSourceIfEveryConnectionCloses() throws IOException {
    writeSingleOutput();
    try (var proxy = new FaultProxy(writer.service.getPort(), Fault.CLOSE, 0, Integer.MAX_VALUE)) {
      assertReadFails(reader, createProxyTable(proxy), false, "worker 2");
    }
  }

  @Test
  void timesOutOnSilentSource() throws IOException {
    writeSingleOutput();
    try (var proxy = new FaultProxy(writer.service.getPort(), Fault.STALL, 100, 1);
        var client = new TestWorker(3, directory, createLimits(0, Duration.ofMillis(200)))) {
      assertReadFails(client, createProxyTable(proxy), false, "No data arrived within 200 ms");
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void repeatsTheRequestOfATaskTwiceWithDoubledTimeouts(int stallCount) throws IOException {
    long[] ids = createIds(0, 1000);
    writer.writeOutput(0, PARTITION_COUNT, ids);
    try (var proxy = new FaultProxy(writer.service.getPort(), Fault.STALL, 0, stallCount);
        var client = new TestWorker(3, directory, createLimits(0, Duration.ofMillis(200)))) {
      LocationTable table = createProxyTable(proxy);

      ScopedValue.where(SourceWaitPolicy.CURRENT, _ -> false)
          .run(() -> {
            if (stallCount < 3) {
              assertThat(client.readIds(table)).isEqualTo(ids);
            } else {
              assertReadFails(client, table, false, "No data arrived within 800 ms");
            }
          });

      assertThat(proxy.hasInjectedAllFaults()).isTrue();
    }
  }

  @Test
  void stopsWaitingWhenSourceIsRemovedOrTaskIsCanceled() throws IOException {
    writeSingleOutput();
    try (var proxy = new FaultProxy(writer.service.getPort(), Fault.STALL, 0, 1)) {
      ShuffleInput input = reader.createInput(createProxyTable(proxy));
      var range = PartitionRange.ofSingleSlice(0, PARTITION_COUNT);
      Projection projection = Projection.ofAllColumns(TYPES);
      var cancellation = new WaybillException(ErrorCode.CANCELED, "canceled");
      ShuffleReader canceled =
          reader.service.openReader(
              input,
              projection,
              range,
              () -> {
                if (proxy.hasInjectedAllFaults()) {
                  throw cancellation;
                }
              });
      ShuffleReader disconnected =
          reader.service.openReader(
              input, projection, range, () -> reader.service.disconnectWorker(writer.getEntry()));

      assertThatThrownBy(() -> readAllSlices(canceled, range)).isSameAs(cancellation);
      assertThatThrownBy(() -> readAllSlices(disconnected, range))
          .isInstanceOf(FetchFailedException.class)
          .hasMessageContaining("removed");
    }
  }

  /** Failure case 9, on disk. */
  @Test
  void reportsLostOutputForCorruptFile() throws IOException {
    int pageBytes = (int) writer.writeOutput(0, PARTITION_COUNT, IDS);
    LocationTable table = createTable(1, PARTITION_COUNT, writer.getEntry());
    Path file = writer.listFiles().getFirst();
    byte[] original = Files.readAllBytes(file);
    int[] offsets =
        Stream.of(
                IntStream.range(0, 32),
                new Random(1).ints(100, 0, pageBytes),
                IntStream.of(pageBytes - 1))
            .flatMapToInt(stream -> stream)
            .toArray();

    for (int offset : offsets) {
      byte[] corrupt = original.clone();
      corrupt[offset] ^= (byte) (1 << (offset % 8));
      Files.write(file, corrupt);
      assertReadFails(reader, table, true, "page");
      assertReadFails(writer, table, true, "page");
    }
  }

  @Test
  void reportsLostOutputForTruncatedFile() throws IOException {
    LocationTable table = writeSingleOutput();
    Path file = writer.listFiles().getFirst();
    Files.write(file, Arrays.copyOf(Files.readAllBytes(file), 1000));

    assertReadFails(reader, table, true, file.toString());
    assertReadFails(writer, table, true, file.toString());
  }

  @Test
  void refusesIntactPagesOfAnotherWriter() throws IOException {
    LocationTable table = writeSingleOutput();
    reader.writeOutput(0, PARTITION_COUNT, IDS);
    Files.write(writer.listFiles().getFirst(), Files.readAllBytes(reader.listFiles().getFirst()));

    assertReadFails(reader, table, true, "checksum");
  }

  /** Failure case 10, in the table. */
  @Test
  void refusesSourcesThatOmitOrRepeatMap() {
    var first = new OutputSource(reader.getEntry(), new int[] {0, 2}, new int[2]);
    var second = new OutputSource(writer.getEntry(), new int[] {1, 2}, new int[2]);

    assertThatThrownBy(() -> ShuffleInput.verifyMapCoverage(SHUFFLE_ID, List.of(first), 0, 3))
        .hasMessageContaining("no output of map 1");
    assertThatThrownBy(
            () -> ShuffleInput.verifyMapCoverage(SHUFFLE_ID, List.of(first, second), 0, 3))
        .hasMessageContaining("extra output of map 2");
  }

  /**
   * Failure case 10, in the response: the source reads other outputs than the reader accounts for.
   */
  @Test
  void refusesResponseThatOmitsOrRepeatsMap() {
    writer.writeOutput(0, PARTITION_COUNT, createIds(0, 10));
    writer.writeOutput(1, PARTITION_COUNT, createIds(10, 20));
    UUID incarnation = writer.getEntry().incarnation();
    long expectedDigest =
        OutputSet.of(incarnation, SHUFFLE_ID, new int[] {0, 1}, new int[2]).digest();
    var range = PartitionRange.ofSingleSlice(0, PARTITION_COUNT);

    for (int[] servedMaps : new int[][] {{0}, {0, 0}, {0, 1, 1}}) {
      long[] servedIds =
          OutputSet.of(incarnation, SHUFFLE_ID, servedMaps, new int[servedMaps.length]).outputIds();
      for (TestWorker client : List.of(reader, writer)) {
        ChunkSource source =
            client.service.createSource(
                writer.getEntry(),
                new OutputSet(incarnation, SHUFFLE_ID, expectedDigest, servedIds));
        ShuffleReader slices =
            client.openReader(new ShuffleInput(PARTITION_COUNT, List.of(source)), range);
        assertThatThrownBy(() -> readAllSlices(slices, range))
            .isInstanceOf(FetchFailedException.class)
            .hasMessageContaining("digest");
      }
    }
  }

  @Test
  void reportsAbsentAndReleasedOutputsAsLost() {
    LocationTable table = writeSingleOutput();
    assertReadFails(
        reader, createTable(2, PARTITION_COUNT, writer.getEntry()), true, "attempt 0 of map 1");

    writer.service.getStore().releaseShuffle(SHUFFLE_ID);

    assertReadFails(reader, table, true, "no output of shuffle 7");
  }

  @Test
  void enforcesDiskLimitAndDeletesReleasedFiles() throws Exception {
    try (var limited = new TestWorker(3, directory.resolve("limited"), ON_DISK, 0, 200_000)) {
      limited.writeOutput(0, PARTITION_COUNT, IDS);
      assertThatThrownBy(() -> limited.writeOutput(1, PARTITION_COUNT, createIds(0, 100_000)))
          .hasMessageContaining("limit is 200000 bytes")
          .isInstanceOfSatisfying(
              WaybillException.class,
              error -> assertThat(error.getCode()).isEqualTo(ErrorCode.DISK_FULL));
      assertThat(reader.readIds(createTable(1, PARTITION_COUNT, limited.getEntry())))
          .isEqualTo(IDS);

      limited.service.getStore().releaseShuffle(SHUFFLE_ID);

      while (limited.diskSpace.getUsedBytes() > 0) {
        Thread.sleep(5);
      }
      assertThat(limited.listFiles()).isEmpty();
    }
  }

  private LocationTable writeSingleOutput() {
    writer.writeOutput(0, PARTITION_COUNT, IDS);
    return createTable(1, PARTITION_COUNT, writer.getEntry());
  }

  private LocationTable createProxyTable(FaultProxy proxy) {
    return createTable(1, PARTITION_COUNT, writer.getEntry(proxy.getPort()));
  }

  private void assertReadSurvives(Fault fault, long offset, long[] expectedIds) throws IOException {
    try (var proxy = new FaultProxy(writer.service.getPort(), fault, offset, 1);
        var client = new TestWorker(3, directory, ON_DISK)) {
      assertThat(client.readIds(createProxyTable(proxy)))
          .as("offset %d", offset)
          .isEqualTo(expectedIds);
      assertThat(proxy.hasInjectedAllFaults()).isTrue();
    }
  }

  private static void assertReadFails(
      TestWorker client, LocationTable table, boolean isOutputLost, String expectedText) {
    assertThatThrownBy(() -> client.readIds(table))
        .hasMessageContaining(expectedText)
        .isInstanceOfSatisfying(
            FetchFailedException.class,
            failure -> assertThat(failure.isOutputLost()).isEqualTo(isOutputLost));
  }
}
