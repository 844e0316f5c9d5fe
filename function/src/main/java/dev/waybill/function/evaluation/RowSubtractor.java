package dev.waybill.function.evaluation;

import dev.waybill.function.kernel.ResultBuffer;
import dev.waybill.function.kernel.RowIndexes;
import java.util.Arrays;

/** Removes rows from a selection. Marking them avoids the serial dependency of a merge. */
final class RowSubtractor {
  private byte[] removedBits = new byte[0];

  /** Copies {@code rows} without its subset {@code removed} to {@code output}, which may be it. */
  int subtractRows(int[] rows, int count, int[] removed, int removedCount, int[] output) {
    if (removedCount == 0) {
      return RowIndexes.copyRows(rows, count, output);
    }
    int rowCount = rows[count - 1] + 1;
    if (removedBits.length < rowCount) {
      removedBits = new byte[ResultBuffer.roundUpCapacity(rowCount)];
    }
    for (int index = 0; index < removedCount; index++) {
      removedBits[removed[index]] = 1;
    }
    int outputCount = 0;
    for (int index = 0; index < count; index++) {
      int row = rows[index];
      output[outputCount] = row;
      outputCount += removedBits[row] ^ 1;
    }
    Arrays.fill(removedBits, 0, rowCount, (byte) 0);
    return outputCount;
  }
}
