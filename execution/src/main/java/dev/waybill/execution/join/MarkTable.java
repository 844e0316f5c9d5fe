package dev.waybill.execution.join;

import dev.waybill.common.type.Type;
import dev.waybill.common.vector.Batch;
import dev.waybill.common.vector.Vector;
import dev.waybill.execution.hash.KeyTable;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * The distinct keys and {@link MarkOperands} of the build rows.
 *
 * <p>The mark of a probe row without NULL operands is TRUE if the table holds the row, and
 * otherwise UNKNOWN if it holds the row with some operands replaced by NULL.
 */
final class MarkTable {
  private final MarkOperands operands;
  private final KeyTable values;
  private final Set<Long> nullPatterns = new HashSet<>();

  MarkTable(MarkOperands operands, List<Type> buildTypes) {
    this.operands = operands;
    this.values =
        new KeyTable(Arrays.stream(operands.buildIndexes()).mapToObj(buildTypes::get).toList());
  }

  /** Writes the dense id of each row's keys and operands to {@code ids}. */
  void addRows(Batch build, int[] ids) {
    Vector[] columns = build.selectColumns(operands.buildIndexes()).columns();
    values.addKeys(columns, build.rowCount(), ids);
    if (operands.mayHaveNulls(columns)) {
      for (int row = 0; row < build.rowCount(); row++) {
        long nullPattern = operands.getNullPattern(columns, row);
        if (nullPattern != 0) {
          nullPatterns.add(nullPattern);
        }
      }
    }
  }

  void reset() {
    values.reset();
    nullPatterns.clear();
  }

  long getRetainedBytes() {
    return values.getRetainedBytes();
  }

  Finder createFinder() {
    return new Finder();
  }

  /** One thread's state for searching the table. */
  final class Finder {
    private final KeyTable.Finder valueFinder = values.createFinder();
    private final int[] ids = new int[Batch.MAX_ROW_COUNT];

    /**
     * Computes the marks, and sets {@code keyIds} to absent for the rows that are decided. Those
     * that remain have several operands, one of them NULL, and must be compared with each build
     * row.
     */
    void computeMarks(Batch probe, int[] keyIds, MatchStates marks) {
      int rowCount = probe.rowCount();
      Vector[] columns = probe.selectColumns(operands.probeIndexes()).columns();
      marks.clear(rowCount);
      valueFinder.findKeys(columns, rowCount, ids);
      marks.addPresentKeys(ids, rowCount, MatchStates.TRUE);
      for (long nullPattern : nullPatterns) {
        valueFinder.findKeys(operands.applyNullPattern(columns, nullPattern), rowCount, ids);
        marks.addPresentKeys(ids, rowCount, MatchStates.UNKNOWN);
      }
      boolean mayHaveNulls = operands.mayHaveNulls(columns);
      for (int row = 0; row < rowCount; row++) {
        if (keyIds[row] == KeyTable.ABSENT) {
          marks.states[row] = MatchStates.FALSE;
        } else if (mayHaveNulls && operands.getNullPattern(columns, row) != 0) {
          marks.states[row] =
              operands.operandCount() == 1 ? MatchStates.UNKNOWN : MatchStates.FALSE;
        } else {
          keyIds[row] = KeyTable.ABSENT;
        }
      }
    }
  }
}
