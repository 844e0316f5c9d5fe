package dev.waybill.execution.hash;

import dev.waybill.common.encoding.PageDecoder;
import dev.waybill.common.encoding.PageEncoder;
import dev.waybill.common.io.ByteOutput;
import dev.waybill.common.type.Type;
import dev.waybill.common.vector.Batch;
import dev.waybill.common.vector.LongVector;
import dev.waybill.common.vector.Selections;
import dev.waybill.common.vector.Vector;
import java.lang.management.ManagementFactory;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;

/** Prints the CPU nanoseconds per row of the loops in journal/roofline.md, within the cache. */
final class KernelBenchmark {
  private static final int ROW_COUNT = Batch.MAX_ROW_COUNT;
  private static final int BATCH_COUNT = 16;
  private static final int ROUND_COUNT = 400;

  private KernelBenchmark() {}

  static void main() {
    Map<String, Runnable> kernels = createKernels();
    Map<String, long[]> nanosByKernel = new LinkedHashMap<>();
    var clock = ManagementFactory.getThreadMXBean();
    for (int round = 0; round < ROUND_COUNT; round++) {
      for (var kernel : kernels.entrySet()) {
        long startNanos = clock.getCurrentThreadCpuTime();
        for (int index = 0; index < 8 * BATCH_COUNT; index++) {
          kernel.getValue().run();
        }
        nanosByKernel.computeIfAbsent(kernel.getKey(), _ -> new long[ROUND_COUNT])[round] =
            clock.getCurrentThreadCpuTime() - startNanos;
      }
    }
    nanosByKernel.forEach((name, nanos) -> {
      Arrays.sort(nanos);
      System.out.printf(
          "%s: %.2f%n", name, nanos[ROUND_COUNT / 2] / (8.0 * BATCH_COUNT * ROW_COUNT));
    });
  }

  private static Map<String, Runnable> createKernels() {
    var random = new Random(1);
    long[] values = random.longs(ROW_COUNT, 0, 1 << 20).toArray();
    long[] target = new long[ROW_COUNT];
    int[] groups = random.ints(ROW_COUNT, 0, ROW_COUNT / 8).toArray();
    int[] rows = new int[ROW_COUNT];
    int[] offsets = new int[ROW_COUNT];
    Vector[] column = {new LongVector(values, null)};
    var page = new ByteOutput();
    var encoder = new PageEncoder();
    encoder.encodePage(column, 0, ROW_COUNT, page);
    var decoder = new PageDecoder(List.of(Type.BIGINT));
    var hasher = new RowHasher(List.of(Type.BIGINT), RowHasher.SHUFFLE_SEED);

    Map<String, Runnable> kernels = new LinkedHashMap<>();
    kernels.put("copy", () -> System.arraycopy(values, 0, target, 0, ROW_COUNT));
    kernels.put("gather", () -> Selections.gatherLongs(values, groups, ROW_COUNT, target));
    kernels.put("accumulate", () -> accumulateValues(values, groups, target));
    kernels.put("select", () -> selectRows(values, rows));
    kernels.put(
        "counting sort",
        () -> Selections.groupRows(groups, ROW_COUNT, ROW_COUNT / 8, offsets, rows));
    kernels.put("partition", () -> hasher.computePartitions(column, ROW_COUNT, 1000, rows));
    kernels.put(
        "encode",
        () -> {
          page.setSize(0);
          encoder.encodePage(column, 0, ROW_COUNT, page);
        });
    kernels.put("decode", () -> decoder.decodePage(page.getArray(), 0));
    addKeyKernels(kernels, random, rows);
    return kernels;
  }

  /** The table holds the 32,768 keys of a slice. */
  private static void addKeyKernels(Map<String, Runnable> kernels, Random random, int[] ids) {
    var batches = new Vector[BATCH_COUNT][];
    Arrays.setAll(
        batches, _ -> new Vector[] {new LongVector(random.longs(ROW_COUNT).toArray(), null)});
    var table = new KeyTable(List.of(Type.BIGINT));
    KeyTable.Finder finder = table.createFinder();
    int[] callCount = {0};
    kernels.put(
        "hash insertion",
        () -> {
          if (callCount[0] % BATCH_COUNT == 0) {
            table.reset();
          }
          table.addKeys(batches[callCount[0]++ % BATCH_COUNT], ROW_COUNT, ids);
        });
    kernels.put(
        "hash search",
        () -> finder.findKeys(batches[callCount[0]++ % BATCH_COUNT], ROW_COUNT, ids));
  }

  private static void accumulateValues(long[] values, int[] groups, long[] sums) {
    for (int row = 0; row < ROW_COUNT; row++) {
      sums[groups[row]] += values[row];
    }
  }

  private static void selectRows(long[] values, int[] rows) {
    for (int row = 0; row < ROW_COUNT; row++) {
      rows[row] = (int) ((values[row] - (1 << 19)) >>> 63);
    }
    var _ = Selections.selectFlaggedRows(rows, ROW_COUNT);
  }
}
