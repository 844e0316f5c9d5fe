package dev.waybill.execution;

import dev.waybill.common.vector.BatchSink;
import dev.waybill.function.ExpressionCompiler;
import dev.waybill.function.Projector;
import dev.waybill.plan.expression.Column;
import dev.waybill.plan.expression.Expression;
import java.util.List;

/** Connects expression evaluation to sinks. */
public final class Projections {
  private Projections() {}

  /**
   * Returns a sink of batches of {@code inputs} that pushes {@code expressions} to {@code output}.
   */
  public static BatchSink createSink(
      List<Expression> expressions, List<Column> inputs, BatchSink output) {
    Projector projector = ExpressionCompiler.compileProjector(expressions, inputs);
    return new BatchSplitter(
        Column.getTypes(inputs),
        expressions.size(),
        batch -> output.addBatch(projector.projectBatch(batch)));
  }
}
