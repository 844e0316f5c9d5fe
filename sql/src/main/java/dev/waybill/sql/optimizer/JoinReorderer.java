package dev.waybill.sql.optimizer;

import dev.waybill.function.FunctionRegistry;
import dev.waybill.plan.expression.Column;
import dev.waybill.plan.expression.Expression;
import dev.waybill.plan.expression.Expressions;
import dev.waybill.plan.node.Aggregate;
import dev.waybill.plan.node.Expand;
import dev.waybill.plan.node.Join;
import dev.waybill.plan.node.PlanNode;
import dev.waybill.plan.node.Project;
import dev.waybill.sql.optimizer.JoinEnumerator.AggregateUsage;
import dev.waybill.sql.rewrite.Aggregates;
import dev.waybill.sql.rewrite.ColumnPruner;
import dev.waybill.sql.rewrite.Lists;
import dev.waybill.sql.rewrite.PlanNodes;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Replaces each tree of joins with the cheapest equivalent tree. */
final class JoinReorderer {
  private final OptimizerContext context;
  private final boolean expectsAggregationPushdown;

  JoinReorderer(OptimizerContext context, boolean expectsAggregationPushdown) {
    this.context = context;
    this.expectsAggregationPushdown = expectsAggregationPushdown;
  }

  PlanNode reorderJoins(PlanNode root) {
    return rewriteNode(root, null);
  }

  private PlanNode rewriteNode(PlanNode node, @Nullable AggregateUsage usage) {
    if (node instanceof Join join && JoinGraph.isReorderable(join)) {
      return reorderTree(join, usage);
    }
    AggregateUsage inputUsage = findInputUsage(node, usage);
    return PlanNodes.mapInputs(node, input -> rewriteNode(input, inputUsage));
  }

  private @Nullable AggregateUsage findInputUsage(PlanNode node, @Nullable AggregateUsage usage) {
    if (node instanceof Aggregate aggregate
        && expectsAggregationPushdown
        && Aggregates.isDecomposable(aggregate.calls())) {
      return new AggregateUsage(
          new LinkedHashSet<>(aggregate.keys()),
          new LinkedHashSet<>(Aggregates.findArgumentColumns(aggregate.calls())));
    }
    if (usage == null || !(node instanceof Project || node instanceof Expand)) {
      return null;
    }
    if (node instanceof Project project
        && Lists.map(usage.argumentColumns(), PlanNodes.getAssignments(project)::get).stream()
            .anyMatch(FunctionRegistry::canFail)) {
      return null;
    }
    return mapUsage(
        usage,
        columns ->
            new LinkedHashSet<>(ColumnPruner.findRequiredInputColumns(node, columns).getFirst()));
  }

  private static AggregateUsage mapUsage(AggregateUsage usage, UnaryOperator<Set<Column>> mapper) {
    return new AggregateUsage(
        mapper.apply(usage.keyColumns()), mapper.apply(usage.argumentColumns()));
  }

  private PlanNode reorderTree(Join root, @Nullable AggregateUsage usage) {
    var graph = new JoinGraph(root);
    List<Expression> outputs = Lists.map(root.outputs(), graph::resolveAliases);
    AggregateUsage resolvedUsage =
        usage == null
            ? null
            : mapUsage(
                usage,
                columns -> Expressions.findColumns(Lists.map(columns, graph::resolveAliases)));
    PlanNode tree =
        new JoinEnumerator(graph, context, Expressions.findColumns(outputs), resolvedUsage)
            .joinRelations(
                Lists.map(graph.getRelations(), relation -> reorderJoins(relation.node())));
    return PlanNodes.createProject(tree, root.outputs(), Lists.zipToMap(root.outputs(), outputs));
  }
}
