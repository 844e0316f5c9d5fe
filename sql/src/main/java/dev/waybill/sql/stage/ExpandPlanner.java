package dev.waybill.sql.stage;

import dev.waybill.plan.expression.Column;
import dev.waybill.plan.expression.Expression;
import dev.waybill.plan.node.Aggregate;
import dev.waybill.plan.node.Expand;
import dev.waybill.sql.cost.CostModel;
import dev.waybill.sql.cost.Estimate;
import dev.waybill.sql.cost.Estimator;
import dev.waybill.sql.rewrite.Lists;
import java.util.List;

/** Decides whether rows are shuffled before an {@link Expand} multiplies them. */
final class ExpandPlanner {
  /**
   * If these many large grouping sets do not shrink, another shuffle adds a quarter of the rows.
   */
  private static final int MIN_LARGE_SET_COUNT = 4;

  private final Exchanges exchanges;
  private final Estimator estimator;
  private final CostModel costModel;
  private final boolean sharesPartitioning;

  ExpandPlanner(
      Exchanges exchanges, Estimator estimator, CostModel costModel, boolean sharesPartitioning) {
    this.exchanges = exchanges;
    this.estimator = estimator;
    this.costModel = costModel;
    this.sharesPartitioning = sharesPartitioning;
  }

  /**
   * Shuffles {@code input} if all projections, or all large grouping sets, share an evenly spread
   * key, or if many tasks would each expand the same groups of a partial aggregate.
   *
   * @param sharedKeys the input columns that every projection outputs among {@code consumerKeys}
   */
  Fragment distributeInput(
      Expand expand, Fragment input, List<Column> sharedKeys, List<Column> consumerKeys) {
    if (costModel.isEvenlySpread(estimator.estimateNode(expand.input()), sharedKeys)
        && !costModel.reducesLocally(
            estimator.estimateNode(expand),
            Lists.filter(consumerKeys, expand.outputs()::contains))) {
      return groupRows(input, sharedKeys);
    }
    if (!(expand.input() instanceof Aggregate partial)
        || !partial.step().producesState()
        || exchanges.fitsSingleTask(partial)) {
      return input;
    }
    Estimate estimate = estimator.estimateNode(partial);
    List<Column> largeSetKeys = findKeysOfLargeSets(expand, partial.keys(), estimate);
    if (sharesPartitioning && costModel.isEvenlySpread(estimate, largeSetKeys)) {
      return groupRows(input, largeSetKeys);
    }
    return estimate.getGroupCount(partial.keys()) < estimate.rowCount() / 2
        ? groupRows(input, partial.keys())
        : input;
  }

  /**
   * Returns the {@code keys} that are in every grouping set which tasks cannot reduce, or none if
   * those sets are few. Partitioned by them, each group of those sets is shuffled as one row.
   */
  private List<Column> findKeysOfLargeSets(Expand expand, List<Column> keys, Estimate input) {
    List<List<Expression>> largeSets =
        Lists.filter(
            expand.projections(),
            projection ->
                !costModel.reducesLocally(input, Lists.filter(keys, projection::contains)));
    return largeSets.size() < MIN_LARGE_SET_COUNT
        ? List.of()
        : Lists.filter(keys, key -> largeSets.stream().allMatch(set -> set.contains(key)));
  }

  private Fragment groupRows(Fragment input, List<Column> keys) {
    return exchanges.isGroupedBy(input, keys) ? input : exchanges.shuffleAndMerge(input, keys);
  }
}
