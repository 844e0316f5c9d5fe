package dev.waybill.sql.frontend.parser;

import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.error.WaybillException;
import dev.waybill.plan.expression.Call;
import dev.waybill.plan.expression.Closure;
import dev.waybill.plan.expression.Expression;

/** The documented limits on one statement, which bound the time, heap and stack of planning. */
public final class SqlLimits {
  public static final int MAX_TEXT_LENGTH = 4_000_000;

  /** The characters of the parameter values, counting each occurrence. */
  public static final int MAX_PARAMETER_LENGTH = 32_000_000;

  public static final int MAX_TOKEN_COUNT = 300_000;
  public static final int MAX_PARENTHESIS_DEPTH = 100;

  /** The depth of the parse tree or of an expression. Each operand of {@code a + b + c} adds 1. */
  public static final int MAX_TREE_DEPTH = 720;

  /** The nodes of one expression, after aliases are expanded. */
  public static final int MAX_EXPRESSION_SIZE = 500_000;

  /** The nodes of all expressions, after views and common table expressions are expanded. */
  public static final int MAX_TOTAL_EXPRESSION_SIZE = 4_000_000;

  /** The characters of their constants. The plan has a lower limit, but lacks the unused ones. */
  public static final int MAX_TOTAL_CONSTANT_LENGTH = 256_000_000;

  /** The fields, elements, keys and values of one type, at all levels. */
  public static final int MAX_TYPE_SIZE = 200_000;

  /** The columns of all operators, after views and common table expressions are expanded. */
  public static final int MAX_PLAN_COLUMN_COUNT = 200_000;

  /** The nesting of queries after views are expanded, without common table expressions. */
  public static final int MAX_QUERY_DEPTH = 100;

  /** The length of a chain of common table expressions, each of which reads its predecessor. */
  public static final int MAX_COMMON_TABLE_DEPTH = 2000;

  /** This many projections count as one level of {@link #MAX_PLAN_DEPTH}. */
  public static final int PROJECTIONS_PER_LEVEL = 4;

  /** The operators between the root of the logical plan and a leaf. */
  public static final int MAX_PLAN_DEPTH = 500;

  public static final int MAX_PIVOT_COLUMN_COUNT = 4096;
  public static final int MAX_GROUPING_SET_COUNT = 4096;

  /** The rows of a series whose step has months, each of which depends on its predecessor. */
  public static final int MAX_MONTH_SERIES_ROW_COUNT = 100_000;

  private SqlLimits() {}

  /** Throws LIMIT_EXCEEDED if {@code value} is above {@code limit}. */
  public static void checkLimit(String quantity, long value, int limit) {
    if (value > limit) {
      throw new WaybillException(ErrorCode.LIMIT_EXCEEDED, describeViolation(quantity, limit));
    }
  }

  static String describeViolation(String quantity, int limit) {
    return "The %s exceeds the limit of %d".formatted(quantity, limit);
  }

  /**
   * Enforces the limits on the expanded tree, in which an alias or operand may occur many times.
   */
  public static Expression checkExpression(Expression expression) {
    var _ = countNodes(expression, 1);
    return expression;
  }

  private static int countNodes(Expression expression, int depth) {
    checkLimit("nesting depth of the expression", depth, MAX_TREE_DEPTH);
    int nodeCount =
        expression instanceof Call call && call.function() instanceof Closure closure
            ? 1 + countNodes(closure.body(), depth + 1)
            : 1;
    for (Expression argument : expression.arguments()) {
      nodeCount += countNodes(argument, depth + 1);
      checkLimit("size of the expanded expression", nodeCount, MAX_EXPRESSION_SIZE);
    }
    return nodeCount;
  }
}
