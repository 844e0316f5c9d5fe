package dev.waybill.sql.optimizer;

import static dev.waybill.function.FunctionRegistry.resolveCall;

import dev.waybill.common.type.Type;
import dev.waybill.function.PlanFailures;
import dev.waybill.plan.expression.AggregateHandle;
import dev.waybill.plan.expression.Column;
import dev.waybill.plan.expression.CoreFunction;
import dev.waybill.plan.expression.Expression;
import dev.waybill.plan.expression.Expressions;
import dev.waybill.plan.expression.Literal;
import dev.waybill.plan.node.Aggregate;
import dev.waybill.plan.node.Filter;
import dev.waybill.plan.node.Join;
import dev.waybill.plan.node.JoinType;
import dev.waybill.plan.node.PlanNode;
import dev.waybill.plan.node.Project;
import dev.waybill.plan.node.Union;
import dev.waybill.plan.node.WorkingTable;
import dev.waybill.sql.cost.Estimate;
import dev.waybill.sql.rewrite.Aggregates;
import dev.waybill.sql.rewrite.ColumnAllocator;
import dev.waybill.sql.rewrite.Joins;
import dev.waybill.sql.rewrite.KeySampler;
import dev.waybill.sql.rewrite.Lists;
import dev.waybill.sql.rewrite.PlanNodes;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/**
 * Divides the joins with frequent keys that the scheduler cannot split by the size of one input.
 *
 * <ul>
 *   <li>Points and intervals are divided by {@link IntervalJoinPartitioner}.
 *   <li>A key that is frequent in both inputs gets a salt, which spreads its left rows and repeats
 *       its right rows. The repetitions are fewer than the pairs.
 *   <li>A skewed union is joined branch by branch, because a stage splits only one read.
 * </ul>
 */
final class SkewedJoinDivider {
  private static final int MAX_SALTED_COLUMN_COUNT = 2;

  private final OptimizerContext context;
  private final ColumnAllocator allocator;

  private SkewedJoinDivider(OptimizerContext context) {
    this.context = context;
    allocator = context.allocator();
  }

  static PlanNode divideJoins(PlanNode root, OptimizerContext context) {
    var divider = new SkewedJoinDivider(context);
    return PlanNodes.rewriteBottomUp(
        root,
        node ->
            node instanceof Join join && divider.canDivide(join) ? divider.divideJoin(join) : node);
  }

  /** Partial aggregates differ between attempts, so they cannot be sampled. */
  private boolean canDivide(Join join) {
    return Joins.isProbeDriven(join.type())
        && Joins.getMarkCondition(join) == null
        && !PlanFailures.canFail(join)
        && !WorkingTable.isReadBy(join)
        && Set.copyOf(Lists.union(Joins.getLeftKeys(join), Joins.getRightKeys(join))).size()
            == 2 * join.keys().size()
        && !hasPartialState(join.type() == JoinType.INNER ? join : join.left())
        && context.hasOnlyLargeBuildSides(join);
  }

  private static boolean hasPartialState(PlanNode node) {
    return node instanceof Aggregate aggregate
        ? aggregate.step().producesState()
        : node.inputs().stream().anyMatch(SkewedJoinDivider::hasPartialState);
  }

  private PlanNode divideJoin(Join join) {
    PlanNode partitioned = IntervalJoinPartitioner.partitionJoin(join, context);
    if (partitioned != null || join.keys().isEmpty()) {
      return Objects.requireNonNullElse(partitioned, join);
    }
    double leftCount = estimateLargestGroup(join.left(), Joins.getLeftKeys(join));
    double rightCount = estimateLargestGroup(join.right(), Joins.getRightKeys(join));
    Join oriented =
        join.type() == JoinType.INNER && rightCount > leftCount ? Joins.swapInputs(join) : join;
    boolean enumeratesPairs =
        (join.type() == JoinType.INNER || join.type() == JoinType.LEFT)
            && JoinSplitter.findAlternativeKeys(join, Expressions.splitConjuncts(join.residual()))
                == null;
    if (enumeratesPairs
        && context.costModel().isOversizedProduct(leftCount, rightCount)
        && oriented.left().outputs().size() > join.keys().size()) {
      return addSalt(oriented);
    }
    List<PlanNode> branches = listBranches(oriented.left());
    if (branches.size() == 1
        || !context.hasOversizedGroup(oriented.left(), Joins.getLeftKeys(oriented))) {
      return join;
    }
    PlanNode right = context.definitions().sharePlan(oriented.right());
    return new Union(
        Lists.map(
            branches,
            branch ->
                allocator.copyPlan(PlanNodes.replaceInputs(oriented, List.of(branch, right)))),
        join.outputs());
  }

  private double estimateLargestGroup(PlanNode input, List<Column> keys) {
    Estimate estimate = context.estimator().estimateNode(input);
    Estimate matchable = estimate;
    for (Column key : keys) {
      matchable = matchable.withColumn(key, estimate.getColumn(key).withNullFraction(0));
    }
    return estimate.rowCount() * matchable.getLargestGroupFraction(keys, /* assumesSkew= */ false);
  }

  /** Returns plans with the outputs of {@code node}, whose union it is. */
  private static List<PlanNode> listBranches(PlanNode node) {
    return switch (node) {
      case Union union ->
          Lists.map(
              union.inputs(),
              input -> new Project(input, List.copyOf(input.outputs()), union.outputs()));
      case Filter _, Project _ ->
          Lists.map(
              listBranches(node.inputs().getFirst()),
              branch -> PlanNodes.replaceInput(node, branch));
      default -> List.of(node);
    };
  }

  /**
   * A key has one salt per range of the sample that it fills, and only the salt 0 if it is rare.
   */
  private PlanNode addSalt(Join join) {
    List<Column> keys = Joins.getLeftKeys(join);
    Estimate estimate = context.estimator().estimateNode(join.left());
    List<Column> saltedColumns =
        join.left().outputs().stream()
            .filter(column -> !keys.contains(column))
            .sorted(
                Comparator.comparingDouble(column -> -estimate.getColumn(column).distinctCount()))
            .limit(MAX_SALTED_COLUMN_COUNT)
            .toList();
    PlanNode left = context.definitions().sharePlan(join.left());
    PlanNode sample =
        RangeSampler.sampleKeys(
            left,
            PlanNodes.appendTieBreakers(List.of(), Lists.union(keys, saltedColumns)),
            RangeSampler.chooseRangeCount(estimate, context),
            estimate,
            allocator);
    Column sampledCount = allocator.createColumn(Type.BIGINT);
    PlanNode frequencies =
        context
            .definitions()
            .definePlan(
                new Aggregate(
                    sample,
                    Aggregate.Step.SINGLE,
                    List.copyOf(sample.outputs().subList(0, keys.size())),
                    List.of(
                        Aggregates.createCall(
                            AggregateHandle.COUNT, List.of(), null, sampledCount))),
                List.of());

    Join leftRows = joinFrequencies(left, keys, frequencies);
    Join rightRows = joinFrequencies(join.right(), Joins.getRightKeys(join), frequencies);
    Column leftSalt = allocator.createColumn(Type.BIGINT);
    Column rightSalt = allocator.createColumn(Type.BIGINT);
    Expression salt =
        resolveCall(
            CoreFunction.REMAINDER,
            resolveCall(CoreFunction.HASH, List.<Expression>copyOf(saltedColumns)),
            computeSaltCount(leftRows));
    return Joins.addKey(
        join,
        PlanNodes.appendColumns(leftRows, Map.of(leftSalt, salt)),
        leftSalt,
        PlanNodes.repeatRows(
            rightRows,
            Literal.of(Type.BIGINT, 0L),
            computeSaltCount(rightRows),
            rightSalt,
            allocator),
        rightSalt);
  }

  /** Appends how often the sample has the key of each row. */
  private Join joinFrequencies(PlanNode rows, List<Column> keys, PlanNode frequencies) {
    PlanNode copy = allocator.copyPlan(frequencies);
    List<Join.Key> joinKeys =
        Lists.map(
            keys,
            key ->
                new Join.Key(key, copy.outputs().get(keys.indexOf(key)), /* isNullSafe= */ true));
    return new Join(
        JoinType.LEFT,
        rows,
        copy,
        joinKeys,
        null,
        null,
        Lists.union(rows.outputs(), List.of(copy.outputs().getLast())));
  }

  private static Expression computeSaltCount(Join rows) {
    Expression rangeCount =
        resolveCall(
            CoreFunction.INTEGER_DIVIDE,
            rows.outputs().getLast(),
            Literal.of(Type.BIGINT, (long) KeySampler.SAMPLE_ROWS_PER_RANGE));
    return resolveCall(CoreFunction.GREATEST, rangeCount, Literal.of(Type.BIGINT, 1L));
  }
}
