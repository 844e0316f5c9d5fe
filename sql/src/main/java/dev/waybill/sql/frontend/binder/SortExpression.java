package dev.waybill.sql.frontend.binder;

import dev.waybill.function.NanosecondRange;
import dev.waybill.plan.expression.Column;
import dev.waybill.plan.expression.Expression;
import dev.waybill.plan.node.SortKey;
import dev.waybill.sql.frontend.parser.SqlParser.SortOrderContext;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/** An ORDER BY item whose value is not yet a column. */
record SortExpression(Expression value, boolean isDescending, boolean isNullsFirst) {
  static SortExpression of(Expression value, SortOrderContext order, QueryRules rules) {
    boolean isDescending = order.DESC() != null;
    return new SortExpression(
        rules.createOrderKey(value),
        isDescending,
        order.NULLS() == null ? rules.sortsNullsFirst(isDescending) : order.FIRST() != null);
  }

  static SortExpression of(SortKey key) {
    return new SortExpression(key.column(), key.isDescending(), key.isNullsFirst());
  }

  /** See {@link NanosecondRange#encodeChoice}. */
  SortExpression encodeChoice() {
    return new SortExpression(NanosecondRange.encodeChoice(value), isDescending, isNullsFirst);
  }

  /** Omits an item that repeats an earlier column, because it cannot affect the order. */
  static List<SortKey> toSortKeys(
      List<SortExpression> items, Function<Expression, Column> toColumn) {
    Map<Column, SortKey> keys = new LinkedHashMap<>();
    for (SortExpression item : items) {
      keys.computeIfAbsent(
          toColumn.apply(item.value()),
          column -> new SortKey(column, item.isDescending(), item.isNullsFirst()));
    }
    return List.copyOf(keys.values());
  }
}
