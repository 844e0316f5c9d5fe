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
import dev.waybill.plan.node.SortKey;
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
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Gives an aggregate call only the first rows of each oversized group if it reads no others, as
 * {@code first(x ORDER BY t)} and {@code list(x ORDER BY t)[1:3]} do.
 */
final class OrderedAggregateLimiter {
  private static final long UNLIMITED = Long.MAX_VALUE;

  /**
   * The rows up to {@code count} by {@code ranking} in {@code order}, among those of {@code
   * filter}.
   */
  private record Prefix(
      WindowFunctionKind ranking, List<SortKey> order, long count, @Nullable Column filter) {}

  private OrderedAggregateLimiter() {}

  static PlanNode limitInputs(PlanNode node, OptimizerContext context) {
    if (node instanceof Project project && project.input() instanceof Aggregate aggregate) {
      return PlanNodes.mapInputs(
          project, _ -> rewriteAggregate(aggregate, project.expressions(), context));
    }
    return node instanceof Aggregate aggregate
        ? rewriteAggregate(aggregate, List.copyOf(aggregate.outputs()), context)
        : PlanNodes.mapInputs(node, input -> limitInputs(input, context));
  }

  private static PlanNode rewriteAggregate(
      Aggregate original, List<Expression> uses, OptimizerContext context) {
    var aggregate = (Aggregate) PlanNodes.mapInputs(original, input -> limitInputs(input, context));
    Map<Optional<Prefix>, List<AggregateCall>> callsByPrefix = new LinkedHashMap<>();
    aggregate
        .calls()
        .forEach(call ->
            callsByPrefix
                .computeIfAbsent(findPrefix(call, uses), _ -> new ArrayList<>())
                .add(call));
    if (callsByPrefix.keySet().stream().allMatch(Optional::isEmpty)
        || WorkingTable.isReadBy(aggregate)
        || !context.hasOversizedGroup(aggregate.input(), aggregate.keys())) {
      return aggregate;
    }
    PlanNode input =
        callsByPrefix.size() == 1
            ? aggregate.input()
            : context.definitions().sharePlan(aggregate.input());
    List<Aggregate> parts = new ArrayList<>();
    callsByPrefix.forEach((prefix, calls) -> {
      PlanNode rows =
          PlanNodes.selectColumns(
              input, Lists.union(aggregate.keys(), Aggregates.findArgumentColumns(calls)));
      parts.add(
          new Aggregate(
              prefix.isEmpty()
                  ? rows
                  : selectRows(rows, aggregate.keys(), prefix.get(), context.allocator()),
              Aggregate.Step.SINGLE,
              aggregate.keys(),
              List.copyOf(calls)));
    });
    return parts.size() == 1
        ? parts.getFirst()
        : Aggregates.combineResults(aggregate, parts, context.allocator());
  }

  private static Optional<Prefix> findPrefix(AggregateCall call, List<Expression> uses) {
    if (call.isDistinct()) {
      return Optional.empty();
    } else if (call.function() == AggregateHandle.LIST
        && !call.inputs().getFirst().type().isNested()) {
      long length = findReadLength(uses, call.outputs().getFirst());
      return length > GroupTopNInsertion.MAX_LIMIT
          ? Optional.empty()
          : Optional.of(
              new Prefix(
                  WindowFunctionKind.ROW_NUMBER,
                  PlanNodes.appendTieBreakers(call.orderBy(), call.inputs()),
                  Math.max(1, length),
                  call.filter()));
    }
    // All rows that tie remain, so that the call chooses among them as before.
    boolean isLast = call.function() == AggregateHandle.LAST;
    return (isLast || call.function() == AggregateHandle.FIRST) && !call.orderBy().isEmpty()
        ? Optional.of(
            new Prefix(
                WindowFunctionKind.RANK,
                isLast ? PlanNodes.reverseOrder(call.orderBy()) : call.orderBy(),
                1,
                call.filter()))
        : Optional.empty();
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

  /** The rows that the filter rejects are ranked separately, so that every group remains. */
  private static PlanNode selectRows(
      PlanNode rows, List<Column> keys, Prefix prefix, ColumnAllocator allocator) {
    List<Column> partitionBy =
        prefix.filter() == null ? keys : Lists.union(keys, List.of(prefix.filter()));
    WindowCall rank =
        Windows.createCall(prefix.ranking(), List.of(), null, WindowFrame.DEFAULT, allocator);
    return new Filter(
        new Window(rows, partitionBy, prefix.order(), List.of(), List.of(rank)),
        Expressions.createComparison(
            ComparisonOperator.LESS_OR_EQUAL,
            rank.output(),
            Literal.of(Type.BIGINT, prefix.count())));
  }
}
