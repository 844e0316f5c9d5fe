package dev.waybill.sql.frontend.binder;

import dev.waybill.plan.expression.Expression;
import dev.waybill.plan.expression.Literal;
import dev.waybill.sql.frontend.parser.PlanningMemory;
import dev.waybill.sql.frontend.parser.SqlLimits;
import dev.waybill.sql.frontend.parser.SqlParser.StringLiteralContext;
import java.util.HashMap;
import java.util.Map;
import org.antlr.v4.runtime.ParserRuleContext;

/**
 * Bounds the expressions of one statement, in which each reference to a view or common table
 * expression binds its definition again.
 */
final class ExpansionLimiter {
  /** Includes the copies that the optimizer makes. */
  private static final long HEAP_BYTES_PER_NODE = 200;

  private static final int MIN_SHARED_LENGTH = 64;

  private final Map<Literal, Literal> sharedLiterals = new HashMap<>();
  private long nodeCount;
  private long constantLength;

  /** Counts the root of {@code expression}. Returns it, or an earlier copy of a long string. */
  Expression addNode(ParserRuleContext syntax, Expression expression) {
    int length = expression instanceof Literal literal ? literal.text().length() : 0;
    constantLength += length;
    SqlLimits.checkLimit(
        "size of all expanded expressions", ++nodeCount, SqlLimits.MAX_TOTAL_EXPRESSION_SIZE);
    SqlLimits.checkLimit(
        "length of all constants, counting each use,",
        constantLength,
        SqlLimits.MAX_TOTAL_CONSTANT_LENGTH);
    PlanningMemory.reserveBytes(HEAP_BYTES_PER_NODE + length);
    return length >= MIN_SHARED_LENGTH && syntax instanceof StringLiteralContext
        ? sharedLiterals.computeIfAbsent((Literal) expression, first -> first)
        : expression;
  }
}
