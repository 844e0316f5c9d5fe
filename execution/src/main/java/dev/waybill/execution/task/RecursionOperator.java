package dev.waybill.execution.task;

import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.error.WaybillException;
import dev.waybill.common.memory.MemoryReservation;
import dev.waybill.common.setting.QuerySettings;
import dev.waybill.common.type.Type;
import dev.waybill.common.vector.Batch;
import dev.waybill.common.vector.BatchSink;
import dev.waybill.common.vector.KeyNormalizer;
import dev.waybill.common.vector.Vector;
import dev.waybill.common.vector.VectorSelector;
import dev.waybill.execution.Operator;
import dev.waybill.execution.TaskContext;
import dev.waybill.execution.hash.KeyTable;
import dev.waybill.execution.spill.SpillableRows;
import dev.waybill.plan.expression.Column;
import dev.waybill.plan.node.RecursiveUnion;
import java.util.List;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Receives the anchor rows of a {@link RecursiveUnion}, and iterates its step at the end of the
 * input.
 */
final class RecursionOperator implements Operator {
  /** A table of emitted rows may have this size even if the pool is exhausted. */
  private static final long MIN_TABLE_BYTES = 4 << 20;

  private final TaskContext context;
  private final List<Type> types;
  private final BiConsumer<SpillableRows, BatchSink> step;
  private final BatchSink output;
  private final @Nullable KeyTable emittedRows;
  private final MemoryReservation reservation;
  private final int firstIteration;
  private SpillableRows newRows;

  /** {@code step} evaluates one iteration over a working table. */
  RecursionOperator(
      RecursiveUnion node,
      TaskContext context,
      BiConsumer<SpillableRows, BatchSink> step,
      BatchSink output) {
    this.context = context;
    this.step = step;
    firstIteration = node.firstIteration();
    this.output = output;
    types = Column.getTypes(node.outputs());
    emittedRows = node.isDistinct() ? new KeyTable(types) : null;
    reservation = context.getMemoryPool().createReservation();
    newRows = new SpillableRows(context, types);
  }

  @Override
  public void addBatch(Batch batch) {
    Batch rows = emittedRows == null ? batch : removeDuplicates(batch, emittedRows);
    if (rows.rowCount() > 0) {
      newRows.addBatch(rows);
      output.addBatch(rows);
    }
    context.checkCanceled();
  }

  @Override
  public void finishSlice(boolean mustFlush) {
    int limit = context.getSettings().get(QuerySettings.MAX_ITERATIONS);
    for (long iteration = firstIteration; mustFlush && !newRows.isEmpty(); iteration++) {
      if (iteration > limit) {
        throw new WaybillException(
            ErrorCode.LIMIT_EXCEEDED,
            "WITH RECURSIVE still produces rows after %d iterations; check its termination condition and the data for cycles, or raise %s"
                .formatted(limit, QuerySettings.MAX_ITERATIONS.key()));
      }
      try (SpillableRows workingTable = newRows) {
        newRows = new SpillableRows(context, types);
        step.accept(workingTable, this);
      }
    }
  }

  @Override
  public void close() {
    newRows.close();
    reservation.close();
  }

  /**
   * Returns normalized values, which do not depend on which of two equal rows arrives first.
   * Intervals keep their fields, so a plan with intervals makes the rows of each iteration
   * distinct.
   */
  private Batch removeDuplicates(Batch batch, KeyTable table) {
    Vector[] keys = batch.columns().clone();
    for (int index = 0; index < keys.length; index++) {
      if (KeyNormalizer.isRequired(types.get(index))) {
        keys[index] =
            new KeyNormalizer(types.get(index)).normalizeValues(keys[index], batch.rowCount());
      }
    }
    int previousCount = table.getKeyCount();
    int[] keyIds = new int[batch.rowCount()];
    table.addKeys(keys, batch.rowCount(), keyIds);
    if (table.getRetainedBytes() <= MIN_TABLE_BYTES) {
      reservation.forceResize(table.getRetainedBytes());
    } else if (!reservation.tryResize(table.getRetainedBytes())) {
      throw new WaybillException(
          ErrorCode.LIMIT_EXCEEDED,
          "The %d distinct rows of a recursive UNION exceed the memory of a task; use UNION ALL or more worker memory"
              .formatted(table.getKeyCount()));
    }
    int addedCount = table.getKeyCount() - previousCount;
    if (addedCount == 0) {
      return new Batch(0);
    }
    int[] addedRows = new int[addedCount];
    for (int row = 0; row < keyIds.length; row++) {
      if (keyIds[row] >= previousCount) {
        addedRows[keyIds[row] - previousCount] = row;
      }
    }
    Vector[] columns = table.readKeys(previousCount, addedCount).clone();
    for (int index = 0; index < columns.length; index++) {
      if (types.get(index).containsType(Type::isInterval)) {
        columns[index] =
            new VectorSelector(types.get(index))
                .selectRows(batch.getColumn(index), addedRows, 0, addedCount);
      }
    }
    return new Batch(addedCount, columns);
  }
}
