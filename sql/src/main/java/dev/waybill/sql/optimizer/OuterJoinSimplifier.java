package dev.waybill.sql.optimizer;

import dev.waybill.plan.expression.Column;
import dev.waybill.plan.expression.Expression;
import dev.waybill.plan.expression.Expressions;
import dev.waybill.plan.node.Aggregate;
import dev.waybill.plan.node.Filter;
import dev.waybill.plan.node.Join;
import dev.waybill.plan.node.JoinType;
import dev.waybill.plan.node.PlanNode;
import dev.waybill.plan.node.Project;
import dev.waybill.sql.rewrite.ExpressionProperties;
import dev.waybill.sql.rewrite.Joins;
import dev.waybill.sql.rewrite.Lists;
import dev.waybill.sql.rewrite.PlanNodes;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** Converts outer joins whose NULL-extended rows a later condition discards. */
final class OuterJoinSimplifier {
  private OuterJoinSimplifier() {}

  static PlanNode simplifyOuterJoins(PlanNode root) {
    return simplifyNode(root, List.of());
  }

  /** {@code conditions} must be TRUE for a row of {@code node} to affect the result. */
  private static PlanNode simplifyNode(PlanNode node, List<Expression> conditions) {
    if (node instanceof Join join) {
      return simplifyJoin(join, conditions);
    }
    List<Expression> inputConditions =
        switch (node) {
          case Filter filter -> Lists.union(conditions, List.of(filter.condition()));
          case Project project ->
              translateConditions(conditions, PlanNodes.getAssignments(project));
          case Aggregate aggregate ->
              translateConditions(conditions, Lists.zipToMap(aggregate.keys(), aggregate.keys()));
          default -> List.of();
        };
    return PlanNodes.mapInputs(node, input -> simplifyNode(input, inputConditions));
  }

  private static List<Expression> translateConditions(
      List<Expression> conditions, Map<Column, Expression> assignments) {
    return assignments.entrySet().stream()
        .filter(assignment -> rejectsNulls(conditions, List.of(assignment.getKey())))
        .map(assignment -> Expressions.createNot(Expressions.createIsNull(assignment.getValue())))
        .toList();
  }

  private static PlanNode simplifyJoin(Join join, List<Expression> conditions) {
    JoinType type = join.type();
    if (type == JoinType.FULL && rejectsNulls(conditions, join.left().outputs())) {
      type = JoinType.LEFT;
    }
    if ((type == JoinType.LEFT || type == JoinType.FULL)
        && rejectsNulls(conditions, join.right().outputs())) {
      type = type == JoinType.LEFT ? JoinType.INNER : JoinType.RIGHT;
    }
    // Removing a row from a NULL-extended input could add a NULL-extended row to the output.
    List<Expression> leftConditions =
        new ArrayList<>(type == JoinType.RIGHT || type == JoinType.FULL ? List.of() : conditions);
    List<Expression> rightConditions =
        new ArrayList<>(type == JoinType.LEFT || type == JoinType.FULL ? List.of() : conditions);
    if (Joins.dropsUnmatchedLeft(type)) {
      leftConditions.addAll(Joins.getConditions(join));
    }
    if (Joins.dropsUnmatchedRight(type)) {
      rightConditions.addAll(Joins.getConditions(join));
    }
    return Joins.orientLeft(
        new Join(
            type,
            simplifyNode(join.left(), leftConditions),
            simplifyNode(join.right(), rightConditions),
            join.keys(),
            join.residual(),
            join.mark(),
            join.outputs()));
  }

  private static boolean rejectsNulls(List<Expression> conditions, List<Column> columns) {
    return conditions.stream()
        .anyMatch(condition -> ExpressionProperties.rejectsNulls(condition, columns));
  }
}
