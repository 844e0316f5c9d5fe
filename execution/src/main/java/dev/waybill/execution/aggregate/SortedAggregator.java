package dev.waybill.execution.aggregate;

import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.error.WaybillException;
import dev.waybill.common.memory.MemoryReservation;
import dev.waybill.common.vector.Batch;
import dev.waybill.common.vector.Vector;
import dev.waybill.common.vector.VectorBuilder;
import dev.waybill.execution.ColumnIndexes;
import dev.waybill.execution.TaskContext;
import dev.waybill.execution.sort.BatchCursor;
import dev.waybill.execution.sort.ExternalSorter;
import dev.waybill.execution.sort.RowOrder;
import dev.waybill.function.aggregate.AggregateFunction;
import dev.waybill.function.aggregate.AggregateFunctions;
import dev.waybill.function.aggregate.SortedAccumulator;
import dev.waybill.plan.expression.Column;
import dev.waybill.plan.node.AggregateCall;
import dev.waybill.plan.node.Limit;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;

/**
 * Evaluates holistic and ordered calls with the same input. It sorts the rows externally by group
 * id and streams one group at a time through the accumulators, so one group may be larger than
 * memory.
 */
final class SortedAggregator implements Aggregator {
  /** One call and its position in the input, the sorted rows and the output. */
  private static final class SortedCall {
    final String name;
    final SortedAccumulator accumulator;
    final int[] argumentIndexes;
    final int[] parameterIndexes;
    final int outputIndex;
    final VectorBuilder results;
    Vector[] arguments = new Vector[0];

    SortedCall(
        AggregateCall call, List<Column> inputs, List<Column> sortedColumns, List<Column> outputs) {
      AggregateFunction function = AggregateFunctions.resolve(call.name(), call.argumentTypes());
      List<Column> variables = RowSubset.getVariableArguments(call, function);
      name = call.name();
      if (function.requiresValueOrder()
          && !call.orderBy().isEmpty()
          && !call.orderBy().getFirst().column().equals(variables.getFirst())) {
        throw new WaybillException(
            ErrorCode.UNSUPPORTED_FEATURE,
            "ORDER BY in %s must start with its argument".formatted(name));
      }
      accumulator = function.createSortedAccumulator();
      argumentIndexes = ColumnIndexes.findIndexes(variables, sortedColumns);
      parameterIndexes =
          ColumnIndexes.findIndexes(
              call.inputs().subList(variables.size(), call.inputs().size()), inputs);
      outputIndex = outputs.indexOf(call.outputs().getFirst());
      results = VectorBuilder.create(function.resultType());
    }
  }

  private static final Batch NO_ROWS = new Batch(0);

  /** Results up to this size count as an ordinary batch, which has no reservation. */
  private static final long MAX_UNRESERVED_BYTES = 4 << 20;

  private final RowSubsetReader reader;
  private final ExternalSorter sorter;
  private final MemoryReservation resultReservation;
  private final SortedCall[] calls;
  private long[] groupSizes = new long[0];
  private boolean hasParameters;
  private BatchCursor sortedRows = () -> null;
  private Batch batch = NO_ROWS;
  private int nextRow;

  SortedAggregator(
      TaskContext context,
      RowSubset subset,
      List<AggregateCall> calls,
      List<Column> inputs,
      List<Column> outputs) {
    List<Column> columns = subset.getGroupedColumns();
    RowOrder order =
        RowOrder.ofAscending(columns, List.of(RowSubset.GROUP_ID))
            .appendKeys(calls.getFirst().orderBy())
            .appendAscending(columns)
            .appendRawBits();
    this.calls =
        calls.stream()
            .map(call -> new SortedCall(call, inputs, columns, outputs))
            .toArray(SortedCall[]::new);
    reader = new RowSubsetReader(subset, inputs);
    sorter = new ExternalSorter(context, order, Limit.UNLIMITED);
    resultReservation = context.getMemoryPool().createReservation();
  }

  @Override
  public void addRows(Batch input, int[] groupIds, int groupCount) {
    reserveGroups(groupCount);
    Batch rows = reader.readGroupedRows(input, groupIds);
    if (rows.rowCount() == 0) {
      return;
    }
    if (!hasParameters) {
      setParameters(input);
    }
    int[] selectedGroupIds = reader.getGroupIds();
    for (int row = 0; row < rows.rowCount(); row++) {
      groupSizes[selectedGroupIds[row]]++;
    }
    sorter.addBatch(rows);
  }

  @Override
  public void finishInput(int groupCount) {
    reserveGroups(groupCount);
    sortedRows = sorter.finishInput();
  }

  @Override
  public void readOutputs(int startGroupId, int count, Vector[] columns) {
    for (SortedCall call : calls) {
      call.results.reset();
    }
    for (int groupId = startGroupId; groupId < startGroupId + count; groupId++) {
      evaluateGroup(groupSizes[groupId]);
      groupSizes[groupId] = 0;
    }
    for (SortedCall call : calls) {
      columns[call.outputIndex] = call.results.build();
    }
  }

  @Override
  public void reset() {
    sorter.reset();
    sortedRows = () -> null;
  }

  @Override
  public long getRetainedBytes() {
    return (long) Long.BYTES * groupSizes.length;
  }

  @Override
  public void close() {
    resultReservation.close();
    sorter.close();
  }

  private void reserveGroups(int groupCount) {
    if (groupSizes.length < groupCount) {
      groupSizes = Arrays.copyOf(groupSizes, Math.max(groupCount, 2 * groupSizes.length));
    }
  }

  private void setParameters(Batch input) {
    for (SortedCall call : calls) {
      for (int parameterIndex : call.parameterIndexes) {
        call.accumulator.setParameter(input.getColumn(parameterIndex), 0);
      }
    }
    hasParameters = true;
  }

  private void evaluateGroup(long groupSize) {
    for (SortedCall call : calls) {
      call.accumulator.startGroup(groupSize);
    }
    long remainingCount = groupSize;
    while (remainingCount > 0) {
      if (nextRow == batch.rowCount()) {
        loadBatch();
      }
      int count = (int) Math.min(remainingCount, batch.rowCount() - nextRow);
      for (SortedCall call : calls) {
        call.accumulator.addRows(call.arguments, nextRow, nextRow + count);
      }
      nextRow += count;
      remainingCount -= count;
    }
    for (SortedCall call : calls) {
      call.accumulator.appendResult(call.results);
    }
  }

  private void loadBatch() {
    batch = Objects.requireNonNull(sortedRows.nextBatch());
    nextRow = 0;
    long resultBytes = 0;
    for (SortedCall call : calls) {
      call.arguments = batch.selectColumns(call.argumentIndexes).columns();
      resultBytes += call.accumulator.getRetainedBytes() + call.results.getRetainedBytes();
    }
    if (!resultReservation.tryResize(Math.max(0, resultBytes - MAX_UNRESERVED_BYTES))) {
      throw new WaybillException(
          ErrorCode.OUT_OF_MEMORY,
          "The results of %s require more than %d bytes, which exceeds the worker's free memory"
              .formatted(calls[0].name, resultBytes));
    }
  }
}
