package dev.waybill.plan.node;

import dev.waybill.plan.expression.Column;
import java.util.ArrayList;
import java.util.List;

/** A relational operator. The front end, the optimizer and the workers share these nodes. */
public sealed interface PlanNode
    permits Scan,
        ConstantRows,
        ShuffleRead,
        Filter,
        Project,
        Join,
        RuntimeFilter,
        Aggregate,
        Expand,
        Unnest,
        PythonCall,
        Window,
        Sort,
        GroupTopN,
        Limit,
        RangeIndex,
        Union,
        RecursiveUnion,
        WorkingTable,
        With,
        DefinitionRead {
  /** Returns the distinct columns of the output batches, in order. */
  List<Column> outputs();

  List<PlanNode> inputs();

  /** Returns the nodes of this tree that are instances of {@code nodeClass}, in preorder. */
  default <T extends PlanNode> List<T> findNodes(Class<T> nodeClass) {
    List<T> nodes = new ArrayList<>();
    collectNodes(nodeClass, nodes);
    return nodes;
  }

  private <T extends PlanNode> void collectNodes(Class<T> nodeClass, List<T> nodes) {
    if (nodeClass.isInstance(this)) {
      nodes.add(nodeClass.cast(this));
    }
    for (PlanNode input : inputs()) {
      input.collectNodes(nodeClass, nodes);
    }
  }
}
