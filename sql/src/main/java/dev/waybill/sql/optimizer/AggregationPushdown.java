package dev.waybill.sql.optimizer;

import dev.waybill.function.FunctionRegistry;
import dev.waybill.function.PlanFailures;
import dev.waybill.plan.expression.AggregateHandle;
import dev.waybill.plan.expression.Column;
import dev.waybill.plan.expression.Expression;
import dev.waybill.plan.expression.Expressions;
import dev.waybill.plan.expression.Literal;
import dev.waybill.plan.node.Aggregate;
import dev.waybill.plan.node.AggregateCall;
import dev.waybill.plan.node.Expand;
import dev.waybill.plan.node.Join;
import dev.waybill.plan.node.JoinType;
import dev.waybill.plan.node.PlanNode;
import dev.waybill.plan.node.Project;
import dev.waybill.plan.node.Window;
import dev.waybill.sql.cost.CostModel;
import dev.waybill.sql.cost.Estimate;
import dev.waybill.sql.cost.Estimator;
import dev.waybill.sql.rewrite.Aggregates;
import dev.waybill.sql.rewrite.ColumnPruner;
import dev.waybill.sql.rewrite.ExpressionProperties;
import dev.waybill.sql.rewrite.Joins;
import dev.waybill.sql.rewrite.Lists;
import dev.waybill.sql.rewrite.PlanNodes;
import java.util.ArrayList;
import java.util.Collection;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Aggregates partially below joins and grouping-set expansions. The lower aggregate groups by every
 * column that the nodes above it read, and its state passes through them like any other column. A
 * join that repeats or drops a state row has the same effect as repeating or dropping the rows that
 * it summarizes, so the rule needs no key constraints.
 */
final class AggregationPushdown {
  /** The largest ratio of output rows to input rows that justifies the risk of a wrong estimate. */
  static final double MAX_ROW_RATIO = 0.4;

  /** The same where rows may cross a network, which costs far more than a useless aggregate. */
  private static final double MAX_NETWORK_ROW_RATIO = 0.8;

  /** From this ratio of a row's later cost to that of aggregating it, the estimates are ignored. */
  private static final double MIN_SPECULATIVE_COST_RATIO = 3;

  private final OptimizerContext context;
  private final List<AggregateCall> calls;

  /**
   * What the nodes above a subplan need from it.
   *
   * @param keys the columns that they read, other than for the arguments
   * @param arguments the value of each argument column of the calls, over the subplan's outputs
   * @param rowCost what they spend on each row of the subplan
   */
  private record Demand(List<Column> keys, Map<Column, Expression> arguments, double rowCost) {
    Demand translate(
        Collection<Column> inputKeys, Map<Column, Expression> assignments, double inputRowCost) {
      Map<Column, Expression> inputArguments = new LinkedHashMap<>();
      arguments.forEach((column, value) ->
          inputArguments.put(column, Expressions.substitute(value, assignments)));
      return new Demand(List.copyOf(inputKeys), inputArguments, inputRowCost);
    }
  }

  /** A subplan that outputs the demanded keys and the state that {@code finalCalls} consume. */
  private record Aggregated(PlanNode node, List<AggregateCall> finalCalls) {
    List<Column> appendState(List<Column> columns) {
      return Lists.union(columns, Aggregates.findArgumentColumns(finalCalls));
    }

    Aggregated withNode(PlanNode newNode) {
      return new Aggregated(newNode, finalCalls);
    }
  }

  /** What consumes a subplan. It decides how much an aggregate of the subplan can reduce. */
  private enum Consumer {
    PIPELINE,
    /** The stage planner completes the aggregation after the shuffle. */
    SHUFFLE_JOIN,
    /** A join on the key of the subplan's buckets, so that a slice has all rows of a group. */
    BUCKET_JOIN,
    /** One grouping set has all keys, so that grouping is necessary anyway. */
    COMPLETE_EXPANSION
  }

  private AggregationPushdown(OptimizerContext context, List<AggregateCall> calls) {
    this.context = context;
    this.calls = calls;
  }

  static PlanNode pushAggregates(PlanNode root, OptimizerContext context) {
    return PlanNodes.rewriteBottomUp(
        root,
        node ->
            switch (node) {
              case Aggregate aggregate when Aggregates.isDecomposable(aggregate.calls()) ->
                  new AggregationPushdown(context, aggregate.calls()).rewriteAggregate(aggregate);
              case Join join ->
                  new AggregationPushdown(context, List.of()).deduplicateSubquery(join);
              default -> node;
            });
  }

  private PlanNode rewriteAggregate(Aggregate aggregate) {
    List<Column> arguments = Aggregates.findArgumentColumns(calls);
    var demand =
        new Demand(
            aggregate.keys(),
            Lists.zipToMap(arguments, arguments),
            getAggregationRowCost(aggregate.input(), aggregate.keys()));
    return pushThrough(aggregate.input(), demand)
        .map(input ->
            new Aggregate(input.node(), Aggregate.Step.FINAL, aggregate.keys(), input.finalCalls()))
        .orElse(aggregate);
  }

  /** Removes duplicates from the right input of a join that only tests whether a match exists. */
  private PlanNode deduplicateSubquery(Join join) {
    PlanNode right = join.right();
    boolean testsExistence =
        EnumSet.of(JoinType.LEFT_SEMI, JoinType.LEFT_ANTI, JoinType.MARK).contains(join.type());
    if (!testsExistence
        || !canGroupBy(right.outputs())
        || (getLocalRowRatio(right, right.outputs()) > MAX_ROW_RATIO
            && !context.hasOversizedGroup(right, right.outputs()))) {
      return join;
    }
    return Joins.replaceInput(
        join, 1, new Aggregate(right, Aggregate.Step.PARTIAL, right.outputs(), List.of()));
  }

  /** Aggregates somewhere below {@code node}, if that is beneficial. */
  private Optional<Aggregated> pushThrough(PlanNode node, Demand demand) {
    return switch (node) {
      case Project project -> pushThroughProject(project, demand);
      case Expand expand -> pushThroughExpand(expand, demand);
      case Join join when Joins.isProbeDriven(join.type()) -> pushThroughJoin(join, demand);
      default -> Optional.empty();
    };
  }

  private Optional<Aggregated> pushThroughProject(Project project, Demand demand) {
    Map<Column, Expression> assignments = PlanNodes.getAssignments(project);
    if (!demand.arguments().values().stream()
        .allMatch(argument ->
            ExpressionInliner.canInline(argument, assignments)
                // Inside a CASE, an expression that can fail would be evaluated for fewer rows.
                && (argument instanceof Column || !PlanFailures.canFail(project)))) {
      return Optional.empty();
    }
    Demand inputDemand =
        demand.translate(findInputKeys(project, demand, 0), assignments, demand.rowCost());
    return pushThrough(project.input(), inputDemand)
        .map(input ->
            input.withNode(
                PlanNodes.createProject(
                    input.node(), input.appendState(demand.keys()), assignments)));
  }

  private Optional<Aggregated> pushThroughExpand(Expand expand, Demand demand) {
    int aggregatedIndex = findOnlyAggregatedProjection(expand, demand);
    Map<Column, Expression> assignments =
        aggregatedIndex < 0
            ? PlanNodes.getUniformAssignments(expand)
            : Lists.zipToMap(expand.outputs(), expand.projections().get(aggregatedIndex));
    if (!assignments.keySet().containsAll(Expressions.findColumns(demand.arguments().values()))) {
      return Optional.empty();
    }
    List<Column> inputKeys = findInputKeys(expand, demand, 0);
    List<List<Expression>> keyRows =
        Lists.map(
            expand.projections(),
            row -> Lists.map(demand.keys(), key -> row.get(expand.outputs().indexOf(key))));
    boolean isComplete =
        aggregatedIndex < 0 && keyRows.stream().anyMatch(row -> row.containsAll(inputKeys));
    Demand inputDemand =
        demand.translate(inputKeys, assignments, demand.rowCost() * keyRows.size());
    return pushInto(
            expand.input(),
            inputDemand,
            isComplete ? Consumer.COMPLETE_EXPANSION : Consumer.PIPELINE)
        .map(input -> {
          List<Column> state = input.appendState(List.of());
          List<List<Expression>> rows = new ArrayList<>();
          for (List<Expression> keys : keyRows) {
            boolean hasState = aggregatedIndex < 0 || aggregatedIndex == rows.size();
            Stream<Expression> values =
                state.stream().map(column -> hasState ? column : Literal.of(column.type(), null));
            rows.add(Stream.concat(keys.stream(), values).toList());
          }
          return input.withNode(new Expand(input.node(), rows, input.appendState(demand.keys())));
        });
  }

  /**
   * Returns the index of the only projection that the filters of the calls accept, as beside a
   * DISTINCT call, or -1. The other projections then get NULL state, which represents no input.
   */
  private int findOnlyAggregatedProjection(Expand expand, Demand demand) {
    // Attempts may mark different rows, so marks must not be grouped by further columns.
    if (expand.findNodes(Window.class).stream().anyMatch(Window::isDistinctMarker)) {
      return -1;
    }
    Set<Integer> indexes = new HashSet<>();
    for (AggregateCall call : calls) {
      int filterIndex =
          call.filter() == null
              ? -1
              : expand.outputs().indexOf(demand.arguments().get(call.filter()));
      if (filterIndex < 0
          || !(call.function() == AggregateHandle.COUNT
              || Aggregates.getFunction(call).ignoresNulls())) {
        return -1;
      }
      IntStream.range(0, expand.projections().size())
          .filter(index -> !expand.projections().get(index).get(filterIndex).equals(Literal.FALSE))
          .forEach(indexes::add);
    }
    return indexes.size() == 1 ? indexes.iterator().next() : -1;
  }

  private Optional<Aggregated> pushThroughJoin(Join join, Demand demand) {
    Estimator estimator = context.estimator();
    Set<Column> argumentColumns = Expressions.findColumns(demand.arguments().values());
    boolean usesRight =
        (join.type() == JoinType.INNER || ignoresUnmatchedRows(join, demand))
            && join.right().outputs().containsAll(argumentColumns)
            && (!argumentColumns.isEmpty()
                || estimator.estimateRowCount(join.right())
                    > estimator.estimateRowCount(join.left()));
    int inputIndex = usesRight ? 1 : 0;
    PlanNode target = join.inputs().get(inputIndex);
    if (!target.outputs().containsAll(argumentColumns)
        || demand.arguments().values().stream().anyMatch(FunctionRegistry::canFail)) {
      return Optional.empty();
    }
    Estimate output = estimator.estimateNode(join);
    double fanOut = output.rowCount() / estimator.estimateRowCount(target);
    double rowCost = fanOut * (demand.rowCost() + CostModel.getProbeCost(1, output.getRowWidth()));
    Demand inputDemand =
        demand.translate(findInputKeys(join, demand, inputIndex), Map.of(), rowCost);
    return pushInto(target, inputDemand, classifyJoin(join, inputIndex))
        .map(input ->
            input.withNode(
                Joins.replaceOutputs(
                    Joins.replaceInput(join, inputIndex, input.node()),
                    input.appendState(demand.keys()))));
  }

  private Consumer classifyJoin(Join join, int inputIndex) {
    if (!context.isShuffleJoin(join)) {
      return Consumer.PIPELINE;
    }
    List<Column> keys = inputIndex == 0 ? Joins.getLeftKeys(join) : Joins.getRightKeys(join);
    return context.hasBuckets(join.inputs().get(inputIndex), keys)
        ? Consumer.BUCKET_JOIN
        : Consumer.SHUFFLE_JOIN;
  }

  /** An unmatched row of a left join gets NULL state, which represents no input. */
  private boolean ignoresUnmatchedRows(Join join, Demand demand) {
    Predicate<Column> isNullIfUnmatched =
        input ->
            ExpressionProperties.propagatesNulls(
                demand.arguments().getOrDefault(input, input), join.right().outputs());
    return join.type() == JoinType.LEFT
        && !calls.isEmpty()
        && calls.stream()
            .allMatch(call ->
                Aggregates.getFunction(call).ignoresNulls()
                    && isNullIfUnmatched.test(call.inputs().getFirst()));
  }

  private static List<Column> findInputKeys(PlanNode node, Demand demand, int inputIndex) {
    return ColumnPruner.findRequiredInputColumns(node, Set.copyOf(demand.keys())).get(inputIndex);
  }

  /** Aggregates the output of {@code node}, somewhere below it, or both. */
  private Optional<Aggregated> pushInto(PlanNode node, Demand demand, Consumer consumer) {
    if (!canGroupBy(demand.keys())) {
      return Optional.empty();
    }
    double rowCost = getPlainRowCost(node, demand, consumer);
    if (isBeneficial(node, demand, consumer)) {
      rowCost = Math.min(rowCost, getAggregatingRowCost(node, demand, consumer));
    }
    Optional<Aggregated> lower =
        pushThrough(node, demand.translate(demand.keys(), Map.of(), rowCost));
    if (!isBeneficial(lower.map(Aggregated::node).orElse(node), demand, consumer)) {
      return lower;
    }
    Aggregated input = lower.orElseGet(() -> projectArguments(node, demand));
    Aggregates.SplitCalls split = Aggregates.splitCalls(input.finalCalls(), context.allocator());
    Aggregate.Step step =
        Aggregates.getStep(/* consumesState= */ lower.isPresent(), /* producesState= */ true);
    return Optional.of(
        new Aggregated(
            new Aggregate(input.node(), step, demand.keys(), split.lower()), split.upper()));
  }

  private Aggregated projectArguments(PlanNode node, Demand demand) {
    return new Aggregated(
        PlanNodes.createProject(
            node, Lists.union(demand.keys(), demand.arguments().keySet()), demand.arguments()),
        calls);
  }

  /** Without keys an empty input would produce a row, and grouping would replace -0.0 with 0.0. */
  private static boolean canGroupBy(List<Column> keys) {
    return !keys.isEmpty() && keys.stream().allMatch(ExpressionProperties::hasExactEquality);
  }

  private boolean isBeneficial(PlanNode node, Demand demand, Consumer consumer) {
    if (consumer == Consumer.COMPLETE_EXPANSION) {
      return true;
    }
    Estimate estimate = context.estimator().estimateNode(node);
    if (consumer == Consumer.SHUFFLE_JOIN && isWorthTrying(node, demand)) {
      return true;
    }
    double rowRatio =
        consumer == Consumer.PIPELINE
            ? getLocalRowRatio(node, demand.keys())
            : estimate.getGroupCount(demand.keys()) / estimate.rowCount();
    return rowRatio
            <= (consumer != Consumer.PIPELINE && context.costModel().triesLocalReduction()
                ? MAX_NETWORK_ROW_RATIO
                : MAX_ROW_RATIO)
        && getAggregatingRowCost(node, demand, consumer) + rowRatio * demand.rowCost()
            < getPlainRowCost(node, demand, consumer);
  }

  /**
   * Estimates assume independent keys in random order, but the lines of an order share its customer
   * and date, and are adjacent. An aggregate that finds no such rows bypasses itself.
   */
  private boolean isWorthTrying(PlanNode node, Demand demand) {
    Estimate estimate = context.estimator().estimateNode(node);
    double aggregationCost =
        CostModel.getAggregationCost(1, estimate.getWidth(demand.keys()), calls.size());
    return estimate.rowCount() > CostModel.SINGLE_TASK_ROW_COUNT
        && Aggregates.hasNarrowStates(calls)
        && demand.rowCost() > MIN_SPECULATIVE_COST_RATIO * aggregationCost
        // The merged groups would hide a frequent key whose unmerged rows one task has to read.
        && demand.keys().stream().noneMatch(key -> context.hasOversizedGroup(node, List.of(key)));
  }

  private double getPlainRowCost(PlanNode node, Demand demand, Consumer consumer) {
    return demand.rowCost() + (consumer == Consumer.SHUFFLE_JOIN ? getShuffleRowCost(node) : 0);
  }

  /** Returns the cost per input row of delivering the aggregate of {@code node} to its consumer. */
  private double getAggregatingRowCost(PlanNode node, Demand demand, Consumer consumer) {
    if (consumer == Consumer.PIPELINE) {
      return getAggregationRowCost(node, demand.keys());
    }
    // The groups of one partition fit in the cache, and so do those of a frequent value.
    Estimate estimate = context.estimator().estimateNode(node);
    double cachedCost =
        CostModel.getAggregationCost(1, estimate.getWidth(demand.keys()), calls.size());
    if (consumer == Consumer.BUCKET_JOIN) {
      return cachedCost;
    }
    double mergeCost = getShuffleRowCost(node) + cachedCost;
    double localCost =
        context.costModel().reducesLocally(estimate, demand.keys())
            ? getAggregationRowCost(node, demand.keys())
            : cachedCost;
    // An ineffective aggregate before the shuffle bypasses itself.
    return Math.min(mergeCost, localCost + getLocalRowRatio(node, demand.keys()) * mergeCost);
  }

  private double getLocalRowRatio(PlanNode node, List<Column> keys) {
    Estimate estimate = context.estimator().estimateNode(node);
    return context.costModel().estimatePartialRowCount(estimate, keys) / estimate.rowCount();
  }

  private double getShuffleRowCost(PlanNode node) {
    return context
        .costModel()
        .getExchangeCost(1, context.estimator().estimateNode(node).getRowWidth());
  }

  private double getAggregationRowCost(PlanNode node, List<Column> keys) {
    Estimate estimate = context.estimator().estimateNode(node);
    double keyWidth = estimate.getWidth(keys);
    return CostModel.getAggregationCost(1, keyWidth, calls.size())
        + CostModel.getAggregationMissCost(estimate.getGroupCount(keys), keyWidth, calls.size());
  }
}
