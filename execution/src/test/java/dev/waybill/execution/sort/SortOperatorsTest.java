package dev.waybill.execution.sort;

import static dev.waybill.execution.OperatorHarness.UNLIMITED_MEMORY;
import static dev.waybill.execution.OperatorHarness.createComparator;
import static dev.waybill.execution.OperatorHarness.createInput;
import static dev.waybill.execution.OperatorHarness.createRow;
import static dev.waybill.execution.OperatorHarness.generateRows;
import static org.assertj.core.api.Assertions.assertThat;

import dev.waybill.common.type.Interval;
import dev.waybill.common.type.Type;
import dev.waybill.common.vector.Batch;
import dev.waybill.execution.InMemoryTaskContext;
import dev.waybill.execution.OperatorHarness;
import dev.waybill.plan.expression.Column;
import dev.waybill.plan.node.GroupTopN;
import dev.waybill.plan.node.Limit;
import dev.waybill.plan.node.PlanNode;
import dev.waybill.plan.node.RangeIndex;
import dev.waybill.plan.node.Sort;
import dev.waybill.plan.node.SortKey;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class SortOperatorsTest {
  private static final Column ID = new Column(0, Type.BIGINT);
  private static final Column CATEGORY = new Column(1, Type.INTEGER);
  private static final Column NUMBER = new Column(2, Type.BIGINT);
  private static final PlanNode INPUT =
      createInput(
          ID,
          CATEGORY,
          NUMBER,
          new Column(3, Type.DOUBLE),
          new Column(4, Type.ofDecimal(38, 0)),
          new Column(5, Type.VARCHAR));
  private static final List<Double> SPECIAL_DOUBLES =
      List.of(0.0, -0.0, Double.NaN, Double.POSITIVE_INFINITY, Double.NEGATIVE_INFINITY);
  private static final List<String> FRAGMENTS = List.of("a", "\0", "é", "prefix_", "b");

  private final Random random = new Random(2);
  @TempDir Path spillDirectory;

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 20, 300, 5000})
  void sortsByRandomKeys(int rowCount) {
    List<List<@Nullable Object>> rows = generateRows(rowCount, this::generateRow);
    for (int repetition = 0; repetition < 20; repetition++) {
      assertSorts(
          new OperatorHarness(UNLIMITED_MEMORY, spillDirectory),
          rows,
          generateKeys(),
          Limit.UNLIMITED);
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 4 << 20})
  void mergesSpilledRuns(long memoryLimitBytes) {
    var harness = new OperatorHarness(memoryLimitBytes, spillDirectory);
    List<List<@Nullable Object>> rows = generateRows(70_000, this::generateRow);
    for (int repetition = 0; repetition < 3; repetition++) {
      assertSorts(harness, rows, generateKeys(), Limit.UNLIMITED);
      assertThat(harness.getSpillFileCount()).isGreaterThan(2);
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 1, 100, 4000})
  void keepsFirstRows(long rowLimit) {
    List<List<@Nullable Object>> rows = generateRows(12_000, this::generateRow);
    for (int repetition = 0; repetition < 8; repetition++) {
      assertSorts(new OperatorHarness(0, spillDirectory), rows, generateKeys(), rowLimit);
    }
  }

  @Test
  void ordersEqualValuesByRawBits() {
    var number = new Column(0, Type.DOUBLE);
    var interval = new Column(1, Type.INTERVAL);
    var node =
        new Sort(
            createInput(number, interval),
            List.of(new SortKey(number, false, false)),
            List.of(interval));
    List<List<@Nullable Object>> expected =
        List.of(
            createRow(0.0, new Interval(0, 29, 0)),
            createRow(-0.0, new Interval(1, 0, 0)),
            createRow(0.0, new Interval(0, 30, 0)),
            createRow(0.0, new Interval(1, 0, 0)));

    assertThat(
            new OperatorHarness(0, spillDirectory)
                .runOperator(
                    node,
                    expected.reversed(),
                    (context, output) ->
                        SortOperators.createSort(node, Limit.UNLIMITED, context, output)))
        .isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({"1, 1000000000", "50, 1000000000", "3, 0"})
  void groupTopNRetainsFirstRowsOfEachGroup(int limit, long memoryLimitBytes) {
    List<List<@Nullable Object>> rows = generateRows(40_000, this::generateRow);
    var node =
        new GroupTopN(INPUT, List.of(CATEGORY), List.of(new SortKey(ID, true, false)), limit);
    Map<Optional<Object>, Integer> groupSizes = new HashMap<>();
    List<List<@Nullable Object>> expected =
        rows.reversed().stream()
            .filter(row ->
                groupSizes.merge(Optional.ofNullable(row.get(CATEGORY.id())), 1, Integer::sum)
                    <= limit)
            .toList();

    var actual =
        new OperatorHarness(memoryLimitBytes, spillDirectory)
            .runOperator(
                node,
                rows,
                (context, output) -> SortOperators.createGroupTopN(node, context, output));

    assertThat(actual).hasSizeLessThan(1000).doesNotHaveDuplicates().containsAll(expected);
  }

  @Test
  void sortsManySmallGroups() {
    List<List<@Nullable Object>> rows = generateRows(5000, this::generateRow);
    rows.forEach(row -> row.set(CATEGORY.id(), random.nextLong(-500, 500)));
    for (int repetition = 0; repetition < 20; repetition++) {
      List<SortKey> keys =
          Stream.concat(Stream.of(new SortKey(CATEGORY, false, false)), generateKeys().stream())
              .toList();
      assertSorts(
          new OperatorHarness(UNLIMITED_MEMORY, spillDirectory), rows, keys, Limit.UNLIMITED);
    }
  }

  @Test
  void selectsOrderStatisticsAmongDuplicatesAndExtremes() {
    for (int repetition = 0; repetition < 500; repetition++) {
      long spread = 1L << random.nextInt(63);
      long[] values =
          random
              .longs(1 + random.nextInt(300), -spread, spread)
              .map(value -> value + Long.MIN_VALUE)
              .toArray();
      long[] expected = Arrays.stream(values).sorted().toArray();
      int index = random.nextInt(values.length);

      OrderStatistics.selectValue(values, 0, values.length, index);

      Arrays.sort(values, 0, index);
      Arrays.sort(values, index + 1, values.length);
      assertThat(values).isEqualTo(expected);
    }
  }

  @Test
  void groupTopNAcceptsNoPartitionKeys() {
    List<List<@Nullable Object>> rows = generateRows(40_000, this::generateRow);
    var node = new GroupTopN(INPUT, List.of(), List.of(new SortKey(ID, false, false)), 3);

    assertThat(
            new OperatorHarness(UNLIMITED_MEMORY, spillDirectory)
                .runOperator(
                    node,
                    rows,
                    (context, output) -> SortOperators.createGroupTopN(node, context, output)))
        .isEqualTo(rows.subList(0, 3));
  }

  @Test
  void groupTopNPassesUniqueGroupsThrough() {
    List<List<@Nullable Object>> rows = generateRows(40_000, this::generateRow);
    var node = new GroupTopN(INPUT, List.of(ID), generateKeys(), 1);

    assertThat(
            new OperatorHarness(UNLIMITED_MEMORY, spillDirectory)
                .runOperator(
                    node,
                    rows,
                    (context, output) -> SortOperators.createGroupTopN(node, context, output)))
        .isEqualTo(rows);
  }

  @ParameterizedTest
  @CsvSource({"1, 100", "7, 0", "8, 3", "33, 3000"})
  void rangeIndexesAscendWithKeys(int rangeCount, int sampleSize) {
    for (int repetition = 0; repetition < 10; repetition++) {
      List<SortKey> keys = generateKeys();
      var node = new RangeIndex(INPUT, keys, INPUT, rangeCount, new Column(6, Type.BIGINT));
      int[] keyIndexes = keys.stream().mapToInt(key -> key.column().id()).toArray();
      List<Batch> sample =
          InMemoryTaskContext.createBatches(
              Column.getTypes(INPUT.outputs()), generateRows(sampleSize, this::generateRow), 1000);
      List<List<@Nullable Object>> rows =
          generateRows(2000, this::generateRow).stream().sorted(createComparator(keys)).toList();

      List<Long> indexes =
          new OperatorHarness(0, spillDirectory)
                  .runOperator(
                      node,
                      rows,
                      (context, output) ->
                          SortOperators.createRangeIndex(
                              node,
                              RangeBoundaries.compute(
                                  node,
                                  context,
                                  sink ->
                                      sample.forEach(
                                          batch -> sink.addBatch(batch.selectColumns(keyIndexes)))),
                              output))
                  .stream()
                  .map(row -> (Long) Objects.requireNonNull(row.getLast()))
                  .toList();

      assertThat(indexes).isSorted();
      assertThat(indexes.getLast())
          .isBetween(sampleSize == 3000 ? rangeCount / 2L : 0L, rangeCount - 1L);
    }
  }

  private void assertSorts(
      OperatorHarness harness,
      List<List<@Nullable Object>> rows,
      List<SortKey> keys,
      long rowLimit) {
    var node = new Sort(INPUT, keys, List.of(ID));

    var actual =
        harness.runOperator(
            node,
            rows,
            (context, output) -> SortOperators.createSort(node, rowLimit, context, output));

    assertThat(actual)
        .as("%s", node.keys())
        .isEqualTo(rows.stream().sorted(createComparator(node.keys())).limit(rowLimit).toList());
  }

  private List<SortKey> generateKeys() {
    return random
        .ints(1 + random.nextInt(3), 1, INPUT.outputs().size())
        .mapToObj(index ->
            new SortKey(INPUT.outputs().get(index), random.nextBoolean(), random.nextBoolean()))
        .toList();
  }

  private List<@Nullable Object> generateRow(int rowIndex) {
    List<@Nullable Object> row =
        createRow(
            (long) rowIndex,
            random.nextLong(-2, 3),
            random.nextInt(20) == 0
                ? Long.MAX_VALUE + random.nextInt(2)
                : random.nextLong() >> random.nextInt(64),
            random.nextInt(5) == 0
                ? SPECIAL_DOUBLES.get(random.nextInt(SPECIAL_DOUBLES.size()))
                : (Double) random.nextGaussian(),
            new BigDecimal(
                BigInteger.valueOf(random.nextInt(-9, 9))
                    .shiftLeft(random.nextInt(rowIndex % 4000 < 2000 ? 50 : 100))),
            random
                .ints(random.nextInt(6), 0, FRAGMENTS.size())
                .mapToObj(FRAGMENTS::get)
                .collect(Collectors.joining()));
    if (random.nextInt(4) == 0) {
      row.set(random.nextInt(1, row.size()), null);
    }
    return row;
  }
}
