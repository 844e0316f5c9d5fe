package dev.waybill.function.aggregate;

import dev.waybill.common.type.Type;
import dev.waybill.common.vector.Vector;

/** Selects the one row whose first column is the result of an aggregate. */
@FunctionalInterface
interface RowPreference {
  RowPreference FIRST = (_, _, _, _) -> false;
  RowPreference LAST = (_, _, _, _) -> true;

  /** Returns whether the candidate row replaces the currently selected row. */
  boolean replacesRow(Vector[] candidate, int candidateRow, Vector[] current, int currentRow);

  /** Prefers the smallest value if {@code sign} is -1, and the largest if it is 1. */
  static RowPreference ofExtremeValue(Type type, int sign) {
    ValueOrder order = ValueOrder.of(type);
    return (candidate, candidateRow, current, currentRow) ->
        sign * order.compareTotally(candidate[0], candidateRow, current[0], currentRow) > 0;
  }

  /** Prefers the extreme second column, and applies {@code tieBreaker} if that is equal. */
  static RowPreference ofExtremeKey(Type keyType, int sign, RowPreference tieBreaker) {
    ValueOrder order = ValueOrder.of(keyType);
    return (candidate, candidateRow, current, currentRow) -> {
      int comparison = order.compareValues(candidate[1], candidateRow, current[1], currentRow);
      return comparison == 0
          ? tieBreaker.replacesRow(candidate, candidateRow, current, currentRow)
          : sign * comparison > 0;
    };
  }
}
