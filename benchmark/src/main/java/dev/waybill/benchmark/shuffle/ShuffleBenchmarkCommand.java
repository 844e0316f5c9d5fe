package dev.waybill.benchmark.shuffle;

import dev.waybill.common.type.Type;
import dev.waybill.common.vector.Batch;
import dev.waybill.common.vector.Vector;
import dev.waybill.metadata.LocationTable;
import dev.waybill.metadata.StageId;
import dev.waybill.metadata.WorkerEntry;
import dev.waybill.protocol.transport.TransportSecurity;
import dev.waybill.shuffle.RangeFetch;
import dev.waybill.shuffle.ShuffleInput;
import dev.waybill.shuffle.ShuffleLimits;
import dev.waybill.shuffle.ShuffleService;
import dev.waybill.shuffle.output.FetchListener;
import dev.waybill.shuffle.output.OutputWriter;
import dev.waybill.shuffle.output.ShuffleOutputs;
import dev.waybill.shuffle.page.PageGroups;
import dev.waybill.shuffle.page.PartitionRange;
import dev.waybill.shuffle.page.Projection;
import dev.waybill.shuffle.page.ReadPattern;
import dev.waybill.shuffle.read.ShuffleReader;
import dev.waybill.shuffle.read.StagedInput;
import dev.waybill.shuffle.run.DiskSpace;
import dev.waybill.shuffle.transport.ChannelSecurity;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Shuffles generated rows between two services in one process, over a loopback connection. */
@Command(
    name = "shuffle",
    description = "Measures the CPU time to write and read a shuffle.",
    showDefaultValues = true)
public final class ShuffleBenchmarkCommand implements Runnable {
  private static final long MIB = 1024 * 1024;
  private static final int DISTINCT_BATCH_COUNT = 8;
  private static final int DISTINCT_PARTITIONING_COUNT = 61;

  private final String secret = UUID.randomUUID().toString();
  private long fetchedBytes;

  @Option(
      names = "--columns",
      split = ",",
      description = "Any of ${COMPLETION-CANDIDATES}.",
      defaultValue = "KEY,TIMESTAMP,SMALL")
  private List<GeneratedColumn> columns = new ArrayList<>();

  @Option(names = "--maps")
  private int mapCount = 16;

  @Option(names = "--batches-per-map")
  private int batchesPerMap = 1024;

  @Option(names = "--partitions")
  private int partitionCount = 1024;

  @Option(names = "--partitions-per-task")
  private int partitionsPerTask = 64;

  @Option(
      names = "--partitions-per-group",
      description = "Pages end at multiples of this, unless it is 0.")
  private int partitionsPerGroup;

  @Option(names = "--staged", description = "Read each task's range through a staged input.")
  private boolean isStaged;

  @Option(names = "--output-memory-mib", description = "0 writes all outputs to files.")
  private long outputMemoryMib = 1024;

  @Option(names = "--writer-buffer-mib")
  private long writerBufferMib = 48;

  @Option(names = "--fetch-window-mib")
  private long fetchWindowMib = 16;

  @Option(names = "--merge-threshold-bytes", description = "0 disables merging.")
  private long mergeThresholdBytes = ShuffleLimits.DEFAULT_MERGE_THRESHOLD_BYTES;

  @Option(names = "--rounds")
  private int roundCount = 7;

  @Option(names = "--directory", description = "Receives the temporary shuffle files.")
  private Path directory = Path.of(System.getProperty("java.io.tmpdir"));

  @Override
  public void run() {
    long rowCount = (long) mapCount * batchesPerMap * Batch.MAX_ROW_COUNT;
    double[] writeNanos = new double[roundCount];
    double[] readNanos = new double[roundCount];
    long byteCount = 0;
    try (ShuffleService reader = startService();
        ShuffleService remote = startService()) {
      List<ShuffleService> services = List.of(reader, remote);
      for (int roundIndex = 0; roundIndex < roundCount; roundIndex++) {
        long startNanos = getThreadCpuNanos();
        byteCount = writeShuffle(roundIndex, services);
        long writtenNanos = getThreadCpuNanos();
        long readRowCount = readShuffle(reader, createTable(roundIndex, services));
        readNanos[roundIndex] = (double) (getThreadCpuNanos() - writtenNanos) / rowCount;
        writeNanos[roundIndex] = (double) (writtenNanos - startNanos) / rowCount;
        if (readRowCount != rowCount) {
          throw new IllegalStateException(
              "Read %d rows; expected %d".formatted(readRowCount, rowCount));
        }
        for (ShuffleService service : services) {
          service.getStore().releaseShuffle(new StageId(roundIndex));
        }
      }
    }
    double writeMedian = computeMedian(writeNanos);
    double readMedian = computeMedian(readNanos);
    System.out.printf(
        Locale.ROOT,
        "%.1f B/row written, %.1f fetched, %d B/block; median CPU ns/row: write %.2f, read %.2f; %.2f ns/value%n",
        (double) byteCount / rowCount,
        (double) fetchedBytes / rowCount,
        byteCount / mapCount / partitionCount,
        writeMedian,
        readMedian,
        (writeMedian + readMedian) / columns.size());
  }

  private ShuffleService startService() {
    var limits =
        new ShuffleLimits(
            outputMemoryMib * MIB,
            256 * MIB,
            writerBufferMib * MIB,
            fetchWindowMib * MIB,
            (writerBufferMib + fetchWindowMib) * MIB,
            1,
            mergeThresholdBytes,
            Long.MAX_VALUE,
            ShuffleLimits.DEFAULT_FETCH_TIMEOUT);
    TransportSecurity security = TransportSecurity.createPlaintext(secret);
    return new ShuffleService(
        new DiskSpace(List.of(directory), Long.MAX_VALUE),
        limits,
        new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
        new ChannelSecurity(security::secureServerChannel, security::secureClientChannel),
        FetchListener.NONE);
  }

  private long writeShuffle(int roundIndex, List<ShuffleService> services) {
    var random = new SplittableRandom(roundIndex);
    List<Batch> batches =
        Stream.generate(() -> createBatch(random)).limit(DISTINCT_BATCH_COUNT).toList();
    List<int[]> partitionings =
        Stream.generate(() -> random.ints(Batch.MAX_ROW_COUNT, 0, partitionCount).toArray())
            .limit(DISTINCT_PARTITIONING_COUNT)
            .toList();
    var groups =
        new PageGroups(
            partitionsPerGroup == 0
                ? List.of()
                : IntStream.rangeClosed(1, Math.ceilDiv(partitionCount, partitionsPerGroup))
                    .mapToObj(index -> index * partitionsPerGroup)
                    .toList());
    long byteCount = 0;
    for (int mapIndex = 0; mapIndex < mapCount; mapIndex++) {
      ShuffleOutputs outputs =
          services
              .get(mapIndex % services.size())
              .getStore()
              .openShuffle(new StageId(roundIndex), getTypes(), partitionCount, groups);
      try (OutputWriter writer = outputs.createWriter()) {
        for (int index = mapIndex * batchesPerMap;
            index < (mapIndex + 1) * batchesPerMap;
            index++) {
          writer.writeBatch(
              batches.get(index % batches.size()), partitionings.get(index % partitionings.size()));
        }
        byteCount += writer.commitOutput(mapIndex, 0);
      }
    }
    return byteCount;
  }

  private long readShuffle(ShuffleService service, LocationTable table) {
    ShuffleInput input = service.createInput(table, 0, mapCount);
    Projection projection = Projection.ofAllColumns(getTypes());
    var pattern = new ReadPattern(partitionsPerTask, 1);
    long rowCount = 0;
    fetchedBytes = 0;
    for (int start = 0; start < partitionCount; start += partitionsPerTask) {
      var range = new PartitionRange(start, Math.min(partitionCount, start + partitionsPerTask), 1);
      if (isStaged) {
        try (StagedInput staged =
            service.stagePartitions(
                new StageId(0),
                new RangeFetch(
                    input, projection, start, range.end(), partitionsPerTask, Integer.MAX_VALUE),
                1,
                () -> {})) {
          fetchedBytes += staged.getFetchedBytes();
          rowCount += countRows(staged.openReader(range, () -> {}), range);
        }
      } else {
        ShuffleReader reader = service.openReader(input, projection, range, pattern, 0, () -> {});
        rowCount += countRows(reader, range);
        fetchedBytes += reader.getFetchedBytes();
      }
    }
    return rowCount;
  }

  private LocationTable createTable(int roundIndex, List<ShuffleService> services) {
    List<WorkerEntry> workers = new ArrayList<>();
    for (ShuffleService service : services) {
      String host = InetAddress.getLoopbackAddress().getHostAddress();
      workers.add(
          new WorkerEntry(
              workers.size() + 1, service.getStore().getIncarnation(), host, service.getPort(), 1));
    }
    return LocationTable.build(
        new StageId(roundIndex),
        1,
        partitionCount,
        mapCount,
        index -> workers.get(index % workers.size()),
        _ -> 0);
  }

  private Batch createBatch(SplittableRandom random) {
    return new Batch(
        Batch.MAX_ROW_COUNT,
        columns.stream().map(column -> column.createVector(random)).toArray(Vector[]::new));
  }

  private List<Type> getTypes() {
    return columns.stream().map(GeneratedColumn::getType).toList();
  }

  private static long countRows(ShuffleReader reader, PartitionRange range) {
    var rowCount = new AtomicLong();
    try (reader) {
      for (int sliceIndex = 0; sliceIndex < range.getSliceCount(); sliceIndex++) {
        reader.readSlice(sliceIndex, batch -> rowCount.addAndGet(batch.rowCount()));
      }
    }
    return rowCount.get();
  }

  private static double computeMedian(double[] values) {
    return Arrays.stream(values).sorted().toArray()[values.length / 2];
  }

  /** Returns the user and system time of all Java threads, which excludes the JIT compiler. */
  private static long getThreadCpuNanos() {
    ThreadMXBean threads = ManagementFactory.getThreadMXBean();
    return Arrays.stream(threads.getAllThreadIds()).map(threads::getThreadCpuTime).sum();
  }
}
