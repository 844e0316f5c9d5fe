package dev.waybill.execution.window;

import dev.waybill.common.vector.LongVectorBuilder;
import dev.waybill.common.vector.VectorBuilder;

/** Counts the occurrences of all codes. */
final class CountSummary implements FrameSummary {
  private long totalCount;

  @Override
  public void updateCount(int code, int delta) {
    totalCount += delta;
  }

  @Override
  public void appendResult(VectorBuilder output) {
    ((LongVectorBuilder) output).appendLong(totalCount);
  }
}
