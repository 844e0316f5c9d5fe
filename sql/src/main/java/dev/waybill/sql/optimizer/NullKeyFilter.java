package dev.waybill.sql.optimizer;

import dev.waybill.plan.expression.Column;
import dev.waybill.plan.expression.Expression;
import dev.waybill.plan.expression.Expressions;
import dev.waybill.plan.node.Aggregate;
import dev.waybill.plan.node.Join;
import dev.waybill.plan.node.JoinType;
import dev.waybill.plan.node.PlanNode;
import dev.waybill.plan.node.Union;
import dev.waybill.sql.cost.Estimate;
import dev.waybill.sql.rewrite.ExpressionProperties;
import dev.waybill.sql.rewrite.Joins;
import dev.waybill.sql.rewrite.Lists;
import dev.waybill.sql.rewrite.PlanNodes;
import java.util.List;
import java.util.function.ToDoubleFunction;

/** Drops the rows that cannot match because of a NULL key, which would all go to one partition. */
final class NullKeyFilter {
  private static final double MIN_NULL_FRACTION = 0.001;

  private NullKeyFilter() {}

  static PlanNode addFilters(PlanNode root, OptimizerContext context, FilterPushdown pushdown) {
    return PlanNodes.rewriteBottomUp(
        root,
        node ->
            node instanceof Join join && context.isShuffleJoin(join)
                ? filterInputs(join, context, pushdown)
                : node);
  }

  private static PlanNode filterInputs(
      Join join, OptimizerContext context, FilterPushdown pushdown) {
    List<Joins.Equality> equalities =
        Lists.filter(Joins.findEqualities(join), equality -> !equality.isNullSafe());
    PlanNode left =
        Joins.dropsUnmatchedLeft(join.type())
            ? filterInput(
                join.left(), Lists.map(equalities, Joins.Equality::left), context, pushdown)
            : join.left();
    PlanNode right =
        Joins.dropsUnmatchedRight(join.type())
            ? filterInput(
                join.right(), Lists.map(equalities, Joins.Equality::right), context, pushdown)
            : join.right();
    var filtered = (Join) PlanNodes.replaceInputs(join, List.of(left, right));
    return (join.type() == JoinType.LEFT || join.type() == JoinType.LEFT_ANTI)
            && equalities.size() == 1
            && equalities.getFirst().left() instanceof Column key
        ? separateNullKeys(filtered, key, context, pushdown)
        : filtered;
  }

  /**
   * Lets the preserved input of {@code join} read buckets that omit NULL keys. The rows with those
   * have no match, so a scan of the files adds them without a join.
   */
  private static PlanNode separateNullKeys(
      Join join, Column key, OptimizerContext context, FilterPushdown pushdown) {
    PlanNode rows = join.left();
    if (!PlanNodes.isScanPipeline(rows) || context.hasBuckets(rows, List.of(key))) {
      return join;
    }
    PlanNode matchable = pushdown.pushFilters(rows, List.of(createNotNull(key)));
    if (!context.hasBuckets(matchable, List.of(key))) {
      return join;
    }
    PlanNode unmatched =
        PlanNodes.padWithNulls(
            pushdown.pushFilters(rows, List.of(Expressions.createIsNull(key))), join.outputs());
    return new Union(
        Lists.map(
            List.of(Joins.replaceInput(join, 0, matchable), unmatched),
            context.allocator()::copyPlan),
        join.outputs());
  }

  private static PlanNode filterInput(
      PlanNode input, List<Expression> keys, OptimizerContext context, FilterPushdown pushdown) {
    Estimate estimate = context.estimator().estimateNode(input);
    List<Expression> conjuncts =
        Expressions.findColumns(keys).stream()
            .filter(column ->
                keys.stream()
                    .anyMatch(key -> ExpressionProperties.propagatesNulls(key, List.of(column))))
            .filter(column ->
                estimate.getColumn(column).nullFraction() >= MIN_NULL_FRACTION
                    || removesAggregatedRows(input, column, context, pushdown))
            .map(NullKeyFilter::createNotNull)
            .toList();
    return conjuncts.isEmpty() ? input : pushdown.pushFilters(input, conjuncts);
  }

  /**
   * Returns whether the filter drops many rows below an aggregate, whose output has only one NULL
   * group. Its scan can then also read buckets that omit NULL keys.
   */
  private static boolean removesAggregatedRows(
      PlanNode input, Column column, OptimizerContext context, FilterPushdown pushdown) {
    List<Aggregate> aggregates = input.findNodes(Aggregate.class);
    if (aggregates.isEmpty()
        || context.estimator().estimateNode(input).getColumn(column).nullFraction() == 0) {
      return false;
    }
    ToDoubleFunction<List<Aggregate>> rowCounter =
        nodes ->
            nodes.stream()
                .mapToDouble(node -> context.estimator().estimateRowCount(node.input()))
                .sum();
    PlanNode filtered = pushdown.pushFilters(input, List.of(createNotNull(column)));
    return rowCounter.applyAsDouble(filtered.findNodes(Aggregate.class))
        < (1 - MIN_NULL_FRACTION) * rowCounter.applyAsDouble(aggregates);
  }

  private static Expression createNotNull(Column column) {
    return Expressions.createNot(Expressions.createIsNull(column));
  }
}
