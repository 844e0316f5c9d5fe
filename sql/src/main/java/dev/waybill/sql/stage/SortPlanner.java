package dev.waybill.sql.stage;

import dev.waybill.common.type.Type;
import dev.waybill.function.FunctionRegistry;
import dev.waybill.plan.expression.Column;
import dev.waybill.plan.expression.Expression;
import dev.waybill.plan.expression.Expressions;
import dev.waybill.plan.expression.Literal;
import dev.waybill.plan.node.Filter;
import dev.waybill.plan.node.Limit;
import dev.waybill.plan.node.PlanNode;
import dev.waybill.plan.node.Project;
import dev.waybill.plan.node.RangeIndex;
import dev.waybill.plan.node.Scan;
import dev.waybill.plan.node.Sort;
import dev.waybill.plan.node.SortKey;
import dev.waybill.plan.stage.StageOutput;
import dev.waybill.sql.cost.Estimator;
import dev.waybill.sql.rewrite.ColumnAllocator;
import dev.waybill.sql.rewrite.ColumnPruner;
import dev.waybill.sql.rewrite.Lists;
import dev.waybill.sql.rewrite.PlanNodes;
import java.util.ArrayList;
import java.util.List;

/** Plans LIMIT, top-N and the ORDER BY of a query. */
final class SortPlanner {
  private static final int SAMPLE_ROWS_PER_RANGE = 16;

  /** Tie-breakers that join the sort keys in the range boundaries, to divide frequent keys. */
  private static final int RANGE_TIE_BREAKER_COUNT = 2;

  /** The results of {@code hash} are uniform from 0 up to this value. */
  private static final double HASH_VALUE_COUNT = 0x1p63;

  private final Exchanges exchanges;
  private final Estimator estimator;
  private final ColumnAllocator allocator;

  SortPlanner(Exchanges exchanges, Estimator estimator, ColumnAllocator allocator) {
    this.exchanges = exchanges;
    this.estimator = estimator;
    this.allocator = allocator;
  }

  /** Returns how many rows each task must keep for {@code limit}. */
  static long getLocalCount(Limit limit) {
    return limit.offset() + Math.min(limit.count(), Limit.UNLIMITED - limit.offset());
  }

  /** Returns the (file, row) order if {@code node} outputs its scan's row position, or no keys. */
  static List<SortKey> findScanOrder(PlanNode node) {
    if (!PlanNodes.isScanPipeline(node)) {
      return List.of();
    }
    Scan scan = node.findNodes(Scan.class).getFirst();
    int index = scan.columnNames().indexOf(Scan.ROW_POSITION_COLUMN);
    return index >= 0 && node.outputs().contains(scan.outputs().get(index))
        ? List.of(PlanNodes.createAscendingKey(scan.outputs().get(index)))
        : List.of();
  }

  /** Plans {@code limit}. If its input is a sort, {@code input} is the input of that sort. */
  Fragment planLimit(Limit limit, Fragment input) {
    Sort sort = limit.input() instanceof Sort node ? node : null;
    Fragment sorted =
        sort == null || sort.keys().equals(findScanOrder(sort.input()))
            ? input
            : input.append(sort);
    if (input.isSingleTask()) {
      return sorted.append(limit);
    }
    long localCount = getLocalCount(limit);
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
    return (isSmall ? exchanges.gather(input) : partitionByRange(sort, input)).append(sort);
  }

  private Fragment partitionByRange(Sort sort, Fragment input) {
    boolean isCheapToRepeat =
        input.isMaterialized()
            || input.branches().stream()
                .allMatch(branch -> PlanNodes.isScanPipeline(branch.root()));
    Fragment source = isCheapToRepeat ? input : exchanges.spread(input, input.getOutputs());
    List<SortKey> keys =
        Lists.union(
            sort.keys(),
            sort.tieBreakers().stream()
                .limit(RANGE_TIE_BREAKER_COUNT)
                .map(PlanNodes::createAscendingKey)
                .toList());
    PlanNode sample =
        sampleKeys(
            source, PlanNodes.getSortColumns(keys), estimator.estimateRowCount(sort.input()));
    Column rangeIndex = allocator.createColumn(Type.BIGINT);
    int rangeCount = exchanges.getPartitionCount();
    var indexed =
        new Fragment(
            Lists.map(
                source.branches(),
                branch ->
                    new Pipeline(
                        new RangeIndex(branch.root(), keys, sample, rangeCount, rangeIndex),
                        branch.distribution())));
    return exchanges.writeStages(
        indexed, new StageOutput.Indexed(rangeIndex, rangeCount), input.getOutputs());
  }

  /**
   * Samples the rows whose hash is below a threshold, so that a recomputed sample, and with it
   * every range boundary, is the same. A top-N bounds the sample if {@code rowCount} is too low.
   */
  private PlanNode sampleKeys(Fragment source, List<Column> keys, double rowCount) {
    long sampleSize = (long) SAMPLE_ROWS_PER_RANGE * exchanges.getPartitionCount();
    long threshold = (long) (HASH_VALUE_COUNT * Math.min(1, sampleSize / rowCount));
    Column hash = allocator.createColumn(Type.BIGINT);
    List<Column> columns = allocator.createColumns(Column.getTypes(keys));
    List<Expression> expressions = new ArrayList<>(keys);
    expressions.add(FunctionRegistry.resolveCall("hash", List.<Expression>copyOf(keys)));
    List<Pipeline> branches = new ArrayList<>();
    for (Pipeline branch : source.branches()) {
      var hashed = new Project(branch.root(), expressions, Lists.union(columns, List.of(hash)));
      var sampled =
          new Filter(
              hashed, Expressions.createComparison("<=", hash, Literal.of(Type.BIGINT, threshold)));
      var bounded =
          new Limit(
              new Sort(sampled, List.of(PlanNodes.createAscendingKey(hash)), columns),
              0,
              sampleSize);
      branches.add(
          new Pipeline(ColumnPruner.pruneColumns(bounded, columns), Distribution.Basic.ARBITRARY));
    }
    return exchanges.broadcast(new Fragment(branches), List.of());
  }
}
