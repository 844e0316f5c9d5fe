package dev.waybill.sql.frontend.algebra;

import dev.waybill.function.SpecialForms;
import dev.waybill.plan.expression.Call;
import dev.waybill.plan.expression.Column;
import dev.waybill.plan.expression.Expression;
import dev.waybill.plan.expression.Literal;
import dev.waybill.plan.expression.SpecialForm;
import dev.waybill.plan.expression.SpecialForm.Form;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.UnaryOperator;

/** Traverses and rewrites expression trees. */
public final class Expressions {
  private Expressions() {}

  public static Set<Column> findColumns(Expression expression) {
    Set<Column> columns = new LinkedHashSet<>();
    collectColumns(expression, columns);
    return columns;
  }

  private static void collectColumns(Expression expression, Set<Column> columns) {
    if (expression instanceof Column column) {
      columns.add(column);
    }
    for (Expression argument : expression.arguments()) {
      collectColumns(argument, columns);
    }
  }

  public static Expression replaceColumns(
      Expression expression, Function<Column, Expression> replacement) {
    return expression instanceof Column column
        ? replacement.apply(column)
        : mapArguments(expression, argument -> replaceColumns(argument, replacement));
  }

  public static Expression mapArguments(Expression expression, UnaryOperator<Expression> mapper) {
    List<Expression> arguments = new ArrayList<>();
    for (Expression argument : expression.arguments()) {
      arguments.add(mapper.apply(argument));
    }
    return switch (expression) {
      case Call call -> new Call(call.name(), List.copyOf(arguments), call.type());
      case SpecialForm form -> new SpecialForm(form.form(), List.copyOf(arguments), form.type());
      case Column _, Literal _ -> expression;
    };
  }

  public static List<Expression> splitConjuncts(Expression condition) {
    return condition instanceof SpecialForm form && form.form() == Form.AND
        ? form.arguments().stream().flatMap(argument -> splitConjuncts(argument).stream()).toList()
        : List.of(condition);
  }

  public static Expression combineConjuncts(List<Expression> conjuncts) {
    return SpecialForms.createAnd(conjuncts);
  }
}
