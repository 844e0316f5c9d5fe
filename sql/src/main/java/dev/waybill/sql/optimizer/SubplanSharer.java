package dev.waybill.sql.optimizer;

import dev.waybill.plan.expression.Column;
import dev.waybill.plan.node.Aggregate;
import dev.waybill.plan.node.Filter;
import dev.waybill.plan.node.Join;
import dev.waybill.plan.node.PlanNode;
import dev.waybill.plan.node.Project;
import dev.waybill.plan.node.Scan;
import dev.waybill.plan.node.Window;
import dev.waybill.plan.node.WorkingTable;
import dev.waybill.sql.cost.CostModel;
import dev.waybill.sql.cost.Estimate;
import dev.waybill.sql.rewrite.Lists;
import dev.waybill.sql.rewrite.PlanFuser;
import dev.waybill.sql.rewrite.PlanNodes;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;

/**
 * Computes a subplan that occurs several times, such as a CTE, only once if that costs less.
 * Without this rule, copies share their shuffles but repeat the operators after the last one.
 */
final class SubplanSharer {
  /** Two copies rarely repay the filters and aggregates that can no longer move into them. */
  private static final int MIN_COPY_COUNT = 3;

  /** Bounds the fusions, which are tried for all pairs of similar subplans. */
  private static final int MAX_COPY_COUNT = 100;

  /** The cost of a window relative to a join of as many rows. */
  private static final double WINDOW_COST_FACTOR = 4;

  private final OptimizerContext context;
  private final Map<List<Object>, List<PlanNode>> candidatesBySignature = new HashMap<>();
  private final IdentityHashMap<PlanNode, PlanNode> replacements = new IdentityHashMap<>();

  private SubplanSharer(OptimizerContext context) {
    this.context = context;
  }

  static PlanNode shareSubplans(PlanNode root, OptimizerContext context) {
    if (root.findNodes(Scan.class).stream()
        .collect(Collectors.groupingBy(Scan::tableName, Collectors.counting()))
        .values()
        .stream()
        .allMatch(count -> count < MIN_COPY_COUNT)) {
      return root;
    }
    var sharer = new SubplanSharer(context);
    for (PlanNode node : Lists.filter(root.findNodes(PlanNode.class), SubplanSharer::isCandidate)) {
      sharer
          .candidatesBySignature
          .computeIfAbsent(computeSignature(node), _ -> new ArrayList<>())
          .add(node);
    }
    return sharer.rewriteNode(root);
  }

  private static boolean isCandidate(PlanNode node) {
    return (node instanceof Join
            || node instanceof Aggregate
            || node instanceof Window
            || node instanceof Filter)
        && !Definitions.isCheapToRepeat(node)
        && !WorkingTable.isReadBy(node);
  }

  private static List<Object> computeSignature(PlanNode root) {
    return List.of(
        PlanFuser.computeSignature(root),
        Lists.map(
            Lists.filter(root.findNodes(PlanNode.class), node -> !(node instanceof Project)),
            PlanNode::getClass));
  }

  private PlanNode rewriteNode(PlanNode node) {
    if (isCandidate(node) && !replacements.containsKey(node)) {
      shareCopies(node);
    }
    PlanNode replacement = replacements.get(node);
    return replacement == null ? PlanNodes.mapInputs(node, this::rewriteNode) : replacement;
  }

  /** Replaces {@code first} and those of its copies that follow it. */
  @SuppressWarnings("ReferenceEquality") // Copies can be equal.
  private void shareCopies(PlanNode first) {
    List<PlanNode> candidates =
        Objects.requireNonNull(candidatesBySignature.get(computeSignature(first)));
    candidates.removeIf(candidate -> candidate == first || replacements.containsKey(candidate));
    if (candidates.size() + 1 < MIN_COPY_COUNT
        || candidates.size() >= MAX_COPY_COUNT
        || !isBeneficial(first, candidates.size() + 1)) {
      return;
    }
    var fuser = new PlanFuser(context.allocator());
    PlanNode fused = first;
    List<PlanNode> copies = new ArrayList<>(List.of(first));
    List<List<Column>> sourceColumns = new ArrayList<>(List.of(first.outputs()));
    for (PlanNode candidate : candidates) {
      PlanFuser.Fusion fusion = fuser.fusePlans(fused, candidate);
      if (fusion != null) {
        fused = fusion.root();
        copies.add(candidate);
        sourceColumns.add(fusion.translateColumns(candidate.outputs()));
      }
    }
    if (copies.size() < MIN_COPY_COUNT || !isBeneficial(fused, copies.size())) {
      return;
    }
    PlanNode read = context.definitions().definePlan(fused, List.of());
    for (int index = 0; index < copies.size(); index++) {
      PlanNode copy = copies.get(index);
      PlanNode ownRead = context.allocator().copyPlan(read);
      // The nodes inside a copy are not visited, and no longer count as copies of others.
      copy.findNodes(PlanNode.class).forEach(node -> replacements.put(node, node));
      replacements.put(
          copy,
          new Project(
              ownRead,
              Lists.map(
                  sourceColumns.get(index),
                  column -> ownRead.outputs().get(read.outputs().indexOf(column))),
              copy.outputs()));
    }
  }

  private boolean isBeneficial(PlanNode root, int copyCount) {
    double computationCost = 0;
    for (PlanNode node : root.findNodes(PlanNode.class)) {
      if (node instanceof Join || node instanceof Aggregate || node instanceof Window) {
        for (PlanNode input : node.inputs()) {
          Estimate estimate = context.estimator().estimateNode(input);
          computationCost +=
              CostModel.getProbeCost(estimate.rowCount(), estimate.getRowWidth())
                  * (node instanceof Window ? WINDOW_COST_FACTOR : 1);
        }
      }
    }
    Estimate output = context.estimator().estimateNode(root);
    return (copyCount - 1) * computationCost
        > copyCount
            * context
                .costModel()
                .getRepartitioningCost(CostModel.JoinInput.of(output, /* isPartitioned= */ false));
  }
}
