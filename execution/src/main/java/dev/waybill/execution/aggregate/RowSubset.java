package dev.waybill.execution.aggregate;

import dev.waybill.common.type.Type;
import dev.waybill.function.aggregate.AggregateFunction;
import dev.waybill.plan.expression.Column;
import dev.waybill.plan.node.AggregateCall;
import dev.waybill.plan.node.SortKey;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The input of a call: {@code columns} of the rows where {@code filter} is absent or TRUE and none
 * of {@code nonNullColumns} is NULL.
 */
record RowSubset(List<Column> columns, @Nullable Column filter, List<Column> nonNullColumns) {
  /** The column that {@link #getGroupedColumns} adds. Plans have no negative column ids. */
  static final Column GROUP_ID = new Column(-1, Type.BIGINT);

  /** Returns {@code arguments} and the ORDER BY columns of the rows that affect {@code call}. */
  static RowSubset of(AggregateCall call, AggregateFunction function, List<Column> arguments) {
    List<Column> columns =
        Stream.concat(arguments.stream(), call.orderBy().stream().map(SortKey::column))
            .distinct()
            .toList();
    List<Column> variables = getVariableArguments(call, function);
    // Only the first argument is ever significant when it is NULL.
    int nullableCount = function.ignoresNulls() ? 0 : Math.min(1, variables.size());
    return new RowSubset(
        columns, call.filter(), variables.subList(nullableCount, variables.size()));
  }

  static List<Column> getVariableArguments(AggregateCall call, AggregateFunction function) {
    return function.requiresConstant(1) ? call.inputs().subList(0, 1) : call.inputs();
  }

  /** Returns {@link #GROUP_ID}, then {@code columns}. */
  List<Column> getGroupedColumns() {
    return Stream.concat(Stream.of(GROUP_ID), columns.stream()).toList();
  }
}
