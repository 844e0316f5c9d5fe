package dev.waybill.function.aggregate;

import dev.waybill.common.type.Type;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The types and implementations of an aggregate for one list of argument types. */
record AggregateOverload(
    List<Type> argumentTypes,
    Type resultType,
    @Nullable Supplier<Accumulator> factory,
    @Nullable Supplier<SortedAccumulator> sortedFactory) {
  static AggregateOverload ofDecomposable(
      Type argumentType, Type resultType, Supplier<Accumulator> factory) {
    return new AggregateOverload(List.of(argumentType), resultType, factory, null);
  }

  static AggregateOverload ofSorted(
      Type argumentType, Type resultType, Supplier<SortedAccumulator> factory) {
    return new AggregateOverload(List.of(argumentType), resultType, null, factory);
  }
}
