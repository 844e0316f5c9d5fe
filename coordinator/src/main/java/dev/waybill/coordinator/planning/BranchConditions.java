package dev.waybill.coordinator.planning;

import dev.waybill.common.type.Type;
import dev.waybill.coordinator.planning.PlanBranches.Branch;
import dev.waybill.function.ConstantFolder;
import dev.waybill.function.SpecialForms;
import dev.waybill.plan.expression.Call;
import dev.waybill.plan.expression.Column;
import dev.waybill.plan.expression.ComparisonOperator;
import dev.waybill.plan.expression.CoreFunction;
import dev.waybill.plan.expression.Expression;
import dev.waybill.plan.expression.Expressions;
import dev.waybill.plan.expression.Literal;
import dev.waybill.plan.expression.SpecialForm.Form;
import dev.waybill.sql.cost.FilePruner;
import dev.waybill.sql.rewrite.Comparison;
import dev.waybill.sql.rewrite.ExpressionProperties;
import dev.waybill.sql.rewrite.Joins;
import dev.waybill.sql.rewrite.Lists;
import dev.waybill.storage.table.TableSnapshot;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;

/** Decides conditions for all rows of a branch, from its filters and the bounds of its files. */
final class BranchConditions {
  private final Branch branch;
  private final Map<String, TableSnapshot> tables;
  private final List<Expression> facts;
  private final Map<Expression, Literal> constants = new HashMap<>();

  BranchConditions(Branch branch, Map<String, TableSnapshot> tables) {
    this.branch = branch;
    this.tables = tables;
    facts = Lists.map(branch.conditions(), BranchConditions::normalizeCondition);
    for (Expression fact : facts) {
      constants.put(fact, Literal.TRUE);
      Comparison comparison = Comparison.match(fact);
      if (comparison != null
          && comparison.operator() == ComparisonOperator.EQUAL
          && ExpressionProperties.hasExactEquality(comparison.value())) {
        constants.put(comparison.value(), comparison.literal());
      }
    }
  }

  /** Returns true only if {@code condition} is TRUE for no row. */
  boolean isNeverTrue(Expression condition) {
    return excludesResult(foldCondition(condition), true);
  }

  /**
   * Returns true only if {@code condition} is TRUE for every row, or NULL if {@code allowsNull}.
   */
  boolean isAlwaysTrue(Expression condition, boolean allowsNull) {
    Expression folded = foldCondition(condition);
    if (allowsNull) {
      return excludesResult(folded, false);
    }
    return folded.equals(Literal.TRUE)
        || (isReflexiveEquality(folded)
            && (Expressions.isCall(folded, CoreFunction.IS_NOT_DISTINCT_FROM)
                || isNeverNull(removeLosslessCasts(folded.arguments().getFirst()))));
  }

  private static boolean isReflexiveEquality(Expression condition) {
    return (Expressions.isCall(condition, ComparisonOperator.EQUAL)
            || Expressions.isCall(condition, CoreFunction.IS_NOT_DISTINCT_FROM))
        && removeLosslessCasts(condition.arguments().getFirst())
            .equals(removeLosslessCasts(condition.arguments().getLast()));
  }

  /** Returns true only if {@code value} is NULL for no row. */
  boolean excludesNull(Expression value) {
    Expression operand = removeLosslessCasts(value);
    return isNeverNull(operand) || isNeverTrue(Expressions.createIsNull(operand));
  }

  private boolean isNeverNull(Expression value) {
    return value instanceof Column column
        && (facts.stream()
                .anyMatch(fact -> ExpressionProperties.rejectsNulls(fact, List.of(column)))
            || streamOrigins(column)
                .anyMatch(origin -> !origin.computeBounds(tables).mayHaveNull()));
  }

  /** Includes a cast to a narrower integer, which fails instead of changing a value. */
  static Expression removeLosslessCasts(Expression expression) {
    boolean isIntegerCast =
        Expressions.isForm(expression, Form.CAST)
            && expression.type().isInteger()
            && expression.arguments().getFirst().type().isInteger();
    Expression operand =
        isIntegerCast
            ? expression.arguments().getFirst()
            : CopiedRows.removeLosslessCast(expression);
    return operand.equals(expression) ? expression : removeLosslessCasts(operand);
  }

  private Expression foldCondition(Expression condition) {
    return ConstantFolder.foldConstants(
        Expressions.substitute(normalizeCondition(condition), constants));
  }

  private static Expression normalizeCondition(Expression condition) {
    return removeRedundantCasts(ConstantFolder.foldConstants(condition));
  }

  /** Equal conditions on a source and its target may differ in the widths of their integers. */
  private static Expression removeRedundantCasts(Expression expression) {
    Expression rewritten =
        Expressions.mapArguments(expression, BranchConditions::removeRedundantCasts);
    Comparison comparison = Comparison.match(rewritten);
    if (comparison != null && comparison.value().type().isInteger()) {
      Expression value = removeLosslessCasts(comparison.value());
      Expression bound = SpecialForms.createCast(comparison.literal(), value.type());
      return value.type().isInteger()
              && ConstantFolder.foldConstants(bound) instanceof Literal literal
          ? new Comparison(comparison.operator(), value, literal).toExpression()
          : rewritten;
    }
    Expression operand = removeLosslessCasts(rewritten);
    return operand.type().equals(rewritten.type()) ? operand : rewritten;
  }

  private Stream<KeyValues.Origin> streamOrigins(Column column) {
    return branch.scans().stream()
        .filter(scan -> scan.outputs().contains(column))
        .map(scan -> new KeyValues.Origin(scan, column));
  }

  private Expression replaceConstantColumn(Column column) {
    return streamOrigins(column)
        .<Expression>flatMap(origin -> origin.findOnlyValue(tables).stream())
        .findFirst()
        .orElse(column);
  }

  private boolean excludesResult(Expression condition, boolean result) {
    List<Expression> arguments = condition.arguments();
    if (condition instanceof Literal) {
      return !condition.equals(Literal.of(Type.BOOLEAN, result));
    } else if (isReflexiveEquality(condition)) {
      return !result;
    } else if (Expressions.isCall(condition, CoreFunction.NOT)) {
      return excludesResult(arguments.getFirst(), !result);
    } else if (Expressions.isForm(condition, result ? Form.AND : Form.OR)) {
      return arguments.stream().anyMatch(argument -> excludesResult(argument, result));
    } else if (Expressions.isForm(condition, result ? Form.OR : Form.AND)) {
      return arguments.stream().allMatch(argument -> excludesResult(argument, result));
    } else if (ConstantFolder.foldConstants(
            Expressions.mapColumns(condition, this::replaceConstantColumn))
        instanceof Literal literal) {
      return excludesResult(literal, result);
    }
    Expression negation = negateCondition(condition);
    return facts.contains(result ? negation : condition)
        || selectsNoFile(result ? condition : negation);
  }

  private static Expression negateCondition(Expression condition) {
    ComparisonOperator operator = ComparisonOperator.findOperator(condition);
    return operator == null
        ? Expressions.createNot(condition)
        : new Call(operator.getNegator(), condition.arguments(), condition.type());
  }

  private boolean selectsNoFile(Expression condition) {
    return branch.scans().stream()
        .filter(scan -> Joins.readsOnly(condition, scan.outputs()))
        .anyMatch(scan -> {
          List<Expression> conjuncts =
              Stream.concat(facts.stream(), Stream.of(condition))
                  .filter(conjunct -> Joins.readsOnly(conjunct, scan.outputs()))
                  .toList();
          TableSnapshot table = Objects.requireNonNull(tables.get(scan.tableName()));
          return FilePruner.selectFiles(scan, conjuncts, table, true).getFileCount() == 0;
        });
  }
}
