package dev.waybill.execution.aggregate;

import dev.waybill.common.vector.Batch;
import dev.waybill.common.vector.LongVector;
import dev.waybill.common.vector.LongVectorBuilder;
import dev.waybill.common.vector.Vector;
import dev.waybill.common.vector.VectorBuilder;
import dev.waybill.execution.TaskContext;
import dev.waybill.function.aggregate.Quantile;
import dev.waybill.function.order.ValueOrder;
import java.util.function.LongUnaryOperator;
import java.util.stream.LongStream;

/**
 * The quantiles of one slice whose values do not fit in memory. The cause is usually a few large
 * groups, which {@link ExternalSelection} evaluates. The remaining groups are sorted.
 */
final class SpilledQuantiles implements AutoCloseable {
  private final ExternalSelection selection;
  private final SortedAggregator smallGroups;
  private final boolean isFloatingPoint;
  private final long[] convertedValues = new long[Batch.MAX_ROW_COUNT];
  private final LongVectorBuilder smallGroupResults = new LongVectorBuilder();

  SpilledQuantiles(TaskContext context, SortedAggregator smallGroups, boolean isFloatingPoint) {
    selection = new ExternalSelection(context);
    this.smallGroups = smallGroups;
    this.isFloatingPoint = isFloatingPoint;
  }

  /** Adds pairs of group id and value. */
  void addPairs(Batch pairs, int groupCount) {
    selection.reserveGroups(groupCount);
    selection.addBatch(convertDoubles(pairs, ValueOrder::encodeDouble));
  }

  void finishInput(int groupCount) {
    selection.reserveGroups(groupCount);
    selection.selectValues(size ->
        smallGroups.getCalls().stream()
            .map(QuantileAggregator::getQuantile)
            .flatMapToLong(quantile ->
                LongStream.of(quantile.getStartIndex(size), quantile.getEndIndex(size))));
    selection.transferSmallGroups(pairs ->
        smallGroups.addGroupedRows(
            convertDoubles(pairs, ValueOrder::invertNegativeMagnitude), groupCount));
    smallGroups.finishInput(groupCount);
  }

  void readOutputs(int startGroupId, int count, Vector[] columns) {
    smallGroups.readOutputs(startGroupId, count, columns);
    for (SortedCall call : smallGroups.getCalls()) {
      VectorBuilder results = call.getResults();
      smallGroupResults.reset();
      smallGroupResults.appendRange(results.build(), 0, count);
      results.reset();
      for (int row = 0; row < count; row++) {
        if (selection.isLarge(startGroupId + row)) {
          appendQuantile(QuantileAggregator.getQuantile(call), startGroupId + row, results);
        } else {
          results.appendRange(smallGroupResults.build(), row, 1);
        }
      }
      call.storeResults(columns);
    }
  }

  long getRetainedBytes() {
    return selection.getRetainedBytes();
  }

  @Override
  public void close() {
    selection.close();
  }

  private void appendQuantile(Quantile quantile, int groupId, VectorBuilder output) {
    long size = selection.getGroupSize(groupId);
    long[] bounds =
        LongStream.of(quantile.getStartIndex(size), quantile.getEndIndex(size))
            .map(index -> selection.getValue(groupId, index))
            .map(value -> isFloatingPoint ? ValueOrder.invertNegativeMagnitude(value) : value)
            .toArray();
    quantile.appendResult(size, new LongVector(bounds, null), 0, 1, output);
  }

  private Batch convertDoubles(Batch pairs, LongUnaryOperator conversion) {
    if (!isFloatingPoint) {
      return pairs;
    }
    long[] values = ((LongVector) pairs.getColumn(1)).values();
    for (int row = 0; row < pairs.rowCount(); row++) {
      convertedValues[row] = conversion.applyAsLong(values[row]);
    }
    return new Batch(pairs.rowCount(), pairs.getColumn(0), new LongVector(convertedValues, null));
  }
}
