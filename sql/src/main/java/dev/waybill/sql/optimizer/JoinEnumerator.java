package dev.waybill.sql.optimizer;

import dev.waybill.plan.expression.Column;
import dev.waybill.plan.expression.Expression;
import dev.waybill.plan.node.Join;
import dev.waybill.plan.node.JoinType;
import dev.waybill.plan.node.PlanNode;
import dev.waybill.sql.cost.CostModel;
import dev.waybill.sql.cost.Estimate;
import dev.waybill.sql.cost.FilterEstimator;
import dev.waybill.sql.cost.JoinEstimator;
import dev.waybill.sql.rewrite.Joins;
import dev.waybill.sql.rewrite.Lists;
import dev.waybill.sql.rewrite.PlanNodes;
import dev.waybill.sql.rewrite.PlanningBudget;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the cheapest bushy join tree of a graph: by dynamic programming if the graph is small and
 * connected, otherwise greedily. Costs include shuffles, the partitioning that a subtree already
 * has, and the rows that aggregation pushdown will remove between joins.
 */
final class JoinEnumerator {
  private static final int MAX_EXHAUSTIVE_RELATION_COUNT = 10;

  /** The columns that an aggregate above the joins reads. */
  record AggregateUsage(Set<Column> keyColumns, Set<Column> argumentColumns) {}

  /**
   * A join tree over the relations in {@code mask}.
   *
   * @param rowCount the rows that remain of {@code estimate} after aggregation pushdown
   * @param localRowCount those that remain before a shuffle
   * @param partitionings the alternative sets of canonical columns that the rows can be partitioned
   *     by without a shuffle
   */
  private record Tree(
      long mask,
      Supplier<PlanNode> planFactory,
      Estimate estimate,
      double rowCount,
      double localRowCount,
      List<Set<Column>> partitionings,
      double cost) {
    double getRowRatio() {
      return rowCount / estimate.rowCount();
    }

    Optional<Set<Column>> findPartitioning(Set<Column> keyColumns) {
      return partitionings.stream()
          .filter(columns -> !columns.isEmpty() && keyColumns.containsAll(columns))
          .findFirst();
    }

    CostModel.JoinInput describeInput(Set<Column> keyColumns) {
      boolean isPartitioned = findPartitioning(keyColumns).isPresent();
      return new CostModel.JoinInput(rowCount, estimate.getRowWidth(), isPartitioned);
    }
  }

  /** A join of two trees, followed by a filter of {@code postFilters}. */
  private record JoinStep(
      JoinType type,
      List<Expression> conditions,
      Join.@Nullable Mark mark,
      List<Expression> postFilters) {
    PlanNode createPlan(Tree left, Tree right) {
      return PlanNodes.createFilter(
          Joins.createJoin(
              type, left.planFactory().get(), right.planFactory().get(), conditions, mark),
          postFilters);
    }

    Estimate estimateOutput(Tree left, Tree right) {
      return FilterEstimator.estimateFilter(
          JoinEstimator.estimateJoin(type, left.estimate(), right.estimate(), conditions, mark),
          postFilters);
    }
  }

  /** The partial aggregate of a tree, and its rows if no task has all rows of a group. */
  private record Grouping(Set<Column> canonicalKeys, double groupCount, double localRowCount) {}

  private final JoinGraph graph;
  private final OptimizerContext context;
  private final Set<Column> outputs;
  private final @Nullable AggregateUsage aggregateUsage;
  private final Map<Long, Estimate> estimatesByMask = new HashMap<>();
  private final Map<Long, Grouping> groupingsByMask = new HashMap<>();

  JoinEnumerator(
      JoinGraph graph,
      OptimizerContext context,
      Set<Column> outputs,
      @Nullable AggregateUsage aggregateUsage) {
    this.graph = graph;
    this.context = context;
    this.outputs = outputs;
    this.aggregateUsage = aggregateUsage;
  }

  /** Joins {@code relationPlans}, which correspond to the relations of the graph by index. */
  PlanNode joinRelations(List<PlanNode> relationPlans) {
    List<Tree> leaves = new ArrayList<>();
    relationPlans.forEach(plan -> leaves.add(createLeaf(1L << leaves.size(), plan)));
    Tree best = leaves.size() <= MAX_EXHAUSTIVE_RELATION_COUNT ? searchExhaustively(leaves) : null;
    return (best == null ? searchGreedily(leaves) : best).planFactory().get();
  }

  private @Nullable Tree searchExhaustively(List<Tree> leaves) {
    @Nullable Tree[] bestTrees = new Tree[1 << leaves.size()];
    leaves.forEach(leaf -> bestTrees[(int) leaf.mask()] = leaf);
    for (int mask = 1; mask < bestTrees.length; mask++) {
      for (int leftMask = (mask - 1) & mask; leftMask > 0; leftMask = (leftMask - 1) & mask) {
        Tree left = bestTrees[leftMask];
        Tree right = bestTrees[mask ^ leftMask];
        Tree candidate = left == null || right == null ? null : joinTrees(left, right, false);
        Tree best = bestTrees[mask];
        if (candidate != null && (best == null || candidate.cost() < best.cost())) {
          bestTrees[mask] = candidate;
        }
      }
    }
    return bestTrees[bestTrees.length - 1];
  }

  private Tree searchGreedily(List<Tree> leaves) {
    List<Tree> trees = new ArrayList<>(leaves);
    while (trees.size() > 1) {
      Tree joined =
          findSmallestJoin(trees, false).or(() -> findSmallestJoin(trees, true)).orElseThrow();
      trees.removeIf(tree -> (tree.mask() & joined.mask()) != 0);
      trees.add(joined);
    }
    return trees.getFirst();
  }

  private Optional<Tree> findSmallestJoin(List<Tree> trees, boolean allowsProduct) {
    return trees.stream()
        .flatMap(left ->
            trees.stream()
                .flatMap(right -> Stream.ofNullable(joinTrees(left, right, allowsProduct))))
        .min(Comparator.comparingDouble(Tree::rowCount).thenComparingDouble(Tree::cost));
  }

  private Tree createLeaf(long mask, PlanNode relationPlan) {
    boolean isDependent = graph.getAttachment(mask) != null;
    PlanNode plan =
        isDependent
            ? relationPlan
            : PlanNodes.createFilter(relationPlan, graph.getLocalPredicates(mask));
    Estimate estimate = context.estimator().estimateNode(plan);
    List<Set<Column>> partitionings =
        Lists.map(
            Lists.union(
                List.of(PlanNodes.findPartitionColumns(plan)),
                context.bucketKeysOfScan().apply(plan)),
            columns -> Set.copyOf(Lists.map(columns, graph::getCanonicalColumn)));
    var leaf =
        new Tree(
            mask, () -> plan, estimate, estimate.rowCount(), estimate.rowCount(), partitionings, 0);
    return isDependent ? leaf : applyAggregation(leaf);
  }

  private @Nullable JoinStep findJoinStep(Tree left, Tree right, boolean allowsProduct) {
    Join attachment = graph.getAttachment(right.mask());
    // The strategy of an inner join covers both orders of its inputs.
    if (graph.getAttachment(left.mask()) != null
        || (attachment == null && left.mask() >= right.mask())) {
      return null;
    }
    List<Expression> predicates = graph.getConnectingPredicates(left.mask(), right.mask());
    if (attachment != null) {
      long requiredMask = graph.getRelationMask(PlanNodes.findReferencedColumns(attachment));
      return (requiredMask & ~(left.mask() | right.mask())) == 0
          ? new JoinStep(
              attachment.type(), Joins.getConditions(attachment), attachment.mark(), predicates)
          : null;
    }
    boolean hasSingleRow =
        Math.min(left.estimate().maxRowCount(), right.estimate().maxRowCount()) <= 1;
    return allowsProduct || hasSingleRow || !predicates.isEmpty()
        ? new JoinStep(JoinType.INNER, predicates, null, List.of())
        : null;
  }

  private @Nullable Tree joinTrees(Tree left, Tree right, boolean allowsAnyProduct) {
    PlanningBudget.chargeSteps(1);
    boolean allowsProduct =
        allowsAnyProduct || graph.sharesKeyExpression(left.mask(), right.mask());
    JoinStep step = findJoinStep(left, right, allowsProduct);
    if (step == null) {
      return null;
    }
    long mask = left.mask() | right.mask();
    Estimate estimate =
        estimatesByMask.computeIfAbsent(
            mask,
            _ ->
                step.estimateOutput(left, right)
                    .selectColumns(graph.findRequiredColumns(mask, outputs)));
    List<Joins.Equality> equalities =
        Joins.findEqualities(
            step.conditions(),
            left.estimate().columns().keySet(),
            right.estimate().columns().keySet());
    // A join without keys that multiplies rows is as risky as a product, whatever it seems to save
    // later.
    if (!allowsProduct
        && step.type() == JoinType.INNER
        && equalities.isEmpty()
        && estimate.rowCount() > left.estimate().rowCount() + right.estimate().rowCount()) {
      return null;
    }
    Set<Column> leftKeys = getCanonicalColumns(Lists.map(equalities, Joins.Equality::left));
    Set<Column> rightKeys = getCanonicalColumns(Lists.map(equalities, Joins.Equality::right));
    CostModel.JoinInput leftInput = left.describeInput(leftKeys);
    CostModel.JoinStrategy strategy =
        context
            .costModel()
            .chooseJoinStrategy(
                step.type(), !equalities.isEmpty(), leftInput, right.describeInput(rightKeys));
    List<Set<Column>> partitionings =
        strategy.isBroadcast()
            ? (strategy.swapsInputs() ? right : left).partitionings()
            : List.of(left.findPartitioning(leftKeys).orElse(leftKeys));
    double rowCount = estimate.rowCount() * Math.min(left.getRowRatio(), right.getRowRatio());
    double cost =
        left.cost()
            + right.cost()
            + strategy.cost()
            + CostModel.getCopyCost(rowCount, estimate.getRowWidth());
    boolean keepsLeft =
        strategy.isBroadcast() ? !strategy.swapsInputs() : leftInput.isPartitioned();
    boolean keepsRight =
        strategy.isBroadcast()
            ? strategy.swapsInputs()
            : right.findPartitioning(rightKeys).isPresent();
    cost += (keepsLeft ? 0 : getMergeCost(left)) + (keepsRight ? 0 : getMergeCost(right));
    return applyAggregation(
        new Tree(
            mask,
            () -> step.createPlan(left, right),
            estimate,
            rowCount,
            rowCount,
            partitionings,
            cost));
  }

  /** Returns the cost of shuffling those rows of {@code tree} that are merged only afterwards. */
  private double getMergeCost(Tree tree) {
    return context
        .costModel()
        .getExchangeCost(tree.localRowCount() - tree.rowCount(), tree.estimate().getRowWidth());
  }

  private Set<Column> getCanonicalColumns(List<Expression> keys) {
    Set<Column> columns = new HashSet<>();
    for (Expression key : keys) {
      if (key instanceof Column column) {
        columns.add(graph.getCanonicalColumn(column));
      }
    }
    return columns;
  }

  /** Accounts for the partial aggregate that {@link AggregationPushdown} is expected to add. */
  private Tree applyAggregation(Tree tree) {
    AggregateUsage usage = aggregateUsage;
    if (usage == null || (graph.getRelationMask(usage.argumentColumns()) & ~tree.mask()) != 0) {
      return tree;
    }
    Grouping grouping =
        groupingsByMask.computeIfAbsent(tree.mask(), _ -> estimateGrouping(tree, usage));
    double groupCount = Math.min(grouping.groupCount(), tree.rowCount());
    boolean isComplete = Long.bitCount(tree.mask()) == graph.getRelations().size();
    if (!isComplete && groupCount > tree.rowCount() * AggregationPushdown.MAX_ROW_RATIO) {
      return tree;
    }
    boolean isInPlace = tree.findPartitioning(grouping.canonicalKeys()).isPresent();
    double localRowCount =
        isInPlace ? groupCount : Math.clamp(grouping.localRowCount(), groupCount, tree.rowCount());
    double width = tree.estimate().getRowWidth();
    double cost =
        tree.cost()
            + CostModel.getAggregationCost(tree.rowCount(), width, 1)
            + (isComplete && !isInPlace
                ? context.costModel().getExchangeCost(localRowCount, width)
                : 0);
    return new Tree(
        tree.mask(),
        tree.planFactory(),
        tree.estimate(),
        groupCount,
        localRowCount,
        tree.partitionings(),
        cost);
  }

  private Grouping estimateGrouping(Tree tree, AggregateUsage usage) {
    Collection<Column> keys = graph.findRequiredColumns(tree.mask(), usage.keyColumns());
    return new Grouping(
        Set.copyOf(Lists.map(keys, graph::getCanonicalColumn)),
        tree.estimate().getGroupCount(keys),
        context.costModel().estimatePartialRowCount(tree.estimate(), keys));
  }
}
