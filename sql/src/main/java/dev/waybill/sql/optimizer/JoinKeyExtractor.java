package dev.waybill.sql.optimizer;

import dev.waybill.plan.expression.Column;
import dev.waybill.plan.expression.Expression;
import dev.waybill.plan.expression.Expressions;
import dev.waybill.plan.node.Join;
import dev.waybill.plan.node.PlanNode;
import dev.waybill.sql.rewrite.ColumnAllocator;
import dev.waybill.sql.rewrite.Joins;
import dev.waybill.sql.rewrite.Lists;
import dev.waybill.sql.rewrite.PlanNodes;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Turns the equalities of each join condition into hash keys, computed below the join. */
final class JoinKeyExtractor {
  private final ColumnAllocator allocator;
  private final Map<Column, Expression> leftAssignments = new LinkedHashMap<>();
  private final Map<Column, Expression> rightAssignments = new LinkedHashMap<>();

  private JoinKeyExtractor(ColumnAllocator allocator) {
    this.allocator = allocator;
  }

  static PlanNode extractKeys(PlanNode root, ColumnAllocator allocator) {
    return PlanNodes.rewriteBottomUp(
        root,
        node ->
            node instanceof Join join ? new JoinKeyExtractor(allocator).rewriteJoin(join) : node);
  }

  private Join rewriteJoin(Join join) {
    Set<Join.Key> keys = new LinkedHashSet<>();
    List<Expression> residual = new ArrayList<>();
    for (Expression condition : Joins.getConditions(join)) {
      Join.Key key = createKey(join, condition);
      if (key == null) {
        residual.add(condition);
      } else {
        keys.add(key);
      }
    }
    Join.Mark mark = join.mark();
    if (mark != null && mark.condition() != null) {
      List<Expression> conjuncts =
          Lists.map(
              Expressions.splitConjuncts(mark.condition()),
              conjunct -> compareColumns(join, conjunct));
      mark = new Join.Mark(mark.output(), Expressions.createAnd(conjuncts));
    }
    return new Join(
        join.type(),
        PlanNodes.appendColumns(join.left(), leftAssignments),
        PlanNodes.appendColumns(join.right(), rightAssignments),
        List.copyOf(keys),
        Joins.createResidual(residual),
        mark,
        join.outputs());
  }

  /** Rewrites an equality between the inputs into one of two columns, which the join can hash. */
  private Expression compareColumns(Join join, Expression condition) {
    Join.Key key = createKey(join, condition);
    return key == null ? condition : Joins.createEquality(key);
  }

  private Join.@Nullable Key createKey(Join join, Expression condition) {
    Joins.Equality equality =
        Joins.matchEquality(condition, join.left().outputs(), join.right().outputs());
    return equality == null
        ? null
        : new Join.Key(
            assignColumn(equality.left(), leftAssignments),
            assignColumn(equality.right(), rightAssignments),
            equality.isNullSafe());
  }

  private Column assignColumn(Expression expression, Map<Column, Expression> assignments) {
    if (expression instanceof Column column) {
      return column;
    }
    Column column = allocator.createColumn(expression.type());
    assignments.put(column, expression);
    return column;
  }
}
