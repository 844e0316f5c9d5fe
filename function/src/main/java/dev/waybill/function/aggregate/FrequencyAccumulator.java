package dev.waybill.function.aggregate;

import dev.waybill.common.type.Type;
import dev.waybill.common.vector.LongVectorBuilder;
import dev.waybill.common.vector.Vector;
import dev.waybill.common.vector.VectorBuilder;
import dev.waybill.function.order.ValueOrder;

/** Computes the mode or the entropy from the lengths of the runs of equal values. */
final class FrequencyAccumulator implements SortedAccumulator {
  private static final double LOG_2 = StrictMath.log(2);

  private final ValueOrder order;
  private final boolean isEntropy;
  private VectorBuilder runValue;
  private VectorBuilder modeValue;
  private long rowCount;
  private long runLength;
  private long modeLength;
  private double entropy;

  FrequencyAccumulator(Type type, boolean isEntropy) {
    order = ValueOrder.of(type);
    this.isEntropy = isEntropy;
    runValue = VectorBuilder.create(type);
    modeValue = VectorBuilder.create(type);
  }

  @Override
  public void startGroup(long groupRowCount) {
    rowCount = groupRowCount;
    runLength = 0;
    modeLength = 0;
    entropy = 0;
  }

  @Override
  public void addRows(Vector input, int startRow, int endRow) {
    Vector current = runValue.build();
    for (int row = startRow; row < endRow; row++) {
      if (runLength == 0 || order.compareValues(input, row, current, 0) != 0) {
        finishRun();
        runValue.reset();
        runValue.appendRange(input, row, 1);
        current = runValue.build();
      }
      runLength++;
    }
  }

  @Override
  public void appendResult(VectorBuilder output) {
    finishRun();
    if (isEntropy) {
      ((LongVectorBuilder) output).appendDouble(entropy);
    } else if (rowCount == 0) {
      output.appendNull();
    } else {
      output.appendRange(modeValue.build(), 0, 1);
    }
  }

  private void finishRun() {
    if (isEntropy && runLength > 0) {
      double inverseProbability = (double) rowCount / runLength;
      entropy += StrictMath.log(inverseProbability) / LOG_2 / inverseProbability;
    } else if (runLength > modeLength) {
      VectorBuilder previousMode = modeValue;
      modeValue = runValue;
      runValue = previousMode;
      modeLength = runLength;
    }
    runLength = 0;
  }
}
