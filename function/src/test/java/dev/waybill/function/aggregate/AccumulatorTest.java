package dev.waybill.function.aggregate;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.error.WaybillException;
import dev.waybill.common.type.Interval;
import dev.waybill.common.type.Type;
import dev.waybill.common.vector.Batch;
import dev.waybill.common.vector.NullVectors;
import dev.waybill.common.vector.Selections;
import dev.waybill.common.vector.Values;
import dev.waybill.common.vector.Vector;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AccumulatorTest {
  private static final Type WIDE_INTEGER = Type.ofDecimal(38, 0);
  private static final int REPETITION_COUNT = 100;

  private final Random random = new Random(1);

  @Test
  void sumsCancelingDoublesExactlyInEveryOrder() {
    assertAlwaysReturns("sum", Type.DOUBLE, List.of(1e16, 1.0, -1e16, 1.0), 2.0);
    assertAlwaysReturns("sum", Type.DOUBLE, List.of(1e308, 1e308, -1e308, 1e-300, -1e308), 1e-300);
    assertAlwaysReturns("avg", Type.DOUBLE, List.of(1e100, 1e50, 5.0, -1e100, -1e50), 1.0);
  }

  @Test
  void roundsDoubleSumOnceToNearestEven() {
    assertAlwaysReturns("sum", Type.DOUBLE, List.of(0x1p53, 1.0, 0x1p-900, -0x1p-900), 0x1p53);
    assertAlwaysReturns("sum", Type.DOUBLE, List.of(0x1p53, 1.0, 0x1p-900), 0x1p53 + 2);
    assertAlwaysReturns("sum", Type.DOUBLE, List.of(0x1p53, 3.0, -0x1p-900), 0x1p53 + 2);
    assertAlwaysReturns("sum", Type.DOUBLE, List.of(-0x1p53, -1.0, -0x1p-900), -0x1p53 - 2);
    assertAlwaysReturns(
        "sum", Type.DOUBLE, List.of(1e99, 1.0, Double.MIN_VALUE, -1.0, -1e99), Double.MIN_VALUE);
  }

  @Test
  void propagatesNonFiniteDoubles() {
    double infinity = Double.POSITIVE_INFINITY;
    assertAlwaysReturns("sum", Type.DOUBLE, List.of(1e308, 1e308), infinity);
    assertAlwaysReturns("sum", Type.DOUBLE, List.of(-1e308, -1e308, infinity), infinity);
    assertAlwaysReturns("sum", Type.DOUBLE, List.of(1.0, infinity, -infinity), Double.NaN);
    assertAlwaysReturns("sum", Type.DOUBLE, List.of(-0.0, -0.0), 0.0);
    assertAlwaysReturns("min", Type.DOUBLE, List.of(0.0, -0.0, Double.NaN), -0.0);
    assertAlwaysReturns(
        "max", Type.DOUBLE, List.of(infinity, Double.longBitsToDouble(-1)), Double.NaN);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 30, 70, 1000})
  void sumOfDoublesEqualsRoundedBigDecimalSum(int maxExponent) {
    for (int repetition = 0; repetition < REPETITION_COUNT; repetition++) {
      List<Double> values =
          random
              .doubles(1 + random.nextInt(200))
              .mapToObj(value -> Math.scalb(value - 0.5, random.nextInt(-maxExponent, maxExponent)))
              .toList();
      double expected =
          values.stream()
              .map(BigDecimal::new)
              .reduce(BigDecimal.ZERO, BigDecimal::add)
              .doubleValue();

      assertThat(aggregateInRandomSteps("sum", Type.DOUBLE, values)).isEqualTo(expected);
    }
  }

  @Test
  void checksDecimalOverflowOnlyOnFinalSum() {
    BigDecimal tenth = new BigDecimal(BigInteger.TEN.pow(37));
    BigDecimal large = tenth.multiply(BigDecimal.valueOf(9));
    List<BigDecimal> beyond128Bits =
        Stream.concat(
                Collections.nCopies(9, large).stream(),
                Collections.nCopies(8, large.negate()).stream())
            .toList();

    assertAlwaysReturns("sum", WIDE_INTEGER, List.of(large, large, large.negate()), large);
    assertAlwaysReturns("sum", WIDE_INTEGER, beyond128Bits, large);
    assertAlwaysReturns("avg", WIDE_INTEGER, Collections.nCopies(12, large), 9e37);
    // The sum of 34 values wraps around to a small number in 128 bits.
    for (int count : new int[] {10, 12, 34}) {
      assertThatThrownBy(
              () -> aggregateInRandomSteps("sum", WIDE_INTEGER, Collections.nCopies(count, tenth)))
          .isInstanceOfSatisfying(
              WaybillException.class,
              e -> assertThat(e.getCode()).isEqualTo(ErrorCode.NUMERIC_OVERFLOW));
    }
  }

  @Test
  void sumOfLongsEqualsBigDecimalSum() {
    for (int repetition = 0; repetition < REPETITION_COUNT; repetition++) {
      List<Long> values = random.longs(1 + random.nextInt(50)).boxed().toList();

      assertThat(aggregateInRandomSteps("sum", Type.BIGINT, values))
          .isEqualTo(
              values.stream().map(BigDecimal::valueOf).reduce(BigDecimal.ZERO, BigDecimal::add));
    }
  }

  @Test
  void computesVarianceWithoutCancellation() {
    assertAlwaysReturns("var_samp", Type.DOUBLE, List.of(1e15 + 1, 1e15 + 2, 1e15 + 3), 1.0);
    assertAlwaysReturns("stddev_pop", Type.DOUBLE, Collections.nCopies(7, 0.1), 0.0);
  }

  @Test
  void computesTheSameVarianceOfIntegersAsOfShiftedValues() {
    var generator = new Random(1);
    for (int bitCount = 1; bitCount < 32; bitCount++) {
      long bound = 1L << bitCount;
      List<Double> values =
          generator.longs(2 * bitCount + 1, -bound / 2, bound).mapToObj(x -> (double) x).toList();
      BigInteger sum = BigInteger.ZERO;
      BigInteger squareSum = BigInteger.ZERO;
      for (double value : values) {
        sum = sum.add(BigInteger.valueOf((long) value));
        squareSum = squareSum.add(BigInteger.valueOf((long) value).pow(2));
      }
      double count = values.size();
      double expected =
          squareSum.multiply(BigInteger.valueOf(values.size())).subtract(sum.pow(2)).doubleValue()
              / count
              / count;

      assertAlwaysReturns("var_pop", Type.DOUBLE, values, expected);
      assertAlwaysReturns(
          "var_pop", Type.DOUBLE, values.stream().map(value -> value + 0.5).toList(), expected);
    }
  }

  @Test
  void averagesIntervalsWithRemainders() {
    assertAlwaysReturns(
        "avg",
        Type.INTERVAL,
        List.of(new Interval(1, 0, 0), new Interval(2, 1, 0)),
        new Interval(1, 15, Interval.MICROS_PER_DAY / 2));
  }

  @Test
  void distinguishesExtremeValuesFromEmptyGroups() {
    assertAlwaysReturns("min", Type.BIGINT, List.of(Long.MAX_VALUE), Long.MAX_VALUE);
    assertAlwaysReturns("max", Type.BIGINT, List.of(Long.MIN_VALUE), Long.MIN_VALUE);
    assertAlwaysReturns("bit_or", Type.BIGINT, List.of(0L), 0L);
    assertAlwaysReturns("bit_xor", Type.BIGINT, List.of(5L, 5L), 0L);
  }

  @ParameterizedTest
  @ValueSource(strings = {"arg_min", "arg_max"})
  void selectsTheSameFixedWidthRowAsTheGeneralAccumulator(String name) {
    Map<Type, List<?>> domains =
        Map.of(
            Type.BIGINT,
            List.of(Long.MIN_VALUE, 0L, Long.MAX_VALUE),
            Type.DOUBLE,
            List.of(-1.5, 0.0, Double.NaN));
    for (int repetition = 0; repetition < REPETITION_COUNT; repetition++) {
      List<Type> types =
          Stream.generate(() -> random.nextBoolean() ? Type.BIGINT : Type.DOUBLE)
              .limit(2 + random.nextInt(2))
              .map(Type.class::cast)
              .toList();
      var arguments = new Vector[types.size()];
      Arrays.setAll(
          arguments,
          column ->
              Values.createVector(
                  types.get(column),
                  random.ints(200, 0, 3).mapToObj(domains.get(types.get(column))::get).toList()));
      boolean[] nullKeys = new boolean[200];
      random.ints(50, 0, 200).forEach(row -> nullKeys[row] = true);
      arguments[1] = NullVectors.replaceNulls(arguments[1], nullKeys);
      int[] groupIds = random.ints(200, 0, 100).toArray();

      assertThat(aggregateGroupPairs(name, types, arguments, groupIds))
          .isEqualTo(aggregateGroupPairs(name + "_null", types, arguments, groupIds));
    }
  }

  /** Merges group {@code 50 + i} into group {@code i}, and passes the 50 groups through states. */
  private static List<List<@Nullable Object>> aggregateGroupPairs(
      String name, List<Type> types, Vector[] arguments, int[] groupIds) {
    AggregateFunction function =
        AggregateFunctions.resolve(
            AggregateFunctions.resolve(name, types.subList(0, 2)).handle(), types);
    Accumulator partial = function.createAccumulator();
    Accumulator last = function.createAccumulator();
    partial.setGroupCount(100);
    last.setGroupCount(50);
    partial.addRows(groupIds, arguments, groupIds.length);
    partial.mergeGroups(Selections.getAllRows(), IntStream.range(50, 100).toArray(), 50);
    last.addStates(Selections.getAllRows(), partial.getStates(0, 50), 50);
    return Values.getRows(types.subList(0, 1), new Batch(50, last.getResults(0, 50)));
  }

  @Test
  void selectsExtremeStringsByCodePoint() {
    List<String> values = List.of("b", "", "é", "ab", "z");
    assertAlwaysReturns("min", Type.VARCHAR, values, "");
    assertAlwaysReturns("max", Type.VARCHAR, values, "é");
  }

  @ParameterizedTest
  @ValueSource(strings = {"sum", "avg", "min", "max", "stddev"})
  void returnsNullIfAllValuesAreNull(String name) {
    assertAlwaysReturns(name, Type.DOUBLE, List.of(), null);
    assertAlwaysReturns(name, Type.BIGINT, List.of(), null);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 128, 129, 5000, 13_000, 200_000})
  void estimatesDistinctCountReproducibly(int distinctCount) {
    List<Long> values =
        LongStream.range(0, 2L * distinctCount).map(value -> value / 2).boxed().toList();

    var estimate = (Long) aggregateInRandomSteps("approx_count_distinct", Type.BIGINT, values);

    assertThat(estimate)
        .isBetween(Math.round(0.94 * distinctCount), Math.round(1.06 * distinctCount));
    assertThat(aggregateInRandomSteps("approx_count_distinct", Type.BIGINT, values))
        .isEqualTo(estimate);
  }

  @Test
  void resolvesCoercedTypesToTheSameOverload() {
    List<Type> types =
        List.of(
            Type.BOOLEAN,
            Type.INTEGER,
            Type.REAL,
            WIDE_INTEGER,
            Type.ofDecimal(9, 2),
            Type.VARCHAR,
            Type.DATE,
            Type.INTERVAL);
    for (FunctionDescription description : AggregateFunctions.listDescriptions()) {
      int argumentCount = description.acceptsArgumentCount(2) ? 2 : 1;
      List<AggregateFunction> overloads =
          Stream.concat(
                  types.stream().map(type -> Collections.nCopies(argumentCount, type)),
                  Stream.of(List.of(Type.VARBINARY, Type.BOOLEAN)))
              .flatMap(arguments -> findOverload(description.names().getLast(), arguments))
              .toList();

      assertThat(overloads)
          .as(description.getName())
          .isNotEmpty()
          .allSatisfy(overload -> {
            AggregateFunction resolvedAgain =
                AggregateFunctions.resolve(overload.handle(), overload.argumentTypes());
            assertThat(resolvedAgain.argumentTypes()).isEqualTo(overload.argumentTypes());
            assertThat(resolvedAgain.resultType()).isEqualTo(overload.resultType());
            assertThat(resolvedAgain.stateTypes()).isEqualTo(overload.stateTypes());
          });
    }
  }

  @Test
  void namesTheArgumentTypesOfAnInvalidCall() {
    assertThatThrownBy(() -> AggregateFunctions.resolve("sum", List.of(Type.VARCHAR)))
        .hasMessage("Function sum(x) does not accept the argument types (VARCHAR)");
  }

  private static Stream<AggregateFunction> findOverload(String name, List<Type> types) {
    try {
      return Stream.of(AggregateFunctions.resolve(name, types));
    } catch (WaybillException _) {
      return Stream.empty();
    }
  }

  private void assertAlwaysReturns(
      String name, Type type, List<?> values, @Nullable Object expected) {
    for (int repetition = 0; repetition < REPETITION_COUNT; repetition++) {
      assertThat(aggregateInRandomSteps(name, type, values))
          .as("%s%s", name, values)
          .isEqualTo(expected);
    }
  }

  /** Adds a NULL, shuffles the values, and aggregates random parts through random code paths. */
  private @Nullable Object aggregateInRandomSteps(String name, Type type, List<?> values) {
    AggregateFunction function = AggregateFunctions.resolve(name, List.of(type));
    List<@Nullable Object> shuffled = new ArrayList<>(values);
    shuffled.add(null);
    Collections.shuffle(shuffled, random);
    Accumulator total = function.createAccumulator();
    total.setGroupCount(1);
    int start = 0;
    while (start < shuffled.size()) {
      int count = 1 + random.nextInt(Math.min(Batch.MAX_ROW_COUNT, shuffled.size() - start));
      addPart(
          function,
          total,
          new Vector[] {Values.createVector(type, shuffled.subList(start, start + count))},
          count);
      start += count;
    }
    return Values.getValue(function.resultType(), total.getResults(0, 1), 0);
  }

  private void addPart(
      AggregateFunction function, Accumulator total, Vector[] arguments, int rowCount) {
    int[] groupIds = new int[rowCount];
    Accumulator partial = function.createAccumulator();
    switch (random.nextInt(4)) {
      case 0 -> total.addRows(groupIds, arguments, rowCount);
      case 1 -> total.addRowsOfOneGroup(groupIds, arguments, rowCount);
      case 2 -> total.addStates(groupIds, partial.convertToStates(arguments, rowCount), rowCount);
      default -> {
        partial.setGroupCount(2);
        partial.addRows(random.ints(rowCount, 0, 2).toArray(), arguments, rowCount);
        partial.mergeGroups(new int[] {1}, new int[] {0}, 1);
        total.addStates(groupIds, partial.getStates(1, 1), 1);
      }
    }
  }
}
