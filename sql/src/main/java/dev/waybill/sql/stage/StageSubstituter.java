package dev.waybill.sql.stage;

import dev.waybill.plan.node.Aggregate;
import dev.waybill.plan.node.AggregateCall;
import dev.waybill.plan.node.PlanNode;
import dev.waybill.plan.node.PlanStageId;
import dev.waybill.plan.node.Union;
import dev.waybill.plan.stage.LogicalPlan;
import dev.waybill.sql.rewrite.Aggregates;
import dev.waybill.sql.rewrite.PlanNodes;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Replaces the nodes of a logical plan that started stages compute with reads of those stages. */
final class StageSubstituter {
  private final List<PlanNode> nodes;
  private final IdentityHashMap<PlanNode, List<LogicalPlan.Substitution>> substitutionsByNode =
      new IdentityHashMap<>();

  /** The union inputs whose rows a replacement above them already provides. */
  private final Set<PlanNode> coveredInputs = Collections.newSetFromMap(new IdentityHashMap<>());

  private StageSubstituter(LogicalPlan plan, Set<PlanStageId> startedStageIds) {
    nodes = plan.root().findNodes(PlanNode.class);
    for (LogicalPlan.Substitution substitution : plan.substitutions()) {
      if (startedStageIds.contains(substitution.stageId())) {
        substitutionsByNode
            .computeIfAbsent(nodes.get(substitution.nodeIndex()), _ -> new ArrayList<>())
            .add(substitution);
      }
    }
  }

  static PlanNode substituteStages(LogicalPlan plan, Set<PlanStageId> startedStageIds) {
    return Objects.requireNonNull(
        new StageSubstituter(plan, startedStageIds).substituteNode(plan.root()));
  }

  /** Returns the plan of the rows of {@code node} that are not covered, or null if all are. */
  private @Nullable PlanNode substituteNode(PlanNode node) {
    if (coveredInputs.contains(node)) {
      return null;
    }
    List<LogicalPlan.Substitution> substitutions = substitutionsByNode.get(node);
    if (substitutions == null) {
      return substituteInputs(node);
    }
    // If the rows of a node were shuffled more than once, the last stage has consumed the others.
    LogicalPlan.Substitution last = substitutions.getLast();
    LogicalPlan.PartialCalls partial = last.partialCalls();
    if (partial == null) {
      return combineBranches(node, substitutions);
    }
    var aggregate = (Aggregate) node;
    var lower =
        new Aggregate(
            aggregate.input(),
            Aggregates.getStep(aggregate.step().consumesState(), /* producesState= */ true),
            aggregate.keys(),
            partial.calls());
    List<AggregateCall> finalCalls =
        IntStream.range(0, partial.calls().size())
            .mapToObj(index ->
                Aggregates.createMergeCall(
                    aggregate.calls().get(index), partial.calls().get(index).outputs()))
            .toList();
    return new Aggregate(
        combineBranches(lower, substitutions),
        Aggregates.getLastStep(aggregate),
        aggregate.keys(),
        finalCalls);
  }

  /**
   * Returns the union of the written branches of {@code node} and the plan of its other branches.
   */
  private PlanNode combineBranches(PlanNode node, List<LogicalPlan.Substitution> substitutions) {
    if (substitutions.getLast().unionInputIndexes().isEmpty()) {
      return substitutions.getLast().replacement();
    }
    List<PlanNode> branches = new ArrayList<>();
    for (LogicalPlan.Substitution substitution : substitutions) {
      branches.add(substitution.replacement());
      substitution.unionInputIndexes().forEach(index -> coveredInputs.add(nodes.get(index)));
    }
    PlanNode remainder = substituteInputs(node);
    if (remainder != null) {
      branches.add(remainder);
    }
    return new Union(List.copyOf(branches), node.outputs());
  }

  private @Nullable PlanNode substituteInputs(PlanNode node) {
    List<PlanNode> inputs =
        node.inputs().stream().map(this::substituteNode).filter(Objects::nonNull).toList();
    boolean isCovered =
        node instanceof Union ? inputs.isEmpty() : inputs.size() < node.inputs().size();
    return isCovered ? null : PlanNodes.replaceInputs(node, inputs);
  }
}
