package dev.waybill.execution.filter;

import dev.waybill.common.type.Type;
import dev.waybill.common.vector.Batch;
import dev.waybill.common.vector.Vector;
import dev.waybill.common.vector.ViewSelector;
import dev.waybill.execution.ColumnIndexes;
import dev.waybill.execution.filter.SelectedColumns.InvalidColumn;
import dev.waybill.function.ExpressionCompiler;
import dev.waybill.function.FunctionRegistry;
import dev.waybill.plan.expression.Column;
import dev.waybill.plan.expression.CoreFunction;
import dev.waybill.plan.expression.Expression;
import dev.waybill.plan.expression.Expressions;
import dev.waybill.plan.expression.Literal;
import dev.waybill.plan.expression.SpecialForm;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Removes the scanned rows with a value that cannot be read, such as an infinite date. Such a row
 * fails the query only if no condition rejects it, so the outcome depends neither on the order of
 * the conditions nor on the row groups that they prune.
 */
final class InvalidRowFilter {
  private final int[] requiredIndexes;
  private final List<Step> steps = new ArrayList<>();
  private final List<Column> inputs;
  private final int[] scratchRows = new int[Batch.MAX_ROW_COUNT];

  /**
   * {@code comparedArguments} are the {@code arguments} of which {@code condition} uses only the
   * order.
   */
  private record Step(
      FilterStep.Condition condition, List<Column> arguments, List<Column> comparedArguments) {}

  InvalidRowFilter(
      FilterChain chain, List<KeyFilter> keyFilters, List<Column> inputs, List<Column> outputs) {
    this.inputs = inputs;
    requiredIndexes =
        ColumnIndexes.findIndexes(List.copyOf(chain.findRequiredColumns(outputs)), inputs);
    for (Expression conjunct : chain.conjuncts()) {
      List<Column> arguments = List.copyOf(Expressions.findColumns(conjunct));
      Expression condition =
          FunctionRegistry.canFail(conjunct)
              ? new SpecialForm(SpecialForm.Form.PREFILTER, List.of(conjunct), Type.BOOLEAN)
              : conjunct;
      steps.add(
          new Step(
              new SplittingCondition(
                  Column.getTypes(arguments),
                  ExpressionCompiler.compileFilter(condition, arguments)),
              arguments,
              arguments.stream().filter(column -> isOnlyCompared(column, conjunct)).toList()));
    }
    for (int index = 0; index < keyFilters.size(); index++) {
      List<Column> key = List.of(chain.runtimeFilters().get(index).key());
      steps.add(new Step(keyFilters.get(index).createCondition(), key, key));
    }
  }

  /**
   * Deselects the invalid rows of {@code columns}, or throws the error of one that no condition
   * rejects.
   */
  void removeRows(SelectedColumns columns) {
    Map<Integer, InvalidColumn> invalidColumns = columns.takeInvalidColumns(requiredIndexes);
    var invalidRows = new BitSet();
    invalidColumns.values().forEach(column -> invalidRows.or(column.details().getInvalidRows()));
    int[] validRows =
        IntStream.range(0, columns.getRowCount()).filter(row -> !invalidRows.get(row)).toArray();
    for (Step step : steps) {
      invalidRows.andNot(findRejectedRows(step, invalidRows, columns, invalidColumns));
    }
    for (InvalidColumn column : invalidColumns.values()) {
      if (invalidRows.intersects(column.details().getInvalidRows())) {
        throw column.failure();
      }
    }
    columns.retainRows(validRows, validRows.length);
  }

  private BitSet findRejectedRows(
      Step step,
      BitSet candidates,
      SelectedColumns columns,
      Map<Integer, InvalidColumn> invalidColumns) {
    int[] columnIndexes = ColumnIndexes.findIndexes(step.arguments(), inputs);
    var vectors = new Vector[columnIndexes.length];
    Arrays.setAll(vectors, columns.readColumns(columnIndexes)::getColumn);
    var rows = (BitSet) candidates.clone();
    for (int index = 0; index < vectors.length; index++) {
      InvalidColumn column = invalidColumns.get(columnIndexes[index]);
      if (column != null) {
        Vector comparableValues = column.details().getComparableValues();
        if (comparableValues != null
            && step.comparedArguments().contains(step.arguments().get(index))) {
          vectors[index] = comparableValues;
        } else {
          rows.andNot(column.details().getInvalidRows());
        }
      }
    }
    if (rows.isEmpty()) {
      return rows;
    }
    int[] rowIndexes = rows.stream().toArray();
    Arrays.setAll(
        vectors,
        index ->
            new ViewSelector(step.arguments().get(index).type())
                .selectRows(vectors[index], rowIndexes, 0, rowIndexes.length));
    int acceptedCount =
        step.condition().selectRows(new Batch(rowIndexes.length, vectors), scratchRows);
    for (int index = 0; index < acceptedCount; index++) {
      rows.clear(rowIndexes[scratchRows[index]]);
    }
    return rows;
  }

  /** A constant beyond the range of TIMESTAMP_NS is clamped to the encoding of infinity. */
  private static boolean isFiniteLiteral(Expression operand) {
    long infinity = operand.type().equals(Type.DATE) ? Integer.MAX_VALUE : Long.MAX_VALUE;
    return operand instanceof Literal literal
        && -infinity < literal.low()
        && literal.low() < infinity;
  }

  private static boolean isOnlyCompared(Column column, Expression expression) {
    boolean isComparison =
        (Expressions.isComparison(expression)
                && expression.arguments().stream()
                    .allMatch(operand -> operand.equals(column) || isFiniteLiteral(operand)))
            || Expressions.isCall(expression, CoreFunction.IS_NULL);
    return expression.arguments().stream()
        .allMatch(
            argument -> argument.equals(column) ? isComparison : isOnlyCompared(column, argument));
  }
}
