package dev.waybill.execution.aggregate;

import dev.waybill.common.memory.MemoryReservation;
import dev.waybill.common.type.PhysicalType;
import dev.waybill.common.vector.Batch;
import dev.waybill.common.vector.LongVector;
import dev.waybill.common.vector.Vector;
import dev.waybill.common.vector.VectorBuilder;
import dev.waybill.execution.TaskContext;
import dev.waybill.execution.sort.OrderStatistics;
import dev.waybill.function.aggregate.Quantile;
import dev.waybill.function.aggregate.QuantileAccumulator;
import dev.waybill.function.order.ValueOrder;
import dev.waybill.plan.expression.Column;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Evaluates quantiles of one 64-bit column by selection in memory, which is several times faster
 * than sorting. If the values of a slice do not fit, they move to {@link SpilledQuantiles}.
 */
final class QuantileAggregator implements Aggregator {
  /** Beyond this count, allocating and collecting the buffer costs more than a bit-packed file. */
  private static final int MAX_VALUE_COUNT = 1 << 22;

  private static final long MAX_REUSED_BYTES = 32 << 20;

  private final TaskContext context;
  private final RowSubsetReader reader;
  private final SortedAggregator fallback;
  private final MemoryReservation reservation;
  private final boolean isFloatingPoint;
  private final LongVector bounds = new LongVector(new long[2], null);
  private GroupedValueBuffer buffer = new GroupedValueBuffer();
  private long[] values = new long[0];
  private @Nullable SpilledQuantiles spilled;

  QuantileAggregator(
      TaskContext context, RowSubset subset, List<Column> inputs, SortedAggregator fallback) {
    this.context = context;
    reader = new RowSubsetReader(subset, inputs);
    this.fallback = fallback;
    reservation = context.getMemoryPool().createReservation();
    isFloatingPoint = subset.columns().getFirst().type().isFloatingPoint();
  }

  static boolean supportsCalls(List<SortedCall> calls) {
    return calls.stream()
        .allMatch(call ->
            call.getAccumulator() instanceof QuantileAccumulator accumulator
                && accumulator.getQuantile().type().getPhysicalType() == PhysicalType.LONG);
  }

  static Quantile getQuantile(SortedCall call) {
    return ((QuantileAccumulator) call.getAccumulator()).getQuantile();
  }

  @Override
  public void addRows(Batch input, int[] groupIds, int groupCount) {
    fallback.setParameters(input);
    if (spilled == null && !reserveValues(buffer.getValueCount() + input.rowCount())) {
      var target = new SpilledQuantiles(context, fallback, isFloatingPoint);
      spilled = target;
      buffer.transferPairs(pairs -> target.addPairs(pairs, groupCount));
      releaseBuffer();
    }
    if (spilled != null) {
      spilled.addPairs(reader.readGroupedRows(input, groupIds), groupCount);
    } else {
      Batch rows = reader.readRows(input, groupIds);
      buffer.addValues(
          reader.getGroupIds(), ((LongVector) rows.getColumn(0)).values(), rows.rowCount());
    }
  }

  @Override
  public void finishInput(int groupCount) {
    if (spilled != null) {
      spilled.finishInput(groupCount);
      return;
    }
    values = buffer.arrangeByGroup(groupCount);
    for (int index = 0; isFloatingPoint && index < buffer.getValueCount(); index++) {
      values[index] = ValueOrder.encodeDouble(values[index]);
    }
  }

  @Override
  public void readOutputs(int startGroupId, int count, Vector[] columns) {
    if (spilled != null) {
      spilled.readOutputs(startGroupId, count, columns);
      return;
    }
    for (SortedCall call : fallback.getCalls()) {
      Quantile quantile = ((QuantileAccumulator) call.getAccumulator()).getQuantile();
      call.getResults().reset();
      for (int groupId = startGroupId; groupId < startGroupId + count; groupId++) {
        appendQuantile(
            quantile,
            buffer.getGroupStart(groupId),
            buffer.getGroupStart(groupId + 1),
            call.getResults());
      }
      call.storeResults(columns);
    }
  }

  @Override
  public void reset() {
    fallback.reset();
    closeSpilled();
    buffer.clear();
    if (reservation.getBytes() > MAX_REUSED_BYTES) {
      releaseBuffer();
    }
  }

  @Override
  public long getRetainedBytes() {
    return fallback.getRetainedBytes() + (spilled == null ? 0 : spilled.getRetainedBytes());
  }

  @Override
  public void close() {
    reservation.close();
    fallback.close();
    closeSpilled();
  }

  private void closeSpilled() {
    if (spilled != null) {
      spilled.close();
      spilled = null;
    }
  }

  private boolean reserveValues(int valueCount) {
    long bytes = (long) GroupedValueBuffer.BYTES_PER_VALUE * valueCount;
    return valueCount <= MAX_VALUE_COUNT
        && (bytes <= reservation.getBytes() || reservation.tryResize(bytes));
  }

  private void releaseBuffer() {
    buffer = new GroupedValueBuffer();
    values = new long[0];
    reservation.close();
  }

  private void appendQuantile(Quantile quantile, int start, int end, VectorBuilder output) {
    if (start == end) {
      output.appendNull();
      return;
    }
    int startIndex = start + (int) quantile.getStartIndex(end - start);
    int endIndex = start + (int) quantile.getEndIndex(end - start);
    int lowerIndex = Math.min(startIndex, endIndex);
    OrderStatistics.selectValue(values, start, end, lowerIndex);
    bounds.values()[0] = decodeValue(values[lowerIndex]);
    if (startIndex != endIndex) {
      bounds.values()[1] = decodeValue(OrderStatistics.findMinimum(values, lowerIndex + 1, end));
    }
    quantile.appendResult(
        end - start, bounds, startIndex - lowerIndex, endIndex - lowerIndex, output);
  }

  private long decodeValue(long value) {
    return isFloatingPoint ? ValueOrder.invertNegativeMagnitude(value) : value;
  }
}
