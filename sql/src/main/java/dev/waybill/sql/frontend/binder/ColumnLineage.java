package dev.waybill.sql.frontend.binder;

import dev.waybill.plan.expression.Column;
import dev.waybill.plan.expression.Expression;
import java.util.IdentityHashMap;
import java.util.List;

/**
 * Traces a column through the operators that only rename it. A column of a set operation is traced
 * to the first operand.
 */
final class ColumnLineage {
  /** Keyed by identity, because the placeholders of lambdas reuse ids. */
  private final IdentityHashMap<Column, Column> originsByColumn = new IdentityHashMap<>();

  /** Declares that the first of {@code outputs} are aliases of {@code values}, by index. */
  void addAliases(List<Column> outputs, List<? extends Expression> values) {
    for (int index = 0; index < values.size(); index++) {
      if (values.get(index) instanceof Column source) {
        originsByColumn.put(outputs.get(index), findOrigin(source));
      }
    }
  }

  /** Returns {@code column} itself if it is no alias. */
  Column findOrigin(Column column) {
    return originsByColumn.getOrDefault(column, column);
  }
}
