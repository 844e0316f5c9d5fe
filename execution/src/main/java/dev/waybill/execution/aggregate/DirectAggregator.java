package dev.waybill.execution.aggregate;

import dev.waybill.common.vector.Batch;
import dev.waybill.common.vector.NullVectors;
import dev.waybill.common.vector.Vector;
import dev.waybill.function.aggregate.Accumulator;
import dev.waybill.function.aggregate.AggregateFunction;
import dev.waybill.function.aggregate.AggregateFunctions;
import dev.waybill.function.aggregate.NullCombiner;
import dev.waybill.plan.expression.Column;
import dev.waybill.plan.node.Aggregate;
import dev.waybill.plan.node.AggregateCall;
import dev.waybill.plan.node.SortKey;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Evaluates a decomposable call without DISTINCT, in any step. */
final class DirectAggregator implements Aggregator {
  /** With this much state, removing the NULL rows once is faster than masking them in each sum. */
  private static final int MIN_STATE_COLUMNS_TO_SKIP_NULLS = 4;

  private static final int NULL_SAMPLE_SIZE = 32;

  private final Aggregate.Step step;
  private final Accumulator accumulator;
  private final RowSubsetReader reader;

  /** Also removes the rows that the function ignores because an argument is NULL. */
  private final RowSubsetReader nonNullReader;

  private final int firstOutputIndex;
  private final NullCombiner[] stateNullCombiners;

  DirectAggregator(
      Aggregate.Step step, AggregateCall call, List<Column> inputs, List<Column> outputs) {
    this.step = step;
    AggregateFunction function = AggregateFunctions.resolve(call.function(), call.argumentTypes());
    List<SortKey> orderBy = function.isOrderSensitive() ? call.orderBy() : List.of();
    List<Column> columns = new ArrayList<>(call.inputs());
    orderBy.forEach(key -> columns.add(key.column()));
    accumulator = function.createAccumulator(orderBy);
    List<Column> nonNullColumns =
        !step.consumesState() && function.ignoresNulls() ? call.inputs() : List.of();
    nonNullReader =
        new RowSubsetReader(new RowSubset(columns, call.filter(), nonNullColumns), inputs);
    reader =
        function.stateTypes().size() >= MIN_STATE_COLUMNS_TO_SKIP_NULLS
            ? nonNullReader
            : new RowSubsetReader(new RowSubset(columns, call.filter(), List.of()), inputs);
    firstOutputIndex = outputs.indexOf(call.outputs().getFirst());
    stateNullCombiners = new NullCombiner[call.outputs().size()];
    Arrays.setAll(stateNullCombiners, _ -> new NullCombiner());
  }

  @Override
  public void addRows(Batch input, int[] groupIds, int groupCount) {
    accumulator.setGroupCount(groupCount);
    Batch arguments = reader.selectColumns(input);
    if (step.consumesState() && hasOnlyEmptyStates(arguments)) {
      return;
    }
    RowSubsetReader subset = isMostlyNull(arguments) ? nonNullReader : reader;
    Batch rows = subset.readRows(input, groupIds);
    if (step.consumesState()) {
      accumulator.addStates(subset.getGroupIds(), rows.columns(), rows.rowCount());
    } else if (groupCount == 1 && rows.rowCount() > 0) {
      accumulator.addRowsOfOneGroup(subset.getGroupIds(), rows.columns(), rows.rowCount());
    } else {
      accumulator.addRows(subset.getGroupIds(), rows.columns(), rows.rowCount());
    }
  }

  @Override
  public void finishInput(int groupCount) {
    accumulator.setGroupCount(groupCount);
  }

  @Override
  public void readOutputs(int startGroupId, int count, Vector[] columns) {
    if (step.producesState() || step == Aggregate.Step.MERGE) {
      Vector[] states = accumulator.getStates(startGroupId, count);
      System.arraycopy(states, 0, columns, firstOutputIndex, states.length);
    } else {
      columns[firstOutputIndex] = accumulator.getResults(startGroupId, count);
    }
  }

  @Override
  public int limitOutputCount(int startGroupId, int count) {
    return accumulator.limitOutputCount(startGroupId, count);
  }

  @Override
  public void reset() {
    accumulator.setGroupCount(0);
  }

  @Override
  public long getRetainedBytes() {
    return accumulator.getRetainedBytes();
  }

  @Override
  public void close() {}

  /** Stores the state of each row, which is NULL if the call's filter rejects the row. */
  void convertToStates(Batch input, Vector[] columns) {
    Vector[] arguments = reader.selectColumns(input).columns();
    Vector[] states =
        step.consumesState() ? arguments : accumulator.convertToStates(arguments, input.rowCount());
    boolean[] rejections = reader.findRejectedRows(input);
    for (int index = 0; index < states.length; index++) {
      columns[firstOutputIndex + index] =
          stateNullCombiners[index].addNulls(states[index], rejections, input.rowCount());
    }
  }

  /** Detects the states of a call that is disabled in the grouping set of these rows. */
  private static boolean hasOnlyEmptyStates(Batch states) {
    for (Vector column : states.columns()) {
      boolean[] nulls = column.nulls();
      if (nulls == null || !NullVectors.areAllNull(nulls, states.rowCount())) {
        return false;
      }
    }
    return true;
  }

  /** Samples the first argument, which a conditional aggregate makes NULL in most rows. */
  private static boolean isMostlyNull(Batch arguments) {
    boolean[] nulls = arguments.columns().length == 0 ? null : arguments.getColumn(0).nulls();
    int stride = arguments.rowCount() / NULL_SAMPLE_SIZE;
    if (nulls == null || stride == 0) {
      return false;
    }
    int nullCount = 0;
    for (int index = 0; index < NULL_SAMPLE_SIZE; index++) {
      nullCount += nulls[index * stride] ? 1 : 0;
    }
    return nullCount > NULL_SAMPLE_SIZE / 2;
  }
}
