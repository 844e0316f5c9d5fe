package dev.waybill.sql.optimizer;

import dev.waybill.plan.expression.Column;
import dev.waybill.plan.node.Aggregate;
import dev.waybill.plan.node.Expand;
import dev.waybill.plan.node.Filter;
import dev.waybill.plan.node.Join;
import dev.waybill.plan.node.JoinType;
import dev.waybill.plan.node.PlanNode;
import dev.waybill.plan.node.Project;
import dev.waybill.plan.node.RecursiveUnion;
import dev.waybill.plan.node.Union;
import dev.waybill.plan.node.Unnest;
import dev.waybill.plan.node.Window;
import dev.waybill.plan.node.WorkingTable;
import dev.waybill.sql.rewrite.ColumnAllocator;
import dev.waybill.sql.rewrite.Joins;
import dev.waybill.sql.rewrite.PlanNodes;
import java.util.ArrayList;
import java.util.List;

/**
 * Turns the first iterations of a recursion into ordinary joins if its step reads a table that is
 * too large to broadcast. A recursion over the rows of the last of them completes it, and builds no
 * hash table if there are none.
 */
final class RecursionUnroller {
  /** Each iteration adds stages, even if it has no rows. */
  private static final int ITERATION_COUNT = 12;

  private final OptimizerContext context;

  private RecursionUnroller(OptimizerContext context) {
    this.context = context;
  }

  static PlanNode unrollRecursions(PlanNode root, OptimizerContext context, int maxIterationCount) {
    var unroller = new RecursionUnroller(context);
    return PlanNodes.rewriteBottomUp(
        root,
        node ->
            node instanceof RecursiveUnion recursion
                    && maxIterationCount >= ITERATION_COUNT
                    && !recursion.isDistinct()
                    && !WorkingTable.isReadBy(recursion)
                    && preservesEmptiness(recursion.step())
                    && unroller.readsLargeTable(recursion.step())
                ? unroller.unrollRecursion(recursion)
                : node);
  }

  /** The step is evaluated after an iteration without rows too, and must then return none. */
  private static boolean preservesEmptiness(PlanNode node) {
    return switch (node) {
      case WorkingTable _ -> true;
      case Filter _, Project _, Unnest _, Expand _, Union _, Window _ ->
          node.inputs().stream().allMatch(RecursionUnroller::preservesEmptiness);
      case Aggregate aggregate ->
          !aggregate.keys().isEmpty() && preservesEmptiness(aggregate.input());
      case Join join ->
          (Joins.isProbeDriven(join.type()) && preservesEmptiness(join.left()))
              || (join.type() == JoinType.INNER && preservesEmptiness(join.right()));
      default -> false;
    };
  }

  private boolean readsLargeTable(PlanNode node) {
    return WorkingTable.isReadBy(node)
        ? node.inputs().stream().anyMatch(this::readsLargeTable)
        : context.exceedsBroadcastLimit(node);
  }

  private PlanNode unrollRecursion(RecursiveUnion recursion) {
    ColumnAllocator allocator = context.allocator();
    PlanNode step = shareInvariants(recursion.step());
    List<PlanNode> iterations = new ArrayList<>();
    PlanNode rows = recursion.anchor();
    for (int index = 0; index < ITERATION_COUNT; index++) {
      PlanNode previous = context.definitions().definePlan(rows, List.of());
      iterations.add(allocator.copyPlan(previous));
      rows = replaceWorkingTable(allocator.copyPlan(step), previous);
    }
    iterations.add(
        new RecursiveUnion(
            rows,
            step,
            /* isDistinct= */ false,
            allocator.createColumns(Column.getTypes(recursion.outputs())),
            ITERATION_COUNT));
    return new Union(List.copyOf(iterations), recursion.outputs());
  }

  private PlanNode shareInvariants(PlanNode node) {
    if (node instanceof RecursiveUnion nested && WorkingTable.isReadBy(nested)) {
      return PlanNodes.replaceInput(nested, shareInvariants(nested.anchor()));
    }
    return WorkingTable.isReadBy(node)
        ? PlanNodes.mapInputs(node, this::shareInvariants)
        : context.definitions().sharePlan(node);
  }

  private PlanNode replaceWorkingTable(PlanNode node, PlanNode rows) {
    if (node instanceof WorkingTable) {
      PlanNode copy = context.allocator().copyPlan(rows);
      return new Project(copy, List.copyOf(copy.outputs()), node.outputs());
    }
    return node instanceof RecursiveUnion nested
        ? PlanNodes.replaceInput(nested, replaceWorkingTable(nested.anchor(), rows))
        : PlanNodes.mapInputs(node, input -> replaceWorkingTable(input, rows));
  }
}
