package dev.waybill.execution.filter;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waybill.common.simd.Simd;
import java.util.Arrays;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Compares the sets with a model, with and without the SIMD kernels. */
class KeySetTest {
  /** Not a multiple of a kernel's block, so that the scalar loop also runs. */
  private static final int ROW_COUNT = 20_011;

  private final Random random = new Random(1);

  @AfterEach
  void disableKernels() {
    Simd.setEnabled(false);
  }

  @Test
  void bitmapSelectsExactlyItsKeys() {
    for (long minimum : new long[] {Long.MIN_VALUE, -333, 7, Long.MAX_VALUE - 1000}) {
      long[] keys = random.longs(300, minimum, minimum + 1000).toArray();
      // The values wrap around at both ends of the range of longs.
      long[] values = random.longs(ROW_COUNT, -500, 1500).map(value -> minimum + value).toArray();
      var bitmap = new KeySet.Bitmap(minimum, 1000 / Long.SIZE + 1);
      bitmap.addValues(keys);

      assertThat(selectRows(bitmap, values)).isEqualTo(findPresentRows(keys, values));
    }
  }

  @Test
  void simplifiesOnlyBitmapsWithoutGaps() {
    for (long minimum : new long[] {Long.MIN_VALUE, -33, Long.MAX_VALUE - 128}) {
      for (long gapOffset : new long[] {-1, 1, 64, 127}) {
        long[] keys =
            LongStream.rangeClosed(0, 128)
                .filter(i -> i != gapOffset)
                .map(i -> minimum + i)
                .toArray();
        long[] values = random.longs(ROW_COUNT, -50, 200).map(value -> minimum + value).toArray();
        values[ROW_COUNT - 1] = minimum + Long.MIN_VALUE;
        var bitmap = new KeySet.Bitmap(minimum, 3);
        bitmap.addValues(keys);

        KeySet simplified = bitmap.simplifyToRange(minimum + 128);

        assertThat(simplified instanceof KeySet.Range).isEqualTo(gapOffset < 0);
        assertThat(selectRows(simplified, values)).isEqualTo(findPresentRows(keys, values));
      }
    }
  }

  @Test
  void bloomFilterSelectsItsKeysAndFewOthers() {
    for (long bound : new long[] {100 * ROW_COUNT, Long.MAX_VALUE}) {
      long[] keys = random.longs(ROW_COUNT, -bound, bound).toArray();
      long[] values = random.longs(ROW_COUNT, -bound, bound).toArray();
      IntStream.range(0, ROW_COUNT / 10).forEach(index -> values[10 * index] = keys[index]);
      var bloom = new KeySet.Bloom(ROW_COUNT / 4);
      bloom.addValues(keys);
      int[] presentRows = findPresentRows(keys, values);

      int[] rows = selectRows(bloom, values);

      assertThat(rows).containsSubsequence(presentRows);
      assertThat(rows.length - presentRows.length).isLessThan(ROW_COUNT / 100);
    }
  }

  private static int[] findPresentRows(long[] keys, long[] values) {
    Set<Long> model = Arrays.stream(keys).boxed().collect(Collectors.toSet());
    return IntStream.range(0, ROW_COUNT).filter(row -> model.contains(values[row])).toArray();
  }

  /** Returns the selection, which must not depend on the kernels. */
  private static int[] selectRows(KeySet set, long[] values) {
    int[][] selections = new int[2][];
    for (int index = 0; index < selections.length; index++) {
      Simd.setEnabled(index == 1);
      int[] rows = new int[ROW_COUNT];
      int count = set.selectRows(values, ROW_COUNT, new long[ROW_COUNT], rows);
      selections[index] = Arrays.copyOf(rows, count);
    }
    assertThat(selections[1]).isEqualTo(selections[0]);
    return selections[0];
  }
}
