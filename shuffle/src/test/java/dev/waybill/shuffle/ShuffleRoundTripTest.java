package dev.waybill.shuffle;

import static dev.waybill.shuffle.TestWorker.IN_MEMORY;
import static dev.waybill.shuffle.TestWorker.MIB;
import static dev.waybill.shuffle.TestWorker.ON_DISK;
import static dev.waybill.shuffle.TestWorker.SHUFFLE_ID;
import static dev.waybill.shuffle.TestWorker.TYPES;
import static dev.waybill.shuffle.TestWorker.createIds;
import static dev.waybill.shuffle.TestWorker.createLimits;
import static dev.waybill.shuffle.TestWorker.createTable;
import static dev.waybill.shuffle.TestWorker.hashId;
import static dev.waybill.shuffle.TestWorker.readAllSlices;
import static dev.waybill.shuffle.TestWorker.readSlice;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.waybill.common.vector.Batch;
import dev.waybill.common.vector.Values;
import dev.waybill.metadata.LocationTable;
import dev.waybill.shuffle.output.OutputSet;
import dev.waybill.shuffle.page.PageGroups;
import dev.waybill.shuffle.page.PartitionRange;
import dev.waybill.shuffle.page.Projection;
import dev.waybill.shuffle.read.ShuffleReader;
import dev.waybill.shuffle.read.StagedInput;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongToIntFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(120)
class ShuffleRoundTripTest {
  @AutoClose private TestWorker reader;
  @AutoClose private TestWorker memoryWorker;
  @AutoClose private TestWorker diskWorker;

  @BeforeEach
  void startWorkers(@TempDir Path directory) {
    reader =
        new TestWorker(1, directory.resolve("1"), createLimits(MIB / 2, Duration.ofSeconds(20)));
    memoryWorker = new TestWorker(2, directory.resolve("2"), IN_MEMORY);
    diskWorker = new TestWorker(3, directory.resolve("3"), ON_DISK);
  }

  /** Includes failure case 11: few or no rows, and block sizes around each threshold. */
  @ParameterizedTest
  @CsvSource({
    "1000, 2001, 10",
    "1000, 20000, 10",
    "1000, 20000, 0",
    "0, 4, 0",
    "3, 1, 150000",
    "3, 7, 200000",
    "3, 16, 6144",
    "3, 1600, 300",
    "3, 1601, 300",
    "21, 64, 20000",
    "24, 64, 20000",
    "30, 1000, 200000",
    "600, 20000, 60000"
  })
  void deliversEveryRowOnceToItsPartition(int mapCount, int partitionCount, int rowCount) {
    LocationTable table = writeShuffle(mapCount, partitionCount, rowCount);

    assertThat(reader.readIds(table)).isEqualTo(createIds(0, rowCount));
  }

  @ParameterizedTest
  @CsvSource({"6, 12", "6, 200", "60, 3000"})
  void readsSkippedRepeatedAndAbortedSlices(int mapCount, int partitionCount) {
    int rowCount = 120_000;
    ShuffleInput input = reader.createInput(writeShuffle(mapCount, partitionCount, rowCount));
    var random = new Random(partitionCount);
    for (int iteration = 0; iteration < 5; iteration++) {
      var range =
          new PartitionRange(
              random.nextInt(3),
              partitionCount - random.nextInt(3),
              1 + random.nextInt(partitionCount / 10));
      try (ShuffleReader slices = reader.openReader(input, range)) {
        int sliceIndex = 0;
        for (int step = 0; step < 10; step++) {
          if (random.nextInt(4) == 0) {
            int abortedIndex = sliceIndex;
            var stop = new IllegalStateException("stop");
            assertThatThrownBy(() ->
                    slices.readSlice(
                        abortedIndex,
                        _ -> {
                          throw stop;
                        }))
                .isSameAs(stop);
          }
          assertThat(readSlice(slices, range, sliceIndex))
              .isEqualTo(
                  filterIds(
                      rowCount,
                      partitionCount,
                      range.getSliceStart(sliceIndex),
                      range.getSliceStart(sliceIndex + 1)));
          sliceIndex = (sliceIndex + random.nextInt(4)) % range.getSliceCount();
        }
      }
    }
  }

  @Test
  void servesSubsetsAndSupersetsOfMergedOutputs() {
    for (int mapIndex = 0; mapIndex < 40; mapIndex++) {
      diskWorker.writeOutput(mapIndex, 500, createIds(100L * mapIndex, 100L * mapIndex + 100));
    }
    long originalBytes = diskWorker.diskSpace.getUsedBytes();
    LocationTable table = createTable(40, 500, diskWorker.getEntry());
    var range = new PartitionRange(0, 500, 1);

    for (int[] maps : new int[][] {{0, 20}, {5, 15}, {0, 22}, {0, 40}, {10, 40}}) {
      ShuffleInput input = reader.service.createInput(table, maps[0], maps[1]);
      assertThat(readAllSlices(reader.openReader(input, range), range))
          .isEqualTo(createIds(100L * maps[0], 100L * maps[1]));
    }

    assertThat(diskWorker.diskSpace.getUsedBytes())
        .isStrictlyBetween(originalBytes, 2 * originalBytes);
  }

  @Test
  void stagesAdjacentPartitionsWithOneRequestPerSource() {
    ShuffleInput input = reader.createInput(writeShuffle(90, 2000, 50_000));

    try (StagedInput staged =
        reader.service.stagePartitions(
            SHUFFLE_ID,
            new RangeFetch(input, Projection.ofAllColumns(TYPES), 100, 150, 50, 0),
            1,
            () -> {})) {
      for (int partition = 100; partition < 150; partition++) {
        var range = PartitionRange.ofSingleSlice(partition, partition + 1);
        assertThat(readAllSlices(staged.openReader(range, () -> {}), range))
            .isEqualTo(filterIds(50_000, 2000, partition, partition + 1));
      }
    }

    assertThat(memoryWorker.servedChunkCount).hasValue(1);
    assertThat(diskWorker.servedChunkCount).hasValue(1);
  }

  /** Covers own and shared pages, merged and unmerged runs, and sources of several chunks. */
  @ParameterizedTest
  @CsvSource({"3, 12, 400000", "6, 200, 200000", "30, 1000, 200000", "90, 8000, 100000"})
  void readsAnyPartOfCopiedPages(int mapCount, int partitionCount, int rowCount) {
    ShuffleInput input = reader.createInput(writeShuffle(mapCount, partitionCount, rowCount));
    var random = new Random(partitionCount);
    for (int iteration = 0; iteration < 4; iteration++) {
      int start = random.nextInt(partitionCount / 2);
      int end = start + 1 + random.nextInt(partitionCount / 2);
      int meanWidth = iteration % 2 == 0 ? partitionCount : 1;
      var fetch = new RangeFetch(input, Projection.ofAllColumns(TYPES), start, end, meanWidth, 0);
      try (StagedInput staged =
          reader.service.stagePartitions(SHUFFLE_ID, fetch, iteration < 2 ? 1 : 100, () -> {})) {
        int middle = start + random.nextInt(end - start);
        for (PartitionRange range :
            List.of(
                new PartitionRange(start, end, 1),
                new PartitionRange(middle, end, 7),
                new PartitionRange(start, middle + 1, 50))) {
          assertThat(readAllSlices(staged.openReader(range, () -> {}), range))
              .isEqualTo(filterIds(rowCount, partitionCount, range.start(), range.end()));
        }
      }
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void sendsEachPageOfGroupsOnceWithoutMerging(boolean isSkewed) {
    int partitionCount = 2000;
    int rowCount = 160_000;
    List<Integer> ends =
        IntStream.rangeClosed(1, 30).mapToObj(index -> index * partitionCount / 30).toList();
    diskWorker
        .service
        .getStore()
        .openShuffle(SHUFFLE_ID, TYPES, partitionCount, new PageGroups(ends));
    LongToIntFunction partitioner = id -> isSkewed && id % 5 == 0 ? 77 : hashId(id, partitionCount);
    long writtenBytes =
        IntStream.range(0, 10)
            .mapToLong(mapIndex ->
                diskWorker.writeOutput(
                    mapIndex,
                    0,
                    partitionCount,
                    createIds(rowCount / 10L * mapIndex, rowCount / 10L * (mapIndex + 1)),
                    partitioner))
            .sum();
    long storedBytes = diskWorker.diskSpace.getUsedBytes();
    ShuffleInput input = reader.createInput(createTable(10, partitionCount, diskWorker.getEntry()));

    long fetchedBytes = 0;
    for (int index = 0; index < ends.size(); index++) {
      var range = new PartitionRange(index == 0 ? 0 : ends.get(index - 1), ends.get(index), 3);
      var fetch =
          new RangeFetch(input, Projection.ofAllColumns(TYPES), range.start(), range.end(), 66, 0);
      try (StagedInput staged = reader.service.stagePartitions(SHUFFLE_ID, fetch, 3, () -> {})) {
        fetchedBytes += staged.getFetchedBytes();
        assertThat(readAllSlices(staged.openReader(range, () -> {}), range))
            .isEqualTo(
                LongStream.range(0, rowCount)
                    .filter(id ->
                        partitioner.applyAsInt(id) >= range.start()
                            && partitioner.applyAsInt(id) < range.end())
                    .toArray());
      }
    }

    assertThat(fetchedBytes).isBetween(writtenBytes, writtenBytes * 105 / 100);
    assertThat(diskWorker.diskSpace.getUsedBytes()).isEqualTo(storedBytes);
    assertThat(reader.readIds(createTable(10, partitionCount, diskWorker.getEntry())))
        .as("readers that ignore the groups")
        .isEqualTo(createIds(0, rowCount));
  }

  @Test
  void copiesOnlyProjectedColumnsOfSmallBlocks() {
    ShuffleInput input = reader.createInput(writeShuffle(9, 2000, 20_000));
    var projection = new Projection(List.of(TYPES.get(2), TYPES.get(0)), List.of(2, 0));
    List<Long> ids = new ArrayList<>();

    try (StagedInput staged =
        reader.service.stagePartitions(
            SHUFFLE_ID, new RangeFetch(input, projection, 10, 900, 2000, 0), 1, () -> {})) {
      staged
          .openReader(PartitionRange.ofSingleSlice(20, 700), () -> {})
          .readSlice(
              0,
              batch -> {
                for (List<Object> row : Values.getRows(projection.types(), batch)) {
                  long id = (Long) row.get(1);
                  assertThat(row.get(0)).isEqualTo(TestWorker.getLabel(id));
                  ids.add(id);
                }
              });
    }

    assertThat(ids.stream().mapToLong(Long::longValue).sorted().toArray())
        .isEqualTo(filterIds(20_000, 2000, 20, 700));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void readsOtherSourcesWhileOneIsSilent(boolean isFirstSilent) {
    int rowCount = 300_000;
    TestWorker silentWorker = isFirstSilent ? memoryWorker : diskWorker;
    memoryWorker.writeOutput(0, 4, createIds(0, rowCount));
    diskWorker.writeOutput(1, 4, createIds(rowCount, 2 * rowCount));
    var otherSourceEnd = new CompletableFuture<Boolean>();
    silentWorker.serveAction = otherSourceEnd::join;
    var readRowCount = new AtomicLong();

    try (ShuffleReader slices =
        reader.openReader(
            reader.createInput(createTable(2, 4, memoryWorker.getEntry(), diskWorker.getEntry())),
            PartitionRange.ofSingleSlice(0, 4))) {
      slices.readSlice(
          0,
          batch -> {
            if (readRowCount.addAndGet(batch.rowCount()) > rowCount - Batch.MAX_ROW_COUNT) {
              otherSourceEnd.complete(true);
            }
          });
    } finally {
      otherSourceEnd.complete(false);
    }

    assertThat(readRowCount).hasValue(2 * rowCount);
  }

  /** Failure case 12. */
  @Test
  void streamsSkewedPartitionInBoundedChunks() {
    long byteCount =
        diskWorker.writeOutput(
            0, 0, 1000, createIds(0, 1_000_000), id -> id % 10 == 0 ? hashId(id, 1000) : 3);

    long[] actualIds = reader.readIds(createTable(1, 1000, diskWorker.getEntry()));

    assertThat(actualIds).isEqualTo(createIds(0, 1_000_000));
    assertThat(byteCount).isGreaterThan(4 * ON_DISK.fetchWindowBytes());
    assertThat(byteCount / diskWorker.servedChunkCount.get())
        .isLessThan(ON_DISK.fetchWindowBytes() / 2);
    assertThat(diskWorker.receivedSetCount).hasValue(1);
  }

  @Test
  void combinesSmallBlocksIntoFullBatchesWithoutColumns() {
    ShuffleInput input = reader.createInput(writeShuffle(300, 4, 5000));
    List<Integer> rowCounts = new ArrayList<>();

    reader
        .service
        .openReader(
            input, Projection.ofAllColumns(List.of()), PartitionRange.ofSingleSlice(0, 4), () -> {})
        .readSlice(0, batch -> rowCounts.add(batch.rowCount()));

    assertThat(rowCounts).containsExactly(2048, 2048, 904);
  }

  @Test
  void computesExactRowCountsOfAcceptedAttempts() {
    diskWorker.writeOutput(0, 0, 300, createIds(0, 100), _ -> 5);
    long byteCount = diskWorker.writeOutput(0, 1, 300, createIds(0, 30_000), id -> hashId(id, 200));
    long[] expectedRowCounts = new long[300];
    LongStream.range(0, 30_000).forEach(id -> expectedRowCounts[hashId(id, 200)]++);
    var accepted =
        OutputSet.of(diskWorker.getEntry().incarnation(), SHUFFLE_ID, new int[] {0}, new int[] {1});

    List<long[]> totals =
        diskWorker.service.computeTotals(accepted, (rows, bytes) -> List.of(rows, bytes)).join();

    assertThat(totals.get(0)).isEqualTo(expectedRowCounts);
    assertThat(Arrays.stream(totals.get(1)).sum()).isBetween(byteCount, byteCount * 101 / 100);
  }

  private LocationTable writeShuffle(int mapCount, int partitionCount, long rowCount) {
    List<TestWorker> workers = List.of(reader, memoryWorker, diskWorker);
    for (int mapIndex = 0; mapIndex < mapCount; mapIndex++) {
      workers
          .get(mapIndex % 3)
          .writeOutput(
              mapIndex,
              partitionCount,
              createIds(rowCount * mapIndex / mapCount, rowCount * (mapIndex + 1) / mapCount));
    }
    return createTable(
        mapCount,
        partitionCount,
        reader.getEntry(),
        memoryWorker.getEntry(),
        diskWorker.getEntry());
  }

  private static long[] filterIds(
      int rowCount, int partitionCount, int partitionStart, int partitionEnd) {
    return LongStream.range(0, rowCount)
        .filter(id ->
            hashId(id, partitionCount) >= partitionStart
                && hashId(id, partitionCount) < partitionEnd)
        .toArray();
  }
}
