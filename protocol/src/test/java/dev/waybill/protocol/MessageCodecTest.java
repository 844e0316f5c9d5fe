package dev.waybill.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waybill.common.io.FileSplit;
import dev.waybill.metadata.LocationDelta;
import dev.waybill.metadata.LocationTable;
import dev.waybill.metadata.MetadataCache;
import dev.waybill.metadata.StageId;
import dev.waybill.metadata.WorkerEntry;
import dev.waybill.protocol.message.TableDelta;
import dev.waybill.protocol.message.TableSnapshot;
import dev.waybill.protocol.message.TaskLaunch;
import dev.waybill.protocol.worker.PartitionTotals;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class MessageCodecTest {
  @Test
  void preservesSplitsWithLargeOffsetsAndSurrogatePairs() throws IOException {
    var input =
        new TaskInput(
            Stream.of("/data/😀a", "/data/😁", "/data/😁", "/d", "s3://b/ö")
                .map(uri ->
                    new FileSplit(
                        uri, 1L << 40, "etag", 999_999, 1L << 33, 1L << 32, List.of("shared", uri)))
                .toList(),
            3,
            9,
            2,
            10,
            20);

    assertThat(
            TaskMessages.decodeInput(
                TaskLaunch.parseFrom(TaskMessages.encodeLaunch(1, 2, input).toByteArray())))
        .isEqualTo(input);
  }

  @Test
  void preservesRandomTablesAndDeltas() throws IOException {
    var random = new SplittableRandom(2);
    for (int mapCount = 1; mapCount < 5000; mapCount *= 3) {
      LocationTable table = createRandomTable(random, 1, mapCount);
      LocationTable next = createRandomTable(random, 2, mapCount);

      LocationTable decoded =
          MetadataMessages.decodeTable(
              TableSnapshot.parseFrom(MetadataMessages.encodeTable(table).toByteArray()));
      LocationDelta delta =
          MetadataMessages.decodeDelta(
              TableDelta.parseFrom(
                  MetadataMessages.encodeDelta(table.computeDelta(next)).toByteArray()),
              UnaryOperator.identity());

      assertThat(describeTable(decoded)).isEqualTo(describeTable(table));
      assertThat(describeTable(decoded.applyDelta(delta))).isEqualTo(describeTable(next));
    }
  }

  @Test
  void resolvesCompactTablesFromEarlierEntries() {
    var random = new SplittableRandom(3);
    LocationTable source = createRandomTable(random, 1, 3000);
    for (int runLength : List.of(1, 2, 20, 3000)) {
      LocationTable table =
          LocationTable.build(
              source.getShuffleId(),
              1,
              7,
              3000,
              index -> source.getWorker(index / runLength),
              index -> source.getAttempt(index / runLength));
      TableSnapshot compact = MetadataMessages.encodeCompactTable(table);
      var cache = new MetadataCache();

      assertThat(MetadataMessages.resolveTable(compact, cache)).isEmpty();
      table.getWorkers().forEach(cache::internEntry);

      assertThat(describeTable(MetadataMessages.resolveTable(compact, cache).orElseThrow()))
          .isEqualTo(describeTable(table));
      assertThat(compact.getRecordsCount()).isLessThanOrEqualTo(3000 / runLength);
    }
  }

  @Test
  void boundsSealReplyAndKeepsSkewedPartitionExact() {
    long[] rowCounts = new SplittableRandom(5).longs(100_000, 0, 100_000).toArray();
    rowCounts[777] = 1L << 33;

    var reply = new PartitionTotals(rowCounts, rowCounts).encodeReply();

    int skewedIndex = reply.getRowCountsList().indexOf(1L << 33);
    assertThat(reply.getRangeLengthsCount()).isLessThan(2050);
    assertThat(reply.getRangeLengths(skewedIndex)).isEqualTo(1);
    assertThat(
            reply.getRangeLengthsList().subList(0, skewedIndex).stream()
                .mapToInt(Integer::intValue)
                .sum())
        .isEqualTo(777);
    assertThat(reply.getByteCountsList().stream().mapToLong(Long::longValue).sum())
        .isEqualTo(Arrays.stream(rowCounts).sum());
  }

  private static LocationTable createRandomTable(
      SplittableRandom random, int version, int mapCount) {
    return LocationTable.build(
        new StageId(5L << 40),
        version,
        20_000,
        mapCount,
        _ -> {
          int workerId = Integer.MAX_VALUE - random.nextInt(500);
          return new WorkerEntry(
              workerId, new UUID(-workerId, workerId), "host-" + workerId % 7, 9000, 4);
        },
        _ -> random.nextInt(LocationTable.MAX_ATTEMPT + 1));
  }

  private static List<Object> describeTable(LocationTable table) {
    return List.of(
        table.getShuffleId(),
        table.getVersion(),
        table.getPartitionCount(),
        IntStream.range(0, table.getMapCount())
            .mapToObj(index -> Map.entry(table.getWorker(index), table.getAttempt(index)))
            .toList());
  }
}
