package dev.waybill.plan.stage;

import dev.waybill.plan.node.PlanNode;
import java.util.List;
import java.util.stream.Stream;

/**
 * A plan fragment that runs as parallel tasks and writes all outputs of {@code root}.
 *
 * <p>A fragment has either one scan, whose splits define the tasks; or partitioned reads, whose
 * ascending partition ranges define the tasks; or neither, and one task. Any fragment may also have
 * broadcast reads. Tasks cover every partition, including the empty ones.
 *
 * @param awaitedStageIds stages that must be sealed first, in addition to those that it reads
 * @param triggersReplan whether the planner revises unstarted stages when this one is sealed
 */
public record Stage(
    int id,
    PlanNode root,
    StageOutput output,
    List<Integer> awaitedStageIds,
    boolean triggersReplan) {
  /** Returns the nodes of the fragment that are instances of {@code nodeClass}, in preorder. */
  public <T extends PlanNode> List<T> findNodes(Class<T> nodeClass) {
    return streamNodes(root).filter(nodeClass::isInstance).map(nodeClass::cast).toList();
  }

  private static Stream<PlanNode> streamNodes(PlanNode node) {
    return Stream.concat(Stream.of(node), node.inputs().stream().flatMap(Stage::streamNodes));
  }
}
