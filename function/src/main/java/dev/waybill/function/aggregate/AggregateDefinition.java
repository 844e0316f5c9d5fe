package dev.waybill.function.aggregate;

import dev.waybill.common.type.Type;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** One aggregate function: its reference entry, its properties and its overloads. */
record AggregateDefinition(FunctionDescription description, Resolver resolver, Set<Trait> traits) {
  /** A property that {@link AggregateFunction} reports. */
  enum Trait {
    ORDER_SENSITIVE,
    IGNORES_DUPLICATES,
    ZERO_ON_EMPTY_INPUT,
    READS_NULLS,
    CONSTANT_PARAMETER,
    REQUIRES_VALUE_ORDER
  }

  /** Selects the overload for a valid number of arguments, or returns null if there is none. */
  @FunctionalInterface
  interface Resolver {
    @Nullable AggregateOverload resolveOverload(List<Type> argumentTypes);
  }

  /**
   * Defines a function. {@code names} holds the canonical name and the aliases, space-separated.
   */
  static AggregateDefinition define(
      String names, String parameters, String description, Resolver resolver, Trait... traits) {
    return new AggregateDefinition(
        new FunctionDescription(List.of(names.split(" ", -1)), parameters, description),
        resolver,
        Set.of(traits));
  }
}
