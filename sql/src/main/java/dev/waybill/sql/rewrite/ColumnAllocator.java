package dev.waybill.sql.rewrite;

import dev.waybill.common.type.Type;
import dev.waybill.plan.expression.Column;
import dev.waybill.plan.node.PlanNode;
import java.util.List;

/** Creates columns whose ids occur nowhere in a plan. */
public final class ColumnAllocator {
  private int nextId;

  /** Creates an allocator for a plan that has no columns yet. */
  public ColumnAllocator() {}

  public ColumnAllocator(PlanNode root) {
    reserveColumns(root);
  }

  /** Also avoids the ids of the columns in {@code root}. */
  public void reserveColumns(PlanNode root) {
    for (PlanNode node : root.findNodes(PlanNode.class)) {
      for (Column column : node.outputs()) {
        nextId = Math.max(nextId, column.id() + 1);
      }
    }
  }

  public int getColumnCount() {
    return nextId;
  }

  public Column createColumn(Type type) {
    return new Column(nextId++, type);
  }

  public List<Column> createColumns(List<Type> types) {
    return types.stream().map(this::createColumn).toList();
  }

  /** Returns a copy of {@code node} in which every column is new. */
  public PlanNode copyPlan(PlanNode node) {
    return ColumnRenamer.renameColumns(node, column -> createColumn(column.type()));
  }
}
