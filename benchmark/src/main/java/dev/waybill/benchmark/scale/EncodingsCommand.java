package dev.waybill.benchmark.scale;

import dev.waybill.metadata.WorkerEntry;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.lang.management.MemoryUsage;
import java.lang.ref.Reference;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Compares the retained heap of the location encodings. */
@Command(
    name = "encodings",
    description =
        "Measures three encodings of one shuffle's locations, each up to 2 GB. Needs a 4 GB heap.")
final class EncodingsCommand implements Callable<Integer> {
  private static final List<Integer> WIDTHS =
      List.of(500, 1000, 2500, 3500, 5000, 10_000, 20_000, 50_000, 100_000);
  private static final long MAX_RETAINED_BYTES = 2_000_000_000;
  private static final int WORKER_COUNT = 400;

  @Option(names = "--plot", paramLabel = "FILE", description = "Writes an SVG chart")
  Optional<Path> plotFile = Optional.empty();

  @Override
  public Integer call() throws IOException {
    var chart = new MemoryChart();
    for (LocationEncoding encoding : LocationEncoding.values()) {
      // The first call loads classes, whose objects are not part of the encoding.
      var _ = measureRetainedBytes(encoding, WIDTHS.getFirst());
      NavigableMap<Integer, Long> bytesByWidth = new TreeMap<>();
      for (int width : WIDTHS) {
        Map.Entry<Integer, Long> previous = bytesByWidth.lastEntry();
        if (previous != null
            && previous.getValue() * Math.pow((double) width / previous.getKey(), 2)
                > MAX_RETAINED_BYTES) {
          break;
        }
        long retainedBytes = measureRetainedBytes(encoding, width);
        bytesByWidth.put(width, retainedBytes);
        System.out.printf(
            "%s width %d retained_bytes %d bytes_per_location %.3g%n",
            encoding, width, retainedBytes, (double) retainedBytes / width / width);
      }
      chart.addSeries(encoding.getLabel(), bytesByWidth);
    }
    if (plotFile.isPresent()) {
      Files.writeString(plotFile.get(), chart.formatSvg());
    }
    return 0;
  }

  private static long measureRetainedBytes(LocationEncoding encoding, int width) {
    long startBytes = measureLiveHeap();
    List<WorkerEntry> workers =
        IntStream.rangeClosed(1, WORKER_COUNT)
            .mapToObj(workerId ->
                new WorkerEntry(
                    workerId, new UUID(1, workerId), "worker-" + workerId + ".invalid", 1, 1))
            .toList();
    Object locations =
        encoding.encodeLocations(width, mapIndex -> workers.get(mapIndex % WORKER_COUNT));
    try {
      return measureLiveHeap() - startBytes;
    } finally {
      Reference.reachabilityFence(locations);
    }
  }

  private static long measureLiveHeap() {
    ManagementFactory.getMemoryMXBean().gc();
    return ManagementFactory.getMemoryPoolMXBeans().stream()
        .map(MemoryPoolMXBean::getCollectionUsage)
        .filter(Objects::nonNull)
        .mapToLong(MemoryUsage::getUsed)
        .sum();
  }
}
