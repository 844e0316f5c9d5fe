package dev.waybill.execution.filter;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waybill.common.type.Type;
import dev.waybill.common.vector.Batch;
import dev.waybill.common.vector.LongVector;
import dev.waybill.common.vector.Values;
import dev.waybill.execution.InMemoryTaskContext;
import dev.waybill.execution.RandomRows;
import dev.waybill.plan.node.RuntimeFilter;
import dev.waybill.plan.node.ShuffleRead;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RuntimeFilterTest {
  @TempDir Path spillDirectory;

  @Test
  void keepsEveryPresentKeyAndFewOthers() {
    var random = new Random(1);
    for (Type type : RandomRows.TYPES) {
      for (int keyCount : new int[] {0, 1, 30, 3000}) {
        int distinctCount = 50 + 4 * keyCount;
        var keys = RandomRows.createRows(List.of(type), random, keyCount, distinctCount, 0.1);
        var rows = RandomRows.createRows(List.of(type), random, 10_000, distinctCount, 0.1);
        Set<List<@Nullable Object>> keySet =
            keys.stream().map(RandomRows::normalizeRow).collect(Collectors.toSet());
        Predicate<List<@Nullable Object>> isPresent =
            row -> row.getFirst() != null && keySet.contains(RandomRows.normalizeRow(row));

        List<List<@Nullable Object>> actual = filterRows(type, rows, keys, 1 << 24);

        assertThat(actual.stream().filter(isPresent).toList())
            .isEqualTo(rows.stream().filter(isPresent).toList());
        assertThat(actual.stream().filter(isPresent.negate()).count())
            .as("false positives of %s", type)
            .isLessThan(300);
      }
    }
  }

  @Test
  void filtersExactlyAtTheEndsOfTheValueRange() {
    var rows =
        createRows(
            Long.MIN_VALUE,
            Long.MIN_VALUE + 1,
            -1,
            0,
            62,
            63,
            64,
            Long.MAX_VALUE - 1,
            Long.MAX_VALUE);
    for (var keys :
        List.of(
            createRows(Long.MIN_VALUE),
            createRows(Long.MAX_VALUE),
            createRows(0, 63),
            createRows(0, 62))) {
      assertThat(filterRows(Type.BIGINT, rows, keys, 1 << 20)).isEqualTo(keys);
    }
  }

  @Test
  void keepsAllRowsWithoutMemory() {
    assertThat(filterRows(Type.BIGINT, createRows(1, 2, 3), createRows(2), 0)).hasSize(3);
  }

  @Test
  void suspendsUnselectiveFilter() {
    var rows = createRows(LongStream.range(0, 100_000).map(value -> value % 100).toArray());
    var keys = createRows(LongStream.range(0, 99).toArray());

    assertThat(filterRows(Type.BIGINT, rows, keys, 1 << 20)).hasSizeBetween(99_500, 99_999);
  }

  private static List<List<@Nullable Object>> createRows(long... values) {
    return Values.getRows(
        List.of(Type.BIGINT), new Batch(values.length, new LongVector(values, null)));
  }

  private List<List<@Nullable Object>> filterRows(
      Type type,
      List<List<@Nullable Object>> rows,
      List<List<@Nullable Object>> keys,
      long memoryLimitBytes) {
    List<Type> types = List.of(type);
    ShuffleRead input = InMemoryTaskContext.createRead(1, ShuffleRead.Mode.PARTITIONED, types);
    ShuffleRead source = InMemoryTaskContext.createRead(2, ShuffleRead.Mode.BROADCAST, types);
    var random = new Random(rows.size());
    try (var context = new InMemoryTaskContext(memoryLimitBytes, spillDirectory)) {
      context.addSlice(1, RandomRows.createBatches(types, rows, random));
      context.addSlice(2, RandomRows.createBatches(types, keys, random));
      return context.executeFragment(new RuntimeFilter(input, input.outputs().getFirst(), source));
    }
  }
}
