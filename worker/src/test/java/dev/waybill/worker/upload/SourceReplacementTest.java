package dev.waybill.worker.upload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Lists;
import com.google.common.primitives.Longs;
import dev.waybill.common.type.Type;
import dev.waybill.common.vector.Batch;
import dev.waybill.common.vector.LongVector;
import dev.waybill.common.vector.Values;
import dev.waybill.metadata.LocationTable;
import dev.waybill.metadata.StageId;
import dev.waybill.metadata.WorkerEntry;
import dev.waybill.protocol.StoreKeys;
import dev.waybill.shuffle.FetchFailedException;
import dev.waybill.shuffle.RangeFetch;
import dev.waybill.shuffle.ShuffleLimits;
import dev.waybill.shuffle.ShuffleService;
import dev.waybill.shuffle.SourceWaitPolicy;
import dev.waybill.shuffle.output.FetchListener;
import dev.waybill.shuffle.output.OutputSet;
import dev.waybill.shuffle.output.OutputWriter;
import dev.waybill.shuffle.page.PageGroups;
import dev.waybill.shuffle.page.PartitionRange;
import dev.waybill.shuffle.page.Projection;
import dev.waybill.shuffle.read.ShuffleReader;
import dev.waybill.shuffle.read.StagedInput;
import dev.waybill.shuffle.run.DiskSpace;
import dev.waybill.shuffle.transport.ChannelSecurity;
import dev.waybill.storage.store.ObjectStore;
import dev.waybill.storage.store.ObjectStores;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntUnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Readers whose source is lost continue with its uploads and with recomputed outputs. */
@Timeout(120)
class SourceReplacementTest {
  private static final StageId SHUFFLE_ID = new StageId(1);
  private static final List<Type> TYPES = List.of(Type.BIGINT);
  private static final int MAP_COUNT = 12;

  private final List<ShuffleService> services = new ArrayList<>();
  private final StoreUploader uploader = new StoreUploader(1);
  private final WorkerEntry[] holders = new WorkerEntry[MAP_COUNT];
  private final int[] attempts = new int[MAP_COUNT];

  @TempDir private Path directory;
  private ObjectStore store;
  private UploadedOutputs uploadedOutputs;
  private OutputUploader outputUploader;
  private ShuffleService writer;
  private ShuffleService reader;
  private int partitionCount;
  private int rowsPerMap;
  private PageGroups groups = PageGroups.NONE;
  private IntUnaryOperator partitionMapping = IntUnaryOperator.identity();
  private volatile LocationTable latestTable;

  @AfterEach
  void stopServices() {
    uploader.close();
    uploadedOutputs.close();
    services.forEach(ShuffleService::close);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15})
  void readsEachRowOnceWhereverItsMapsMove(int seed) {
    var random = new Random(seed);
    writeShuffle(
        List.of(1, 7, 300, 5000).get(seed % 4),
        List.of(0, 40, 3000, 60_000).get(seed / 4),
        random.nextBoolean());
    assertRowsAfterReplacement(random);
  }

  /**
   * Each group has rows in at most three partitions, so the index extends many pages of one
   * partition across the boundaries of uploaded chunks.
   */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4, 5, 6, 7})
  void readsEachRowOfSparsePageGroupsOnce(int seed) {
    var random = new SplittableRandom(seed);
    int groupCount = 128;
    int groupWidth = seed < 4 ? 8 : 64;
    groups =
        new PageGroups(
            IntStream.rangeClosed(1, groupCount).mapToObj(index -> index * groupWidth).toList());
    int[][] usedOffsets = new int[groupCount][];
    Arrays.setAll(usedOffsets, _ -> random.ints(1 + random.nextInt(3), 0, groupWidth).toArray());
    partitionMapping =
        partition -> {
          int[] offsets = usedOffsets[partition / groupWidth];
          return partition - partition % groupWidth + offsets[partition % offsets.length];
        };
    writeShuffle(groupCount * groupWidth, 30_000, seed % 2 == 0);
    assertRowsAfterReplacement(new Random(seed));
  }

  private void assertRowsAfterReplacement(Random random) {
    int storedCount = 2 + random.nextInt(MAP_COUNT - 1);
    int splitIndex = 1 + random.nextInt(storedCount - 1);
    // A new leader repeats the first upload, and its predecessor had not accepted the last one.
    uploadMaps(0, 1);
    uploadMaps(0, splitIndex);
    uploadMaps(splitIndex, storedCount);
    if (storedCount < MAP_COUNT) {
      uploadMaps(storedCount - 1, MAP_COUNT);
    }
    int start = random.nextInt(partitionCount) / 4;
    var range =
        new PartitionRange(
            start, partitionCount, 1 + random.nextInt(Math.ceilDiv(partitionCount, 3)));
    int lossIndex = random.nextInt(range.getSliceCount());
    List<Long> ids = new ArrayList<>();

    try (ShuffleReader slices = openReader(range)) {
      IntStream.range(0, lossIndex)
          .forEach(index -> slices.readSlice(index, batch -> addIds(batch, ids)));
      replaceWriter(storedCount);
      IntStream.range(lossIndex, range.getSliceCount())
          .forEach(index -> slices.readSlice(index, batch -> addIds(batch, ids)));
    }

    assertIds(ids, start);
    List<Long> copiedIds = new ArrayList<>();
    var fetch =
        new RangeFetch(
            reader.createInput(latestTable, 0, MAP_COUNT),
            Projection.ofAllColumns(TYPES),
            start,
            partitionCount,
            partitionCount,
            1 << 20);
    try (StagedInput copy =
            reader.stagePartitions(new StageId(2), fetch, range.sliceWidth(), () -> {});
        ShuffleReader slices = copy.openReader(range, () -> {})) {
      IntStream.range(0, range.getSliceCount())
          .forEach(index -> slices.readSlice(index, batch -> addIds(batch, copiedIds)));
    }
    assertIds(copiedIds, start);
    // One response of the store has several narrow slices.
    var narrowRange = new PartitionRange(start, partitionCount, 1 + random.nextInt(3));
    List<Long> narrowIds = new ArrayList<>();
    try (ShuffleReader slices = openReader(narrowRange)) {
      IntStream.range(0, narrowRange.getSliceCount())
          .forEach(index -> slices.readSlice(index, batch -> addIds(batch, narrowIds)));
    }
    assertIds(narrowIds, start);
  }

  @Test
  void waitsForTheReplacementOnlyWhileItsPolicyAllows() {
    writeShuffle(4, 1000, false);
    var range = PartitionRange.ofSingleSlice(0, partitionCount);
    writer.close();
    var callCount = new AtomicInteger();
    List<Long> ids = new ArrayList<>();

    assertThatThrownBy(() ->
            ScopedValue.where(SourceWaitPolicy.CURRENT, _ -> callCount.incrementAndGet() < 3)
                .run(() -> openReader(range).readSlice(0, _ -> {})))
        .isInstanceOf(FetchFailedException.class);
    ScopedValue.where(
            SourceWaitPolicy.CURRENT,
            _ -> {
              if (callCount.incrementAndGet() == 6) {
                replaceWriter(0);
              }
              return true;
            })
        .run(() -> openReader(range).readSlice(0, batch -> addIds(batch, ids)));

    assertIds(ids, 0);
  }

  @Test
  void failsInsteadOfCombiningTwoAttemptsOfOnePartition() {
    writeShuffle(1, 100_000, false);
    ShuffleReader slices = openReader(PartitionRange.ofSingleSlice(0, 1));

    assertThatThrownBy(() ->
            ScopedValue.where(SourceWaitPolicy.CURRENT, _ -> true)
                .run(() ->
                    slices.readSlice(
                        0,
                        _ -> {
                          if (latestTable.getVersion() == 1) {
                            replaceWriter(0);
                          }
                        })))
        .isInstanceOf(FetchFailedException.class);
  }

  @Test
  void reportsALossForEachDamagedOrForeignObject() throws IOException {
    writeShuffle(50, 500, false);
    uploadMaps(0, MAP_COUNT);
    replaceWriter(MAP_COUNT);
    Path file =
        Path.of(store.resolveUri(store.listObjects(StoreKeys.OUTPUTS_DIRECTORY).getFirst().key()));
    byte[] original = Files.readAllBytes(file);
    var random = new Random(1);

    for (int trial = 0; trial < 200; trial++) {
      byte[] damaged = original.clone();
      int offset = damaged.length - 1 - random.nextInt(trial % 2 == 0 ? 200 : damaged.length);
      damaged[offset] ^= (byte) (1 << random.nextInt(Byte.SIZE));
      Files.write(file, trial % 5 == 0 ? Arrays.copyOf(original, offset) : damaged);
      assertOutputIsLost();
    }
    var foreigner = new WorkerEntry(9, UUID.randomUUID(), "host", 1, 1).toStoreHolder();
    store.putObject(
        StoreKeys.getOutputDirectory(SHUFFLE_ID, foreigner.incarnation()) + "/1", original);
    Arrays.fill(holders, foreigner);
    publishTable();
    assertOutputIsLost();
  }

  private void assertOutputIsLost() {
    attachStore();
    assertThatThrownBy(
            () -> openReader(PartitionRange.ofSingleSlice(0, partitionCount)).readSlice(0, _ -> {}))
        .isInstanceOfSatisfying(
            FetchFailedException.class, failure -> assertThat(failure.isOutputLost()).isTrue());
  }

  private void writeShuffle(int partitions, int rows, boolean isOnDisk) {
    partitionCount = partitions;
    rowsPerMap = rows;
    store = ObjectStores.open(directory.resolve("store").toString());
    writer = startService(isOnDisk ? 1 << 20 : 64 << 20);
    reader = startService(64 << 20);
    outputUploader = new OutputUploader(store, writer, uploader);
    reader.getSourceResolver().followTables(_ -> latestTable);
    attachStore();
    // No reader may receive the rows of this attempt, which can share pages with the others.
    writeOutput(writer, 0, 7);
    IntStream.range(0, MAP_COUNT).forEach(mapIndex -> writeOutput(writer, mapIndex, 0));
    publishTable();
  }

  private void attachStore() {
    if (uploadedOutputs != null) {
      uploadedOutputs.close();
    }
    uploadedOutputs = new UploadedOutputs(store);
    reader.getSourceResolver().attachStore(uploadedOutputs::createSource);
  }

  /** The first {@code storedCount} maps move to the store, and two workers recompute the others. */
  private void replaceWriter(int storedCount) {
    List<ShuffleService> successors = List.of(reader, startService(64 << 20));
    for (int mapIndex = 0; mapIndex < MAP_COUNT; mapIndex++) {
      if (mapIndex < storedCount) {
        holders[mapIndex] = holders[mapIndex].toStoreHolder();
      } else {
        writeOutput(successors.get(mapIndex % 2), mapIndex, 1);
      }
    }
    writer.close();
    publishTable();
  }

  private void publishTable() {
    latestTable =
        LocationTable.build(
            SHUFFLE_ID,
            latestTable == null ? 1 : latestTable.getVersion() + 1,
            partitionCount,
            MAP_COUNT,
            index -> holders[index],
            index -> attempts[index]);
  }

  /** Each attempt has its own row order. */
  private void writeOutput(ShuffleService service, int mapIndex, int attempt) {
    List<Long> ids =
        LongStream.range((long) mapIndex * rowsPerMap, (mapIndex + 1L) * rowsPerMap)
            .map(SourceReplacementTest::createId)
            .boxed()
            .collect(Collectors.toList());
    Collections.shuffle(ids, new Random(attempt));
    try (OutputWriter output =
        service.getStore().openShuffle(SHUFFLE_ID, TYPES, partitionCount, groups).createWriter()) {
      for (List<Long> batch : Lists.partition(ids, 1000)) {
        output.writeBatch(
            new Batch(batch.size(), new LongVector(Longs.toArray(batch), null)),
            batch.stream().mapToInt(this::getPartition).toArray());
      }
      output.commitOutput(mapIndex, attempt);
    }
    holders[mapIndex] =
        new WorkerEntry(
            1 + services.indexOf(service),
            service.getStore().getIncarnation(),
            InetAddress.getLoopbackAddress().getHostAddress(),
            service.getPort(),
            1);
    attempts[mapIndex] = attempt;
  }

  private void uploadMaps(int start, int end) {
    var _ =
        outputUploader
            .uploadOutputs(
                OutputSet.of(
                    writer.getStore().getIncarnation(),
                    SHUFFLE_ID,
                    IntStream.range(start, end).toArray(),
                    new int[end - start]),
                1)
            .join();
  }

  private ShuffleReader openReader(PartitionRange range) {
    return reader.openReader(
        reader.createInput(latestTable, 0, MAP_COUNT),
        Projection.ofAllColumns(TYPES),
        range,
        () -> {});
  }

  private void assertIds(List<Long> actualIds, int firstPartition) {
    assertThat(actualIds.stream().mapToLong(Long::longValue).sorted().toArray())
        .isEqualTo(
            LongStream.range(0, (long) MAP_COUNT * rowsPerMap)
                .map(SourceReplacementTest::createId)
                .filter(id -> getPartition(id) >= firstPartition)
                .sorted()
                .toArray());
  }

  /** A quarter of the rows are in one partition. */
  private int getPartition(long id) {
    return partitionMapping.applyAsInt(
        id % 4 == 0 ? partitionCount / 2 : Math.floorMod(id >> 2, partitionCount));
  }

  private static long createId(long rowIndex) {
    return new SplittableRandom(rowIndex).nextLong();
  }

  private static void addIds(Batch batch, List<Long> ids) {
    Values.getRows(TYPES, batch).forEach(row -> ids.add((Long) row.getFirst()));
  }

  private ShuffleService startService(long outputMemoryBytes) {
    var limits =
        new ShuffleLimits(
            outputMemoryBytes,
            8 << 20,
            1 << 20,
            1 << 19,
            4 << 20,
            1,
            ShuffleLimits.DEFAULT_MERGE_THRESHOLD_BYTES,
            0,
            ShuffleLimits.DEFAULT_FETCH_TIMEOUT);
    Path data = directory.resolve("worker-" + services.size());
    var _ = data.toFile().mkdirs();
    services.add(
        new ShuffleService(
            new DiskSpace(List.of(data), Long.MAX_VALUE),
            limits,
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
            new ChannelSecurity(_ -> {}, _ -> {}),
            FetchListener.NONE));
    return services.getLast();
  }
}
