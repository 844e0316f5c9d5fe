package dev.waybill.sql.optimizer;

import dev.waybill.common.type.Type;
import dev.waybill.plan.expression.AggregateHandle;
import dev.waybill.plan.expression.Column;
import dev.waybill.plan.expression.ComparisonOperator;
import dev.waybill.plan.expression.CoreFunction;
import dev.waybill.plan.expression.Expression;
import dev.waybill.plan.expression.Expressions;
import dev.waybill.plan.expression.Literal;
import dev.waybill.plan.expression.WindowFunctionKind;
import dev.waybill.plan.node.Aggregate;
import dev.waybill.plan.node.AggregateCall;
import dev.waybill.plan.node.Filter;
import dev.waybill.plan.node.PlanNode;
import dev.waybill.plan.node.Project;
import dev.waybill.plan.node.Window;
import dev.waybill.plan.node.WindowCall;
import dev.waybill.plan.node.WindowFrame;
import dev.waybill.plan.node.WorkingTable;
import dev.waybill.sql.rewrite.Aggregates;
import dev.waybill.sql.rewrite.ColumnAllocator;
import dev.waybill.sql.rewrite.Lists;
import dev.waybill.sql.rewrite.PlanNodes;
import dev.waybill.sql.rewrite.Windows;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Collects only the first rows of oversized groups into a list whose other elements nothing reads,
 * as in {@code list(x ORDER BY t)[1:3]}.
 */
final class ListPrefixLimiter {
  private static final long UNLIMITED = Long.MAX_VALUE;

  private ListPrefixLimiter() {}

  static PlanNode limitLists(PlanNode root, OptimizerContext context) {
    return PlanNodes.rewriteBottomUp(
        root,
        node ->
            node instanceof Project project && project.input() instanceof Aggregate aggregate
                ? PlanNodes.mapInputs(
                    project, _ -> rewriteAggregate(aggregate, project.expressions(), context))
                : node);
  }

  private static PlanNode rewriteAggregate(
      Aggregate aggregate, List<Expression> uses, OptimizerContext context) {
    Map<AggregateCall, Long> lengths = new LinkedHashMap<>();
    for (AggregateCall call : aggregate.calls()) {
      long length =
          call.function() == AggregateHandle.LIST
                  && !call.isDistinct()
                  && !call.inputs().getFirst().type().isNested()
              ? findReadLength(uses, call.outputs().getFirst())
              : UNLIMITED;
      if (length <= GroupTopNInsertion.MAX_LIMIT) {
        lengths.put(call, Math.max(1, length));
      }
    }
    if (lengths.isEmpty()
        || WorkingTable.isReadBy(aggregate)
        || !context.hasOversizedGroup(aggregate.input(), aggregate.keys())) {
      return aggregate;
    }
    PlanNode input =
        aggregate.calls().size() == 1
            ? aggregate.input()
            : context.definitions().sharePlan(aggregate.input());
    List<Aggregate> parts = new ArrayList<>();
    lengths.forEach((call, length) ->
        parts.add(
            new Aggregate(
                selectFirstRows(input, aggregate.keys(), call, length, context.allocator()),
                Aggregate.Step.SINGLE,
                aggregate.keys(),
                List.of(call))));
    List<AggregateCall> otherCalls =
        Lists.filter(aggregate.calls(), call -> !lengths.containsKey(call));
    if (!otherCalls.isEmpty()) {
      parts.add(new Aggregate(input, Aggregate.Step.SINGLE, aggregate.keys(), otherCalls));
    }
    return parts.size() == 1
        ? parts.getFirst()
        : Aggregates.combineResults(aggregate, parts, context.allocator());
  }

  /** Returns how many leading elements of {@code list} the {@code expressions} read. */
  private static long findReadLength(List<Expression> expressions, Column list) {
    long length = 0;
    for (Expression expression : expressions) {
      List<Expression> arguments = expression.arguments();
      boolean readsPrefix =
          (Expressions.isCall(expression, CoreFunction.LIST_ELEMENT)
                  || (Expressions.isCall(expression, CoreFunction.LIST_SLICE)
                      && arguments.size() == 3))
              && arguments.getFirst().equals(list)
              && arguments.stream()
                  .skip(1)
                  .allMatch(index -> index instanceof Literal literal && literal.low() >= 0);
      length =
          Math.max(
              length,
              readsPrefix
                  ? ((Literal) arguments.getLast()).low()
                  : expression.equals(list) ? UNLIMITED : findReadLength(arguments, list));
    }
    return length;
  }

  /**
   * The rows that the call's filter rejects are numbered separately, so that every group remains.
   */
  private static PlanNode selectFirstRows(
      PlanNode input,
      List<Column> keys,
      AggregateCall call,
      long length,
      ColumnAllocator allocator) {
    List<Column> partitionBy =
        call.filter() == null ? keys : Lists.union(keys, List.of(call.filter()));
    PlanNode rows =
        PlanNodes.selectColumns(
            input, Lists.union(keys, Aggregates.findArgumentColumns(List.of(call))));
    WindowCall number =
        Windows.createCall(
            WindowFunctionKind.ROW_NUMBER, List.of(), null, WindowFrame.DEFAULT, allocator);
    return new Filter(
        new Window(
            rows,
            partitionBy,
            PlanNodes.appendTieBreakers(call.orderBy(), call.inputs()),
            List.of(),
            List.of(number)),
        Expressions.createComparison(
            ComparisonOperator.LESS_OR_EQUAL, number.output(), Literal.of(Type.BIGINT, length)));
  }
}
