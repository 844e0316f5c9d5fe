package dev.waybill.sql.optimizer;

import dev.waybill.function.PlanFailures;
import dev.waybill.plan.expression.AggregateHandle;
import dev.waybill.plan.expression.Call;
import dev.waybill.plan.expression.Column;
import dev.waybill.plan.expression.ComparisonOperator;
import dev.waybill.plan.expression.Expression;
import dev.waybill.plan.expression.Expressions;
import dev.waybill.plan.node.Aggregate;
import dev.waybill.plan.node.AggregateCall;
import dev.waybill.plan.node.GroupTopN;
import dev.waybill.plan.node.Join;
import dev.waybill.plan.node.JoinType;
import dev.waybill.plan.node.PlanNode;
import dev.waybill.plan.node.Project;
import dev.waybill.plan.node.SortKey;
import dev.waybill.plan.node.WorkingTable;
import dev.waybill.sql.rewrite.Aggregates;
import dev.waybill.sql.rewrite.ExpressionProperties;
import dev.waybill.sql.rewrite.Joins;
import dev.waybill.sql.rewrite.Lists;
import dev.waybill.sql.rewrite.PlanNodes;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Avoids the pairs of a join on equalities and one inequality if only the most extreme value of one
 * input matters.
 *
 * <ul>
 *   <li>A semi, anti or mark join compares with the minimum or maximum of each key.
 *   <li>The nearest match of each row, as in a correlated {@code ORDER BY time DESC LIMIT 1}, has
 *       the value that {@link InequalityAggregator} finds, so the inequality becomes a key.
 * </ul>
 */
final class NearestMatchSelector {
  private NearestMatchSelector() {}

  /** The keys of the joins in {@code root} must be extracted. */
  static PlanNode selectMatches(PlanNode root, OptimizerContext context) {
    return PlanNodes.rewriteBottomUp(
        root,
        node ->
            switch (node) {
              case Join join -> reduceSubquery(join, context);
              case GroupTopN topN when topN.limit() == 1 ->
                  PlanNodes.mapInputs(topN, _ -> joinNearestRows(topN, context));
              default -> node;
            });
  }

  /** Returns the residual of {@code join} as a comparison of a right column, or null. */
  private static @Nullable Call findInequality(Join join, OptimizerContext context) {
    Call inequality =
        join.residual() == null
            ? null
            : Joins.matchInequality(join.residual(), join.right().outputs(), join.left().outputs());
    return inequality != null
            && inequality.arguments().getFirst() instanceof Column
            && !PlanFailures.canFail(join)
            && !WorkingTable.isReadBy(join)
            && context.hasManyPairsPerRow(join)
        ? inequality
        : null;
  }

  private static PlanNode reduceSubquery(Join join, OptimizerContext context) {
    boolean testsExistence =
        Set.of(JoinType.LEFT_SEMI, JoinType.LEFT_ANTI, JoinType.MARK).contains(join.type())
            && Joins.getMarkCondition(join) == null;
    Call inequality = testsExistence ? findInequality(join, context) : null;
    List<Column> keys = Lists.union(Joins.getRightKeys(join), List.of());
    if (inequality == null || keys.contains(inequality.arguments().getFirst())) {
      return join;
    }
    var value = (Column) inequality.arguments().getFirst();
    AggregateCall extreme = createExtreme(isLowerBound(inequality), value, context);
    var groups = new Aggregate(join.right(), Aggregate.Step.SINGLE, keys, List.of(extreme));
    return Joins.replaceInput(
        join,
        1,
        PlanNodes.createProject(
            groups,
            Lists.union(keys, List.of(value)),
            Map.of(value, extreme.outputs().getFirst())));
  }

  private static PlanNode joinNearestRows(GroupTopN topN, OptimizerContext context) {
    Project project = PlanNodes.ensureProject(topN.input());
    if (!(project.input() instanceof Join original)
        || original.type() != JoinType.INNER
        || PlanFailures.canFail(project)) {
      return topN.input();
    }
    Map<Column, Expression> assignments = PlanNodes.getAssignments(project);
    SortKey order = topN.orderBy().getFirst();
    for (Join join : List.of(original, Joins.swapInputs(original))) {
      Call inequality = findInequality(join, context);
      List<Column> leftColumns = join.left().outputs();
      if (inequality != null
          && inequality.arguments().getFirst().equals(assignments.get(order.column()))
          && leftColumns.containsAll(
              Expressions.findColumns(Lists.map(topN.partitionBy(), assignments::get)))
          && leftColumns.stream().allMatch(ExpressionProperties::hasExactEquality)
          && PlanSimplifier.isUniqueKey(List.copyOf(leftColumns), join.left())) {
        var value = (Column) inequality.arguments().getFirst();
        PlanNode right = context.definitions().sharePlan(join.right());
        AggregateCall nearest = createExtreme(order.isDescending(), value, context);
        Join pairs =
            Joins.createJoin(JoinType.INNER, join.left(), right, Joins.getConditions(join), null);
        PlanNode left =
            InequalityAggregator.rewriteAggregate(
                new Aggregate(pairs, Aggregate.Step.SINGLE, leftColumns, List.of(nearest)),
                context);
        return PlanNodes.replaceInput(
            project, Joins.addKey(join, left, nearest.outputs().getFirst(), right, value));
      }
    }
    return topN.input();
  }

  private static boolean isLowerBound(Call inequality) {
    return ((ComparisonOperator) inequality.function()).isLowerBound();
  }

  private static AggregateCall createExtreme(
      boolean isMaximum, Column value, OptimizerContext context) {
    return Aggregates.createCall(
        isMaximum ? AggregateHandle.MAX : AggregateHandle.MIN,
        List.of(value),
        null,
        context.allocator().createColumn(value.type()));
  }
}
