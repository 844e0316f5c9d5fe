package dev.waybill.function.aggregate;

import dev.waybill.common.type.Type;
import java.util.List;
import java.util.Set;

/**
 * One overload of an aggregate function.
 *
 * @param name the canonical name, which resolves to this overload with {@code argumentTypes}
 * @param argumentTypes the types to which the caller casts the arguments
 * @param stateTypes the columns of the partial state; empty if the function is not decomposable
 */
public record AggregateFunction(
    String name,
    List<Type> argumentTypes,
    Type resultType,
    List<Type> stateTypes,
    Set<Trait> traits) {
  /** A property that the planner relies on. */
  public enum Trait {
    ORDER_SENSITIVE,
    IGNORES_DUPLICATES,
    ZERO_ON_EMPTY_INPUT,
    READS_NULLS,
    CONSTANT_PARAMETER
  }

  /** Returns whether a call without DISTINCT and ORDER BY can run in several steps. */
  public boolean isDecomposable() {
    return !stateTypes.isEmpty();
  }

  /** Returns whether ORDER BY affects the result. If not, the caller removes it. */
  public boolean isOrderSensitive() {
    return traits.contains(Trait.ORDER_SENSITIVE);
  }

  /** Returns whether DISTINCT has no effect, in which case the caller removes it. */
  public boolean ignoresDuplicates() {
    return traits.contains(Trait.IGNORES_DUPLICATES);
  }

  /** Returns whether the result for no rows is 0 instead of NULL. */
  public boolean isZeroOnEmptyInput() {
    return traits.contains(Trait.ZERO_ON_EMPTY_INPUT);
  }

  /** Returns whether a row whose arguments are all NULL has no effect on the result. */
  public boolean ignoresNulls() {
    return !argumentTypes.isEmpty() && !traits.contains(Trait.READS_NULLS);
  }

  /** Returns whether the argument at {@code argumentIndex} must be equal in all rows. */
  public boolean requiresConstant(int argumentIndex) {
    return argumentIndex > 0 && traits.contains(Trait.CONSTANT_PARAMETER);
  }
}
