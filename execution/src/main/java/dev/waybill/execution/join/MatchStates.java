package dev.waybill.execution.join;

import dev.waybill.common.vector.Batch;
import dev.waybill.common.vector.LongVector;
import dev.waybill.common.vector.Selections;
import java.util.Arrays;

/** Whether each row of a probe batch has a match. The bitwise OR of states is their SQL OR. */
final class MatchStates {
  static final byte FALSE = 0;
  static final byte UNKNOWN = 1;
  static final byte TRUE = 3;

  private static final int BITS_PER_STATE = 2;
  private static final int STATES_PER_BYTE = Byte.SIZE / BITS_PER_STATE;

  final byte[] states = new byte[Batch.MAX_ROW_COUNT];
  private long[] markValues = new long[0];
  private boolean[] markNulls = new boolean[0];

  static byte[] createHistory(int rowCount) {
    return new byte[Math.ceilDiv(rowCount, STATES_PER_BYTE)];
  }

  void clear(int rowCount) {
    Arrays.fill(states, 0, rowCount, FALSE);
  }

  /** Adds {@code state} to the rows whose key is present. */
  void addPresentKeys(int[] keyIds, int rowCount, byte state) {
    for (int row = 0; row < rowCount; row++) {
      states[row] |= (byte) ((~keyIds[row] >> 31) & state);
    }
  }

  void setMatched(int[] rows, int count) {
    for (int index = 0; index < count; index++) {
      states[rows[index]] = TRUE;
    }
  }

  /** Adds {@code conditions[i]} to the state of {@code rows[i]}. */
  void addConditions(int[] rows, LongVector conditions, int count) {
    for (int index = 0; index < count; index++) {
      int state = conditions.isNull(index) ? UNKNOWN : (int) conditions.values()[index] * TRUE;
      states[rows[index]] |= (byte) state;
    }
  }

  /** Sets both these states and the packed ones in {@code history} to their OR. */
  void mergeHistory(byte[] history, int rowCount) {
    for (int row = 0; row < rowCount; row++) {
      int shift = row % STATES_PER_BYTE * BITS_PER_STATE;
      history[row / STATES_PER_BYTE] |= (byte) (states[row] << shift);
      states[row] = (byte) (history[row / STATES_PER_BYTE] >> shift & TRUE);
    }
  }

  /** Copies those of {@code rows} that are TRUE, or those that are not, and returns their count. */
  int selectRows(int[] rows, int count, boolean isMatched, int[] target) {
    return selectByBit(rows, count, 1, isMatched ? 0 : 1, target);
  }

  /**
   * Keeps those of {@code rows} that have not reached {@code finalState}, and returns their count.
   */
  int retainUndecidedRows(int[] rows, int count, byte finalState) {
    return selectByBit(rows, count, finalState >> 1, 1, rows);
  }

  private int selectByBit(int[] rows, int count, int bitIndex, int inversion, int[] target) {
    int selectedCount = 0;
    for (int index = 0; index < count; index++) {
      int row = rows[index];
      target[selectedCount] = row;
      selectedCount += ((states[row] >> bitIndex) & 1) ^ inversion;
    }
    return selectedCount;
  }

  /** Returns the states as a BOOLEAN vector, valid until the next call. */
  LongVector buildMarks(int rowCount) {
    if (markValues.length < rowCount) {
      markValues = new long[Batch.getScratchLength(rowCount)];
      markNulls = new boolean[markValues.length];
    }
    for (int row = 0; row < rowCount; row++) {
      markValues[row] = states[row] >> 1;
      markNulls[row] = states[row] == UNKNOWN;
    }
    return new LongVector(
        markValues, Selections.containsTrue(markNulls, rowCount) ? markNulls : null);
  }
}
