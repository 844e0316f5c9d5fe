package dev.waybill.execution.join;

import dev.waybill.common.vector.VectorBuilder;
import java.util.Arrays;

/** Which rows of a {@link JoinTable} have a match. */
final class BuildMatches {
  /** Indexed by key id + 1, so that absent keys need no branch. */
  private boolean[] isKeyMatched = new boolean[0];

  private boolean[] isRowMatched = new boolean[0];

  void clear(JoinTable table) {
    isKeyMatched = clearFlags(isKeyMatched, table.getKeys().getKeyCount() + 1);
    isRowMatched = clearFlags(isRowMatched, table.getRowCount());
  }

  void markKeys(int[] keyIds, int count) {
    for (int index = 0; index < count; index++) {
      isKeyMatched[keyIds[index] + 1] = true;
    }
  }

  void markRows(int[] rows, int count) {
    for (int index = 0; index < count; index++) {
      isRowMatched[rows[index]] = true;
    }
  }

  /** Replaces the marks of the rows with those of their keys. */
  void markRowsOfKeys(JoinTable table) {
    for (int row = 0; row < table.getRowCount(); row++) {
      isRowMatched[row] = isKeyMatched[table.getKeyId(row) + 1];
    }
  }

  /** Writes the rows in {@code [start, end)} with the given mark, and returns their count. */
  int selectRows(int start, int end, boolean isMatched, int[] rows) {
    int count = 0;
    for (int row = start; row < end; row++) {
      rows[count] = row;
      count += isRowMatched[row] == isMatched ? 1 : 0;
    }
    return count;
  }

  private static boolean[] clearFlags(boolean[] flags, int length) {
    if (flags.length < length) {
      return new boolean[VectorBuilder.growLength(flags.length, length)];
    }
    Arrays.fill(flags, 0, length, false);
    return flags;
  }
}
