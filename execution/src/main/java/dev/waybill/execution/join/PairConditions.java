package dev.waybill.execution.join;

import dev.waybill.common.vector.Batch;
import dev.waybill.common.vector.LongVector;
import dev.waybill.common.vector.Vector;
import dev.waybill.function.Evaluator;
import dev.waybill.function.ExpressionCompiler;
import dev.waybill.function.RowFilter;
import dev.waybill.plan.expression.Column;
import dev.waybill.plan.expression.Expression;
import dev.waybill.plan.expression.Expressions;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Evaluates the residual and the mark condition of a join on pairs of rows. */
final class PairConditions {
  private final JoinedColumns residualInputs;
  private final JoinedColumns markInputs;
  private final @Nullable RowFilter residual;
  private final @Nullable Evaluator markCondition;
  private final int[] selectedPairs;

  PairConditions(JoinLayout layout) {
    Expression filter = layout.join.residual();
    Expression mark = layout.pairMarkCondition;
    List<Column> filterColumns = listColumns(filter);
    List<Column> markColumns = listColumns(mark);
    residualInputs = new JoinedColumns(filterColumns, layout);
    markInputs = new JoinedColumns(markColumns, layout);
    residual = filter == null ? null : ExpressionCompiler.compileFilter(filter, filterColumns);
    markCondition = mark == null ? null : ExpressionCompiler.compileEvaluator(mark, markColumns);
    selectedPairs = new int[filter == null ? 0 : Batch.MAX_ROW_COUNT];
  }

  private static List<Column> listColumns(@Nullable Expression condition) {
    return condition == null ? List.of() : List.copyOf(Expressions.findColumns(condition));
  }

  /** Removes the pairs for which the residual is not TRUE. */
  void filterPairs(Batch probe, Batch build, RowPairs pairs) {
    if (residual != null && pairs.count > 0) {
      Batch inputs = residualInputs.gatherPairs(probe, build, pairs);
      pairs.retainPairs(selectedPairs, residual.selectRows(inputs, selectedPairs));
    }
  }

  /** Adds matching pairs to the states of their probe rows. */
  void updateStates(Batch probe, Batch build, RowPairs pairs, MatchStates states) {
    if (markCondition == null) {
      states.setMatched(pairs.probeRows, pairs.count);
    } else {
      Vector conditions = markCondition.evaluate(markInputs.gatherPairs(probe, build, pairs));
      states.addConditions(pairs.probeRows, (LongVector) conditions, pairs.count);
    }
  }
}
