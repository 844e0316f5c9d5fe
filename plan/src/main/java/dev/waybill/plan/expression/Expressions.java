package dev.waybill.plan.expression;

import dev.waybill.common.type.Type;
import dev.waybill.plan.expression.SpecialForm.Form;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Builds, inspects and rewrites expressions whose types are already resolved. */
public final class Expressions {
  private Expressions() {}

  public static Expression createAnd(Collection<Expression> conjuncts) {
    return createConnective(Form.AND, conjuncts, Literal.TRUE);
  }

  public static Expression createOr(Collection<Expression> disjuncts) {
    return createConnective(Form.OR, disjuncts, Literal.FALSE);
  }

  public static Expression createNot(Expression condition) {
    return new Call(CoreFunction.NOT, List.of(condition), Type.BOOLEAN);
  }

  public static Expression createIsNull(Expression value) {
    return new Call(CoreFunction.IS_NULL, List.of(value), Type.BOOLEAN);
  }

  /** Compares {@code left} and {@code right}, which have the same type. */
  public static Expression createComparison(
      FunctionHandle operator, Expression left, Expression right) {
    return new Call(operator, List.of(left, right), Type.BOOLEAN);
  }

  /** Returns the operands of nested ANDs in order, or none for null and TRUE. */
  public static List<Expression> splitConjuncts(@Nullable Expression condition) {
    return condition == null || condition.equals(Literal.TRUE)
        ? List.of()
        : splitOperands(condition, Form.AND);
  }

  /** Returns whether {@code expression} is a comparison operator, IN or IS NOT DISTINCT FROM. */
  public static boolean isComparison(Expression expression) {
    return (expression instanceof Call call && call.function() instanceof ComparisonOperator)
        || isForm(expression, Form.IN)
        || isCall(expression, CoreFunction.IS_NOT_DISTINCT_FROM);
  }

  /** Like {@link #splitConjuncts}, but replaces each {@link Form#PREFILTER} with its argument. */
  public static List<Expression> splitUnwrappedConjuncts(@Nullable Expression condition) {
    return splitConjuncts(condition).stream()
        .map(conjunct ->
            isForm(conjunct, Form.PREFILTER) ? conjunct.arguments().getFirst() : conjunct)
        .toList();
  }

  public static List<Expression> splitDisjuncts(Expression condition) {
    return splitOperands(condition, Form.OR);
  }

  public static boolean isCall(Expression expression, FunctionHandle function) {
    return expression instanceof Call call && call.function().equals(function);
  }

  public static boolean isForm(Expression expression, Form form) {
    return expression instanceof SpecialForm special && special.form() == form;
  }

  /** Returns a new set of the referenced columns, in the order of their first occurrence. */
  public static Set<Column> findColumns(Expression expression) {
    return findColumns(List.of(expression));
  }

  public static Set<Column> findColumns(Collection<? extends Expression> expressions) {
    Set<Column> columns = new LinkedHashSet<>();
    collectColumns(expressions, columns);
    return columns;
  }

  /** Replaces each subexpression that is a key of {@code replacements}, outermost first. */
  public static Expression substitute(
      Expression expression, Map<? extends Expression, ? extends Expression> replacements) {
    Expression replacement = replacements.get(expression);
    return replacement != null
        ? replacement
        : mapArguments(expression, argument -> substitute(argument, replacements));
  }

  public static Expression mapColumns(
      Expression expression, Function<Column, ? extends Expression> mapper) {
    return expression instanceof Column column
        ? mapper.apply(column)
        : mapArguments(expression, argument -> mapColumns(argument, mapper));
  }

  public static Expression mapArguments(Expression expression, UnaryOperator<Expression> mapper) {
    return switch (expression) {
      case Column _, Literal _ -> expression;
      case Call call ->
          new Call(call.function(), call.arguments().stream().map(mapper).toList(), call.type());
      case SpecialForm special ->
          new SpecialForm(
              special.form(), special.arguments().stream().map(mapper).toList(), special.type());
    };
  }

  private static Expression createConnective(
      Form form, Collection<Expression> operands, Literal identity) {
    List<Expression> distinctOperands = List.copyOf(new LinkedHashSet<>(operands));
    return switch (distinctOperands.size()) {
      case 0 -> identity;
      case 1 -> distinctOperands.getFirst();
      default -> new SpecialForm(form, distinctOperands, Type.BOOLEAN);
    };
  }

  private static List<Expression> splitOperands(Expression expression, Form form) {
    if (!isForm(expression, form)) {
      return List.of(expression);
    }
    List<Expression> operands = new ArrayList<>();
    for (Expression argument : expression.arguments()) {
      operands.addAll(splitOperands(argument, form));
    }
    return List.copyOf(operands);
  }

  private static void collectColumns(
      Collection<? extends Expression> expressions, Set<Column> columns) {
    for (Expression expression : expressions) {
      if (expression instanceof Column column) {
        columns.add(column);
      } else {
        collectColumns(expression.arguments(), columns);
      }
    }
  }
}
