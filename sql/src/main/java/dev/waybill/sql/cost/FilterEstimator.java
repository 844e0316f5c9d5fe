package dev.waybill.sql.cost;

import dev.waybill.plan.estimate.ColumnEstimate;
import dev.waybill.plan.expression.Call;
import dev.waybill.plan.expression.Column;
import dev.waybill.plan.expression.ComparisonOperator;
import dev.waybill.plan.expression.CoreFunction;
import dev.waybill.plan.expression.Expression;
import dev.waybill.plan.expression.Expressions;
import dev.waybill.plan.expression.Literal;
import dev.waybill.plan.expression.SpecialForm.Form;
import dev.waybill.sql.rewrite.Comparison;
import dev.waybill.sql.rewrite.ExpressionProperties;
import java.util.List;
import java.util.Set;

/** Estimates filters, assuming uniform values and independent columns. */
public final class FilterEstimator {
  private static final double UNKNOWN_SELECTIVITY = 0.25;
  private static final double UNKNOWN_RANGE_SELECTIVITY = 1.0 / 3;

  private FilterEstimator() {}

  public static Estimate estimateFilter(Estimate input, List<Expression> conjuncts) {
    Estimate estimate = input;
    for (Expression conjunct : conjuncts) {
      double selectivity = estimateSelectivity(conjunct, estimate);
      Set<Column> columns = Expressions.findColumns(conjunct);
      if (columns.size() == 1) {
        Column column = columns.iterator().next();
        estimate =
            estimate.withColumn(
                column, restrictColumn(estimate.getColumn(column), conjunct, selectivity));
      }
      estimate = estimate.withRowCount(estimate.rowCount() * selectivity);
    }
    return estimate;
  }

  static double estimateSelectivity(Expression condition, Estimate input) {
    List<Expression> arguments = condition.arguments();
    Comparison comparison = Comparison.match(condition);
    if (comparison != null) {
      return estimateComparison(comparison, input);
    } else if (condition instanceof Literal) {
      return condition.equals(Literal.TRUE) ? 1 : 0;
    } else if (Expressions.isForm(condition, Form.AND)
        || Expressions.isForm(condition, Form.PREFILTER)) {
      return estimateFilter(input, arguments).rowCount() / input.rowCount();
    } else if (Expressions.isForm(condition, Form.OR)) {
      double rejectedFraction = 1;
      for (Expression argument : arguments) {
        rejectedFraction *= 1 - estimateSelectivity(argument, input);
      }
      return 1 - rejectedFraction;
    } else if (Expressions.isForm(condition, Form.IN)) {
      ColumnEstimate value = ExpressionEstimator.estimateExpression(arguments.getFirst(), input);
      return (1 - value.nullFraction())
          * Math.min(1, (arguments.size() - 1) / value.distinctCount());
    }
    return condition instanceof Call call ? estimateCall(call, input) : 0.5;
  }

  private static double estimateCall(Call call, Estimate input) {
    List<Expression> arguments = call.arguments();
    return switch (call.function()) {
      case CoreFunction.NOT -> 1 - estimateSelectivity(arguments.getFirst(), input);
      case CoreFunction.REPORT_VIOLATION -> 0;
      case CoreFunction.IS_NULL ->
          ExpressionEstimator.estimateExpression(arguments.getFirst(), input).nullFraction();
      case ComparisonOperator.EQUAL, CoreFunction.IS_NOT_DISTINCT_FROM ->
          estimateEquality(arguments, input);
      case ComparisonOperator.NOT_EQUAL -> Math.max(0.5, 1 - estimateEquality(arguments, input));
      case ComparisonOperator _ -> UNKNOWN_RANGE_SELECTIVITY;
      default -> UNKNOWN_SELECTIVITY;
    };
  }

  private static double estimateEquality(List<Expression> operands, Estimate input) {
    return 1
        / Math.max(
            ExpressionEstimator.estimateExpression(operands.getFirst(), input).distinctCount(),
            ExpressionEstimator.estimateExpression(operands.getLast(), input).distinctCount());
  }

  private static double estimateComparison(Comparison comparison, Estimate input) {
    ColumnEstimate value = ExpressionEstimator.estimateExpression(comparison.value(), input);
    double equalFraction = 1 / value.distinctCount();
    double bound = ExpressionEstimator.convertToNumber(comparison.literal().getValue());
    double lowerFraction =
        value.maximum() == value.minimum()
            ? 0
            : (bound - value.minimum()) / (value.maximum() - value.minimum()) * (1 - equalFraction);
    double fraction =
        switch (comparison.operator()) {
          case EQUAL -> equalFraction;
          case NOT_EQUAL -> 1 - equalFraction;
          case LESS -> lowerFraction;
          case LESS_OR_EQUAL -> lowerFraction + equalFraction;
          case GREATER -> 1 - lowerFraction - equalFraction;
          case GREATER_OR_EQUAL -> 1 - lowerFraction;
        };
    return (1 - value.nullFraction())
        * (Double.isNaN(fraction)
            ? UNKNOWN_RANGE_SELECTIVITY
            : Math.clamp(fraction, equalFraction, 1));
  }

  private static ColumnEstimate restrictColumn(
      ColumnEstimate column, Expression conjunct, double selectivity) {
    if (!ExpressionProperties.rejectsNulls(conjunct, Expressions.findColumns(conjunct))) {
      return column;
    }
    double valueFraction =
        column.nullFraction() < 1 ? selectivity / (1 - column.nullFraction()) : 0;
    ColumnEstimate restricted =
        column
            .withNullFraction(0)
            .limitDistinctCount(column.distinctCount() * valueFraction)
            .limitDomainSize(column.domainSize() * valueFraction);
    Comparison comparison = Comparison.match(conjunct);
    if (comparison == null || !(comparison.value() instanceof Column) || !column.hasRange()) {
      return restricted;
    }
    double literal = ExpressionEstimator.convertToNumber(comparison.literal().getValue());
    double bound = Math.max(column.minimum(), Math.min(literal, column.maximum()));
    return switch (comparison.operator()) {
      case EQUAL -> restricted.withRange(bound, bound);
      case LESS, LESS_OR_EQUAL -> restricted.withRange(column.minimum(), bound);
      case GREATER, GREATER_OR_EQUAL -> restricted.withRange(bound, column.maximum());
      case NOT_EQUAL -> restricted;
    };
  }
}
