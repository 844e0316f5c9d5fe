package dev.waybill.execution.join;

import dev.waybill.common.vector.Batch;
import dev.waybill.common.vector.RowWidths;
import java.util.Arrays;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Enumerates the candidate build rows of each probe row in a table with duplicate keys. */
final class PairEnumerator {
  /** Evaluating the residual for fewer candidates is cheaper than searching among them. */
  static final int MIN_SEARCHED_ROW_COUNT = 32;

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
  private DisjunctionIndex.@Nullable Finder disjunctionFinder;

  /** The equality of the disjunction whose candidates are being processed, or 0. */
  private int equalityIndex;

  PairEnumerator(JoinLayout layout, JoinTable table, RowPairs pairs, Consumer<Batch> pairConsumer) {
    this.layout = layout;
    this.table = table;
    this.pairs = pairs;
    this.pairConsumer = pairConsumer;
  }

  void enumeratePairs(
      Batch probe, int[] keyIds, MatchStates probeMatches, BuildMatches buildMatches) {
    pairLimit =
        RowWidths.computeRowLimit(table.getMaxRowBytes() + RowWidths.measureMaxRowBytes(probe));
    equalityIndex = 0;
    setCandidates(keyIds, table.getKeyOffsets(), probe.rowCount());
    InequalityIndex inequalityIndex = table.getInequalityIndex();
    if (inequalityIndex != null) {
      if (probeWords == null) {
        probeWords = new InequalityIndex.OperandWords(layout, false);
      }
      if (inequalityIndex.trySetProbeRows(probeWords, probe)) {
        if (inequalityIndex.hasLayers()) {
          processLayers(probe, inequalityIndex, probeWords, probeMatches, buildMatches);
          return;
        }
        inequalityIndex.narrowRanges(probeWords, rows, count, starts, ends);
      }
    }
    DisjunctionIndex index = table.getDisjunctionIndex();
    DisjunctionIndex.Finder finder = index == null ? null : index.getFinder(disjunctionFinder);
    disjunctionFinder = finder;
    if (finder == null || finder.findKeys(probe, keyIds) >= countCandidates()) {
      processCandidates(probe, probeMatches, buildMatches);
      return;
    }
    for (; equalityIndex < layout.disjunction.size(); equalityIndex++) {
      setCandidates(
          finder.getKeyIds(equalityIndex), finder.getKeyOffsets(equalityIndex), probe.rowCount());
      processCandidates(probe, probeMatches, buildMatches);
    }
  }

  /**
   * If one match decides a probe row, its candidates are tried in rounds of doubling size, until
   * {@code probeMatches} records a match.
   */
  private void processCandidates(Batch probe, MatchStates probeMatches, BuildMatches buildMatches) {
    if (layout.emitsPairs() || layout.evaluatesAllPairs) {
      runRound(probe, table.getRowCount());
    } else if (layout.tracksBuildMatches()) {
      pairUnmatchedBuildRows(probe, buildMatches);
    } else {
      // The rows that a mark table leaves undecided have a NULL operand, so they cannot become
      // TRUE.
      byte finalState = layout.markOperands == null ? MatchStates.TRUE : MatchStates.UNKNOWN;
      count = probeMatches.retainUndecidedRows(rows, count, finalState);
      for (int roundSize = 1; count > 0; roundSize *= 2) {
        runRound(probe, roundSize);
        count = probeMatches.retainUndecidedRows(rows, count, finalState);
      }
    }
  }

  /** One match decides a build row, so the matched rows of frequent keys are skipped. */
  private void pairUnmatchedBuildRows(Batch probe, BuildMatches buildMatches) {
    int remainingCount = 0;
    for (int index = 0; index < count; index++) {
      int row = rows[index];
      if (ends[row] - starts[row] < MIN_SEARCHED_ROW_COUNT) {
        rows[remainingCount++] = row;
        continue;
      }
      int position = buildMatches.skipMatchedRows(table, starts[row], ends[row]);
      while (position < ends[row]) {
        addPairs(probe, row, position, position + 1);
        position = buildMatches.skipMatchedRows(table, position + 1, ends[row]);
      }
    }
    count = remainingCount;
    runRound(probe, MIN_SEARCHED_ROW_COUNT);
  }

  private void setCandidates(int[] keyIds, int[] keyOffsets, int rowCount) {
    count = RowPairs.selectPresentKeys(keyIds, rowCount, rows);
    for (int index = 0; index < count; index++) {
      int row = rows[index];
      starts[row] = keyOffsets[keyIds[row]];
      ends[row] = keyOffsets[keyIds[row] + 1];
    }
  }

  private long countCandidates() {
    long pairCount = 0;
    for (int index = 0; index < count; index++) {
      pairCount += ends[rows[index]] - starts[rows[index]];
    }
    return pairCount;
  }

  /** Processes the candidates in the first layer of each key, then in the second, and so on. */
  private void processLayers(
      Batch probe,
      InequalityIndex index,
      InequalityIndex.OperandWords words,
      MatchStates probeMatches,
      BuildMatches buildMatches) {
    int[] pendingRows = Arrays.copyOf(rows, count);
    int[] layerStarts = Arrays.copyOf(starts, probe.rowCount());
    int[] keyEnds = Arrays.copyOf(ends, probe.rowCount());
    while (pendingRows.length > 0) {
      count = 0;
      for (int row : pendingRows) {
        rows[count++] = row;
        starts[row] = layerStarts[row];
        ends[row] = index.getLayerEnd(starts[row], keyEnds[row]);
        layerStarts[row] = ends[row];
      }
      index.narrowRanges(words, rows, count, starts, ends);
      processCandidates(probe, probeMatches, buildMatches);
      pendingRows =
          Arrays.stream(pendingRows).filter(row -> layerStarts[row] < keyEnds[row]).toArray();
    }
  }

  /**
   * Processes up to {@code roundSize} candidates of each row, and keeps the rows that have more.
   */
  private void runRound(Batch probe, int roundSize) {
    int remainingCount = 0;
    for (int index = 0; index < count; index++) {
      int row = rows[index];
      int start = starts[row];
      int end = Math.min(ends[row], start + roundSize);
      starts[row] = end;
      rows[remainingCount] = row;
      remainingCount += (end - ends[row]) >>> 31;
      addPairs(probe, row, start, end);
    }
    flushPairs(probe);
    count = remainingCount;
  }

  private void addPairs(Batch probe, int row, int start, int end) {
    int position = start;
    while (position < end) {
      int addedCount = Math.min(end - position, pairLimit - pairs.count);
      pairs.addPairs(row, table.getRowsByKey(), position, addedCount);
      position += addedCount;
      if (pairs.count == pairLimit) {
        flushPairs(probe);
      }
    }
  }

  private void flushPairs(Batch probe) {
    if (disjunctionFinder != null) {
      disjunctionFinder.removeRepeatedPairs(equalityIndex, pairs);
    }
    pairConsumer.accept(probe);
  }
}
