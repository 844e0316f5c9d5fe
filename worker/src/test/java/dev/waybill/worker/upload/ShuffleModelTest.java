package dev.waybill.worker.upload;

import static dev.waybill.worker.upload.ShuffleModel.choose;
import static org.assertj.core.api.Assertions.assertThat;

import dev.waybill.common.io.ByteOutput;
import dev.waybill.common.type.Type;
import dev.waybill.common.vector.LongVector;
import dev.waybill.metadata.LocationTable;
import dev.waybill.metadata.StageId;
import dev.waybill.metadata.WorkerEntry;
import dev.waybill.shuffle.RangeFetch;
import dev.waybill.shuffle.ShuffleInput;
import dev.waybill.shuffle.ShuffleLimits;
import dev.waybill.shuffle.ShuffleService;
import dev.waybill.shuffle.output.FetchListener;
import dev.waybill.shuffle.output.OutputSet;
import dev.waybill.shuffle.output.OutputWriter;
import dev.waybill.shuffle.page.Chunk;
import dev.waybill.shuffle.page.ChunkRequest;
import dev.waybill.shuffle.page.PartitionRange;
import dev.waybill.shuffle.page.Projection;
import dev.waybill.shuffle.read.ChunkSource;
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
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Every slice has exactly the rows of a {@link ShuffleModel}. A seed combines page groups, sparse
 * and skewed partitions, memory limits, merges, unaccepted attempts, ranges of maps, local copies,
 * uploads and recomputation.
 */
@Timeout(120)
class ShuffleModelTest {
  private static final int FIRST_SEED = Integer.getInteger("waybill.shuffle.first", 0);
  private static final int SEED_COUNT = Integer.getInteger("waybill.shuffle.count", 25);
  private static final StageId SHUFFLE_ID = new StageId(1);
  private static final int READS_PER_TABLE = 4;
  private static final int MAX_SLICE_COUNT = 150;
  private static final int WORKER_COUNT = 3;
  private static final String HOST = InetAddress.getLoopbackAddress().getHostAddress();
  private static final Projection ALL_COLUMNS = Projection.ofAllColumns(ShuffleModel.TYPES);
  private static final Projection IDS =
      new Projection(List.of(Type.BIGINT), List.of(ShuffleModel.ID_COLUMN));

  /** Trims each chunk, as a server does only for a reader on another host. */
  private record TrimmingSource(ChunkSource source) implements ChunkSource {
    static List<ChunkSource> wrapSources(List<ChunkSource> sources) {
      return sources.stream().<ChunkSource>map(TrimmingSource::new).toList();
    }

    @Override
    public PendingChunk requestChunk(ChunkRequest request) {
      PendingChunk response = source.requestChunk(request);
      return new PendingChunk() {
        @Override
        public Chunk awaitChunk(Runnable cancellationCheck) {
          ByteOutput bytes =
              response.awaitChunk(cancellationCheck).encodeTrimmed(ShuffleModel.TYPES, _ -> null);
          return new Chunk(bytes.getArray(), bytes.getSize());
        }

        @Override
        public CompletableFuture<?> getArrival() {
          return response.getArrival();
        }
      };
    }

    @Override
    public List<ChunkSource> findReplacements() {
      return wrapSources(source.findReplacements());
    }

    @Override
    public boolean allowsWait(RuntimeException failure) {
      return source.allowsWait(failure);
    }
  }

  /** The first is the reader, which is never lost. */
  private final List<ShuffleService> workers = new ArrayList<>();

  private final StoreUploader uploader = new StoreUploader(1);

  @TempDir private Path directory;
  private SplittableRandom random;
  private ShuffleModel model;
  private ObjectStore store;
  private UploadedOutputs uploadedOutputs;
  private WorkerEntry[] holders;
  private int[] attempts;

  /** No uploaded object has maps on both sides of it, so a reader may start or end there. */
  private int splitMapIndex;

  private int copyCount;
  private volatile LocationTable table;

  static IntStream listSeeds() {
    return IntStream.range(FIRST_SEED, FIRST_SEED + SEED_COUNT);
  }

  @AfterEach
  void stopWorkers() {
    uploader.close();
    uploadedOutputs.close();
    workers.forEach(ShuffleService::close);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void readsTheRowsOfTheModel(int seed) throws IOException {
    random = new SplittableRandom(seed);
    model = new ShuffleModel(random);
    store = ObjectStores.open(directory.resolve("store").toString());
    uploadedOutputs = new UploadedOutputs(store);
    while (workers.size() < WORKER_COUNT) {
      startWorker();
    }
    workers.getFirst().getSourceResolver().followTables(_ -> table);
    workers.getFirst().getSourceResolver().attachStore(uploadedOutputs::createSource);
    holders = new WorkerEntry[model.mapCount];
    attempts = new int[model.mapCount];
    splitMapIndex = random.nextInt(1, model.mapCount);
    int usualIndex = random.nextInt(1, WORKER_COUNT);
    for (int mapIndex = 0; mapIndex < model.mapCount; mapIndex++) {
      int workerIndex = random.nextInt(4) == 0 ? random.nextInt(WORKER_COUNT) : usualIndex;
      // The rows of an unaccepted attempt can share pages with those of accepted ones.
      for (int count = choose(random, 1, 1, 1, 2); count > 0; count--) {
        writeAttempt(mapIndex, workerIndex);
      }
    }
    publishTable();

    verifyReads(() -> loseWorker(usualIndex));
    verifyReads(() -> loseWorker(WORKER_COUNT - usualIndex));
    verifyReads(() -> {});
  }

  /** The last read runs {@code loss} between two of its slices. */
  private void verifyReads(Runnable loss) {
    for (int readIndex = 1; readIndex <= READS_PER_TABLE; readIndex++) {
      int mapStart = choose(random, 0, 0, 0, splitMapIndex);
      int mapEnd = mapStart == 0 && random.nextInt(3) == 0 ? splitMapIndex : model.mapCount;
      ShuffleInput input = workers.getFirst().createInput(table, mapStart, mapEnd);
      if (random.nextBoolean()) {
        input = new ShuffleInput(model.partitionCount, TrimmingSource.wrapSources(input.sources()));
      }
      int[][] idsByPartition = model.listIds(mapStart, mapEnd);
      Projection projection = random.nextBoolean() ? ALL_COLUMNS : IDS;
      PartitionRange range = chooseRange(0, model.partitionCount);
      if (readIndex < READS_PER_TABLE && random.nextBoolean()) {
        verifyCopy(input, projection, range, idsByPartition);
      } else {
        verifySlices(
            workers.getFirst().openReader(input, projection, range, () -> {}),
            projection,
            range,
            idsByPartition,
            readIndex == READS_PER_TABLE ? loss : () -> {});
      }
    }
  }

  private void verifyCopy(
      ShuffleInput input, Projection projection, PartitionRange range, int[][] idsByPartition) {
    var fetch =
        new RangeFetch(
            input,
            projection,
            range.start(),
            range.end(),
            choose(random, 1, range.end() - range.start()),
            choose(random, 0, 1 << 20));
    try (StagedInput copy =
        workers
            .getFirst()
            .stagePartitions(new StageId(2 + copyCount++), fetch, range.sliceWidth(), () -> {})) {
      for (PartitionRange part : List.of(range, chooseRange(range.start(), range.end()))) {
        verifySlices(copy.openReader(part, () -> {}), projection, part, idsByPartition, () -> {});
      }
    }
  }

  /** Reads the slices in order, except that it skips or repeats a few. */
  private void verifySlices(
      ShuffleReader reader,
      Projection projection,
      PartitionRange range,
      int[][] idsByPartition,
      Runnable loss) {
    int idColumn = projection.columnIndexes().indexOf(ShuffleModel.ID_COLUMN);
    int lossIndex = random.nextInt(range.getSliceCount());
    try (reader) {
      for (int sliceIndex = 0; sliceIndex < range.getSliceCount(); sliceIndex++) {
        if (sliceIndex == lossIndex) {
          loss.run();
        }
        for (int count = random.nextInt(10) > 0 ? 1 : choose(random, 0, 2); count > 0; count--) {
          IntStream.Builder ids = IntStream.builder();
          reader.readSlice(
              sliceIndex,
              batch ->
                  Arrays.stream(
                          ((LongVector) batch.getColumn(idColumn)).values(), 0, batch.rowCount())
                      .forEach(id -> ids.add((int) id)));
          int[] expectedIds =
              Arrays.stream(
                      idsByPartition,
                      range.getSliceStart(sliceIndex),
                      range.getSliceStart(sliceIndex + 1))
                  .flatMapToInt(Arrays::stream)
                  .sorted()
                  .toArray();
          assertThat(ids.build().sorted().toArray())
              .as("slice %d of %s in version %d", sliceIndex, range, table.getVersion())
              .isEqualTo(expectedIds);
        }
      }
    }
  }

  private PartitionRange chooseRange(int minStart, int maxEnd) {
    int[] bounds =
        random.nextInt(3) == 0
            ? new int[] {minStart, maxEnd - 1}
            : IntStream.generate(
                    () -> Math.clamp(model.choosePartition(random), minStart, maxEnd - 1))
                .limit(2)
                .sorted()
                .toArray();
    int width = bounds[1] + 1 - bounds[0];
    int sliceCount = choose(random, 1, 3, 20, MAX_SLICE_COUNT);
    return new PartitionRange(bounds[0], bounds[1] + 1, Math.ceilDiv(width, sliceCount));
  }

  /** Uploads most of the worker's outputs, in several objects, and recomputes the others. */
  private void loseWorker(int workerIndex) {
    WorkerEntry entry = describeWorker(workerIndex);
    ShuffleService worker = workers.get(workerIndex);
    var outputUploader = new OutputUploader(store, worker, uploader);
    for (int start = 0, end; start < model.mapCount; start = end) {
      int maxEnd = start < splitMapIndex ? splitMapIndex : model.mapCount;
      end = random.nextBoolean() ? maxEnd : random.nextInt(start, maxEnd) + 1;
      int[] mapIndexes =
          IntStream.range(start, end).filter(index -> holders[index].equals(entry)).toArray();
      if (mapIndexes.length > 0 && random.nextInt(4) > 0) {
        int[] mapAttempts = Arrays.stream(mapIndexes).map(index -> attempts[index]).toArray();
        var outputs = OutputSet.of(entry.incarnation(), SHUFFLE_ID, mapIndexes, mapAttempts);
        var _ = outputUploader.uploadOutputs(outputs, 1).join();
        Arrays.stream(mapIndexes).forEach(index -> holders[index] = entry.toStoreHolder());
      } else {
        int successorIndex = table.getVersion() == 1 ? WORKER_COUNT - workerIndex : 0;
        Arrays.stream(mapIndexes).forEach(index -> writeAttempt(index, successorIndex));
      }
    }
    publishTable();
    worker.close();
  }

  private void writeAttempt(int mapIndex, int workerIndex) {
    try (OutputWriter writer =
        workers
            .get(workerIndex)
            .getStore()
            .openShuffle(SHUFFLE_ID, ShuffleModel.TYPES, model.partitionCount, model.groups)
            .createWriter()) {
      model.writeMap(mapIndex, random, writer);
      writer.commitOutput(mapIndex, ++attempts[mapIndex]);
    }
    holders[mapIndex] = describeWorker(workerIndex);
  }

  private void publishTable() {
    int version = table == null ? 1 : table.getVersion() + 1;
    table =
        LocationTable.build(
            SHUFFLE_ID,
            version,
            model.partitionCount,
            model.mapCount,
            index -> holders[index],
            index -> attempts[index]);
  }

  private WorkerEntry describeWorker(int index) {
    ShuffleService worker = workers.get(index);
    return new WorkerEntry(
        index + 1, worker.getStore().getIncarnation(), HOST, worker.getPort(), 1);
  }

  private void startWorker() throws IOException {
    var limits =
        new ShuffleLimits(
            /* outputMemoryBytes= */ choose(random, 0, 2 << 20, 8 << 20, 64 << 20),
            /* indexMemoryBytes= */ choose(random, 256 << 10, 8 << 20),
            /* writerBufferBytes= */ choose(random, 1 << 20, 8 << 20, 32 << 20),
            /* fetchWindowBytes= */ choose(random, 256 << 10, 8 << 20),
            /* arrayPoolBytes= */ 4 << 20,
            /* threadCount= */ 1,
            /* mergeThresholdBytes= */ choose(random, 0, 200, 200, 20_000),
            /* cachedFileBytes= */ choose(random, 0, 1 << 30),
            ShuffleLimits.DEFAULT_FETCH_TIMEOUT);
    Path data = Files.createDirectory(directory.resolve("worker-" + workers.size()));
    var address = new InetSocketAddress(HOST, 0);
    var security = new ChannelSecurity(_ -> {}, _ -> {});
    workers.add(
        new ShuffleService(
            new DiskSpace(List.of(data), Long.MAX_VALUE),
            limits,
            address,
            security,
            FetchListener.NONE));
  }
}
