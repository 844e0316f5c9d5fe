package dev.waybill.function;

import dev.waybill.function.evaluation.CompiledFilter;
import dev.waybill.function.evaluation.CompiledProjection;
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
    return new CompiledProjection(List.of(expression), inputs);
  }

  public static Projector compileProjector(List<Expression> expressions, List<Column> inputs) {
    return new CompiledProjection(expressions, inputs);
  }

  public static RowFilter compileFilter(Expression condition, List<Column> inputs) {
    return new CompiledFilter(condition, inputs);
  }
}
