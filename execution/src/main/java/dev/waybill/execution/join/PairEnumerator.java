package dev.waybill.execution.join;

import dev.waybill.common.vector.Batch;
import dev.waybill.common.vector.RowWidths;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Enumerates the candidate build rows of each probe row in a table with duplicate keys. */
final class PairEnumerator {
  private final JoinLayout layout;
  private final JoinTable table;
  private final RowPairs pairs;

  /** Consumes and clears {@link #pairs} for a probe batch. */
  private final Consumer<Batch> pairConsumer;

  /** The probe rows that have remaining candidates, which are {@code [starts[row], ends[row])}. */
  private final int[] rows = new int[Batch.MAX_ROW_COUNT];

  private final int[] starts = new int[Batch.MAX_ROW_COUNT];
  private final int[] ends = new int[Batch.MAX_ROW_COUNT];
  private int count;
  private int pairLimit;
  private InequalityIndex.@Nullable OperandWords probeWords;

  PairEnumerator(JoinLayout layout, JoinTable table, RowPairs pairs, Consumer<Batch> pairConsumer) {
    this.layout = layout;
    this.table = table;
    this.pairs = pairs;
    this.pairConsumer = pairConsumer;
  }

  /**
   * If one match decides a probe row, its candidates are tried in rounds of doubling size, until
   * {@code probeMatches} records a match.
   */
  void enumeratePairs(Batch probe, int[] keyIds, MatchStates probeMatches) {
    findCandidates(probe, keyIds);
    pairLimit =
        RowWidths.computeRowLimit(table.getMaxRowBytes() + RowWidths.measureMaxRowBytes(probe));
    if (layout.emitsPairs() || layout.tracksBuildMatches()) {
      runRound(probe, table.getRowCount());
      return;
    }
    for (int roundSize = 1; count > 0; roundSize *= 2) {
      runRound(probe, roundSize);
      count = probeMatches.selectRows(rows, count, false, rows);
    }
  }

  private void findCandidates(Batch probe, int[] keyIds) {
    int[] keyOffsets = table.getKeyOffsets();
    count = RowPairs.selectPresentKeys(keyIds, probe.rowCount(), rows);
    for (int index = 0; index < count; index++) {
      int row = rows[index];
      starts[row] = keyOffsets[keyIds[row]];
      ends[row] = keyOffsets[keyIds[row] + 1];
    }
    InequalityIndex inequalityIndex = table.getInequalityIndex();
    if (inequalityIndex != null) {
      if (probeWords == null) {
        probeWords = new InequalityIndex.OperandWords(layout, false);
      }
      if (probeWords.trySetRows(probe)) {
        inequalityIndex.narrowRanges(probeWords, rows, count, starts, ends);
      }
    }
  }

  /**
   * Processes up to {@code roundSize} candidates of each row, and keeps the rows that have more.
   */
  private void runRound(Batch probe, int roundSize) {
    int[] rowsByKey = table.getRowsByKey();
    int remainingCount = 0;
    for (int index = 0; index < count; index++) {
      int row = rows[index];
      int start = starts[row];
      int end = Math.min(ends[row], start + roundSize);
      starts[row] = end;
      rows[remainingCount] = row;
      remainingCount += (end - ends[row]) >>> 31;
      while (start < end) {
        int addedCount = Math.min(end - start, pairLimit - pairs.count);
        pairs.addPairs(row, rowsByKey, start, addedCount);
        start += addedCount;
        if (pairs.count == pairLimit) {
          pairConsumer.accept(probe);
        }
      }
    }
    pairConsumer.accept(probe);
    count = remainingCount;
  }
}
