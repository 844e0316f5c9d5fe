package dev.waybill.function.aggregate;

import static dev.waybill.function.aggregate.AggregateDefinition.define;
import static dev.waybill.function.aggregate.AggregateOverload.ofDecomposable;

import dev.waybill.common.type.DecimalType;
import dev.waybill.common.type.Type;
import dev.waybill.function.aggregate.LongReductionAccumulator.Operation;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Defines counts, sums, means and the Boolean and bitwise aggregates. */
final class ArithmeticAggregates {
  static final List<AggregateDefinition> DEFINITIONS =
      List.of(
          define(
              "count count_star",
              "[x]",
              "Number of rows, or of rows where `x` is not NULL",
              types ->
                  new AggregateOverload(types, Type.BIGINT, _ -> new CountAccumulator(), null)),
          define(
              "count_if countif",
              "condition",
              "Number of rows where `condition` is true",
              types -> types.getFirst().equals(Type.BOOLEAN) ? resolveSum(types) : null),
          define(
              "approx_count_distinct",
              "x",
              "Number of distinct values: exact up to 128, then with a standard error of about 2%",
              types ->
                  ofDecomposable(
                      types.getFirst(),
                      Type.BIGINT,
                      () -> new ApproximateDistinctAccumulator(types.getFirst()))),
          define(
              "sum",
              "x",
              "Exact sum of numbers or intervals; a floating-point sum is rounded once",
              ArithmeticAggregates::resolveSum),
          define(
              "hll_sketch_agg",
              "x, bits",
              "A DataSketches HLL sketch of integers, text or bytes. The Spark dialect uses it",
              types ->
                  (types.getFirst().isInteger()
                              || Set.of(Type.VARCHAR, Type.VARBINARY).contains(types.getFirst()))
                          && types.getLast().isInteger()
                      ? new AggregateOverload(
                          types, Type.VARBINARY, _ -> new HllAccumulator(false), null)
                      : null),
          define(
              "hll_union_agg",
              "sketch, allows_other_size",
              "The union of such sketches. The Spark dialect uses it",
              types ->
                  types.equals(List.of(Type.VARBINARY, Type.BOOLEAN))
                      ? new AggregateOverload(
                          types, Type.VARBINARY, _ -> new HllAccumulator(true), null)
                      : null),
          define(
              "try_sum",
              "x",
              "`sum` that is NULL if a sum of decimals exceeds 38 digits. The Spark dialect uses it",
              types ->
                  types.getFirst() instanceof DecimalType type
                      ? ofDecomposable(
                          type,
                          Type.ofDecimal(Type.MAX_DECIMAL_PRECISION, type.scale()),
                          () -> new IntegerSumAccumulator(type, /* isTry= */ true))
                      : resolveSum(types)),
          define(
              "fsum kahan_sum sumkahan",
              "x",
              "`sum` of `x` as a DOUBLE",
              types -> types.getFirst().isNumeric() ? resolveSum(List.of(Type.DOUBLE)) : null),
          define(
              "avg mean favg",
              "x",
              "Mean of numbers, intervals, times or timestamps, from their exact sum",
              ArithmeticAggregates::resolveAverage),
          defineBoolean("bool_and every", "Whether all values are true", Operation.MIN),
          defineBoolean("bool_or", "Whether any value is true", Operation.MAX),
          define(
              "bit_and",
              "x",
              "Bitwise AND of integers",
              types -> resolveBitwise(types.getFirst(), Operation.AND)),
          define(
              "bit_or",
              "x",
              "Bitwise OR of integers",
              types -> resolveBitwise(types.getFirst(), Operation.OR)),
          define(
              "bit_xor",
              "x",
              "Bitwise exclusive OR of integers",
              types -> resolveBitwise(types.getFirst(), Operation.XOR)));

  private ArithmeticAggregates() {}

  private static @Nullable AggregateOverload resolveSum(List<Type> types) {
    Type type = types.getFirst();
    return switch (type.kind()) {
      case BOOLEAN, TINYINT, SMALLINT, INTEGER, BIGINT, DECIMAL ->
          ofDecomposable(
              type,
              type instanceof DecimalType
                  ? Type.ofDecimal(Type.MAX_DECIMAL_PRECISION, type.scale())
                  : Type.HUGEINT,
              () -> new IntegerSumAccumulator(type));
      case REAL, DOUBLE -> ofDecomposable(type, Type.DOUBLE, DoubleSumAccumulator::new);
      case INTERVAL ->
          ofDecomposable(type, type, () -> new IntervalSumAccumulator(/* isAverage= */ false));
      case VARCHAR,
          VARBINARY,
          DATE,
          TIME,
          TIMESTAMP,
          TIMESTAMPTZ,
          TIMESTAMP_NS,
          LIST,
          STRUCT,
          MAP ->
          null;
    };
  }

  private static @Nullable AggregateOverload resolveAverage(List<Type> types) {
    Type type = types.getFirst();
    return switch (type.kind()) {
      case TINYINT, SMALLINT, INTEGER, BIGINT, DECIMAL ->
          ofDecomposable(type, Type.DOUBLE, () -> new IntegerAverageAccumulator(type, Type.DOUBLE));
      case REAL, DOUBLE ->
          ofDecomposable(type, Type.DOUBLE, () -> new MomentAccumulator(Statistic.AVG));
      case DATE, TIMESTAMP_NS -> resolveAverage(List.of(Type.TIMESTAMP));
      case TIME, TIMESTAMP, TIMESTAMPTZ ->
          ofDecomposable(type, type, () -> new IntegerAverageAccumulator(type, type));
      case INTERVAL ->
          ofDecomposable(type, type, () -> new IntervalSumAccumulator(/* isAverage= */ true));
      case BOOLEAN, VARCHAR, VARBINARY, LIST, STRUCT, MAP -> null;
    };
  }

  private static AggregateDefinition defineBoolean(
      String names, String description, Operation operation) {
    return define(
        names,
        "condition",
        description,
        types ->
            types.getFirst().equals(Type.BOOLEAN)
                ? createReduction(Type.BOOLEAN, operation)
                : null);
  }

  private static @Nullable AggregateOverload resolveBitwise(Type type, Operation operation) {
    return type.isInteger() ? createReduction(type, operation) : null;
  }

  private static AggregateOverload createReduction(Type type, Operation operation) {
    return ofDecomposable(type, type, () -> new LongReductionAccumulator(type, operation));
  }
}
