package dev.waybill.common.simd;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * One call per kernel for {@link SimdLoader}. A call must allocate nothing itself, and must take
 * every branch of its kernel, so that real input causes no deoptimization.
 */
final class SampleCalls {
  private static final int ROW_COUNT = 256;
  private static final int LENGTH = ROW_COUNT + 1;

  private SampleCalls() {}

  static List<Runnable> createCalls() {
    long[] longs = IntStream.range(0, LENGTH).mapToLong(row -> row / 3).toArray();
    int[] ints = IntStream.range(0, LENGTH).toArray();
    // Four runs, of which two are longer than a vector.
    int[] runStarts = {0, 1, 40, 45, 100};
    boolean[] flags = new boolean[LENGTH];
    IntStream.range(0, LENGTH).forEach(row -> flags[row] = row % 3 == 0);
    int[] offsets = runStarts.clone();
    int[] shortOutput = new int[100];
    long[] longOutput = new long[LENGTH];
    int[] intOutput = new int[LENGTH];
    byte[] bitmap = new byte[LENGTH];
    Arrays.fill(bitmap, (byte) 0x11);
    byte[] byteOutput = new byte[Long.BYTES * LENGTH];
    boolean[] flagOutput = new boolean[LENGTH];
    return new ArrayList<>(
        List.of(
            () -> {
              SimdSelections.selectFlags(flags, ROW_COUNT, true, intOutput);
              SimdSelections.selectFlags(flags, ROW_COUNT, false, intOutput);
            },
            () -> SimdSelections.selectMaskedInts(ints, ROW_COUNT, 1, 1, intOutput),
            () -> SimdSelections.selectIds(ints, ROW_COUNT, ints, intOutput),
            () -> SimdSelections.selectRange(longs, ROW_COUNT, 10, 20, intOutput),
            () -> SimdSelections.selectEqual(longs, longOutput, ROW_COUNT, 1, intOutput),
            () -> SimdSelections.selectLess(longs, longOutput, ROW_COUNT, 1, intOutput),
            () -> SimdKeySets.selectByOffset(longs, longs, ROW_COUNT, 1, intOutput),
            () -> SimdKeySets.selectByHash(longs, longs, ROW_COUNT, intOutput),
            () -> SimdNulls.replaceNulls(longs, flags, ROW_COUNT, 0, longOutput),
            () -> SimdNulls.spreadValues(longOutput, flags, 0, ROW_COUNT * 2 / 3, ROW_COUNT),
            () -> SimdPacking.packWords(longs, 0, ROW_COUNT, 0, 11, byteOutput, 0),
            () -> SimdPacking.unpackWords(byteOutput, 0, 3, 0, 11, longOutput, 0, ROW_COUNT),
            () -> SimdPacking.collectPatches(longs, 0, ROW_COUNT, 0, 5, longOutput, byteOutput, 0),
            () -> SimdPacking.collectRuns(longs, 1, ROW_COUNT, longOutput, 0, byteOutput, 0),
            () ->
                SimdPacking.expandRuns(
                    bitmap, 0, LENGTH - ROW_COUNT / 4 - 1, longOutput, 0, ROW_COUNT),
            () -> SimdRuns.markChanges(longs, ROW_COUNT, flagOutput),
            () -> {
              System.arraycopy(runStarts, 0, offsets, 0, offsets.length);
              SimdRuns.scatterRuns(ints, runStarts, 4, offsets, intOutput);
              System.arraycopy(runStarts, 0, offsets, 0, offsets.length);
              // The last vector of this call extends beyond the array.
              SimdRuns.scatterRuns(ints, runStarts, 4, offsets, shortOutput);
            },
            () -> SimdRuns.expandRuns(ints, flags, ROW_COUNT, intOutput)));
  }
}
