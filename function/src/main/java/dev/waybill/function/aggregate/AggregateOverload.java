package dev.waybill.function.aggregate;

import dev.waybill.common.type.Type;
import dev.waybill.plan.node.SortKey;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The types and the one implementation of an aggregate for a list of argument types.
 *
 * @param factory receives the ORDER BY clause of the call
 */
record AggregateOverload(
    List<Type> argumentTypes,
    Type resultType,
    @Nullable Function<List<SortKey>, Accumulator> factory,
    @Nullable Supplier<SortedAccumulator> sortedFactory) {
  static AggregateOverload ofDecomposable(
      Type argumentType, Type resultType, Supplier<Accumulator> factory) {
    return new AggregateOverload(List.of(argumentType), resultType, _ -> factory.get(), null);
  }

  static AggregateOverload ofSorted(
      Type argumentType, Type resultType, Supplier<SortedAccumulator> factory) {
    return new AggregateOverload(List.of(argumentType), resultType, null, factory);
  }
}
