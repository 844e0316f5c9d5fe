package dev.waybill.sql.optimizer;

import dev.waybill.common.type.Type;
import dev.waybill.function.FunctionRegistry;
import dev.waybill.plan.expression.Call;
import dev.waybill.plan.expression.Column;
import dev.waybill.plan.expression.ComparisonOperator;
import dev.waybill.plan.expression.CoreFunction;
import dev.waybill.plan.expression.Expression;
import dev.waybill.plan.expression.Expressions;
import dev.waybill.plan.expression.Literal;
import dev.waybill.plan.node.Aggregate;
import dev.waybill.plan.node.ConstantRows;
import dev.waybill.plan.node.DefinitionRead;
import dev.waybill.plan.node.Filter;
import dev.waybill.plan.node.Join;
import dev.waybill.plan.node.JoinType;
import dev.waybill.plan.node.Limit;
import dev.waybill.plan.node.PlanNode;
import dev.waybill.plan.node.Project;
import dev.waybill.plan.node.Scan;
import dev.waybill.plan.node.ShuffleRead;
import dev.waybill.plan.node.Union;
import dev.waybill.plan.node.WorkingTable;
import dev.waybill.sql.rewrite.ExpressionProperties;
import dev.waybill.sql.rewrite.Joins;
import dev.waybill.sql.rewrite.Lists;
import dev.waybill.sql.rewrite.PlanNodes;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Simplifies expressions, and removes or merges the nodes that then have no effect. */
final class PlanSimplifier {
  private final UnaryOperator<Expression> simplifier;

  PlanSimplifier(UnaryOperator<Expression> simplifier) {
    this.simplifier = simplifier;
  }

  PlanNode simplifyPlan(PlanNode root) {
    return PlanNodes.rewriteBottomUp(root, this::simplifyNode);
  }

  private PlanNode simplifyNode(PlanNode original) {
    PlanNode node =
        switch (original) {
          case Filter filter ->
              PlanNodes.createFilter(filter.input(), simplifyCondition(filter.condition()));
          case Project project -> simplifyProject(project);
          case Join join -> simplifyJoin(Joins.orientLeft(join));
          case Union union -> simplifyUnion(union);
          default -> original;
        };
    return isAlwaysEmpty(node) ? new ConstantRows(List.of(), node.outputs()) : node;
  }

  private List<Expression> simplifyCondition(@Nullable Expression condition) {
    return condition == null
        ? List.of()
        : Lists.map(
            Expressions.splitConjuncts(simplifier.apply(condition)),
            PlanSimplifier::recognizeNullSafeEquality);
  }

  /**
   * Rewrites {@code a = b OR (a IS NULL AND b IS NULL)}, so that a join can hash it. The result is
   * FALSE where the original is NULL, which is the same for a conjunct.
   */
  private static Expression recognizeNullSafeEquality(Expression conjunct) {
    List<Expression> disjuncts = Expressions.splitDisjuncts(conjunct);
    for (int index = 0; disjuncts.size() == 2 && index < 2; index++) {
      Expression equality = disjuncts.get(index);
      if (Expressions.isCall(equality, ComparisonOperator.EQUAL)
          && !FunctionRegistry.canFail(conjunct)
          && Set.copyOf(Lists.map(equality.arguments(), PlanSimplifier::createNullTest))
              .equals(Set.copyOf(Expressions.splitConjuncts(disjuncts.get(1 - index))))) {
        return new Call(CoreFunction.IS_NOT_DISTINCT_FROM, equality.arguments(), Type.BOOLEAN);
      }
    }
    return conjunct;
  }

  private static Expression createNullTest(Expression value) {
    return Expressions.createIsNull(ExpressionProperties.removeWideningCast(value));
  }

  private PlanNode simplifyProject(Project project) {
    PlanNode input = project.input();
    List<Expression> expressions = project.expressions();
    if (input instanceof Project inner
        && !repeatsComputation(expressions, PlanNodes.getAssignments(inner), new HashSet<>())) {
      Map<Column, Expression> assignments = PlanNodes.getAssignments(inner);
      expressions =
          Lists.map(expressions, expression -> Expressions.substitute(expression, assignments));
      input = inner.input();
    }
    expressions = Lists.map(expressions, simplifier);
    return expressions.equals(project.outputs()) && expressions.equals(input.outputs())
        ? input
        : new Project(input, expressions, project.outputs());
  }

  private static boolean repeatsComputation(
      List<Expression> expressions, Map<Column, Expression> assignments, Set<Column> usedColumns) {
    for (Expression expression : expressions) {
      boolean isRepeated =
          expression instanceof Column column
              ? !assignments.getOrDefault(column, column).arguments().isEmpty()
                  && !usedColumns.add(column)
              : repeatsComputation(expression.arguments(), assignments, usedColumns);
      if (isRepeated) {
        return true;
      }
    }
    return false;
  }

  private PlanNode simplifyJoin(Join join) {
    if (isUnusedLookup(join)) {
      return PlanNodes.selectColumns(join.left(), join.outputs());
    }
    Expression residual = Joins.createResidual(simplifyCondition(join.residual()));
    return new Join(
        join.type(), join.left(), join.right(), join.keys(), residual, join.mark(), join.outputs());
  }

  /** Returns whether {@code join} outputs each left row once and nothing of its right input. */
  private static boolean isUnusedLookup(Join join) {
    return join.type() == JoinType.LEFT
        && join.left().outputs().containsAll(join.outputs())
        && isUniqueKey(Lists.map(Joins.findEqualities(join), Joins.Equality::right), join.right());
  }

  static boolean isUniqueKey(List<Expression> key, PlanNode node) {
    return switch (node) {
      case Aggregate aggregate ->
          !aggregate.step().producesState() && key.containsAll(aggregate.keys());
      case Filter filter -> isUniqueKey(key, filter.input());
      case Project project ->
          isUniqueKey(
              Lists.map(
                  Lists.filter(key, Column.class::isInstance),
                  PlanNodes.getAssignments(project)::get),
              project.input());
      default -> false;
    };
  }

  private static PlanNode simplifyUnion(Union union) {
    List<PlanNode> inputs = new ArrayList<>();
    for (PlanNode input : union.inputs()) {
      if (!isEmptyConstant(input)) {
        inputs.addAll(input instanceof Union nested ? nested.inputs() : List.of(input));
      }
    }
    return inputs.size() == 1
        ? new Project(inputs.getFirst(), List.copyOf(inputs.getFirst().outputs()), union.outputs())
        : new Union(List.copyOf(inputs), union.outputs());
  }

  private static boolean isAlwaysEmpty(PlanNode node) {
    return switch (node) {
      case Scan _, ConstantRows _, ShuffleRead _, DefinitionRead _ -> false;
      case Filter filter when filter.condition() instanceof Literal ->
          !filter.condition().equals(Literal.TRUE);
      case Limit limit when limit.count() == 0 -> true;
      case Aggregate aggregate when aggregate.keys().isEmpty() -> false;
      case Join join when join.type() != JoinType.FULL ->
          isEmptyConstant(join.left())
              || (isEmptyConstant(join.right()) && Joins.dropsUnmatchedLeft(join.type()));
      case WorkingTable _ -> false;
      default -> node.inputs().stream().allMatch(PlanSimplifier::isEmptyConstant);
    };
  }

  private static boolean isEmptyConstant(PlanNode node) {
    return node instanceof ConstantRows constant && constant.rows().isEmpty();
  }
}
