package dev.waybill.sql.stage;

import dev.waybill.common.type.Type;
import dev.waybill.function.PlanFailures;
import dev.waybill.plan.expression.Column;
import dev.waybill.plan.expression.Expression;
import dev.waybill.plan.expression.SpecialForm;
import dev.waybill.plan.expression.SpecialForm.Form;
import dev.waybill.plan.node.Aggregate;
import dev.waybill.plan.node.ConstantRows;
import dev.waybill.plan.node.DefinitionRead;
import dev.waybill.plan.node.Expand;
import dev.waybill.plan.node.Filter;
import dev.waybill.plan.node.GroupTopN;
import dev.waybill.plan.node.Join;
import dev.waybill.plan.node.JoinType;
import dev.waybill.plan.node.Limit;
import dev.waybill.plan.node.PlanNode;
import dev.waybill.plan.node.PlanStageId;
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
import dev.waybill.sql.rewrite.Joins;
import dev.waybill.sql.rewrite.Lists;
import dev.waybill.sql.rewrite.PlanNodes;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Follows a join key down through operators and stages, to where its values originate. */
final class KeyTracer {
  private final StageGraph graph;
  private final Set<PlanStageId> sharedStageIds;

  /**
   * A scan, a shuffle read or an operator that can fail, whose output rows matter only if {@code
   * column} has a match in the join.
   *
   * @param operatorIndex the index in {@link #listOperators}, which adding a filter does not change
   * @param precedesShuffle whether the rows are shuffled on their way to the join
   * @param groupingCount the number of aggregates and windows on that way
   */
  record Target(
      PlanStageId stageId,
      int operatorIndex,
      Column column,
      boolean precedesShuffle,
      int groupingCount) {}

  private record InputColumn(PlanNode input, Column column) {}

  KeyTracer(StageGraph graph) {
    this.graph = graph;
    sharedStageIds = graph.findSharedStageIds();
  }

  /**
   * Returns one-column subplans over broadcast reads. Each contains every value of {@code column}
   * in {@code node} other than NULL, possibly as another integer type.
   */
  List<PlanNode> findSources(PlanNode node, Column column) {
    if (node instanceof Union union) {
      return findUnionSource(union, column);
    }
    List<PlanNode> sources = new ArrayList<>();
    if (node instanceof ShuffleRead read) {
      int columnIndex = read.columnIndexes().get(read.outputs().indexOf(column));
      sources.add(
          new ShuffleRead(
              read.stageId(), ShuffleRead.Mode.BROADCAST, List.of(columnIndex), List.of(column)));
      // The inputs of a started stage may already have been released.
      if (graph.isStarted(read.stageId())) {
        return sources;
      }
    }
    findSupersets(node, column)
        .forEach(origin -> sources.addAll(findSources(origin.input(), origin.column())));
    return sources;
  }

  /**
   * Returns the bucket scans and partitioned reads of {@code stageId} whose rows of a slice contain
   * every value that {@code column} of {@code node} has in that slice, other than NULL.
   */
  List<Target> findSliceSources(PlanStageId stageId, PlanNode node, Column column) {
    boolean isSource =
        node instanceof Scan scan
            ? scan.buckets() != null
            : node instanceof ShuffleRead read && read.mode() == ShuffleRead.Mode.PARTITIONED;
    if (isSource) {
      return List.of(new Target(stageId, findOperatorIndex(stageId, node), column, false, 0));
    }
    return node.inputs().isEmpty() || node instanceof Union || node instanceof RecursiveUnion
        ? List.of()
        : findSupersets(node, column).stream()
            .flatMap(origin -> findSliceSources(stageId, origin.input(), origin.column()).stream())
            .toList();
  }

  private List<InputColumn> findSupersets(PlanNode node, Column column) {
    List<InputColumn> origins = new ArrayList<>(findOrigins(node, column));
    if (node instanceof Join join
        && Joins.dropsUnmatchedLeft(join.type())
        && Joins.dropsUnmatchedRight(join.type())) {
      origins.addAll(findEqualKeys(join, column));
    }
    return origins;
  }

  /** Returns where a filter on {@code column} of {@code node}, in {@code stageId}, may run. */
  List<Target> findTargets(PlanStageId stageId, PlanNode node, Column column) {
    return findTargets(stageId, node, column, /* precedesShuffle= */ false, /* groupingCount= */ 0);
  }

  private List<Target> findTargets(
      PlanStageId stageId,
      PlanNode node,
      Column column,
      boolean precedesShuffle,
      int groupingCount) {
    if (node instanceof Scan
        || (node instanceof ShuffleRead read && !isExclusive(read))
        || PlanFailures.canFail(node)) {
      return List.of(
          new Target(
              stageId, findOperatorIndex(stageId, node), column, precedesShuffle, groupingCount));
    }
    if (!canFilterInputs(node, column)) {
      return List.of();
    }
    List<InputColumn> origins = new ArrayList<>(findOrigins(node, column));
    if (node instanceof Join join) {
      origins.addAll(findEqualKeys(join, column));
    }
    PlanStageId inputStageId = node instanceof ShuffleRead read ? read.stageId() : stageId;
    List<Target> targets = new ArrayList<>();
    for (InputColumn origin : origins) {
      targets.addAll(
          findTargets(
              inputStageId,
              origin.input(),
              origin.column(),
              precedesShuffle || !inputStageId.equals(stageId),
              groupingCount + (node instanceof Aggregate || node instanceof Window ? 1 : 0)));
    }
    return targets;
  }

  /** Returns the nodes of {@code root} in preorder, without runtime filters and their sources. */
  static List<PlanNode> listOperators(PlanNode root) {
    if (root instanceof RuntimeFilter filter) {
      return listOperators(filter.input());
    }
    List<PlanNode> operators = new ArrayList<>(List.of(root));
    root.inputs().forEach(input -> operators.addAll(listOperators(input)));
    return operators;
  }

  @SuppressWarnings("ReferenceEquality") // A stage can contain equal reads.
  private int findOperatorIndex(PlanStageId stageId, PlanNode node) {
    List<PlanNode> operators = listOperators(graph.getStage(stageId).root());
    int index = 0;
    while (operators.get(index) != node) {
      index++;
    }
    return index;
  }

  /** Returns whether the stage behind {@code read} can still change and has no other reader. */
  private boolean isExclusive(ShuffleRead read) {
    return !graph.isStarted(read.stageId()) && !sharedStageIds.contains(read.stageId());
  }

  private static boolean canFilterInputs(PlanNode node, Column column) {
    return switch (node) {
      case Window window -> window.partitionBy().contains(column);
      case GroupTopN topN -> topN.partitionBy().contains(column);
      case Join join -> isPreservedColumn(join, column);
      case Filter _, Project _, ShuffleRead _, Aggregate _, Expand _, Union _ -> true;
      case Unnest unnest -> unnest.retained().contains(column);
      case Scan _,
          ConstantRows _,
          PythonCall _,
          Sort _,
          Limit _,
          RangeIndex _,
          RuntimeFilter _,
          RecursiveUnion _,
          WorkingTable _,
          With _,
          DefinitionRead _ ->
          false;
    };
  }

  /** Returns whether {@code join} never replaces {@code column} with NULL. */
  private static boolean isPreservedColumn(Join join, Column column) {
    return join.type() == JoinType.INNER
        || (join.type() != JoinType.FULL
            && Joins.orientLeft(join).left().outputs().contains(column));
  }

  /** Returns the input columns whose values {@code node} outputs as {@code column}. */
  private List<InputColumn> findOrigins(PlanNode node, Column column) {
    int index = node.outputs().indexOf(column);
    return switch (node) {
      case ShuffleRead read -> {
        PlanNode root = graph.getStage(read.stageId()).root();
        yield List.of(new InputColumn(root, root.outputs().get(read.columnIndexes().get(index))));
      }
      case Project project -> findCopiedColumn(project.input(), project.expressions().get(index));
      case Expand expand ->
          findCopiedColumn(expand.input(), PlanNodes.getUniformAssignments(expand).get(column));
      case Union union ->
          Lists.map(union.inputs(), input -> new InputColumn(input, input.outputs().get(index)));
      default ->
          node.inputs().stream()
              .filter(input -> input.outputs().contains(column))
              .map(input -> new InputColumn(input, column))
              .toList();
    };
  }

  private static List<InputColumn> findCopiedColumn(
      PlanNode input, @Nullable Expression expression) {
    if (expression instanceof SpecialForm(Form form, List<Expression> arguments, Type type)
        && form == Form.CAST
        && type.isInteger()
        && arguments.getFirst().type().isInteger()) {
      return findCopiedColumn(input, arguments.getFirst());
    }
    return expression instanceof Column column
        ? List.of(new InputColumn(input, column))
        : List.of();
  }

  private static List<InputColumn> findEqualKeys(Join join, Column column) {
    List<InputColumn> equalKeys = new ArrayList<>();
    for (Join.Key key : join.keys()) {
      if (key.left().equals(column)) {
        equalKeys.add(new InputColumn(join.right(), key.right()));
      } else if (key.right().equals(column)) {
        equalKeys.add(new InputColumn(join.left(), key.left()));
      }
    }
    return equalKeys;
  }

  private List<PlanNode> findUnionSource(Union union, Column column) {
    List<PlanNode> branchSources = new ArrayList<>();
    for (InputColumn origin : findOrigins(union, column)) {
      List<PlanNode> sources = findSources(origin.input(), origin.column());
      if (sources.isEmpty()
          || !sources.getFirst().outputs().getFirst().type().equals(column.type())) {
        return List.of();
      }
      branchSources.add(sources.getFirst());
    }
    return List.of(new Union(List.copyOf(branchSources), List.of(column)));
  }
}
