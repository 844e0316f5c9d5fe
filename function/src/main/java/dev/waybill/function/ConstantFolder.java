package dev.waybill.function;

import dev.waybill.common.error.WaybillException;
import dev.waybill.common.thread.Cancellation;
import dev.waybill.common.vector.Batch;
import dev.waybill.function.json.JsonCalls;
import dev.waybill.function.kernel.EvaluationBudget;
import dev.waybill.plan.expression.Call;
import dev.waybill.plan.expression.Closure;
import dev.waybill.plan.expression.Column;
import dev.waybill.plan.expression.Expression;
import dev.waybill.plan.expression.FunctionHandle;
import dev.waybill.plan.expression.Literal;
import dev.waybill.plan.expression.SpecialForm;
import java.util.List;

/** Replaces constant subexpressions with literals, using the kernels that execution uses. */
public final class ConstantFolder {
  /** The number of characters by which a literal may exceed the literals that it replaces. */
  private static final int MAX_GROWTH = 256;

  /**
   * Literals combine only up to this length, so that copying or doubling one does not grow a plan.
   */
  private static final int MAX_COMBINED_LENGTH = 4 << 10;

  private ConstantFolder() {}

  /**
   * Never throws: a constant subexpression that fails is kept, and fails if a row reaches it. One
   * that is large or expensive is also kept, and workers compute it.
   */
  public static Expression foldConstants(Expression expression) {
    if (expression instanceof Column || expression instanceof Literal) {
      return expression;
    }
    List<Expression> arguments =
        expression.arguments().stream().map(ConstantFolder::foldConstants).toList();
    Expression rewritten =
        expression instanceof Call call
            ? JsonCalls.mergeCalls(new Call(foldBody(call.function()), arguments, call.type()))
            : new SpecialForm(((SpecialForm) expression).form(), arguments, expression.type());
    Cancellation.checkCurrent();
    if (!isConstant(rewritten)) {
      return rewritten;
    }
    try {
      Literal value = evaluateConstant(rewritten, EvaluationBudget.computeRowBudget(rewritten));
      return value.text().length() <= computeMaxLength(rewritten) ? value : rewritten;
    } catch (WaybillException _) {
      return rewritten;
    }
  }

  /** Returns the value of an expression without columns, or throws its error or LIMIT_EXCEEDED. */
  public static Literal evaluateConstant(Expression expression) {
    return evaluateConstant(expression, EvaluationBudget.MAX_UNIT_COUNT);
  }

  private static Literal evaluateConstant(Expression expression, long unitCount) {
    return Literal.fromVector(
        expression.type(),
        EvaluationBudget.evaluateWithin(
            unitCount,
            () ->
                ExpressionCompiler.compileEvaluator(expression, List.of()).evaluate(new Batch(1))),
        0);
  }

  private static long computeMaxLength(Expression expression) {
    // A change of type, such as a cast to BLOB or the construction of a list, changes the encoding.
    long combinedLength =
        expression.arguments().stream()
            .mapToLong(argument ->
                (argument instanceof Literal literal
                        ? literal.text().length() + (long) Long.BYTES
                        : 0)
                    * (argument.type().equals(expression.type()) ? 1 : 4))
            .sum();
    return MAX_GROWTH + Math.min(combinedLength, MAX_COMBINED_LENGTH);
  }

  private static boolean isConstant(Expression expression) {
    for (Expression argument : expression.arguments()) {
      if (!isConstant(argument)) {
        return false;
      }
    }
    return !(expression instanceof Column);
  }

  private static FunctionHandle foldBody(FunctionHandle function) {
    return function instanceof Closure closure
        ? new Closure(
            closure.kind(), closure.parameters(), foldConstants(closure.body()), closure.canFail())
        : function;
  }
}
