package dev.waybill.plan.node;

import dev.waybill.plan.expression.Column;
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
        Window,
        Sort,
        GroupTopN,
        Limit,
        RangeIndex,
        Union {
  /** Returns the distinct columns of the output batches, in order. */
  List<Column> outputs();

  List<PlanNode> inputs();
}
