package dev.waybill.sql.optimizer;

import dev.waybill.common.type.Type;
import dev.waybill.function.PlanFailures;
import dev.waybill.plan.expression.Column;
import dev.waybill.plan.expression.Expression;
import dev.waybill.plan.expression.Expressions;
import dev.waybill.plan.expression.Literal;
import dev.waybill.plan.expression.SpecialForm;
import dev.waybill.plan.expression.SpecialForm.Form;
import dev.waybill.plan.node.Filter;
import dev.waybill.plan.node.Join;
import dev.waybill.plan.node.JoinType;
import dev.waybill.plan.node.PlanNode;
import dev.waybill.plan.node.Union;
import dev.waybill.plan.node.WorkingTable;
import dev.waybill.sql.rewrite.ColumnAllocator;
import dev.waybill.sql.rewrite.Joins;
import dev.waybill.sql.rewrite.Lists;
import dev.waybill.sql.rewrite.PlanNodes;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Replaces a join that could not be divided between tasks with a union of joins that can.
 *
 * <ul>
 *   <li>A full join without keys, or with an oversized one, becomes a left join and an anti join.
 *   <li>A join of large inputs on {@code a = x OR b = y} becomes one join per alternative. Each
 *       returns the pairs that no earlier one has.
 * </ul>
 */
final class JoinSplitter {
  private static final int MAX_ALTERNATIVE_COUNT = 8;

  private final OptimizerContext context;
  private final ColumnAllocator allocator;

  private JoinSplitter(OptimizerContext context) {
    this.context = context;
    allocator = context.allocator();
  }

  static PlanNode splitJoins(PlanNode root, OptimizerContext context) {
    var splitter = new JoinSplitter(context);
    return PlanNodes.rewriteBottomUp(
        root, node -> node instanceof Join join ? splitter.splitJoin(join) : node);
  }

  private PlanNode splitJoin(Join original) {
    Join join = Joins.orientLeft(original);
    if (PlanFailures.canFail(join)
        || Joins.getMarkCondition(join) != null
        || WorkingTable.isReadBy(join)) {
      return original;
    }
    List<Joins.Equality> equalities = Joins.findEqualities(join);
    if (join.type() == JoinType.FULL) {
      return isOversized(join.left(), Lists.map(equalities, Joins.Equality::left))
              || isOversized(join.right(), Lists.map(equalities, Joins.Equality::right))
          ? splitFullJoin(shareInputs(join))
          : original;
    }
    Expression disjunction =
        equalities.isEmpty() && context.hasOnlyLargeBuildSides(join)
            ? findAlternativeKeys(join, Joins.getConditions(join))
            : null;
    return disjunction == null ? original : splitAlternatives(shareInputs(join), disjunction);
  }

  /** Returns the first of {@code conditions} that has an equality in each of its alternatives. */
  static @Nullable Expression findAlternativeKeys(Join join, List<Expression> conditions) {
    for (Expression condition : conditions) {
      List<Expression> alternatives = Expressions.splitDisjuncts(condition);
      if (alternatives.size() <= MAX_ALTERNATIVE_COUNT
          && alternatives.stream().allMatch(alternative -> hasEquality(alternative, join))) {
        return condition;
      }
    }
    return null;
  }

  private boolean isOversized(PlanNode input, List<Expression> keys) {
    return context.hasOversizedGroup(input, List.copyOf(Expressions.findColumns(keys)));
  }

  private static boolean hasEquality(Expression condition, Join join) {
    return !Joins.findEqualities(
            Expressions.splitConjuncts(condition), join.left().outputs(), join.right().outputs())
        .isEmpty();
  }

  private Join shareInputs(Join join) {
    return (Join) PlanNodes.mapInputs(join, context.definitions()::sharePlan);
  }

  private PlanNode splitFullJoin(Join join) {
    List<Expression> conditions = Joins.getConditions(join);
    return createUnion(
        List.of(
            splitJoin(Joins.createJoin(JoinType.LEFT, join.left(), join.right(), conditions, null)),
            splitJoin(
                Joins.createJoin(JoinType.LEFT_ANTI, join.right(), join.left(), conditions, null))),
        join.outputs());
  }

  private PlanNode splitAlternatives(Join join, Expression disjunction) {
    List<Expression> common =
        new ArrayList<>(
            Lists.filter(Joins.getConditions(join), condition -> !condition.equals(disjunction)));
    List<Expression> exclusions = new ArrayList<>();
    List<PlanNode> branches = new ArrayList<>();
    List<Expression> marks = new ArrayList<>();
    boolean needsMarks = join.type() == JoinType.MARK || join.type() == JoinType.LEFT_SEMI;
    PlanNode leftRows = join.left();
    for (Expression alternative : Expressions.splitDisjuncts(disjunction)) {
      List<Expression> conditions = Lists.union(Expressions.splitConjuncts(alternative), common);
      branches.add(
          Joins.createJoin(
              JoinType.INNER,
              join.left(),
              join.right(),
              Lists.union(conditions, exclusions),
              null));
      exclusions.add(
          Expressions.createNot(
              new SpecialForm(Form.COALESCE, List.of(alternative, Literal.FALSE), Type.BOOLEAN)));
      PlanNode right = allocator.copyPlan(join.right());
      Map<Column, Column> copies = Lists.zipToMap(join.right().outputs(), right.outputs());
      var mark = new Join.Mark(allocator.createColumn(Type.BOOLEAN), null);
      marks.add(mark.output());
      leftRows =
          Joins.createJoin(
              needsMarks ? JoinType.MARK : JoinType.LEFT_ANTI,
              leftRows,
              right,
              Lists.map(conditions, condition -> Expressions.substitute(condition, copies)),
              needsMarks ? mark : null);
    }
    return switch (join.type()) {
      case INNER -> createUnion(branches, join.outputs());
      case LEFT -> createUnion(Lists.union(branches, List.of(leftRows)), join.outputs());
      case MARK ->
          PlanNodes.createProject(
              leftRows,
              join.outputs(),
              Map.of(Objects.requireNonNull(join.mark()).output(), Expressions.createOr(marks)));
      default ->
          PlanNodes.selectColumns(
              needsMarks ? new Filter(leftRows, Expressions.createOr(marks)) : leftRows,
              join.outputs());
    };
  }

  private PlanNode createUnion(List<PlanNode> branches, List<Column> outputs) {
    return new Union(
        Lists.map(branches, branch -> allocator.copyPlan(PlanNodes.padWithNulls(branch, outputs))),
        outputs);
  }
}
