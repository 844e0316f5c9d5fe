package dev.waybill.execution.aggregate;

import dev.waybill.common.memory.MemoryReservation;
import dev.waybill.common.vector.Batch;
import dev.waybill.common.vector.BatchSink;
import dev.waybill.execution.BypassPolicy;
import dev.waybill.execution.Operator;
import dev.waybill.execution.TaskContext;
import dev.waybill.plan.node.Aggregate;
import org.jspecify.annotations.Nullable;

/**
 * The PARTIAL and INTERMEDIATE steps of an aggregation, which may repeat a group and never spill.
 *
 * <p>When the table reaches its group limit, a sample of the next rows decides between doubling the
 * limit and flushing. If the flushed table reduced too little and no key is hot, rows bypass it for
 * a while.
 */
final class PartialAggregationOperator implements Operator {
  /** Keeps a typical table in the L2 cache. */
  private static final int INITIAL_GROUP_LIMIT = 24 * 1024;

  private static final long MIN_TABLE_BYTES = 512 << 10;
  private static final long MAX_TABLE_BYTES = 64 << 20;

  /** Aggregating a row in the cache costs about this fraction of shuffling and merging it. */
  private static final double MIN_ABSORBED_FRACTION = 0.25;

  private final Aggregate node;
  private final TaskContext context;
  private final BatchSink output;
  private final MemoryReservation reservation;
  private final BypassPolicy bypassPolicy = new BypassPolicy();
  private GroupTable table;
  private @Nullable GroupHitSample sample;
  private int groupLimit = INITIAL_GROUP_LIMIT;
  private long inputRowCount;

  PartialAggregationOperator(Aggregate node, TaskContext context, BatchSink output) {
    this.node = node;
    this.context = context;
    this.output = output;
    reservation = context.getMemoryPool().createReservation();
    table = new GroupTable(node, context);
  }

  @Override
  public void addBatch(Batch batch) {
    if (bypassPolicy.bypassesRows(batch.rowCount())) {
      output.addBatch(table.convertToStates(batch));
      return;
    }
    int[] groupIds = table.addRows(batch);
    inputRowCount += batch.rowCount();
    if (!reserveMemory()) {
      shrinkTable();
    } else if (sample != null) {
      sample.addRows(groupIds, batch.rowCount());
      if (sample.isComplete()) {
        growOrFlushTable(sample);
      }
    } else if (table.getGroupCount() >= groupLimit) {
      sample = new GroupHitSample(table.getGroupCount());
    }
  }

  @Override
  public void finishSlice(boolean mustFlush) {
    if (mustFlush) {
      flushTable();
    }
  }

  @Override
  public void close() {
    reservation.close();
    table.close();
  }

  /** Reserves twice the retained size, which leaves room for the next doubling of the arrays. */
  private boolean reserveMemory() {
    long tableBytes = table.getRetainedBytes();
    return tableBytes <= MAX_TABLE_BYTES
        && (reservation.tryResize(2 * tableBytes) || tableBytes <= MIN_TABLE_BYTES);
  }

  private void growOrFlushTable(GroupHitSample completeSample) {
    if (completeSample.justifiesGrowth()) {
      groupLimit *= 2;
      sample = null;
      return;
    }
    boolean hasReduced = table.getGroupCount() <= (1 - MIN_ABSORBED_FRACTION) * inputRowCount;
    bypassPolicy.recordAttempt(inputRowCount, hasReduced || completeSample.hasHotKey());
    flushTable();
  }

  private void shrinkTable() {
    groupLimit = Math.max(Batch.MAX_ROW_COUNT / 2, table.getGroupCount() / 4);
    flushTable();
    table.close();
    table = new GroupTable(node, context);
    reservation.close();
  }

  private void flushTable() {
    table.emitGroups(output);
    inputRowCount = 0;
    sample = null;
  }
}
