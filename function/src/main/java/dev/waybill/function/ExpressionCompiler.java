package dev.waybill.function;

import dev.waybill.plan.expression.Column;
import dev.waybill.plan.expression.Expression;
import java.util.List;

/**
 * Compiles expressions over batches whose columns are {@code inputs}. A batch may have any row
 * count, and its unreferenced columns may be null.
 */
public final class ExpressionCompiler {
  private ExpressionCompiler() {}

  public static Evaluator compileEvaluator(Expression expression, List<Column> inputs) {
    throw new UnsupportedOperationException();
  }

  public static Projector compileProjector(List<Expression> expressions, List<Column> inputs) {
    throw new UnsupportedOperationException();
  }

  public static RowFilter compileFilter(Expression condition, List<Column> inputs) {
    throw new UnsupportedOperationException();
  }
}
