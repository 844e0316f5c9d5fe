package dev.waybill.sql.frontend.algebra;

import dev.waybill.common.type.Type;
import dev.waybill.function.ConstantFolder;
import dev.waybill.function.FunctionRegistry;
import dev.waybill.plan.expression.Call;
import dev.waybill.plan.expression.Column;
import dev.waybill.plan.expression.ComparisonOperator;
import dev.waybill.plan.expression.Expression;
import dev.waybill.plan.expression.Expressions;
import dev.waybill.plan.expression.SpecialForm;
import dev.waybill.plan.node.Filter;
import dev.waybill.plan.node.Join;
import dev.waybill.plan.node.PlanNode;
import dev.waybill.plan.node.Project;
import dev.waybill.sql.rewrite.Lists;
import dev.waybill.sql.rewrite.PlanNodes;
import java.util.Collections;
import java.util.Set;
import java.util.function.Supplier;

/** Decides which expressions must not see the rows that another condition rejects. */
public final class Guards {
  private Guards() {}

  public static boolean canFail(Expression expression) {
    return FunctionRegistry.canFail(expression)
        && FunctionRegistry.canFail(ConstantFolder.foldConstants(expression));
  }

  public static boolean canFailOnOuterValue(PlanNode subquery) {
    Set<Column> outerColumns = Correlation.findFreeColumns(subquery);
    return Correlation.containsExpression(
        subquery,
        expression ->
            !Collections.disjoint(Expressions.findColumns(expression), outerColumns)
                && canFail(expression));
  }

  /**
   * Returns whether {@code conjunct}, a filter of {@code input}, may fail for rows that another
   * conjunct removes. A possible join key is exempt, because its tables would otherwise form a
   * cross product.
   */
  public static boolean requiresGuard(Expression conjunct, PlanNode input) {
    boolean isJoinKey =
        Expressions.isCall(conjunct, ComparisonOperator.EQUAL)
            && conjunct.arguments().stream()
                .noneMatch(operand -> Expressions.findColumns(operand).isEmpty())
            && spansTables(Expressions.findColumns(conjunct), input);
    return !isJoinKey && canFail(conjunct);
  }

  /**
   * A subquery receives NULL for the outer values of the rows for which {@code guard} is not true.
   * This keeps them NULL through functions such as {@code coalesce}, within the expressions that
   * can fail.
   */
  public static PlanNode propagateGuard(PlanNode subquery, Supplier<Column> guard) {
    Set<Column> outerColumns = Correlation.findFreeColumns(subquery);
    return PlanNodes.rewriteBottomUp(
        subquery,
        node ->
            PlanNodes.mapExpressions(
                node,
                expression ->
                    canFail(expression)
                        ? propagateGuard(expression, outerColumns, guard)
                        : expression));
  }

  private static Expression propagateGuard(
      Expression expression, Set<Column> outerColumns, Supplier<Column> guard) {
    Expression result =
        Expressions.mapArguments(
            expression, argument -> propagateGuard(argument, outerColumns, guard));
    boolean acceptsNull =
        expression instanceof Call call
            ? !call.function().propagatesNull()
            : Expressions.isForm(expression, SpecialForm.Form.CASE)
                || Expressions.isForm(expression, SpecialForm.Form.COALESCE);
    return acceptsNull
            && !expression.type().equals(Type.BOOLEAN)
            && !Collections.disjoint(Expressions.findColumns(expression), outerColumns)
        ? Decorrelator.applyGuard(guard.get(), result)
        : result;
  }

  private static boolean spansTables(Set<Column> columns, PlanNode node) {
    if (!node.outputs().containsAll(columns)) {
      return true;
    }
    return switch (node) {
      case Project project ->
          spansTables(
              Expressions.findColumns(
                  Lists.map(
                      columns,
                      column -> Expressions.substitute(column, PlanNodes.getAssignments(project)))),
              project.input());
      case Filter _, Join _ ->
          node.inputs().stream().allMatch(input -> spansTables(columns, input));
      default -> false;
    };
  }
}
