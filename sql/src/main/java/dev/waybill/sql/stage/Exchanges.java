package dev.waybill.sql.stage;

import dev.waybill.function.PlanFailures;
import dev.waybill.plan.expression.Column;
import dev.waybill.plan.node.Aggregate;
import dev.waybill.plan.node.AggregateCall;
import dev.waybill.plan.node.DefinitionRead;
import dev.waybill.plan.node.PlanNode;
import dev.waybill.plan.node.PlanStageId;
import dev.waybill.plan.node.Scan;
import dev.waybill.plan.node.ShuffleRead;
import dev.waybill.plan.stage.LogicalPlan;
import dev.waybill.plan.stage.Stage;
import dev.waybill.plan.stage.StageOutput;
import dev.waybill.sql.cost.CostModel;
import dev.waybill.sql.cost.Estimate;
import dev.waybill.sql.cost.Estimator;
import dev.waybill.sql.rewrite.Aggregates;
import dev.waybill.sql.rewrite.ColumnAllocator;
import dev.waybill.sql.rewrite.Lists;
import dev.waybill.sql.rewrite.PlanFuser;
import dev.waybill.sql.rewrite.PlanNodes;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;

/** Ends pipelines in stages, and returns the fragments that read those stages. */
final class Exchanges {
  /** How many times too large a gathered input must be before another shuffle is worthwhile. */
  private static final int OVERSIZE_FACTOR = 8;

  /** The columns that suffice to spread rows evenly when no operator requires certain keys. */
  private static final int SPREAD_KEY_COUNT = 2;

  /** A wider row counts as several toward the rows of a single task. */
  private static final double WIDE_ROW_BYTES = 512;

  private final StageGraph graph;
  private final Estimator estimator;
  private final CostModel costModel;
  private final PlanFuser fuser;
  private final List<WrittenOrigin> writtenOrigins = new ArrayList<>();
  private final IdentityHashMap<PlanNode, PlanNode> aliases = new IdentityHashMap<>();
  private final int partitionCount;
  private final int singleTaskRowCount;
  private final double maxSharedRowCount;

  private record WrittenOrigin(Origin origin, ShuffleRead read) {}

  /** Equivalent pipelines of at most {@code maxSharedRowCount} rows share a stage. */
  Exchanges(
      StageGraph graph,
      Estimator estimator,
      CostModel costModel,
      ColumnAllocator allocator,
      int partitionCount,
      int singleTaskRowCount,
      double maxSharedRowCount) {
    this.graph = graph;
    this.estimator = estimator;
    this.costModel = costModel;
    this.fuser = new PlanFuser(allocator);
    this.partitionCount = partitionCount;
    this.singleTaskRowCount = singleTaskRowCount;
    this.maxSharedRowCount = maxSharedRowCount;
  }

  /** Relates the stages that were written so far to the nodes of {@code root} that they compute. */
  LogicalPlan createLogicalPlan(PlanNode root) {
    var nodeIndexes = new IdentityHashMap<PlanNode, Integer>();
    root.findNodes(PlanNode.class).forEach(node -> nodeIndexes.put(node, nodeIndexes.size()));
    List<LogicalPlan.Substitution> substitutions = new ArrayList<>();
    aliases.forEach((alias, node) -> nodeIndexes.put(alias, nodeIndexes.get(node)));
    for (WrittenOrigin written : writtenOrigins) {
      Origin origin = written.origin();
      substitutions.add(
          new LogicalPlan.Substitution(
              written.read().stageId(),
              Objects.requireNonNull(nodeIndexes.get(origin.node())),
              Lists.map(origin.unionInputs(), nodeIndexes::get),
              origin.completion().apply(written.read()),
              origin.partialCalls()));
    }
    return new LogicalPlan(root, List.copyOf(substitutions));
  }

  boolean isDefinitionRead(PlanNode node) {
    return aliases.get(node) instanceof DefinitionRead;
  }

  /** Records that {@code alias} is planned instead of {@code node} of the logical plan. */
  void addAlias(PlanNode alias, PlanNode node) {
    aliases.put(alias, node);
  }

  /** Returns whether partitioning {@code input} by {@code keys} gives tasks of similar size. */
  boolean isBalanced(Fragment input, List<Column> keys) {
    return costModel.isEvenlySpread(estimator.estimateNode(input.getRoot()), keys);
  }

  int getPartitionCount() {
    return partitionCount;
  }

  boolean fitsSingleTask(PlanNode node) {
    Estimate estimate = estimator.estimateNode(node);
    return estimate.rowCount() * Math.max(1, estimate.getRowWidth() / WIDE_ROW_BYTES)
        <= singleTaskRowCount;
  }

  /** Returns whether one task has all rows, and its input has not turned out to be too large. */
  boolean isSmallSingleTask(Fragment fragment) {
    return fragment.isSingleTask()
        && ShuffleRead.findPartitionedReads(fragment.getRoot()).stream()
            .allMatch(read ->
                estimator.estimateRowCount(read) <= (double) singleTaskRowCount * OVERSIZE_FACTOR);
  }

  /** Returns whether each group of {@code keys} is in one task. */
  boolean isGroupedBy(Fragment fragment, List<Column> keys) {
    return keys.isEmpty()
        ? fragment.isSingleTask()
        : isSmallSingleTask(fragment) || !fragment.getDistribution().findKeyIndexes(keys).isEmpty();
  }

  /** Returns the fragment that consists of {@code read}, a partitioned read. */
  Fragment readStage(ShuffleRead read) {
    return Fragment.of(read, Distribution.ofRead(read, graph.getStage(read.stageId())));
  }

  /** Shuffles by the hash of {@code keys}, or to a single task if there are none. */
  Fragment shuffle(Fragment input, List<Column> keys) {
    var output = new StageOutput.Hash(keys, keys.isEmpty() ? 1 : partitionCount);
    return writeStages(input, output, input.getOutputs());
  }

  /**
   * Shuffles by {@code keys}. If {@code input} ends in a partial aggregate, its groups are merged
   * after the shuffle. Wide states are computed only there if tasks have too few rows per group to
   * reduce them before.
   */
  Fragment shuffleAndMerge(Fragment input, List<Column> keys) {
    if (!(input.branches().getFirst().root() instanceof Aggregate partial)
        || !partial.step().producesState()) {
      return shuffle(input, keys);
    }
    if (input.branches().size() == 1
        && !costModel.triesLocalReduction()
        && !Aggregates.hasNarrowStates(partial.calls())
        && estimator.estimateRowCount(partial) >= estimator.estimateRowCount(partial.input())) {
      Fragment rows =
          input
              .withRoot(partial.input(), input.getDistribution())
              .mapOrigins(origin -> origin.withCompletion(partial));
      return shuffle(rows, keys).append(partial);
    }
    List<AggregateCall> calls =
        Lists.map(partial.calls(), call -> Aggregates.createMergeCall(call, call.outputs()));
    var merge = new Aggregate(partial, Aggregate.Step.INTERMEDIATE, partial.keys(), calls);
    Fragment states =
        new Fragment(Lists.map(input.branches(), Exchanges::removeMerge))
            .mapOrigins(origin -> origin.withCompletion(merge));
    return shuffle(states, keys).append(merge);
  }

  /** Removes the merge that {@link #shuffleAndMerge} added to an earlier plan. */
  private static Pipeline removeMerge(Pipeline branch) {
    return branch.root() instanceof Aggregate merge
            && merge.step() == Aggregate.Step.INTERMEDIATE
            && merge.outputs().equals(merge.input().outputs())
        ? branch.withRoot(merge.input(), branch.distribution())
        : branch;
  }

  /** Moves all rows to a single task of a stage without a scan, unless they are there already. */
  Fragment gather(Fragment input) {
    return input.isSingleTask() && !input.hasScan() ? input : shuffle(input, List.of());
  }

  /**
   * Divides the rows evenly, by those of {@code candidateKeys} that have the most distinct values.
   * None may be partial aggregate state, which differs between attempts.
   */
  Fragment spread(Fragment input, List<Column> candidateKeys) {
    Estimate estimate = estimator.estimateNode(input.getRoot());
    return shuffle(
        input,
        candidateKeys.stream()
            .sorted(
                Comparator.comparingDouble(column -> -estimate.getColumn(column).distinctCount()))
            .limit(SPREAD_KEY_COUNT)
            .toList());
  }

  /**
   * Returns a subplan that gives every task all rows of {@code input}. A large input is partitioned
   * by {@code fallbackKeys}, so that replanning can use it in a shuffle join as it is.
   */
  PlanNode broadcast(Fragment input, List<Column> fallbackKeys) {
    PlanNode root = input.getRoot();
    // The reading stage may have no task, and would then not raise an error of the subplan.
    if (root.findNodes(Scan.class).isEmpty()
        && ShuffleRead.findPartitionedReads(root).isEmpty()
        && !PlanFailures.canTreeFail(root)) {
      return root;
    }
    Estimate estimate = estimator.estimateNode(root);
    boolean isSmall =
        Math.min(estimate.maxRowCount(), estimate.rowCount() * OVERSIZE_FACTOR)
            <= singleTaskRowCount;
    Fragment materialized =
        input.isMaterialized() ? input : shuffle(input, isSmall ? List.of() : fallbackKeys);
    return ShuffleReads.replaceMode(materialized.getRoot(), ShuffleRead.Mode.BROADCAST);
  }

  /** Writes each branch of {@code input} to {@code output}, and reads {@code columns} of it. */
  Fragment writeStages(Fragment input, StageOutput output, List<Column> columns) {
    List<Pipeline> reads = new ArrayList<>();
    for (Pipeline branch : input.branches()) {
      // When a union is planned again, some of its branches may have been written already.
      if (output instanceof StageOutput.Hash hash && isWrittenBy(branch, hash.keys())) {
        reads.add(branch.withRoot(branch.root(), Distribution.ofKeys(hash.keys())));
        continue;
      }

      ShuffleRead read =
          reuseStage(branch, output, columns)
              .orElseGet(() -> createRead(graph.addStage(branch, output), columns, columns));
      if (branch.origin() != null) {
        writtenOrigins.add(new WrittenOrigin(branch.origin(), read));
      }
      reads.addAll(readStage(read).branches());
    }
    return input.withRoot(new Fragment(reads).getRoot(), reads.getFirst().distribution());
  }

  /** Returns whether {@code branch} only reads shuffles that are partitioned by {@code keys}. */
  private static boolean isWrittenBy(Pipeline branch, List<Column> keys) {
    return ShuffleReads.isMaterialized(branch.root())
        && branch.distribution().equals(Distribution.ofKeys(keys));
  }

  /**
   * Finds a stage that writes the same rows, and adds any missing columns unless it has started.
   */
  private Optional<ShuffleRead> reuseStage(
      Pipeline pipeline, StageOutput output, List<Column> columns) {
    if (!(output instanceof StageOutput.Hash hash)
        || estimator.estimateRowCount(pipeline.root()) > maxSharedRowCount) {
      return Optional.empty();
    }
    for (Stage stage : graph.findFusionCandidates(pipeline.root())) {
      // A limit or an aggregate has another meaning in a single task than in each of several.
      boolean hasSameTasks = stage.isSingleTask() == pipeline.isSingleTaskScan();
      PlanFuser.Fusion fusion =
          hasSameTasks ? fuser.fusePlans(stage.root(), pipeline.root()) : null;
      if (fusion == null
          || !stage
              .output()
              .equals(
                  new StageOutput.Hash(
                      fusion.translateColumns(hash.keys()), hash.partitionCount()))) {
        continue;
      }
      List<Column> sources = fusion.translateColumns(columns);
      List<Column> shuffled = stage.root().outputs();
      boolean addsColumns = !shuffled.containsAll(sources);
      if ((addsColumns && graph.isStarted(stage.id()))
          || Set.copyOf(sources).size() < sources.size()) {
        continue;
      }
      if (addsColumns) {
        graph.replaceStage(
            stage.withRoot(PlanNodes.selectColumns(fusion.root(), Lists.union(shuffled, sources))));
      }
      return Optional.of(createRead(stage.id(), sources, columns));
    }
    return Optional.empty();
  }

  private ShuffleRead createRead(PlanStageId stageId, List<Column> sources, List<Column> outputs) {
    List<Integer> columnIndexes =
        Lists.map(sources, graph.getStage(stageId).root().outputs()::indexOf);
    return new ShuffleRead(stageId, ShuffleRead.Mode.PARTITIONED, columnIndexes, outputs);
  }
}
