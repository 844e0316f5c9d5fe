package dev.waybill.execution.aggregate;

import dev.waybill.common.vector.Batch;
import dev.waybill.common.vector.BatchSink;
import dev.waybill.execution.ColumnIndexes;
import dev.waybill.execution.Operator;
import dev.waybill.execution.Projections;
import dev.waybill.execution.TaskContext;
import dev.waybill.plan.expression.Column;
import dev.waybill.plan.expression.Expression;
import dev.waybill.plan.expression.Literal;
import dev.waybill.plan.node.Aggregate;
import dev.waybill.plan.node.AggregateCall;
import dev.waybill.plan.node.Expand;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/**
 * A partial aggregate together with the {@link Expand} below it, as grouping sets and several
 * DISTINCT calls produce. Each projection has a table of its own, without its constant keys and the
 * calls that it disables, and decides by itself whether to bypass that table.
 */
public final class ExpandingAggregationOperator implements Operator {
  /** Bounds the scratch arrays and minimum tables, for which no memory is reserved. */
  private static final int MAX_TABLE_COUNT = 16;

  private final List<Operator> aggregations = new ArrayList<>();
  private final List<BatchSink> projections = new ArrayList<>();

  /**
   * Creates an operator that receives the input of {@code expand}, which is that of {@code node}.
   */
  public ExpandingAggregationOperator(
      Aggregate node,
      Expand expand,
      TaskContext context,
      BatchSink output,
      boolean precedesNetwork) {
    for (List<Expression> projection : expand.projections()) {
      Operator aggregation =
          createAggregation(
              node,
              column -> projection.get(ColumnIndexes.findIndex(column, expand.outputs())),
              context,
              output,
              precedesNetwork);
      aggregations.add(aggregation);
      projections.add(Projections.createSink(projection, expand.input().outputs(), aggregation));
    }
  }

  /** Returns whether this operator can evaluate {@code node} over its input {@code expand}. */
  public static boolean supportsNodes(Aggregate node, Expand expand) {
    return node.step().producesState() && expand.projections().size() <= MAX_TABLE_COUNT;
  }

  @Override
  public void addBatch(Batch batch) {
    projections.forEach(projection -> projection.addBatch(batch));
  }

  @Override
  public void finishSlice(boolean mustFlush) {
    aggregations.forEach(aggregation -> aggregation.finishSlice(mustFlush));
  }

  @Override
  public void close() {
    aggregations.forEach(Operator::close);
  }

  /** Specializes {@code node} for the {@code values} of its input columns in one projection. */
  private static Operator createAggregation(
      Aggregate node,
      Function<Column, Expression> values,
      TaskContext context,
      BatchSink output,
      boolean precedesNetwork) {
    Map<Column, Expression> constants = new HashMap<>();
    List<Column> keys = new ArrayList<>();
    for (Column key : node.keys()) {
      if (values.apply(key) instanceof Literal constant) {
        constants.put(key, constant);
      } else {
        keys.add(key);
      }
    }
    List<AggregateCall> calls = new ArrayList<>();
    for (AggregateCall call : node.calls()) {
      if (call.filter() != null && values.apply(call.filter()).equals(Literal.FALSE)) {
        // A state whose columns are all NULL represents no input.
        call.outputs().forEach(state -> constants.put(state, Literal.of(state.type(), null)));
      } else {
        calls.add(call);
      }
    }
    var specialized = new Aggregate(node.input(), node.step(), keys, calls);
    List<Expression> outputs =
        node.outputs().stream().map(column -> constants.getOrDefault(column, column)).toList();
    return new PartialAggregationOperator(
        specialized,
        context,
        Projections.createSink(outputs, specialized.outputs(), output),
        precedesNetwork);
  }
}
