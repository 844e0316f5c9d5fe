package dev.waybill.execution.window;

import dev.waybill.common.vector.Vector;
import dev.waybill.common.vector.VectorBuilder;

/** Finds the smallest of the most frequent codes with a tournament tree. */
final class ModeSummary implements FrameSummary {
  private final Vector values;
  private final int leafCount;

  /** The maximum of {@code count << 32 | (Integer.MAX_VALUE - code)} below each node. */
  private final long[] winners;

  ModeSummary(ValueCodes codes) {
    values = codes.distinctValues();
    leafCount = codes.distinctCount();
    winners = new long[2 * leafCount];
  }

  @Override
  public void updateCount(int code, int delta) {
    int leaf = leafCount + code;
    winners[leaf] =
        (((winners[leaf] >> Integer.SIZE) + delta) << Integer.SIZE) | (Integer.MAX_VALUE - code);
    for (int node = leaf / 2; node > 0; node /= 2) {
      winners[node] = Math.max(winners[2 * node], winners[2 * node + 1]);
    }
  }

  @Override
  public void appendResult(VectorBuilder output) {
    if (winners[1] >> Integer.SIZE == 0) {
      output.appendNull();
    } else {
      output.appendRange(values, Integer.MAX_VALUE - (int) winners[1], 1);
    }
  }
}
