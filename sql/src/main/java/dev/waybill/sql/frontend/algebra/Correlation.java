package dev.waybill.sql.frontend.algebra;

import dev.waybill.plan.expression.Column;
import dev.waybill.plan.expression.Expression;
import dev.waybill.plan.expression.Expressions;
import dev.waybill.plan.node.Filter;
import dev.waybill.plan.node.Join;
import dev.waybill.plan.node.PlanNode;
import dev.waybill.plan.node.Project;
import dev.waybill.sql.rewrite.Joins;
import dev.waybill.sql.rewrite.Lists;
import dev.waybill.sql.rewrite.PlanNodes;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/**
 * The references from the expressions of a subquery to the columns of one outer plan. References to
 * plans further out count as constants until the enclosing subquery is decorrelated.
 */
public final class Correlation {
  private final List<Column> outerColumns;
  private final IdentityHashMap<PlanNode, Boolean> isCorrelatedByNode = new IdentityHashMap<>();

  Correlation(PlanNode outer, PlanNode subquery) {
    Set<Column> freeColumns = findFreeColumns(subquery);
    outerColumns = outer.outputs().stream().filter(freeColumns::contains).toList();
  }

  /** Returns the columns that {@code plan} references but does not produce. */
  public static Set<Column> findFreeColumns(PlanNode plan) {
    Set<Column> freeColumns = Expressions.findColumns(getExpressions(plan));
    for (PlanNode input : plan.inputs()) {
      input.outputs().forEach(freeColumns::remove);
      freeColumns.addAll(findFreeColumns(input));
    }
    return freeColumns;
  }

  /** Returns whether {@code predicate} holds for any expression of {@code plan} or its inputs. */
  public static boolean containsExpression(PlanNode plan, Predicate<Expression> predicate) {
    return plan.findNodes(PlanNode.class).stream()
        .flatMap(node -> getExpressions(node).stream())
        .anyMatch(predicate);
  }

  /** Replaces expressions of outer columns, the keys of {@code values}, throughout {@code plan}. */
  public static PlanNode substituteOuterValues(PlanNode plan, Map<Expression, Expression> values) {
    return PlanNodes.rewriteBottomUp(
        plan,
        node ->
            PlanNodes.mapExpressions(
                node, expression -> Expressions.substitute(expression, values)));
  }

  List<Column> getOuterColumns() {
    return outerColumns;
  }

  boolean isCorrelated(Expression expression) {
    return Expressions.findColumns(expression).stream().anyMatch(outerColumns::contains);
  }

  /** Returns whether {@code node} or a node below it references an outer column. */
  boolean isCorrelated(PlanNode node) {
    Boolean isCorrelated = isCorrelatedByNode.get(node);
    if (isCorrelated == null) {
      isCorrelated = hasCorrelatedExpression(node);
      for (PlanNode input : node.inputs()) {
        isCorrelated |= isCorrelated(input);
      }
      isCorrelatedByNode.put(node, isCorrelated);
    }
    return isCorrelated;
  }

  boolean hasCorrelatedExpression(PlanNode node) {
    return getExpressions(node).stream().anyMatch(this::isCorrelated);
  }

  /** The arguments of all other operators are columns of their inputs. */
  private static List<Expression> getExpressions(PlanNode node) {
    return switch (node) {
      case Filter filter -> List.of(filter.condition());
      case Project project -> project.expressions();
      case Join join ->
          Lists.union(
              Joins.getConditions(join), Expressions.splitConjuncts(Joins.getMarkCondition(join)));
      default -> List.of();
    };
  }
}
