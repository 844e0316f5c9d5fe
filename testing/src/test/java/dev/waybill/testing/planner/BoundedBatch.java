package dev.waybill.testing.planner;

import dev.waybill.common.vector.Batch;
import dev.waybill.common.vector.LongVector;
import dev.waybill.common.vector.Vector;
import dev.waybill.execution.LazyBatch;
import java.util.Arrays;
import java.util.LongSummaryStatistics;
import org.jspecify.annotations.Nullable;

/** Offers the rows of {@code batch} with exact bounds, so that filters are skipped often. */
record BoundedBatch(Batch batch) implements LazyBatch {
  @Override
  public int getRowCount() {
    return batch.rowCount();
  }

  @Override
  public Vector readColumn(int columnIndex) {
    return batch.getColumn(columnIndex);
  }

  @Override
  public @Nullable LongVector getBounds(int columnIndex) {
    if (!(readColumn(columnIndex) instanceof LongVector longs) || longs.nulls() != null) {
      return null;
    }
    LongSummaryStatistics range =
        Arrays.stream(longs.values(), 0, getRowCount()).summaryStatistics();
    return new LongVector(new long[] {range.getMin(), range.getMax()}, null);
  }
}
