package dev.waybill.sql.optimizer;

import dev.waybill.function.FunctionRegistry;
import dev.waybill.plan.expression.Column;
import dev.waybill.plan.expression.Expression;
import dev.waybill.plan.expression.Expressions;
import dev.waybill.plan.expression.SpecialForm;
import dev.waybill.plan.expression.SpecialForm.Form;
import dev.waybill.plan.node.Aggregate;
import dev.waybill.plan.node.Filter;
import dev.waybill.plan.node.Join;
import dev.waybill.plan.node.JoinType;
import dev.waybill.plan.node.Limit;
import dev.waybill.plan.node.PlanNode;
import dev.waybill.plan.node.Project;
import dev.waybill.plan.node.Sort;
import dev.waybill.plan.node.Window;
import dev.waybill.sql.rewrite.Joins;
import dev.waybill.sql.rewrite.Lists;
import dev.waybill.sql.rewrite.PlanNodes;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/** Derives redundant predicates that can be evaluated earlier. None of them can fail. */
final class ImpliedPredicates {
  private ImpliedPredicates() {}

  /** Returns the conjuncts over {@code columns} that are TRUE if {@code condition} is, or fails. */
  static List<Expression> restrictToColumns(Expression condition, Set<Column> columns) {
    if (Joins.readsOnly(condition, columns)) {
      List<Expression> disjuncts = new ArrayList<>();
      disjuncts.add(replaceFallibleCasts(condition, disjuncts));
      return Lists.filter(
          List.of(Expressions.createOr(disjuncts.reversed())),
          Predicate.not(FunctionRegistry::canFail));
    }
    if (!Expressions.isForm(condition, Form.OR)) {
      return List.of();
    }
    List<Expression> disjuncts = new ArrayList<>();
    for (Expression disjunct : condition.arguments()) {
      List<Expression> implied = new ArrayList<>();
      Expressions.splitConjuncts(disjunct)
          .forEach(conjunct -> implied.addAll(restrictToColumns(conjunct, columns)));
      if (implied.isEmpty()) {
        return List.of();
      }
      disjuncts.add(Expressions.createAnd(implied));
    }
    return Expressions.splitConjuncts(
        ExpressionSimplifier.simplifyExpression(Expressions.createOr(disjuncts)));
  }

  /** Uses TRY_CAST, and adds the condition under which each cast may fail to {@code failures}. */
  private static Expression replaceFallibleCasts(Expression original, List<Expression> failures) {
    Expression expression =
        Expressions.mapArguments(original, argument -> replaceFallibleCasts(argument, failures));
    // TRY_CAST to a nested type makes only the invalid part NULL, which does not reveal the
    // failure.
    if (!Expressions.isForm(expression, Form.CAST)
        || expression.type().isNested()
        || !FunctionRegistry.canFail(expression)) {
      return expression;
    }
    var tryCast = new SpecialForm(Form.TRY_CAST, expression.arguments(), expression.type());
    failures.add(Expressions.createIsNull(tryCast));
    return tryCast;
  }

  /** Returns predicates over only {@code column} that are TRUE for every row of {@code node}. */
  static List<Expression> findColumnPredicates(PlanNode node, Column column) {
    return switch (node) {
      case Filter filter ->
          Lists.union(
              findColumnPredicates(filter.input(), column),
              Lists.filter(
                  Expressions.splitConjuncts(filter.condition()),
                  conjunct ->
                      Joins.readsOnly(conjunct, List.of(column))
                          && !FunctionRegistry.canFail(conjunct)
                          && !reliesOnBounds(conjunct)));
      case Project project
          when PlanNodes.getAssignments(project).get(column) instanceof Column source ->
          Lists.map(
              findColumnPredicates(project.input(), source),
              predicate -> Expressions.substitute(predicate, Map.of(source, column)));
      case Join join when join.type() == JoinType.INNER ->
          findInputPredicates(join.inputs(), column);
      case Join join when Joins.isProbeDriven(join.type()) ->
          findInputPredicates(List.of(join.left()), column);
      case Aggregate _, Window _, Sort _, Limit _ -> findInputPredicates(node.inputs(), column);
      default -> List.of();
    };
  }

  /** Returns whether {@code expression} could overflow for the values of another column. */
  private static boolean reliesOnBounds(Expression expression) {
    return Expressions.isForm(expression, Form.IN_RANGE)
        || expression.arguments().stream().anyMatch(ImpliedPredicates::reliesOnBounds);
  }

  private static List<Expression> findInputPredicates(List<PlanNode> inputs, Column column) {
    for (PlanNode input : inputs) {
      if (input.outputs().contains(column)) {
        return findColumnPredicates(input, column);
      }
    }
    return List.of();
  }
}
