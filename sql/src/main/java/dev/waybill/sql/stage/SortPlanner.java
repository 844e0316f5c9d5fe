package dev.waybill.sql.stage;

import dev.waybill.common.type.Type;
import dev.waybill.plan.expression.Column;
import dev.waybill.plan.node.Limit;
import dev.waybill.plan.node.PlanNode;
import dev.waybill.plan.node.RangeIndex;
import dev.waybill.plan.node.Sort;
import dev.waybill.plan.node.SortKey;
import dev.waybill.plan.stage.StageOutput;
import dev.waybill.sql.cost.Estimator;
import dev.waybill.sql.rewrite.ColumnAllocator;
import dev.waybill.sql.rewrite.KeySampler;
import dev.waybill.sql.rewrite.Lists;
import dev.waybill.sql.rewrite.PlanNodes;
import java.util.List;

/** Plans LIMIT, top-N and the ORDER BY of a query. */
final class SortPlanner {
  /** Tie-breakers that join the sort keys in the range boundaries, to divide frequent keys. */
  private static final int RANGE_TIE_BREAKER_COUNT = 2;

  private final Exchanges exchanges;
  private final Estimator estimator;
  private final ColumnAllocator allocator;

  SortPlanner(Exchanges exchanges, Estimator estimator, ColumnAllocator allocator) {
    this.exchanges = exchanges;
    this.estimator = estimator;
    this.allocator = allocator;
  }

  /** Plans {@code limit}. If its input is a sort, {@code input} is the input of that sort. */
  Fragment planLimit(Limit limit, Fragment input) {
    Sort sort = limit.input() instanceof Sort node ? node : null;
    Fragment sorted =
        sort == null || sort.keys().equals(PlanNodes.findScanOrder(sort.input()))
            ? input
            : input.append(sort);
    if (input.isSingleTask()) {
      return sorted.append(limit);
    }
    long localCount = limit.getEnd();
    Fragment gathered =
        exchanges.gather(
            localCount == Limit.UNLIMITED
                ? input
                : sorted.append(new Limit(limit.input(), 0, localCount)));
    return (sort == null ? gathered : gathered.append(sort)).append(limit);
  }

  Fragment planSort(Sort sort, Fragment input) {
    if (input.getDistribution() == Distribution.Basic.RANGE || exchanges.isSmallSingleTask(input)) {
      return input.append(sort);
    }
    boolean isSmall = exchanges.fitsSingleTask(sort.input()) || exchanges.getPartitionCount() == 1;
    if (isSmall && input.isMaterialized()) {
      // A stage with only broadcast reads has one task, so no further shuffle is necessary.
      return Fragment.of(exchanges.broadcast(input, List.of()), Distribution.Basic.SINGLE)
          .append(sort);
    }
    return (isSmall ? exchanges.gather(input) : partitionByRange(sort, input)).append(sort);
  }

  private Fragment partitionByRange(Sort sort, Fragment input) {
    boolean isCheapToRepeat =
        input.isMaterialized()
            || input.branches().stream()
                .allMatch(branch -> PlanNodes.isScanPipeline(branch.root()));
    Fragment source = isCheapToRepeat ? input : exchanges.spread(input, input.getOutputs());
    List<SortKey> keys =
        PlanNodes.appendTieBreakers(
            sort.keys(), sort.tieBreakers().stream().limit(RANGE_TIE_BREAKER_COUNT).toList());
    PlanNode sample = sampleKeys(source, keys, estimator.estimateRowCount(sort.input()));
    Column rangeIndex = allocator.createColumn(Type.BIGINT);
    int rangeCount = exchanges.getPartitionCount();
    Fragment indexed =
        source.append(new RangeIndex(source.getRoot(), keys, sample, rangeCount, rangeIndex));
    return exchanges.writeStages(
        indexed, new StageOutput.Indexed(rangeIndex, rangeCount), input.getOutputs());
  }

  private PlanNode sampleKeys(Fragment source, List<SortKey> keys, double rowCount) {
    var sampler = new KeySampler(keys, exchanges.getPartitionCount(), rowCount, allocator);
    List<Pipeline> branches =
        Lists.map(
            source.branches(),
            branch ->
                new Pipeline(
                    sampler.sampleKeys(branch.root()), Distribution.Basic.ARBITRARY, null));
    return exchanges.broadcast(new Fragment(branches), List.of());
  }
}
