package dev.waybill.sql.rewrite;

import dev.waybill.common.type.Type;
import dev.waybill.plan.expression.Call;
import dev.waybill.plan.expression.Column;
import dev.waybill.plan.expression.ComparisonOperator;
import dev.waybill.plan.expression.CoreFunction;
import dev.waybill.plan.expression.Expression;
import dev.waybill.plan.expression.Expressions;
import dev.waybill.plan.node.Join;
import dev.waybill.plan.node.JoinType;
import dev.waybill.plan.node.PlanNode;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Builds and inspects joins. */
public final class Joins {
  private Joins() {}

  /** An equality between an expression over the left input and one over the right input. */
  public record Equality(Expression left, Expression right, boolean isNullSafe) {}

  /** Creates a join without keys that outputs every column that {@code type} provides. */
  public static Join createJoin(
      JoinType type,
      PlanNode left,
      PlanNode right,
      List<Expression> conditions,
      Join.@Nullable Mark mark) {
    List<Column> outputs =
        switch (type) {
          case INNER, LEFT, RIGHT, FULL -> Lists.union(left.outputs(), right.outputs());
          case LEFT_SEMI, LEFT_ANTI -> left.outputs();
          case RIGHT_SEMI, RIGHT_ANTI -> right.outputs();
          case MARK -> Lists.union(left.outputs(), List.of(Objects.requireNonNull(mark).output()));
        };
    return new Join(type, left, right, List.of(), createResidual(conditions), mark, outputs);
  }

  /**
   * Appends to {@code rows} the other outputs of a copy of {@code groups}, which has their keys.
   */
  public static PlanNode appendGroupResults(
      PlanNode rows, PlanNode groups, List<Column> keys, ColumnAllocator allocator) {
    PlanNode copy = allocator.copyPlan(groups);
    Map<Column, Column> copies =
        new LinkedHashMap<>(Lists.zipToMap(groups.outputs(), copy.outputs()));
    List<Expression> conditions =
        Lists.map(
            keys,
            key ->
                createEquality(
                    new Join.Key(
                        key, Objects.requireNonNull(copies.remove(key)), /* isNullSafe= */ true)));
    return PlanNodes.createProject(
        createJoin(JoinType.INNER, rows, copy, conditions, null),
        Lists.union(rows.outputs(), copies.keySet()),
        copies);
  }

  public static @Nullable Expression createResidual(List<Expression> conditions) {
    return conditions.isEmpty() ? null : Expressions.createAnd(conditions);
  }

  public static Join replaceOutputs(Join join, List<Column> outputs) {
    return new Join(
        join.type(), join.left(), join.right(), join.keys(), join.residual(), join.mark(), outputs);
  }

  public static Join replaceInput(Join join, int inputIndex, PlanNode input) {
    return (Join)
        PlanNodes.replaceInputs(
            join, inputIndex == 0 ? List.of(input, join.right()) : List.of(join.left(), input));
  }

  /** Returns {@code join} over new inputs, with a further key. */
  public static Join addKey(
      Join join, PlanNode left, Column leftKey, PlanNode right, Column rightKey) {
    List<Join.Key> keys =
        Lists.union(join.keys(), List.of(new Join.Key(leftKey, rightKey, /* isNullSafe= */ false)));
    return new Join(join.type(), left, right, keys, join.residual(), join.mark(), join.outputs());
  }

  public static List<Column> getLeftKeys(Join join) {
    return Lists.map(join.keys(), Join.Key::left);
  }

  public static List<Column> getRightKeys(Join join) {
    return Lists.map(join.keys(), Join.Key::right);
  }

  /** Returns the keys as equalities, followed by the conjuncts of the residual. */
  public static List<Expression> getConditions(Join join) {
    return Lists.union(
        Lists.map(join.keys(), Joins::createEquality), Expressions.splitConjuncts(join.residual()));
  }

  public static Expression createEquality(Join.Key key) {
    return Expressions.createComparison(
        key.isNullSafe() ? CoreFunction.IS_NOT_DISTINCT_FROM : ComparisonOperator.EQUAL,
        key.left(),
        key.right());
  }

  public static @Nullable Expression getMarkCondition(Join join) {
    return join.mark() == null ? null : join.mark().condition();
  }

  /** Returns the conditions of {@code join}, followed by the conjuncts of its mark condition. */
  public static List<Expression> getAllConditions(Join join) {
    return Lists.union(getConditions(join), Expressions.splitConjuncts(getMarkCondition(join)));
  }

  public static List<Equality> findEqualities(Join join) {
    return findEqualities(getConditions(join), join.left().outputs(), join.right().outputs());
  }

  public static List<Equality> findEqualities(
      List<Expression> conditions,
      Collection<Column> leftColumns,
      Collection<Column> rightColumns) {
    List<Equality> equalities = new ArrayList<>();
    for (Expression condition : conditions) {
      Equality equality = matchEquality(condition, leftColumns, rightColumns);
      if (equality != null) {
        equalities.add(equality);
      }
    }
    return equalities;
  }

  /** Returns {@code condition} as an equality between the two inputs, or null if it is not one. */
  public static @Nullable Equality matchEquality(
      Expression condition, Collection<Column> leftColumns, Collection<Column> rightColumns) {
    boolean isNullSafe = Expressions.isCall(condition, CoreFunction.IS_NOT_DISTINCT_FROM);
    if (!isNullSafe && !Expressions.isCall(condition, ComparisonOperator.EQUAL)) {
      return null;
    }
    for (List<Expression> operands :
        List.of(condition.arguments(), condition.arguments().reversed())) {
      if (readsOnly(operands.getFirst(), leftColumns)
          && readsOnly(operands.getLast(), rightColumns)) {
        return new Equality(operands.getFirst(), operands.getLast(), isNullSafe);
      }
    }
    return null;
  }

  /**
   * Returns {@code condition} as an inequality whose first operand reads {@code firstColumns}, or
   * null.
   */
  public static @Nullable Call matchInequality(
      Expression condition, Collection<Column> firstColumns, Collection<Column> secondColumns) {
    ComparisonOperator operator = ComparisonOperator.findOperator(condition);
    List<Expression> operands = condition.arguments();
    if (operator == null
        || !(operator.isLowerBound() || operator.isUpperBound())
        || operands.getFirst().type().isNested()) {
      return null;
    }
    Call call =
        readsOnly(operands.getFirst(), firstColumns)
            ? new Call(operator, operands, Type.BOOLEAN)
            : new Call(operator.getCommutator(), List.copyOf(operands.reversed()), Type.BOOLEAN);
    return readsOnly(call.arguments().getFirst(), firstColumns)
            && readsOnly(call.arguments().getLast(), secondColumns)
        ? call
        : null;
  }

  /** Returns whether a condition of {@code join} orders a value of each input. */
  public static boolean hasInequality(Join join) {
    return getConditions(join).stream()
        .anyMatch(condition ->
            matchInequality(condition, join.left().outputs(), join.right().outputs()) != null);
  }

  /** Returns whether {@code expression} reads some of {@code columns} and no other column. */
  public static boolean readsOnly(Expression expression, Collection<Column> columns) {
    Set<Column> referenced = Expressions.findColumns(expression);
    return !referenced.isEmpty() && columns.containsAll(referenced);
  }

  /** Returns the equivalent join with exchanged inputs. A MARK join has none. */
  public static Join swapInputs(Join join) {
    List<Join.Key> keys =
        Lists.map(join.keys(), key -> new Join.Key(key.right(), key.left(), key.isNullSafe()));
    return new Join(
        swapType(join.type()),
        join.right(),
        join.left(),
        keys,
        join.residual(),
        null,
        join.outputs());
  }

  public static JoinType swapType(JoinType type) {
    return switch (type) {
      case INNER, FULL -> type;
      case LEFT -> JoinType.RIGHT;
      case RIGHT -> JoinType.LEFT;
      case LEFT_SEMI -> JoinType.RIGHT_SEMI;
      case RIGHT_SEMI -> JoinType.LEFT_SEMI;
      case LEFT_ANTI -> JoinType.RIGHT_ANTI;
      case RIGHT_ANTI -> JoinType.LEFT_ANTI;
      case MARK ->
          throw new IllegalArgumentException("The inputs of a MARK join cannot be swapped");
    };
  }

  /** Returns the equivalent join whose type is not RIGHT, RIGHT_SEMI or RIGHT_ANTI. */
  public static Join orientLeft(Join join) {
    return join.type() == JoinType.FULL || isProbeDriven(join.type()) ? join : swapInputs(join);
  }

  /**
   * Returns whether each output row results from one left row alone. The left input may then be
   * divided in any way between tasks that each have all matching right rows.
   */
  public static boolean isProbeDriven(JoinType type) {
    return switch (type) {
      case INNER, LEFT, LEFT_SEMI, LEFT_ANTI, MARK -> true;
      case RIGHT, FULL, RIGHT_SEMI, RIGHT_ANTI -> false;
    };
  }

  /** Returns whether a left row without a match has no effect on the output. */
  public static boolean dropsUnmatchedLeft(JoinType type) {
    return switch (type) {
      case INNER, RIGHT, LEFT_SEMI, RIGHT_SEMI, RIGHT_ANTI -> true;
      case LEFT, FULL, LEFT_ANTI, MARK -> false;
    };
  }

  /** Returns whether a right row without a match has no effect on the output. */
  public static boolean dropsUnmatchedRight(JoinType type) {
    return type == JoinType.MARK || dropsUnmatchedLeft(swapType(type));
  }
}
