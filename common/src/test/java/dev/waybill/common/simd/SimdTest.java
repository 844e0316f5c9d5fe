package dev.waybill.common.simd;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waybill.common.vector.Runs;
import dev.waybill.common.vector.Selections;
import java.util.Arrays;
import java.util.Random;
import java.util.function.IntPredicate;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares the kernels, and the loops that call them, with models. No array has spare elements. */
class SimdTest {
  private static final int CASE_COUNT = 300;
  private static final long[] EDGE_VALUES = {
    Long.MIN_VALUE, Long.MIN_VALUE + 1, -1, 0, 1, 1L << 32, Long.MAX_VALUE
  };

  private final Random random = new Random(1);

  @BeforeAll
  static void loadModule() {
    SimdLoader.loadModule();
  }

  @AfterEach
  void disableKernels() {
    Simd.setEnabled(false);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void selectsByFlagsAndSigns(boolean isEnabled) {
    Simd.setEnabled(isEnabled);
    for (int index = 0; index < CASE_COUNT; index++) {
      int count = random.nextInt(150);
      boolean[] flags = createFlags(count);
      int[] values = random.ints(count).toArray();
      boolean expected = random.nextBoolean();

      assertSelection(
          count,
          row -> flags[row] == expected,
          rows -> Selections.selectRows(flags, count, expected, rows));
      assertSelection(
          count,
          row -> (values[row] < 0) == expected,
          rows -> Selections.selectBySign(values, count, expected, rows));
      assertSelection(
          count,
          row -> flags[row],
          rows -> {
            Arrays.setAll(rows, row -> flags[row] ? 1 : 0);
            return Selections.selectFlaggedRows(rows, count);
          });
    }
  }

  @Test
  void selectsByComparisonsAndIds() {
    for (int index = 0; index < CASE_COUNT; index++) {
      int count = Simd.BLOCK_SIZE * random.nextInt(1, 6);
      long[] left = createEdgeValues(count);
      long[] right = createEdgeValues(count);
      int negationBit = random.nextInt(2);
      int[] bitmap = random.ints(16).toArray();
      int[] ids = random.ints(count, 0, 512).toArray();

      assertSelection(
          count,
          row -> (left[row] == right[row]) == (negationBit == 0),
          rows -> SimdSelections.selectEqual(left, right, count, negationBit, rows));
      assertSelection(
          count,
          row -> (left[row] < right[row]) == (negationBit == 0),
          rows -> SimdSelections.selectLess(left, right, count, negationBit, rows));
      assertSelection(
          count,
          row -> Long.compareUnsigned(left[row] - right[0], right[1]) <= 0,
          rows -> SimdSelections.selectRange(left, count, right[0], right[1], rows));
      assertSelection(
          count,
          row -> (bitmap[ids[row] / 32] >>> (ids[row] % 32) & 1) == 1,
          rows -> SimdSelections.selectIds(ids, count, bitmap, rows));
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void groupsRunsLikeTheirRows(boolean isEnabled) {
    Simd.setEnabled(isEnabled);
    for (int index = 0; index < CASE_COUNT; index++) {
      int runCount = random.nextInt(70);
      int groupCount = random.nextInt(1, 20);
      int[] groups = random.ints(runCount, 0, groupCount).toArray();
      int[] starts = new int[runCount + 1];
      for (int run = 0; run < runCount; run++) {
        starts[run + 1] = starts[run] + random.nextInt(1, random.nextBoolean() ? 4 : 40);
      }
      int[] rowGroups = new int[starts[runCount]];
      IntStream.range(0, runCount)
          .forEach(run -> Arrays.fill(rowGroups, starts[run], starts[run + 1], groups[run]));
      int[][] expected = {new int[groupCount + 1], new int[rowGroups.length]};
      Selections.groupRows(rowGroups, rowGroups.length, groupCount, expected[0], expected[1]);
      int[][] actual = {random.ints(groupCount + 1).toArray(), new int[rowGroups.length]};

      Runs.groupRuns(groups, starts, runCount, groupCount, actual[0], actual[1]);

      assertThat(actual).isDeepEqualTo(expected);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void replacesNulls(boolean isEnabled) {
    Simd.setEnabled(isEnabled);
    for (int count = 0; count < 70; count++) {
      long[] values = random.longs(count).toArray();
      boolean[] nulls = createFlags(count);
      long[] expected =
          IntStream.range(0, count).mapToLong(row -> nulls[row] ? -7 : values[row]).toArray();

      Selections.replaceNulls(values, nulls, count, -7, values);

      assertThat(values).isEqualTo(expected);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void spreadsValuesBetweenNulls(boolean isEnabled) {
    Simd.setEnabled(isEnabled);
    for (int index = 0; index < CASE_COUNT; index++) {
      int start = random.nextInt(20);
      int end = start + random.nextInt(100);
      long[] original = random.longs(end).toArray();
      boolean[] nulls = createFlags(end);
      int[] rows = IntStream.range(0, end).filter(row -> row < start || !nulls[row]).toArray();
      long[] values = original.clone();

      Selections.spreadValues(values, nulls, start, rows.length - start, end - start);

      assertThat(Arrays.stream(rows).mapToLong(row -> values[row]).toArray())
          .isEqualTo(Arrays.copyOf(original, rows.length));
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void marksAndExpandsRuns(boolean isEnabled) {
    Simd.setEnabled(isEnabled);
    for (int index = 0; index < CASE_COUNT; index++) {
      int count = random.nextInt(1, 150);
      long[] values = createEdgeValues(count);
      boolean[] repeats = createFlags(count);
      boolean[] isStart = createFlags(count);
      isStart[0] = true;
      int[] runValues = random.ints(count).toArray();
      int[] expected = new int[count];
      int runIndex = -1;
      for (int row = 0; row < count; row++) {
        values[row] = row > 0 && repeats[row] ? values[row - 1] : values[row];
        runIndex += isStart[row] || values[row] != values[row - 1] ? 1 : 0;
        expected[row] = runValues[runIndex];
      }
      int[] actual = new int[count];

      Runs.markChanges(values, count, isStart);
      Runs.expandRuns(runValues, isStart, count, actual);

      assertThat(actual).isEqualTo(expected);
    }
  }

  @Test
  void runsEverySampleCall() {
    assertThat(SampleCalls.createCalls()).isNotEmpty().allSatisfy(Runnable::run);
  }

  private static void assertSelection(
      int count, IntPredicate model, ToIntFunction<int[]> selector) {
    int[] rows = new int[count];
    int selectedCount = selector.applyAsInt(rows);
    assertThat(Arrays.copyOf(rows, selectedCount))
        .isEqualTo(IntStream.range(0, count).filter(model).toArray());
  }

  private boolean[] createFlags(int count) {
    boolean[] flags = new boolean[count];
    int setTenths = random.nextInt(11);
    for (int row = 0; row < count; row++) {
      flags[row] = random.nextInt(10) < setTenths;
    }
    return flags;
  }

  private long[] createEdgeValues(int count) {
    return random
        .ints(count, 0, EDGE_VALUES.length)
        .mapToLong(index -> EDGE_VALUES[index])
        .toArray();
  }
}
