package dev.waybill.sql.optimizer;

import dev.waybill.plan.expression.Column;
import dev.waybill.plan.expression.Expressions;
import dev.waybill.plan.node.Filter;
import dev.waybill.plan.node.Join;
import dev.waybill.plan.node.JoinType;
import dev.waybill.plan.node.PlanNode;
import dev.waybill.plan.node.Project;
import dev.waybill.plan.node.Window;
import dev.waybill.sql.cost.CostModel;
import dev.waybill.sql.cost.Estimate;
import dev.waybill.sql.cost.Estimator;
import dev.waybill.sql.rewrite.ColumnAllocator;
import dev.waybill.sql.rewrite.Joins;
import dev.waybill.sql.rewrite.Lists;
import dev.waybill.sql.rewrite.PlanNodes;
import dev.waybill.sql.rewrite.ScanColumn;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * What the cost-based rules of one query share.
 *
 * @param bucketKeysOfScan returns the keys by which a filtered scan is available without a shuffle
 */
record OptimizerContext(
    ColumnAllocator allocator,
    Definitions definitions,
    Estimator estimator,
    CostModel costModel,
    Function<PlanNode, List<List<Column>>> bucketKeysOfScan) {
  /** Comparing this many pairs costs about as much as shuffling and sorting a row. */
  private static final double MIN_PAIRS_PER_ROW = 32;

  /** Returns whether the stage planner is expected to shuffle both inputs of {@code join}. */
  boolean isShuffleJoin(Join join) {
    boolean hasKeys = !Joins.findEqualities(join).isEmpty();
    return !costModel
        .chooseJoinStrategy(
            join.type(), hasKeys, describeInput(join.left()), describeInput(join.right()))
        .isBroadcast();
  }

  /** Returns whether {@code node} is a scan pipeline with buckets by some of {@code keys}. */
  boolean hasBuckets(PlanNode node, List<Column> keys) {
    List<Column> scanned =
        keys.stream()
            .flatMap(key -> Stream.ofNullable(ScanColumn.traceColumn(node, key)))
            .map(ScanColumn::column)
            .toList();
    return bucketKeysOfScan.apply(node).stream().anyMatch(scanned::containsAll);
  }

  boolean hasOversizedGroup(PlanNode node, List<Column> keys) {
    return costModel.hasOversizedGroup(estimator.estimateNode(node), keys);
  }

  boolean exceedsBroadcastLimit(PlanNode node) {
    return costModel.exceedsBroadcastLimit(describeInput(node));
  }

  /** Returns whether every valid build side of the left-oriented {@code join} is too large. */
  boolean hasOnlyLargeBuildSides(Join join) {
    return exceedsBroadcastLimit(join.right())
        && (join.type() != JoinType.INNER || exceedsBroadcastLimit(join.left()));
  }

  /** Returns the pairs of rows for which the equalities of {@code join} hold. */
  private double estimateKeyPairCount(Join join) {
    Estimate left = estimator.estimateNode(join.left());
    Estimate right = estimator.estimateNode(join.right());
    List<Joins.Equality> equalities = Joins.findEqualities(join);
    Set<Column> leftKeys = Expressions.findColumns(Lists.map(equalities, Joins.Equality::left));
    Set<Column> rightKeys = Expressions.findColumns(Lists.map(equalities, Joins.Equality::right));
    // The most frequent keys of both inputs are assumed to be the same.
    return left.rowCount()
        * right.rowCount()
        * Math.max(
            1 / Math.max(left.getGroupCount(leftKeys), right.getGroupCount(rightKeys)),
            left.getLargestGroupFraction(leftKeys, /* assumesSkew= */ false)
                * right.getLargestGroupFraction(rightKeys, /* assumesSkew= */ false));
  }

  /** Returns whether {@code join} compares each row with many others. */
  boolean hasManyPairsPerRow(Join join) {
    return estimateKeyPairCount(join)
        > MIN_PAIRS_PER_ROW
            * (estimator.estimateRowCount(join.left()) + estimator.estimateRowCount(join.right()));
  }

  CostModel.JoinInput describeInput(PlanNode input) {
    return CostModel.JoinInput.of(estimator.estimateNode(input), /* isPartitioned= */ false);
  }

  /** Returns whether the stage planner is expected to partition {@code node} by {@code column}. */
  boolean isPartitionKey(PlanNode node, Column column) {
    return switch (node) {
      case Filter filter -> isPartitionKey(filter.input(), column);
      case Window window when window.isUnorderedNumbering() ->
          window.partitionBy().getFirst().equals(column);
      case Project project ->
          PlanNodes.getAssignments(project).get(column) instanceof Column source
              && isPartitionKey(project.input(), source);
      case Join join when isShuffleJoin(join) -> {
        List<Joins.Equality> equalities = Joins.findEqualities(join);
        yield equalities.size() == 1
            && List.of(equalities.getFirst().left(), equalities.getFirst().right())
                .contains(column);
      }
      case Join _ ->
          node.inputs().stream()
              .anyMatch(input -> input.outputs().contains(column) && isPartitionKey(input, column));
      default -> PlanNodes.findPartitionColumns(node).equals(List.of(column));
    };
  }
}
