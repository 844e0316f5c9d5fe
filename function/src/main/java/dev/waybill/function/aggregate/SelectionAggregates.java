package dev.waybill.function.aggregate;

import static dev.waybill.function.aggregate.AggregateDefinition.Trait.IGNORES_DUPLICATES;
import static dev.waybill.function.aggregate.AggregateDefinition.Trait.ORDER_SENSITIVE;
import static dev.waybill.function.aggregate.AggregateDefinition.Trait.READS_NULLS;
import static dev.waybill.function.aggregate.AggregateDefinition.define;

import dev.waybill.common.type.PhysicalType;
import dev.waybill.common.type.Type;
import dev.waybill.function.aggregate.LongReductionAccumulator.Operation;
import java.util.List;

/** Defines the aggregates that return the value of one input row. */
final class SelectionAggregates {
  private static final int SMALLEST = -1;
  private static final int LARGEST = 1;

  static final List<AggregateDefinition> DEFINITIONS =
      List.of(
          define(
              "min",
              "x",
              "Smallest value",
              types -> resolveExtreme(types, SMALLEST),
              IGNORES_DUPLICATES),
          define(
              "max",
              "x",
              "Largest value",
              types -> resolveExtreme(types, LARGEST),
              IGNORES_DUPLICATES),
          define(
              "any_value",
              "x",
              "First value that is not NULL; the smallest without ORDER BY",
              types -> resolveExtreme(types, SMALLEST),
              ORDER_SENSITIVE,
              IGNORES_DUPLICATES),
          define(
              "first arbitrary",
              "x",
              "First value, even if NULL; the smallest without ORDER BY",
              types -> resolveExtreme(types, SMALLEST),
              ORDER_SENSITIVE,
              IGNORES_DUPLICATES,
              READS_NULLS),
          define(
              "last",
              "x",
              "Last value, even if NULL; the largest without ORDER BY",
              types -> resolveExtreme(types, LARGEST),
              ORDER_SENSITIVE,
              IGNORES_DUPLICATES,
              READS_NULLS),
          define(
              "arg_min argmin min_by",
              "x, key",
              "`x` at the smallest `key`; a tie selects the smallest `x`",
              types -> resolveByKey(types, SMALLEST, false),
              ORDER_SENSITIVE,
              IGNORES_DUPLICATES),
          define(
              "arg_max argmax max_by",
              "x, key",
              "`x` at the largest `key`; a tie selects the smallest `x`",
              types -> resolveByKey(types, LARGEST, false),
              ORDER_SENSITIVE,
              IGNORES_DUPLICATES),
          define(
              "arg_min_null",
              "x, key",
              "`arg_min`, including the rows where `x` is NULL",
              types -> resolveByKey(types, SMALLEST, true),
              ORDER_SENSITIVE,
              IGNORES_DUPLICATES,
              READS_NULLS),
          define(
              "arg_max_null",
              "x, key",
              "`arg_max`, including the rows where `x` is NULL",
              types -> resolveByKey(types, LARGEST, true),
              ORDER_SENSITIVE,
              IGNORES_DUPLICATES,
              READS_NULLS));

  private SelectionAggregates() {}

  private static AggregateOverload resolveExtreme(List<Type> types, int sign) {
    Type type = types.getFirst();
    return new AggregateOverload(
        types,
        type,
        () ->
            type.getPhysicalType() == PhysicalType.LONG
                ? new LongReductionAccumulator(
                    type, sign == SMALLEST ? Operation.MIN : Operation.MAX)
                : new RowSelectionAccumulator(
                    types, false, RowPreference.ofExtremeValue(type, sign)),
        () ->
            new SortedSelectionAccumulator(
                types, sign == SMALLEST ? RowPreference.FIRST : RowPreference.LAST));
  }

  private static AggregateOverload resolveByKey(
      List<Type> types, int sign, boolean acceptsNullValue) {
    RowPreference smallestValue = RowPreference.ofExtremeValue(types.getFirst(), SMALLEST);
    return new AggregateOverload(
        types,
        types.getFirst(),
        () ->
            new RowSelectionAccumulator(
                types,
                acceptsNullValue,
                RowPreference.ofExtremeKey(types.getLast(), sign, smallestValue)),
        () ->
            new SortedSelectionAccumulator(
                types, RowPreference.ofExtremeKey(types.getLast(), sign, RowPreference.FIRST)));
  }
}
