package dev.waybill.sql.optimizer;

import dev.waybill.function.FunctionRegistry;
import dev.waybill.function.PlanFailures;
import dev.waybill.plan.expression.Column;
import dev.waybill.plan.expression.Expression;
import dev.waybill.plan.expression.Expressions;
import dev.waybill.plan.node.Aggregate;
import dev.waybill.plan.node.Expand;
import dev.waybill.plan.node.Filter;
import dev.waybill.plan.node.Join;
import dev.waybill.plan.node.PlanNode;
import dev.waybill.plan.node.Project;
import dev.waybill.plan.node.PythonCall;
import dev.waybill.plan.node.Union;
import dev.waybill.plan.node.Unnest;
import dev.waybill.plan.node.Window;
import dev.waybill.sql.rewrite.ExpressionProperties;
import dev.waybill.sql.rewrite.Joins;
import dev.waybill.sql.rewrite.Lists;
import dev.waybill.sql.rewrite.PlanNodes;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;

/**
 * Moves each conjunct of a filter as close to the scans as its columns allow. One that can fail
 * never overtakes a conjunct or a join that may guard it.
 */
final class FilterPushdown {
  private final UnaryOperator<Expression> simplifier;

  private final boolean isOptional;

  /** An {@code isOptional} pushdown leaves the input of each operator that can fail unchanged. */
  FilterPushdown(UnaryOperator<Expression> simplifier, boolean isOptional) {
    this.simplifier = simplifier;
    this.isOptional = isOptional;
  }

  /** Returns {@code node} filtered by {@code conjuncts}, with the same outputs. */
  PlanNode pushFilters(PlanNode node, List<Expression> conjuncts) {
    if (isOptional && PlanFailures.canFail(node)) {
      return PlanNodes.createFilter(node, conjuncts);
    }
    return switch (node) {
      case Filter filter ->
          pushFilters(
              filter.input(),
              Lists.union(Expressions.splitConjuncts(filter.condition()), conjuncts));
      case Join join -> JoinFilterPushdown.pushFilters(Joins.orientLeft(join), conjuncts, this);
      case Union union -> pushIntoUnion(union, conjuncts);
      case Project project -> pushThrough(node, conjuncts, PlanNodes.getAssignments(project));
      case Expand expand -> pushThrough(node, conjuncts, PlanNodes.getUniformAssignments(expand));
      case PythonCall call ->
          pushThrough(node, conjuncts, Lists.zipToMap(call.retained(), call.retained()));
      case Unnest unnest ->
          pushThrough(node, conjuncts, Lists.zipToMap(unnest.retained(), unnest.retained()));
      case Aggregate aggregate -> pushThroughKeys(node, conjuncts, aggregate.keys());
      case Window window -> pushThroughKeys(node, conjuncts, window.partitionBy());
      default ->
          PlanNodes.createFilter(
              PlanNodes.mapInputs(node, input -> pushFilters(input, List.of())), conjuncts);
    };
  }

  /**
   * Returns the simplified conjuncts of {@code conjunct} after substituting {@code assignments}.
   */
  List<Expression> translateConjunct(Expression conjunct, Map<Column, Expression> assignments) {
    Expression substituted = Expressions.substitute(conjunct, assignments);
    return Expressions.splitConjuncts(
        substituted.equals(conjunct) ? conjunct : simplifier.apply(substituted));
  }

  private PlanNode pushIntoUnion(Union union, List<Expression> conjuncts) {
    Expression condition = Expressions.createAnd(conjuncts);
    return PlanNodes.mapInputs(
        union,
        input ->
            pushFilters(
                input,
                translateConjunct(condition, Lists.zipToMap(union.outputs(), input.outputs()))));
  }

  private PlanNode pushThroughKeys(PlanNode node, List<Expression> conjuncts, List<Column> keys) {
    List<Column> exactKeys = Lists.filter(keys, ExpressionProperties::hasExactEquality);
    return pushThrough(node, conjuncts, Lists.zipToMap(exactKeys, exactKeys));
  }

  /** Pushes the conjuncts that read only the outputs that {@code assignments} defines. */
  private PlanNode pushThrough(
      PlanNode node, List<Expression> conjuncts, Map<Column, Expression> assignments) {
    List<Expression> pushed = new ArrayList<>();
    List<Expression> retained = new ArrayList<>();
    for (Expression conjunct : conjuncts) {
      if (Joins.readsOnly(conjunct, assignments.keySet())
          && (retained.isEmpty() || !FunctionRegistry.canFail(conjunct))
          && ExpressionInliner.canInline(conjunct, assignments)) {
        pushed.addAll(translateConjunct(conjunct, assignments));
      } else {
        retained.add(conjunct);
      }
    }
    return PlanNodes.createFilter(
        PlanNodes.mapInputs(node, input -> pushFilters(input, pushed)), retained);
  }
}
