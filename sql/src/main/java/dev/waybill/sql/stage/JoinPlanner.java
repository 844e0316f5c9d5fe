package dev.waybill.sql.stage;

import dev.waybill.plan.expression.Column;
import dev.waybill.plan.node.Join;
import dev.waybill.plan.node.JoinType;
import dev.waybill.plan.node.PlanNode;
import dev.waybill.sql.cost.CostModel;
import dev.waybill.sql.cost.Estimate;
import dev.waybill.sql.cost.Estimator;
import dev.waybill.sql.cost.JoinEstimator;
import dev.waybill.sql.rewrite.Joins;
import dev.waybill.sql.rewrite.Lists;
import dev.waybill.sql.rewrite.PlanNodes;
import java.util.List;

/** Chooses the build side of a join, and broadcasts or partitions its inputs. */
final class JoinPlanner {
  /** The most that writing a join's build side may cost, relative to shuffling its probe side. */
  private static final double MAX_MATERIALIZATION_COST_RATIO = 0.35;

  /** Slots hardly wait for a smaller broadcast, which also tolerates an ineffective filter. */
  private static final double MIN_SLOW_BUILD_ROW_COUNT = 250_000;

  /** Limits the loss if a runtime filter removes fewer rows than estimated. */
  private static final double MIN_PASS_FRACTION = 0.2;

  private final Exchanges exchanges;
  private final Estimator estimator;
  private final CostModel costModel;

  JoinPlanner(Exchanges exchanges, Estimator estimator, CostModel costModel) {
    this.exchanges = exchanges;
    this.estimator = estimator;
    this.costModel = costModel;
  }

  /**
   * {@code shuffleKeyIndexes} selects the keys to partition by if neither input is partitioned yet.
   */
  Fragment planJoin(Join join, Fragment left, Fragment right, List<Integer> shuffleKeyIndexes) {
    CostModel.JoinStrategy strategy = chooseStrategy(join, left, right);
    boolean swapsInputs = strategy.swapsInputs() && !mustProbeLeft(join);
    Join oriented = swapsInputs ? Joins.swapInputs(join) : join;
    Fragment probe = swapsInputs ? right : left;
    Fragment build = swapsInputs ? left : right;
    if (isGathered(probe) && isGathered(build) && !isLargeProduct(join)) {
      return planSingleTaskJoin(oriented, probe, build);
    } else if (strategy.isBroadcast()) {
      return planBroadcastJoin(oriented, probe, build);
    }
    return join.keys().isEmpty()
        ? planSingleTaskJoin(oriented, probe, build)
        : planShuffleJoin(oriented, probe, build, shuffleKeyIndexes);
  }

  /** A broadcast must also beat shuffling the probe rows that a runtime filter will leave. */
  private CostModel.JoinStrategy chooseStrategy(Join join, Fragment left, Fragment right) {
    boolean hasKeys = !join.keys().isEmpty();
    CostModel.JoinInput leftInput = describeInput(join.left(), left, Joins.getLeftKeys(join));
    CostModel.JoinInput rightInput = describeInput(join.right(), right, Joins.getRightKeys(join));
    CostModel.JoinStrategy strategy =
        costModel.chooseJoinStrategy(join.type(), hasKeys, leftInput, rightInput);
    boolean swaps = strategy.swapsInputs();
    CostModel.JoinInput build = swaps ? leftInput : rightInput;
    if (!strategy.isBroadcast()
        || !(swaps ? right : left).hasScan()
        || build.rowCount() < MIN_SLOW_BUILD_ROW_COUNT) {
      return strategy;
    }
    CostModel.JoinInput probe = swaps ? rightInput : leftInput;
    var filtered =
        new CostModel.JoinInput(
            probe.rowCount() * estimatePassFraction(swaps ? Joins.swapInputs(join) : join),
            probe.rowWidth(),
            probe.isPartitioned());
    CostModel.JoinStrategy revised =
        costModel.chooseJoinStrategy(
            join.type(), hasKeys, swaps ? build : filtered, swaps ? filtered : build);
    return revised.isBroadcast()
        ? strategy
        : new CostModel.JoinStrategy(false, swaps, revised.cost());
  }

  /** Returns the fraction of the left rows of {@code join} that its best runtime filter accepts. */
  private double estimatePassFraction(Join join) {
    Estimate left = estimator.estimateNode(join.left());
    Estimate right = estimator.estimateNode(join.right());
    return join.keys().stream()
        .filter(key -> !key.isNullSafe() && Joins.dropsUnmatchedLeft(join.type()))
        .mapToDouble(key ->
            JoinEstimator.estimateCoverage(
                left.getColumn(key.left()), right.getColumn(key.right())))
        .map(coverage -> Math.max(coverage, MIN_PASS_FRACTION))
        .filter(coverage -> coverage <= RuntimeFilterPlanner.MAX_PASS_FRACTION)
        .min()
        .orElse(1);
  }

  /** The scheduler can split a frequent key of a preserved input only if that input is probed. */
  private boolean mustProbeLeft(Join join) {
    return join.type() != JoinType.INNER
        && Joins.isProbeDriven(join.type())
        && !join.keys().isEmpty()
        && costModel.hasOversizedGroup(
            estimator.estimateNode(join.left()), Joins.getLeftKeys(join));
  }

  private CostModel.JoinInput describeInput(PlanNode node, Fragment fragment, List<Column> keys) {
    return CostModel.JoinInput.of(
        estimator.estimateNode(node), !fragment.getDistribution().findKeyIndexes(keys).isEmpty());
  }

  private boolean isGathered(Fragment fragment) {
    return exchanges.isSmallSingleTask(fragment) && !fragment.hasScan();
  }

  /**
   * Returns whether {@code join} compares too many pairs for one task, however small its inputs.
   */
  private boolean isLargeProduct(Join join) {
    double pairCount =
        join.keys().isEmpty()
            ? estimator.estimateRowCount(join.left()) * estimator.estimateRowCount(join.right())
            : estimator.estimateRowCount(join);
    return pairCount > 20 * CostModel.SINGLE_TASK_ROW_COUNT;
  }

  private Fragment planSingleTaskJoin(Join join, Fragment probe, Fragment build) {
    List<PlanNode> inputs =
        List.of(exchanges.gather(probe).getRoot(), exchanges.gather(build).getRoot());
    return Fragment.of(PlanNodes.replaceInputs(join, inputs), Distribution.Basic.SINGLE);
  }

  private Fragment planBroadcastJoin(Join join, Fragment probe, Fragment build) {
    PlanNode broadcast = exchanges.broadcast(build, Joins.getRightKeys(join));
    List<Column> joinColumns =
        Lists.filter(probe.getOutputs(), PlanNodes.findReferencedColumns(join)::contains);
    boolean spreadsProbe = probe.isSingleTask() && isLargeProduct(join) && !joinColumns.isEmpty();
    Fragment parallelProbe = spreadsProbe ? exchanges.spread(probe, joinColumns) : probe;
    return new Fragment(
        Lists.map(
            parallelProbe.branches(),
            branch ->
                branch.withRoot(
                    PlanNodes.replaceInputs(join, List.of(branch.root(), broadcast)),
                    branch.distribution().applyJoin(join))));
  }

  private Fragment planShuffleJoin(
      Join join, Fragment probe, Fragment build, List<Integer> shuffleKeyIndexes) {
    List<Integer> keyIndexes = findUsableKeyIndexes(join, probe, Joins.getLeftKeys(join));
    boolean shufflesProbe = keyIndexes.isEmpty();
    if (shufflesProbe) {
      keyIndexes = findUsableKeyIndexes(join, build, Joins.getRightKeys(join));
    }
    List<Join.Key> keys =
        Lists.map(keyIndexes.isEmpty() ? shuffleKeyIndexes : keyIndexes, join.keys()::get);
    List<Column> buildKeys = Lists.map(keys, Join.Key::right);
    Fragment right =
        shufflesProbe && shouldMaterialize(join, build)
            ? exchanges.shuffleAndMerge(build, buildKeys)
            : partitionInput(build, buildKeys);
    Fragment left = partitionInput(probe, Lists.map(keys, Join.Key::left));
    Distribution distribution = Distribution.Basic.ARBITRARY;
    if (join.type() != JoinType.FULL) {
      distribution =
          (Joins.isProbeDriven(join.type()) ? left : right)
              .getDistribution()
              .applyJoin(Joins.orientLeft(join));
    }
    return Fragment.of(
        PlanNodes.replaceInputs(join, List.of(left.getRoot(), right.getRoot())), distribution);
  }

  /**
   * Returns the indexes of the {@code keys} by which {@code input} is partitioned, or none if the
   * other keys would divide a value that is oversized in both inputs.
   */
  private List<Integer> findUsableKeyIndexes(Join join, Fragment input, List<Column> keys) {
    List<Integer> indexes = input.getDistribution().findKeyIndexes(keys);
    List<Join.Key> subset = Lists.map(indexes, join.keys()::get);
    return subset.size() < keys.size()
            && costModel.hasOversizedGroup(
                estimator.estimateNode(join.left()), Lists.map(subset, Join.Key::left))
            && costModel.hasOversizedGroup(
                estimator.estimateNode(join.right()), Lists.map(subset, Join.Key::right))
        ? List.of()
        : indexes;
  }

  /**
   * Returns whether to write a selective build side although it needs no shuffle. Its true size and
   * its keys are then available before the probe side is shuffled.
   */
  private boolean shouldMaterialize(Join join, Fragment build) {
    Estimate left = estimator.estimateNode(join.left());
    Estimate right = estimator.estimateNode(join.right());
    Join.Key key = join.keys().getFirst();
    double droppedFraction =
        1
            - JoinEstimator.estimateCoverage(
                left.getColumn(key.left()), right.getColumn(key.right()));
    return !build.isMaterialized()
        && !ShuffleReads.isPostShuffleAggregate(build.getRoot())
        && Joins.dropsUnmatchedLeft(join.type())
        && CostModel.getShuffleCost(right.rowCount(), right.getRowWidth())
            < MAX_MATERIALIZATION_COST_RATIO
                * droppedFraction
                * CostModel.getShuffleCost(left.rowCount(), left.getRowWidth());
  }

  private Fragment partitionInput(Fragment input, List<Column> keys) {
    return input.getDistribution().isHashOf(keys) ? input : exchanges.shuffleAndMerge(input, keys);
  }
}
