package dev.waybill.execution.window;

import dev.waybill.plan.node.Window;
import dev.waybill.plan.node.WindowCall;

/** Computes {@code first_value}, {@code last_value} and {@code nth_value}. */
final class FrameValueEvaluator extends ValueEvaluator {
  private final Frames frames;
  private final boolean countsFromEnd;

  FrameValueEvaluator(Window node, WindowCall call, boolean ignoresNulls, boolean countsFromEnd) {
    super(node, call, ignoresNulls);
    frames = new Frames(node, call.frame());
    this.countsFromEnd = countsFromEnd;
  }

  @Override
  public boolean readsPeerGroups() {
    return frames.readsPeerGroups();
  }

  @Override
  void findSourceRows(WindowBlock block, CountedRows counted, long[] offsets, long[] sources) {
    frames.computeFrames(block);
    for (int row = 0; row < block.getRowCount(); row++) {
      sources[row] = offsets[row] < 1 ? NO_ROW : findSourceRow(counted, row, offsets[row] - 1);
    }
  }

  private long findSourceRow(CountedRows counted, int row, long skippedCount) {
    long remainingCount = skippedCount;
    for (int step = 0; step < frames.getRangeCount(); step++) {
      int range = countsFromEnd ? frames.getRangeCount() - 1 - step : step;
      long startOrdinal = counted.countRowsBefore(frames.getStarts(range)[row]);
      long endOrdinal = counted.countRowsBefore(frames.getEnds(range)[row]);
      if (remainingCount < endOrdinal - startOrdinal) {
        return counted.findRow(
            countsFromEnd ? endOrdinal - 1 - remainingCount : startOrdinal + remainingCount);
      }
      remainingCount -= endOrdinal - startOrdinal;
    }
    return NO_ROW;
  }
}
