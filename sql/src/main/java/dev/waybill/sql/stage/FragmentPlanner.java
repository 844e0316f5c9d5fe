package dev.waybill.sql.stage;

import dev.waybill.common.setting.QuerySettings;
import dev.waybill.common.vector.Batch;
import dev.waybill.plan.expression.Column;
import dev.waybill.plan.expression.Expression;
import dev.waybill.plan.expression.Literal;
import dev.waybill.plan.node.Aggregate;
import dev.waybill.plan.node.ConstantRows;
import dev.waybill.plan.node.DefinitionRead;
import dev.waybill.plan.node.Expand;
import dev.waybill.plan.node.Filter;
import dev.waybill.plan.node.GroupTopN;
import dev.waybill.plan.node.Join;
import dev.waybill.plan.node.Limit;
import dev.waybill.plan.node.PlanNode;
import dev.waybill.plan.node.Project;
import dev.waybill.plan.node.PythonCall;
import dev.waybill.plan.node.RangeIndex;
import dev.waybill.plan.node.RecursiveUnion;
import dev.waybill.plan.node.RuntimeFilter;
import dev.waybill.plan.node.Scan;
import dev.waybill.plan.node.ShuffleRead;
import dev.waybill.plan.node.Sort;
import dev.waybill.plan.node.Union;
import dev.waybill.plan.node.Unnest;
import dev.waybill.plan.node.Window;
import dev.waybill.plan.node.With;
import dev.waybill.plan.node.WorkingTable;
import dev.waybill.plan.stage.TableOutput;
import dev.waybill.sql.cost.CostModel;
import dev.waybill.sql.cost.Estimate;
import dev.waybill.sql.cost.Estimator;
import dev.waybill.sql.rewrite.Aggregates;
import dev.waybill.sql.rewrite.ColumnAllocator;
import dev.waybill.sql.rewrite.Joins;
import dev.waybill.sql.rewrite.Lists;
import dev.waybill.sql.rewrite.PlanNodes;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Distributes a logical plan, adding a shuffle wherever an operator's input lacks its grouping. */
final class FragmentPlanner {

  /** The most files that a single task opens one after another. */
  private static final int MAX_SINGLE_TASK_FILE_COUNT = 8;

  private static final double MIN_RESULT_FILE_BYTES = 16 << 20;

  /** An average of doubles has this many state columns, a variance 10 and a correlation 25. */
  private static final int MAX_STATE_COLUMNS_PER_CALL = 4;

  private final Exchanges exchanges;
  private final Estimator estimator;
  private final CostModel costModel;
  private final ColumnAllocator allocator;
  private final JoinPlanner joinPlanner;
  private final SortPlanner sortPlanner;

  /** Whether the settings force a parallelism even for inputs that are too small to need it. */
  private final boolean forcesParallelism;

  private final boolean sharesPartitioning;
  private boolean callsPython;

  /** A check groups by a nearly unique column, and its state is wider than its input. */
  private boolean isCheck;

  FragmentPlanner(
      Exchanges exchanges,
      Estimator estimator,
      CostModel costModel,
      ColumnAllocator allocator,
      QuerySettings settings) {
    this.exchanges = exchanges;
    this.estimator = estimator;
    this.costModel = costModel;
    this.allocator = allocator;
    sharesPartitioning = settings.get(QuerySettings.SHARED_PARTITIONING);
    joinPlanner = new JoinPlanner(exchanges, estimator, costModel);
    sortPlanner = new SortPlanner(exchanges, estimator, allocator);
    forcesParallelism =
        settings.get(QuerySettings.SHUFFLE_PARTITIONS) > 0
            || !settings.get(QuerySettings.SCAN_COALESCE);
  }

  /** Returns the pipeline of the stage that writes the result. */
  Pipeline planRoot(PlanNode root, @Nullable TableOutput table) {
    callsPython = !root.findNodes(PythonCall.class).isEmpty();
    Fragment fragment =
        planNode(new DefinitionPlanner(exchanges, this::planNode).planDefinitions(root), List.of());
    if (table != null) {
      fragment =
          new WriteDistributor(exchanges, estimator)
              .distributeRows(fragment, table.rows(), forcesParallelism);
    }
    boolean isClustered =
        table != null && !table.rows().getClusteringIndexes(root.outputs().size()).isEmpty();
    return (fragment.branches().size() == 1
                && (isClustered || !hasSmallOutputPerBucket(fragment.getRoot()))
            ? fragment
            : exchanges.spread(fragment, fragment.getOutputs()))
        .branches()
        .getFirst();
  }

  /** Returns the last pipeline of a check, which has no output rows. */
  Pipeline planCheck(PlanNode check) {
    isCheck = true;
    return planNode(check, List.of()).branches().getFirst();
  }

  /**
   * {@code preferredKeys} are the columns by which the consumer of {@code node} groups its rows.
   */
  private Fragment planNode(PlanNode node, List<Column> preferredKeys) {
    return planOperator(node, preferredKeys).withOrigin(node);
  }

  /** Tasks that read buckets cannot be coalesced, so each would write a small file. */
  private boolean hasSmallOutputPerBucket(PlanNode root) {
    return !forcesParallelism
        && Scan.findBucketSources(root).stream()
            .anyMatch(source ->
                estimator.estimateNode(root).getByteCount()
                    < MIN_RESULT_FILE_BYTES * source.layout().bucketCount());
  }

  private Fragment planOperator(PlanNode node, List<Column> preferredKeys) {
    return switch (node) {
      case Scan scan -> planScan(scan);
      case ConstantRows _ -> Fragment.of(node, Distribution.Basic.SINGLE);
      case ShuffleRead read -> exchanges.readStage(read);
      case PythonCall call -> planPythonCall(call, preferredKeys);
      case Unnest unnest when callsPython && isLongSeries(unnest) ->
          exchanges.spread(planNode(unnest.input(), List.of()), unnest.retained()).append(node);
      case Unnest unnest ->
          planNode(unnest.input(), Lists.filter(preferredKeys, unnest.retained()::contains))
              .append(node);
      case Expand expand -> planExpand(expand, preferredKeys);
      case Filter _, GroupTopN _ -> planNode(node.inputs().getFirst(), preferredKeys).append(node);
      case Project project ->
          planNode(
                  project.input(),
                  findSourceColumns(PlanNodes.getAssignments(project), preferredKeys))
              .append(node);
      case Aggregate aggregate -> planAggregate(aggregate, preferredKeys);
      case Window window -> planWindow(window, preferredKeys);
      case Join join -> planJoin(join, preferredKeys);
      case Limit limit -> planLimit(limit);
      case Sort sort -> sortPlanner.planSort(sort, planNode(sort.input(), List.of()));
      // The stages of a definition are partitioned alike, and have no logical nodes of their own.
      case Union union when exchanges.isDefinitionRead(union) ->
          Fragment.of(
              union,
              exchanges.readStage(union.findNodes(ShuffleRead.class).getFirst()).getDistribution());
      case Union union -> planUnion(union);
      case RecursiveUnion recursion -> planRecursion(recursion);
      case WorkingTable _ ->
          throw new IllegalArgumentException("WorkingTable outside a recursive step");
      case RangeIndex range -> planRangeIndex(range);
      case RuntimeFilter _, With _, DefinitionRead _ ->
          throw new IllegalArgumentException(
              node.getClass().getSimpleName() + " is not valid inside a fragment");
    };
  }

  private static List<Column> findSourceColumns(
      Map<Column, Expression> assignments, List<Column> outputs) {
    return outputs.stream()
        .map(assignments::get)
        .filter(Column.class::isInstance)
        .map(Column.class::cast)
        .toList();
  }

  private static boolean isLongSeries(Unnest unnest) {
    return unnest.generatesNumbers()
        && unnest.input() instanceof ConstantRows segments
        && segments.rows().size() > 1;
  }

  /** Python costs far more per row than a shuffle, so more than a batch is worth several tasks. */
  private Fragment planPythonCall(PythonCall call, List<Column> preferredKeys) {
    Fragment input = planNode(call.input(), Lists.filter(preferredKeys, call.retained()::contains));
    boolean isSpread =
        input.isSingleTask()
            && !input.isMaterialized()
            && estimator.estimateNode(call.input()).rowCount() > Batch.MAX_ROW_COUNT;
    return (isSpread ? exchanges.spread(input, input.getOutputs()) : input).append(call);
  }

  private Fragment planLimit(Limit limit) {
    PlanNode input = limit.input();

    return sortPlanner.planLimit(
        limit, planNode(input instanceof Sort sort ? sort.input() : input, List.of()));
  }

  private Fragment planRecursion(RecursiveUnion recursion) {
    return new RecursionPlanner(exchanges, input -> planNode(input, List.of()))
        .planRecursion(recursion, isTiny(recursion.anchor()));
  }

  private Fragment planRangeIndex(RangeIndex range) {
    PlanNode sample = exchanges.broadcast(planNode(range.sample(), List.of()), List.of());
    return planNode(range.input(), List.of())
        .append(PlanNodes.replaceInputs(range, List.of(range.input(), sample)));
  }

  private Fragment planScan(Scan scan) {
    if (scan.buckets() != null) {
      return Fragment.of(scan, Distribution.ofBuckets(scan, scan.buckets()));
    }

    boolean isTiny =
        isTiny(scan) && estimator.getTable(scan).fileCount() <= MAX_SINGLE_TASK_FILE_COUNT;
    return Fragment.of(scan, isTiny ? Distribution.Basic.SINGLE : Distribution.Basic.ARBITRARY);
  }

  private boolean isTiny(PlanNode node) {
    return !forcesParallelism && exchanges.fitsSingleTask(node);
  }

  private Fragment planAggregate(Aggregate aggregate, List<Column> preferredKeys) {
    List<Column> keys = aggregate.keys();
    Fragment input =
        planNode(aggregate.input(), selectSharedKeys(aggregate.input(), keys, preferredKeys));
    boolean isDecomposable = Aggregates.isDecomposable(aggregate.calls());
    if (aggregate.step().producesState() || canGroupInPlace(input, keys, isDecomposable)) {
      return input.append(aggregate);
    }
    if (!isDecomposable
        || isCheck
        || isPartiallyAggregated(aggregate, input)
        || prefersArgumentsToStates(aggregate)) {
      return groupRows(input, keys, preferredKeys).append(aggregate);
    }
    Aggregates.SplitCalls calls = Aggregates.splitCalls(aggregate.calls(), allocator);
    Aggregate.Step localStep =
        Aggregates.getStep(aggregate.step().consumesState(), /* producesState= */ true);
    var partial = new Aggregate(aggregate.input(), localStep, keys, calls.lower());
    Fragment states =
        input
            .append(partial)
            .withOrigin(aggregate)
            .mapOrigins(origin -> origin.withPartialCalls(calls.lower()));
    return groupRows(states, keys, preferredKeys)
        .append(new Aggregate(partial, Aggregates.getLastStep(aggregate), keys, calls.upper()));
  }

  /**
   * Returns whether each group of {@code keys} is in one task, unless relying on that prevents the
   * scheduler from splitting the frequent key of a join.
   *
   * @param reducesLocally whether the consumer shrinks large groups before a shuffle
   */
  private boolean canGroupInPlace(Fragment input, List<Column> keys, boolean reducesLocally) {
    return exchanges.isGroupedBy(input, keys)
        && (!hasSkewedJoin(input, keys)
            || (!reducesLocally
                && costModel.hasOversizedGroup(estimator.estimateNode(input.getRoot()), keys)));
  }

  /**
   * Returns whether {@code input} joins on an oversized key among {@code columns}, and can be
   * split.
   */
  private boolean hasSkewedJoin(Fragment input, List<Column> columns) {
    PlanNode root = input.getRoot();
    List<Column> hashKeys =
        Lists.map(input.getDistribution().findKeyIndexes(columns), columns::get);
    return !hashKeys.isEmpty()
        && ShuffleRead.findPartitionedReads(root).size() > 1
        && !SkewSplitMarker.findSplittableReads(root).isEmpty()
        && costModel.hasOversizedGroup(estimator.estimateNode(root), hashKeys);
  }

  /** Returns whether a partial aggregate would multiply the columns without removing rows. */
  private boolean prefersArgumentsToStates(Aggregate aggregate) {
    Estimate input = estimator.estimateNode(aggregate.input());
    return !aggregate.step().consumesState()
        && Aggregates.countStateColumns(aggregate.calls())
            > MAX_STATE_COLUMNS_PER_CALL * aggregate.calls().size()
        && costModel.estimatePartialRowCount(input, aggregate.keys()) >= input.rowCount()
        && costModel.isEvenlySpread(input, aggregate.keys());
  }

  /** Returns whether an earlier plan already put a local step below {@code aggregate}. */
  private static boolean isPartiallyAggregated(Aggregate aggregate, Fragment input) {
    return aggregate.step().consumesState()
        && (input.isMaterialized() || aggregate.input() instanceof Union);
  }

  private Fragment planExpand(Expand expand, List<Column> preferredKeys) {
    List<Column> sharedKeys =
        sharesPartitioning
            ? findSourceColumns(PlanNodes.getUniformAssignments(expand), preferredKeys)
            : List.of();
    return new ExpandPlanner(exchanges, estimator, costModel, sharesPartitioning)
        .distributeInput(expand, planNode(expand.input(), sharedKeys), sharedKeys, preferredKeys)
        .append(expand);
  }

  private Fragment planWindow(Window window, List<Column> preferredKeys) {
    List<Column> keys =
        window.isDistinctMarker() ? window.partitionBy().subList(0, 1) : window.partitionBy();
    GroupTopN topN = window.input() instanceof GroupTopN node ? node : null;
    Fragment input =
        planNode(
            topN == null ? window.input() : topN.input(),
            selectSharedKeys(window.input(), keys, preferredKeys));
    if (!canGroupInPlace(input, keys, topN != null)) {
      input =
          groupRows(
              topN != null && reducesLocally(topN) ? input.append(topN) : input,
              keys,
              preferredKeys);
    }
    return (topN == null ? input : input.append(topN)).append(window);
  }

  private boolean reducesLocally(GroupTopN topN) {
    Estimate input = estimator.estimateNode(topN.input());
    double retainedRowCount = input.getGroupCount(topN.partitionBy()) * topN.limit();
    return costModel.hasOversizedGroup(input, topN.partitionBy())
        || costModel.estimatePartialRowCount(input.rowCount(), retainedRowCount)
            < input.rowCount() / (costModel.triesLocalReduction() ? 1 : 2);
  }

  /**
   * Shuffles so that each group of {@code keys}, and if possible of the consumer, is in one task.
   */
  private Fragment groupRows(Fragment input, List<Column> keys, List<Column> preferredKeys) {
    PlanNode root = input.getRoot();
    if (root instanceof Project project) {
      Map<Column, Expression> constants = new HashMap<>(PlanNodes.getAssignments(project));
      constants.values().removeIf(Predicate.not(Literal.class::isInstance));
      keys.forEach(constants::remove);
      if (!constants.isEmpty()) {
        // Constant arguments, such as the fraction of a percentile, are added after the shuffle.
        PlanNode variables =
            PlanNodes.selectColumns(
                root, Lists.filter(root.outputs(), Predicate.not(constants::containsKey)));
        var completion =
            new Project(
                variables,
                Lists.map(root.outputs(), output -> constants.getOrDefault(output, output)),
                root.outputs());
        Fragment rows =
            input
                .withRoot(variables, input.getDistribution())
                .mapOrigins(origin -> origin.withCompletion(completion));
        return groupRows(rows, keys, preferredKeys).append(completion);
      }
    }
    return exchanges.shuffle(input, chooseShuffleKeys(input, keys, preferredKeys));
  }

  /** Returns the subset of {@code keys} to partition by, which is empty for a single task. */
  private List<Column> chooseShuffleKeys(
      Fragment input, List<Column> keys, List<Column> preferredKeys) {
    // The branches of a union follow one that an earlier plan has written.
    for (Pipeline branch : input.branches()) {
      List<Integer> keyIndexes = branch.distribution().findKeyIndexes(keys);
      if (!keyIndexes.isEmpty() && ShuffleReads.isMaterialized(branch.root())) {
        return Lists.map(keyIndexes, keys::get);
      }
    }

    PlanNode root = input.getRoot();
    if (isTiny(root) && !input.isSingleTask()) {
      return List.of();
    }
    return selectSharedKeys(root, keys, preferredKeys);
  }

  /**
   * Returns those of {@code keys} that the consumer groups by too, or all if those are skewed in
   * {@code node}.
   */
  private List<Column> selectSharedKeys(
      PlanNode node, List<Column> keys, List<Column> preferredKeys) {
    List<Column> sharedKeys = Lists.filter(Lists.union(preferredKeys, List.of()), keys::contains);
    return sharedKeys.size() == keys.size()
            || (sharesPartitioning
                && costModel.isEvenlySpread(estimator.estimateNode(node), sharedKeys))
        ? sharedKeys
        : keys;
  }

  /**
   * The probe side of a broadcast join keeps its partitioning, so it follows the join's consumer.
   */
  private Fragment planJoin(Join join, List<Column> preferredKeys) {
    List<Integer> keyIndexes = selectSharedJoinKeys(join, preferredKeys);
    List<Column> leftKeys = Lists.map(keyIndexes, Joins.getLeftKeys(join)::get);
    List<Column> rightKeys = Lists.map(keyIndexes, Joins.getRightKeys(join)::get);
    boolean passesLeft =
        sharesPartitioning
            && exchanges.fitsSingleTask(join.right())
            && !Collections.disjoint(preferredKeys, join.left().outputs());
    boolean passesRight =
        sharesPartitioning
            && exchanges.fitsSingleTask(join.left())
            && !Collections.disjoint(preferredKeys, join.right().outputs());
    return joinPlanner.planJoin(
        join,
        planNode(join.left(), passesLeft ? preferredKeys : leftKeys),
        planNode(join.right(), passesRight ? preferredKeys : rightKeys),
        keyIndexes);
  }

  /** Like {@link #selectSharedKeys}, but returns indexes into the keys of {@code join}. */
  private List<Integer> selectSharedJoinKeys(Join join, List<Column> preferredKeys) {
    List<Integer> indexes = IntStream.range(0, join.keys().size()).boxed().toList();
    List<Join.Key> shared =
        Lists.filter(
            join.keys(),
            key -> preferredKeys.contains(key.left()) || preferredKeys.contains(key.right()));
    boolean isUsable =
        sharesPartitioning
            && shared.size() < indexes.size()
            && costModel.isEvenlySpread(
                estimator.estimateNode(join.left()), Lists.map(shared, Join.Key::left))
            && costModel.isEvenlySpread(
                estimator.estimateNode(join.right()), Lists.map(shared, Join.Key::right));
    return isUsable ? Lists.map(shared, join.keys()::indexOf) : indexes;
  }

  private Fragment planUnion(Union union) {
    List<Pipeline> branches = new ArrayList<>();
    for (PlanNode input : union.inputs()) {
      Fragment fragment = planNode(input, List.of());
      if (!input.outputs().equals(union.outputs())) {
        fragment =
            fragment.append(new Project(input, List.copyOf(input.outputs()), union.outputs()));
      }
      for (Pipeline branch : fragment.branches()) {
        branches.add(
            branch.withOrigin(
                Origin.of(
                    union,
                    fragment.branches().size() == 1 ? List.of(input) : branch.getUnionInputs())));
      }
    }
    // Branches that read shuffles with the same partitioning can share a stage.
    Map<Distribution, List<Pipeline>> colocatedBranches = new LinkedHashMap<>();
    List<Pipeline> merged = new ArrayList<>();
    for (Pipeline branch : branches) {
      boolean needsOwnStage =
          branch.hasScan()
              || branch.distribution() == Distribution.Basic.ARBITRARY
              || hasSkewedJoin(new Fragment(List.of(branch)), union.outputs());
      (needsOwnStage
              ? merged
              : colocatedBranches.computeIfAbsent(branch.distribution(), _ -> new ArrayList<>()))
          .add(branch);
    }
    colocatedBranches.forEach((distribution, group) -> {
      List<PlanNode> inputs =
          group.stream().flatMap(branch -> branch.getUnionInputs().stream()).toList();
      merged.add(
          new Pipeline(new Fragment(group).getRoot(), distribution, Origin.of(union, inputs)));
    });
    return new Fragment(merged);
  }
}
