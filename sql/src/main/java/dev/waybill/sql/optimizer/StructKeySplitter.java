package dev.waybill.sql.optimizer;

import dev.waybill.common.type.StructType;
import dev.waybill.common.type.Type;
import dev.waybill.plan.expression.Call;
import dev.waybill.plan.expression.Column;
import dev.waybill.plan.expression.CoreFunction;
import dev.waybill.plan.expression.Expression;
import dev.waybill.plan.expression.Expressions;
import dev.waybill.plan.expression.Literal;
import dev.waybill.plan.expression.SpecialForm;
import dev.waybill.plan.node.Aggregate;
import dev.waybill.plan.node.PlanNode;
import dev.waybill.sql.rewrite.ColumnAllocator;
import dev.waybill.sql.rewrite.Lists;
import dev.waybill.sql.rewrite.PlanNodes;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Groups by the fields of a small struct, and assembles the struct once per group. Fields from a
 * scan then keep their dictionaries and are never encoded.
 */
final class StructKeySplitter {
  private static final int MAX_FIELD_COUNT = 8;

  private StructKeySplitter() {}

  static PlanNode splitKeys(PlanNode root, ColumnAllocator allocator) {
    return PlanNodes.rewriteBottomUp(
        root,
        node ->
            node instanceof Aggregate aggregate ? rewriteAggregate(aggregate, allocator) : node);
  }

  private static PlanNode rewriteAggregate(Aggregate aggregate, ColumnAllocator allocator) {
    List<Column> keys = new ArrayList<>();
    Map<Column, Expression> parts = new LinkedHashMap<>();
    Map<Column, Expression> structs = new HashMap<>();
    for (Column key : aggregate.keys()) {
      if (!(key.type() instanceof StructType type) || type.fields().size() > MAX_FIELD_COUNT) {
        keys.add(key);
        continue;
      }
      List<Column> fields = Lists.map(type.getChildTypes(), allocator::createColumn);
      for (Column field : fields) {
        parts.put(
            field,
            new Call(
                CoreFunction.STRUCT_FIELD,
                List.of(key, Literal.of(Type.INTEGER, fields.indexOf(field))),
                field.type()));
      }
      Column isNull = allocator.createColumn(Type.BOOLEAN);
      parts.put(isNull, Expressions.createIsNull(key));
      structs.put(
          key,
          new SpecialForm(
              SpecialForm.Form.CASE,
              List.of(
                  isNull,
                  Literal.of(type, null),
                  new Call(CoreFunction.ROW, List.copyOf(fields), type)),
              type));
    }
    if (structs.isEmpty()) {
      return aggregate;
    }
    var split =
        new Aggregate(
            PlanNodes.appendColumns(aggregate.input(), parts),
            aggregate.step(),
            Lists.union(keys, parts.keySet()),
            aggregate.calls());
    return PlanNodes.createProject(split, aggregate.outputs(), structs);
  }
}
