package dev.waybill.common.encoding;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waybill.common.io.ByteOutput;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class BitPackingTest {
  private final SplittableRandom random = new SplittableRandom(1);

  @ParameterizedTest
  @EnumSource
  void unpacksEveryRangeAtEveryWidth(BlockEncoder.Goal goal) {
    var encoder = new BlockEncoder();
    encoder.setGoal(goal);
    Set<Byte> markers = new HashSet<>();
    for (int width = 0; width <= Long.SIZE; width++) {
      for (int iteration = 0; iteration < 200; iteration++) {
        int count = random.nextInt(1, new int[] {40, 300, 2049}[iteration % 3]);
        long[] values = createValues(count + 3, width);
        // Earlier content must not show through.
        var output = new ByteOutput(new byte[20_000]);
        Arrays.fill(output.getArray(), (byte) -1);
        encoder.packValues(values, 3, count, output);
        markers.add(output.getArray()[0]);

        int start = random.nextBoolean() ? 0 : random.nextInt(count);
        int end = random.nextBoolean() ? count : random.nextInt(start, count) + 1;
        long[] actual = new long[end - start + 2];
        BitPacking.unpackValues(output.getArray(), 0, start, end - start, actual, 1);

        long[] expected = new long[actual.length];
        System.arraycopy(values, 3 + start, expected, 1, end - start);
        assertThat(actual).isEqualTo(expected);
        assertThat(BitPacking.skipBlock(output.getArray(), 0, count)).isEqualTo(output.getSize());
        if (goal == BlockEncoder.Goal.RANDOM_ACCESS) {
          BitPacking.gatherValues(
              output.getArray(), 0, IntStream.range(start, end).toArray(), end - start, actual);
          assertThat(actual).startsWith(Arrays.copyOfRange(values, 3 + start, 3 + end));
          assertThat(BitPacking.getValue(output.getArray(), 0, start)).isEqualTo(values[3 + start]);
        }
      }
    }
    if (goal == BlockEncoder.Goal.SIZE) {
      assertThat(markers).contains(RunBlocks.MARKER, PatchedBlocks.MARKER, DeltaBlocks.MARKER);
    }
  }

  @Test
  void storesOneValuePerRun() {
    long[] values = LongStream.range(0, 2048).map(index -> index / 8 * 1_000_003).toArray();

    assertThat(measureBits(values, BlockEncoder.Goal.SPEED)).isLessThan(8);
  }

  @Test
  void storesOutliersAndAscendingValuesCompactly() {
    long[] outliers =
        LongStream.range(0, 500).map(index -> index % 41 == 7 ? 1L << 40 : index % 7).toArray();
    long[] ascending = LongStream.range(0, 500).map(index -> (index % 100) * 100_000).toArray();

    assertThat(measureBits(outliers, BlockEncoder.Goal.SIZE)).isLessThan(6);
    assertThat(measureBits(ascending, BlockEncoder.Goal.SIZE)).isLessThan(20);
  }

  private static double measureBits(long[] values, BlockEncoder.Goal goal) {
    var encoder = new BlockEncoder();
    encoder.setGoal(goal);
    var output = new ByteOutput();
    encoder.packValues(values, 0, values.length, output);
    return 8.0 * output.getSize() / values.length;
  }

  /** Returns values within {@code width} bits that may be skewed, ascending or repeated. */
  private long[] createValues(int count, int width) {
    long base = random.nextBoolean() ? random.nextLong() : Long.MIN_VALUE;
    long mask = width == 0 ? 0 : -1L >>> -width;
    long narrowMask = mask >>> random.nextInt(Long.SIZE);
    double narrowProbability = new double[] {0, 0.7, 0.97, 1}[random.nextInt(4)];
    double repeatProbability = new double[] {0, 0, 0.6, 0.95}[random.nextInt(4)];
    boolean isAscending = random.nextBoolean();
    long[] values = new long[count];
    long offset = 0;
    for (int index = 0; index < count; index++) {
      if (random.nextDouble() >= repeatProbability) {
        long step =
            random.nextLong() & (random.nextDouble() < narrowProbability ? narrowMask : mask);
        offset = isAscending ? (offset + step) & mask : step;
      }
      values[index] = base + offset;
    }
    return values;
  }
}
