package dev.waybill.execution;

import dev.waybill.common.type.Type;
import dev.waybill.plan.expression.Column;
import dev.waybill.plan.expression.Expression;
import dev.waybill.plan.expression.SpecialForm;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** Inspects expressions. */
public final class Expressions {
  private Expressions() {}

  /** Returns the distinct columns that {@code expressions} reference. */
  public static Set<Column> findColumns(List<Expression> expressions) {
    Set<Column> columns = new LinkedHashSet<>();
    expressions.forEach(expression -> addColumns(expression, columns));
    return columns;
  }

  public static Set<Column> findColumns(Expression expression) {
    return findColumns(List.of(expression));
  }

  public static List<Expression> splitConjuncts(Expression condition) {
    return condition instanceof SpecialForm form && form.form() == SpecialForm.Form.AND
        ? form.arguments().stream().flatMap(argument -> splitConjuncts(argument).stream()).toList()
        : List.of(condition);
  }

  public static Expression combineConjuncts(List<Expression> conjuncts) {
    return conjuncts.size() == 1
        ? conjuncts.getFirst()
        : new SpecialForm(SpecialForm.Form.AND, conjuncts, Type.BOOLEAN);
  }

  private static void addColumns(Expression expression, Set<Column> columns) {
    if (expression instanceof Column column) {
      columns.add(column);
    }
    expression.arguments().forEach(argument -> addColumns(argument, columns));
  }
}
