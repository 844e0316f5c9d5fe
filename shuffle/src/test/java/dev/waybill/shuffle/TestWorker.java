package dev.waybill.shuffle;

import dev.waybill.common.type.Type;
import dev.waybill.common.vector.Batch;
import dev.waybill.common.vector.LongVector;
import dev.waybill.common.vector.Values;
import dev.waybill.metadata.LocationTable;
import dev.waybill.metadata.StageId;
import dev.waybill.metadata.WorkerEntry;
import dev.waybill.shuffle.output.FetchListener;
import dev.waybill.shuffle.output.OutputWriter;
import dev.waybill.shuffle.output.ShuffleOutputs;
import dev.waybill.shuffle.page.PartitionRange;
import dev.waybill.shuffle.page.Projection;
import dev.waybill.shuffle.read.ShuffleReader;
import dev.waybill.shuffle.run.DiskSpace;
import dev.waybill.shuffle.run.RunStorage;
import dev.waybill.shuffle.transport.ChannelSecurity;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.function.LongToIntFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** A shuffle service on a loopback port, whose rows are (id, partition, label). */
final class TestWorker implements AutoCloseable {
  static final StageId SHUFFLE_ID = new StageId(7);
  static final long MIB = 1024 * 1024;
  static final List<Type> TYPES = List.of(Type.BIGINT, Type.INTEGER, Type.VARCHAR);
  static final ShuffleLimits IN_MEMORY = createLimits(64 * MIB, Duration.ofSeconds(20));
  static final ShuffleLimits ON_DISK = createLimits(0, Duration.ofSeconds(20));

  final Path directory;
  final DiskSpace diskSpace;
  final ShuffleService service;
  final AtomicInteger servedChunkCount = new AtomicInteger();
  final AtomicInteger receivedSetCount = new AtomicInteger();
  volatile Runnable serveAction = () -> {};
  private final int workerId;

  TestWorker(int workerId, Path directory, ShuffleLimits limits) {
    this(workerId, directory, limits, 0, Long.MAX_VALUE);
  }

  TestWorker(int workerId, Path directory, ShuffleLimits limits, int port, long diskLimitBytes) {
    this.workerId = workerId;
    this.directory = directory;
    var _ = directory.toFile().mkdirs();
    this.diskSpace = new DiskSpace(List.of(directory), diskLimitBytes, Duration.ofMillis(50));
    var address = new InetSocketAddress(InetAddress.getLoopbackAddress(), port);
    FetchListener listener =
        (_, outputs, _) -> {
          servedChunkCount.incrementAndGet();
          serveAction.run();
          receivedSetCount.addAndGet(Math.min(1, outputs.outputIds().length));
        };
    service =
        new ShuffleService(
            diskSpace, limits, address, new ChannelSecurity(_ -> {}, _ -> {}), listener);
  }

  static ShuffleLimits createLimits(long outputMemoryBytes, Duration fetchTimeout) {
    return new ShuffleLimits(
        outputMemoryBytes,
        8 * MIB,
        MIB,
        MIB / 2,
        8 * MIB,
        1,
        ShuffleLimits.DEFAULT_MERGE_THRESHOLD_BYTES,
        0,
        fetchTimeout);
  }

  /** Returns a table in which map {@code i} is attempt 0 on {@code workers[i % workers.length]}. */
  static LocationTable createTable(int mapCount, int partitionCount, WorkerEntry... workers) {
    return LocationTable.build(
        SHUFFLE_ID, 1, partitionCount, mapCount, index -> workers[index % workers.length], _ -> 0);
  }

  static long[] createIds(long start, long end) {
    return LongStream.range(start, end).toArray();
  }

  static int hashId(long id, int partitionCount) {
    return new SplittableRandom(id).nextInt(partitionCount);
  }

  static void writeRows(OutputWriter writer, long[] ids, LongToIntFunction partitioner) {
    produceRows(ids, partitioner, writer::writeBatch);
  }

  static void produceRows(
      long[] ids, LongToIntFunction partitioner, BiConsumer<Batch, int[]> sink) {
    for (int start = 0; start < ids.length; start += 1000) {
      long[] batchIds = Arrays.copyOfRange(ids, start, Math.min(ids.length, start + 1000));
      int[] partitions = Arrays.stream(batchIds).mapToInt(partitioner).toArray();
      sink.accept(
          new Batch(
              batchIds.length,
              new LongVector(batchIds, null),
              new LongVector(Arrays.stream(partitions).asLongStream().toArray(), null),
              Values.createVector(
                  Type.VARCHAR, Arrays.stream(batchIds).mapToObj(TestWorker::getLabel).toList())),
          partitions);
    }
  }

  /** Returns the sorted ids of a slice, after checking the other columns of each row. */
  static long[] readSlice(ShuffleReader reader, PartitionRange range, int sliceIndex) {
    LongStream.Builder ids = LongStream.builder();
    reader.readSlice(
        sliceIndex,
        batch -> {
          for (List<Object> row : Values.getRows(TYPES, batch)) {
            long id = (Long) row.get(0);
            long partition = (Long) row.get(1);
            if (partition < range.getSliceStart(sliceIndex)
                || partition >= range.getSliceStart(sliceIndex + 1)
                || !Objects.equals(row.get(2), getLabel(id))) {
              throw new AssertionError(
                  "Unexpected row " + row + " in slice " + sliceIndex + " of " + range);
            }
            ids.add(id);
          }
        });
    return ids.build().sorted().toArray();
  }

  static long[] readAllSlices(ShuffleReader reader, PartitionRange range) {
    try (reader) {
      return IntStream.range(0, range.getSliceCount())
          .mapToObj(index -> readSlice(reader, range, index))
          .flatMapToLong(Arrays::stream)
          .sorted()
          .toArray();
    }
  }

  WorkerEntry getEntry() {
    return getEntry(service.getPort());
  }

  WorkerEntry getEntry(int port) {
    return new WorkerEntry(
        workerId,
        service.getStore().getIncarnation(),
        InetAddress.getLoopbackAddress().getHostAddress(),
        port,
        1);
  }

  ShuffleOutputs openShuffle(int partitionCount) {
    return service.getStore().openShuffle(SHUFFLE_ID, TYPES, partitionCount);
  }

  long writeOutput(int mapIndex, int partitionCount, long[] ids) {
    return writeOutput(mapIndex, 0, partitionCount, ids, id -> hashId(id, partitionCount));
  }

  long writeOutput(
      int mapIndex, int attempt, int partitionCount, long[] ids, LongToIntFunction partitioner) {
    ShuffleOutputs outputs = openShuffle(partitionCount);
    try (OutputWriter writer = outputs.createWriter()) {
      writeRows(writer, ids, partitioner);
      return writer.commitOutput(mapIndex, attempt);
    }
  }

  ShuffleInput createInput(LocationTable table) {
    return service.createInput(table, 0, table.getMapCount());
  }

  ShuffleReader openReader(ShuffleInput input, PartitionRange range) {
    return service.openReader(input, Projection.ofAllColumns(TYPES), range, () -> {});
  }

  /** Returns the sorted ids of all partitions, read one partition at a time. */
  long[] readIds(LocationTable table) {
    var range = new PartitionRange(0, table.getPartitionCount(), 1);
    return readAllSlices(openReader(createInput(table), range), range);
  }

  List<Path> listFiles() throws IOException {
    try (Stream<Path> files = Files.list(directory.resolve(RunStorage.SUBDIRECTORY))) {
      return files.toList();
    }
  }

  @Override
  public void close() {
    service.close();
  }

  /** The suffix prevents identifier codes, with which outputs would be too small for the tests. */
  static String getLabel(long id) {
    return id % 11 == 0 ? null : "row-" + id + ".";
  }
}
