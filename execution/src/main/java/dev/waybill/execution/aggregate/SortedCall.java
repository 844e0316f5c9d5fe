package dev.waybill.execution.aggregate;

import dev.waybill.plan.node.AggregateCall;
import dev.waybill.function.aggregate.AggregateFunction;
import dev.waybill.function.aggregate.AggregateFunctions;
import dev.waybill.common.vector.Batch;
import dev.waybill.plan.expression.Column;
import dev.waybill.execution.ColumnIndexes;
import dev.waybill.common.error.ErrorCode;
import java.util.List;
import dev.waybill.function.aggregate.SortedAccumulator;
import dev.waybill.common.vector.Vector;
import dev.waybill.common.vector.VectorBuilder;
import dev.waybill.common.error.WaybillException;

/** A holistic or ordered call, with its columns in the input, the sorted rows and the output. */
final class SortedCall {
  private final String name;
  private final SortedAccumulator accumulator;
  private final int[] argumentIndexes;
  private final int[] parameterIndexes;
  private final int outputIndex;
  private final VectorBuilder results;
  private Vector[] arguments = new Vector[0];

  SortedCall(AggregateCall call, List<Column> inputs, List<Column> sortedColumns, List<Column> outputs) {
    AggregateFunction function = AggregateFunctions.resolve(call.name(), call.argumentTypes());
    List<Column> variables = RowSubset.getVariableArguments(call, function);
    name = call.name();
    if (function.requiresValueOrder() && !call.orderBy().isEmpty() && !call.orderBy().getFirst().column().equals(variables.getFirst())) {
      throw new WaybillException(ErrorCode.UNSUPPORTED_FEATURE, "ORDER BY in %s must start with its argument".formatted(name));
    }
    accumulator = function.createSortedAccumulator();
    argumentIndexes = ColumnIndexes.findIndexes(variables, sortedColumns);
    parameterIndexes = ColumnIndexes.findIndexes(call.inputs().subList(variables.size(), call.inputs().size()), inputs);
    outputIndex = outputs.indexOf(call.outputs().getFirst());
    results = VectorBuilder.create(function.resultType());
  }

  String getName() { return name; }

  SortedAccumulator getAccumulator() { return accumulator; }

  VectorBuilder getResults() { return results; }

  void setParameters(Batch input) {
    for (int parameterIndex : parameterIndexes) {
      accumulator.setParameter(input.getColumn(parameterIndex), 0);
    }
  }

  /** Selects the batch that {@link #addRows} refers to. */
  void setSortedRows(Batch sortedRows) { arguments = sortedRows.selectColumns(argumentIndexes).columns(); }

  void addRows(int startRow, int endRow) { accumulator.addRows(arguments, startRow, endRow); }

  void storeResults(Vector[] columns) { columns[outputIndex] = results.build(); }
}
