package dev.waybill.sql.frontend.algebra;

import dev.waybill.common.type.Type;
import dev.waybill.plan.expression.Column;
import dev.waybill.plan.expression.Expression;
import dev.waybill.sql.frontend.parser.SqlLimits;
import java.util.List;

/** Allocates the column ids of one statement. */
public final class ColumnFactory {
  private int nextId;

  public Column createColumn(Type type) {
    SqlLimits.checkLimit(
        "number of columns in the expanded query", nextId + 1L, SqlLimits.MAX_PLAN_COLUMN_COUNT);
    return new Column(nextId++, type);
  }

  /** Returns a new column for each of {@code values}, with its type. */
  public List<Column> createColumns(List<? extends Expression> values) {
    return values.stream().map(value -> createColumn(value.type())).toList();
  }
}
