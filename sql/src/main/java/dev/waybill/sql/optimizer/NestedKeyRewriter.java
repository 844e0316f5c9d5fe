package dev.waybill.sql.optimizer;

import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.error.WaybillException;
import dev.waybill.common.type.Type;
import dev.waybill.common.vector.KeyNormalizer;
import dev.waybill.plan.expression.AggregateHandle;
import dev.waybill.plan.expression.Call;
import dev.waybill.plan.expression.Column;
import dev.waybill.plan.expression.ComparisonOperator;
import dev.waybill.plan.expression.CoreFunction;
import dev.waybill.plan.expression.Expression;
import dev.waybill.plan.expression.Expressions;
import dev.waybill.plan.expression.WindowHandle;
import dev.waybill.plan.node.Aggregate;
import dev.waybill.plan.node.AggregateCall;
import dev.waybill.plan.node.Filter;
import dev.waybill.plan.node.Join;
import dev.waybill.plan.node.Limit;
import dev.waybill.plan.node.PlanNode;
import dev.waybill.plan.node.Project;
import dev.waybill.plan.node.Sort;
import dev.waybill.plan.node.SortKey;
import dev.waybill.plan.node.Window;
import dev.waybill.plan.node.WindowCall;
import dev.waybill.sql.rewrite.Aggregates;
import dev.waybill.sql.rewrite.ColumnAllocator;
import dev.waybill.sql.rewrite.Lists;
import dev.waybill.sql.rewrite.PlanNodes;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Normalizes the nested keys that contain floating-point numbers or intervals. Operators compare
 * nested values as bytes, which would distinguish -0.0 from 0.0, and 1 day from 24 hours.
 */
final class NestedKeyRewriter {
  private static final Map<WindowHandle, AggregateHandle> KEYED_EXTREMES =
      Map.of(
          AggregateHandle.MIN,
          AggregateHandle.ARG_MIN,
          AggregateHandle.MAX,
          AggregateHandle.ARG_MAX);

  private final ColumnAllocator allocator;
  private final Map<Expression, Column> keyColumns = new LinkedHashMap<>();
  private final Map<Column, Column> representatives = new HashMap<>();

  private NestedKeyRewriter(ColumnAllocator allocator) {
    this.allocator = allocator;
  }

  static PlanNode normalizeKeys(PlanNode root, ColumnAllocator allocator) {
    return PlanNodes.rewriteBottomUp(
        root, node -> new NestedKeyRewriter(allocator).rewriteNode(node));
  }

  private PlanNode rewriteNode(PlanNode node) {
    if (node instanceof Filter || node instanceof Join) {
      return PlanNodes.mapExpressions(node, NestedKeyRewriter::normalizeComparisons);
    }
    PlanNode rewritten =
        switch (node) {
          case Aggregate aggregate -> rewriteAggregate(aggregate);
          case Sort sort -> new Sort(sort.input(), normalizeOrder(sort.keys()), sort.tieBreakers());
          case Window window ->
              new Window(
                  window.input(),
                  Lists.map(window.partitionBy(), this::normalizeColumn),
                  normalizeOrder(window.orderBy()),
                  window.tieBreakers(),
                  Lists.map(window.calls(), this::rewriteWindowCall));
          default -> node;
        };
    if (keyColumns.isEmpty()) {
      // A limit must stay directly above a sort whose keys were normalized.
      return node instanceof Limit
              && node.inputs().getFirst() instanceof Project project
              && project.input() instanceof Sort sort
              && project.expressions().equals(project.outputs())
          ? PlanNodes.replaceInput(project, PlanNodes.replaceInput(node, sort))
          : node;
    }
    PlanNode input =
        PlanNodes.appendColumns(
            node.inputs().getFirst(),
            Lists.zipToMap(
                List.copyOf(keyColumns.values()),
                Lists.map(keyColumns.keySet(), NestedKeyRewriter::normalizeValue)));
    return PlanNodes.createProject(
        PlanNodes.replaceInput(rewritten, input), node.outputs(), representatives);
  }

  /** A group outputs the least encoding of its key. */
  private Aggregate rewriteAggregate(Aggregate aggregate) {
    List<AggregateCall> calls = new ArrayList<>(Lists.map(aggregate.calls(), this::rewriteCall));
    for (Column key : aggregate.keys()) {
      if (KeyNormalizer.isRequired(key.type())) {
        Column representative = allocator.createColumn(key.type());
        representatives.put(key, representative);
        calls.add(Aggregates.createCall(AggregateHandle.MIN, List.of(key), null, representative));
      }
    }
    return new Aggregate(
        aggregate.input(),
        aggregate.step(),
        Lists.map(aggregate.keys(), this::normalizeColumn),
        List.copyOf(calls));
  }

  private AggregateCall rewriteCall(AggregateCall call) {
    List<Column> inputs =
        Lists.map(
            normalizeArguments(call.function(), call.inputs(), call.isDistinct()),
            Column.class::cast);
    return new AggregateCall(
        inputs.size() > call.inputs().size()
            ? Objects.requireNonNull(KEYED_EXTREMES.get(call.function()))
            : call.function(),
        Column.getTypes(inputs),
        inputs,
        call.isDistinct(),
        call.filter(),
        normalizeOrder(call.orderBy()),
        call.outputs());
  }

  private WindowCall rewriteWindowCall(WindowCall call) {
    if (!(call.function() instanceof AggregateHandle function)) {
      return call;
    }
    List<Expression> arguments = normalizeArguments(function, call.arguments(), call.isDistinct());
    return new WindowCall(
        arguments.size() > call.arguments().size()
            ? Objects.requireNonNull(KEYED_EXTREMES.get(function))
            : function,
        arguments,
        call.isDistinct(),
        call.ignoresNulls(),
        call.filter(),
        call.frame(),
        call.output());
  }

  /**
   * Normalizes the arguments that {@code function} compares. A minimum or maximum gains a key
   * argument.
   */
  private List<Expression> normalizeArguments(
      AggregateHandle function, List<? extends Expression> arguments, boolean isDistinct) {
    List<Expression> result = new ArrayList<>(arguments);
    for (int index = 0; index < arguments.size(); index++) {
      if (arguments.get(index) instanceof Column column
          && KeyNormalizer.isRequired(column.type())) {
        if (KEYED_EXTREMES.containsKey(function)) {
          result.add(normalizeColumn(column));
        } else if (index == 0
            && function.hasTrait(AggregateHandle.Trait.REQUIRES_VALUE_ORDER)
            && function != AggregateHandle.ENTROPY
            && column.type().containsType(Type::isInterval)) {
          // The result would be a normalized value, in which 30 days are 1 month.
          throw new WaybillException(
              ErrorCode.UNSUPPORTED_FEATURE,
              "The mode or a quantile of %s is not supported, because it contains an INTERVAL"
                  .formatted(column.type()));
        } else if (index > 0
            || isDistinct
            || function.hasTrait(AggregateHandle.Trait.REQUIRES_VALUE_ORDER)) {
          result.set(index, normalizeColumn(column));
        }
      }
    }
    return List.copyOf(result);
  }

  private List<SortKey> normalizeOrder(List<SortKey> keys) {
    return Lists.map(
        keys,
        key -> new SortKey(normalizeColumn(key.column()), key.isDescending(), key.isNullsFirst()));
  }

  private Column normalizeColumn(Column column) {
    return KeyNormalizer.isRequired(column.type())
        ? keyColumns.computeIfAbsent(column, _ -> allocator.createColumn(column.type()))
        : column;
  }

  /** Normalizes the operands of the comparisons that can become keys of a join. */
  private static Expression normalizeComparisons(Expression condition) {
    boolean isComparison =
        condition instanceof Call call
            && (call.function() instanceof ComparisonOperator
                || call.function() == CoreFunction.IS_NOT_DISTINCT_FROM);
    return Expressions.mapArguments(
        condition,
        isComparison ? NestedKeyRewriter::normalizeValue : NestedKeyRewriter::normalizeComparisons);
  }

  private static Expression normalizeValue(Expression value) {
    return KeyNormalizer.isRequired(value.type())
        ? new Call(CoreFunction.NORMALIZE_KEY, List.of(value), value.type())
        : value;
  }
}
