package dev.waybill.execution.join;

import dev.waybill.common.type.Type;
import dev.waybill.common.vector.Batch;
import dev.waybill.common.vector.BatchSink;
import dev.waybill.common.vector.NullVectors;
import dev.waybill.common.vector.Selections;
import dev.waybill.common.vector.Vector;
import dev.waybill.execution.TaskContext;
import dev.waybill.execution.hash.KeyTable;
import dev.waybill.plan.node.JoinType;
import org.jspecify.annotations.Nullable;

/** Joins one thread's probe batches with a {@link JoinTable}. */
final class JoinProber {
  private final JoinLayout layout;
  private final JoinType type;
  private final JoinTable table;
  private final TaskContext context;
  private final BatchSink output;
  private final KeyTable.Finder keyFinder;
  private final KeyTable.@Nullable Finder markFinder;
  private final JoinedColumns outputColumns;
  private final PairConditions conditions;
  private final RowPairs pairs = new RowPairs();
  private final MatchStates probeMatches = new MatchStates();
  private final BuildMatches buildMatches = new BuildMatches();
  private int[] keyIds = new int[0];
  private int[] scratchRows = new int[0];
  private boolean[] isUnmatched = new boolean[0];

  /** Creates a prober of a built table. {@code isImmutable} states that it is never reset. */
  JoinProber(
      JoinLayout layout,
      JoinTable table,
      boolean isImmutable,
      TaskContext context,
      BatchSink output) {
    this.layout = layout;
    this.type = layout.join.type();
    this.table = table;
    this.context = context;
    this.output = output;
    this.keyFinder = table.getKeys().createFinder();
    this.markFinder = table.getMarkValues() == null ? null : table.getMarkValues().createFinder();
    this.outputColumns = new JoinedColumns(layout.join.outputs(), layout);
    this.conditions = new PairConditions(layout);
    if (isImmutable) {
      outputColumns.setImmutableBuildRows(table.getRows());
    }
  }

  boolean isTableEmpty() {
    return table.getRowCount() == 0;
  }

  /** Prepares for the first probe batch after the table was built. */
  void startProbe() {
    if (layout.tracksBuildMatches()) {
      buildMatches.clear(table);
    }
  }

  void joinBatch(Batch probe) {
    if (type == JoinType.LEFT
        && table.isUnique()
        && !isTableEmpty()
        && !layout.hasPairCondition()) {
      extendProbeRows(probe);
    } else {
      matchRows(probe);
      emitProbeRows(probe);
    }
  }

  /**
   * Joins a batch with a table that holds one block of the build rows. {@code history} carries the
   * batch's {@link MatchStates} from block to block.
   */
  void joinBatchWithBlock(Batch probe, byte[] history, boolean isLastBlock) {
    matchRows(probe);
    probeMatches.mergeHistory(history, probe.rowCount());
    if (isLastBlock) {
      emitProbeRows(probe);
    }
  }

  /** Emits the build rows that the join type selects by whether they have a match. */
  void finishProbe() {
    if (!layout.tracksBuildMatches()) {
      return;
    }
    if (!layout.hasPairCondition()) {
      buildMatches.markRowsOfKeys(table);
    }
    for (int start = 0; start < table.getRowCount(); start += Batch.MAX_ROW_COUNT) {
      int end = Math.min(table.getRowCount(), start + Batch.MAX_ROW_COUNT);
      int count = buildMatches.selectRows(start, end, type == JoinType.RIGHT_SEMI, pairs.buildRows);
      if (count > 0) {
        output.addBatch(outputColumns.gatherBuildRows(table.getRows(), pairs.buildRows, count));
      }
    }
  }

  private void findKeys(Batch probe) {
    int rowCount = probe.rowCount();
    if (keyIds.length < rowCount) {
      keyIds = new int[Batch.getScratchLength(rowCount)];
      scratchRows = new int[keyIds.length];
      isUnmatched = new boolean[keyIds.length];
    }
    Vector[] keys = probe.selectColumns(layout.probeKeyIndexes).columns();
    keyFinder.findKeys(keys, rowCount, keyIds);
    for (int keyIndex = 0; keyIndex < keys.length; keyIndex++) {
      boolean[] nulls = keys[keyIndex].nulls();
      if (nulls != null && !layout.join.keys().get(keyIndex).isNullSafe()) {
        rejectNullKeys(nulls, rowCount, keyIds);
      }
    }
  }

  private static void rejectNullKeys(boolean[] nulls, int rowCount, int[] ids) {
    for (int row = 0; row < rowCount; row++) {
      ids[row] |= nulls[row] ? KeyTable.ABSENT : 0;
    }
  }

  /** A left join that returns each probe row once needs no copy of the probe columns. */
  private void extendProbeRows(Batch probe) {
    findKeys(probe);
    for (int row = 0; row < probe.rowCount(); row++) {
      isUnmatched[row] = keyIds[row] >>> 31 != 0;
      keyIds[row] = Math.max(keyIds[row], 0);
    }
    output.addBatch(outputColumns.extendProbeRows(probe, table.getRows(), keyIds, isUnmatched));
  }

  /** Emits the matching pairs and records which rows have a match, as the join type requires. */
  private void matchRows(Batch probe) {
    findKeys(probe);
    if (layout.hasPairCondition()) {
      probeMatches.clear(probe.rowCount());
    } else {
      recordKeyMatches(probe);
      if (!layout.emitsPairs()) {
        return;
      }
    }
    if (table.isUnique()) {
      pairs.collectUniqueMatches(keyIds, probe.rowCount());
      processPairs(probe);
    } else {
      matchDuplicateKeys(probe);
    }
  }

  private void recordKeyMatches(Batch probe) {
    if (markFinder != null && layout.probeMarkIndexes != null) {
      evaluateHashedMarks(probe.selectColumns(layout.probeMarkIndexes), markFinder);
    } else if (layout.tracksProbeMatches()) {
      probeMatches.setFromKeys(keyIds, probe.rowCount());
    }
    if (layout.tracksBuildMatches()) {
      buildMatches.markKeys(keyIds, probe.rowCount());
    }
  }

  /**
   * Among the build rows with a row's keys, the mark is TRUE if one equals its operand, and
   * otherwise UNKNOWN if one exists and either it or the operand is NULL.
   */
  private void evaluateHashedMarks(Batch keysAndOperand, KeyTable.Finder finder) {
    int rowCount = keysAndOperand.rowCount();
    Vector[] columns = keysAndOperand.columns();
    Vector operand = columns[columns.length - 1];
    finder.findKeys(columns, rowCount, scratchRows);
    probeMatches.setFromKeys(scratchRows, rowCount);
    columns[columns.length - 1] =
        NullVectors.replaceNulls(operand, NullVectors.getAllNulls(Type.BOOLEAN).nulls());
    finder.findKeys(columns, rowCount, scratchRows);
    byte[] states = probeMatches.states;
    for (int row = 0; row < rowCount; row++) {
      if (keyIds[row] == KeyTable.ABSENT) {
        states[row] = MatchStates.FALSE;
      } else if (operand.isNull(row)) {
        states[row] = MatchStates.UNKNOWN;
      } else if (scratchRows[row] != KeyTable.ABSENT) {
        states[row] |= MatchStates.UNKNOWN;
      }
    }
  }

  /**
   * Enumerates the pairs of a table with duplicate keys. If one match decides a probe row, its
   * candidates are tried in rounds of doubling size, which end at the first match.
   */
  private void matchDuplicateKeys(Batch probe) {
    int[] rows = scratchRows;
    int count = RowPairs.selectPresentKeys(keyIds, probe.rowCount(), rows);
    if (layout.emitsPairs() || layout.tracksBuildMatches()) {
      enumeratePairs(probe, rows, count, 0, table.getRowCount());
      return;
    }
    for (int first = 0; count > 0; first = 2 * first + 1) {
      count = enumeratePairs(probe, rows, count, first, first + 1);
      count = probeMatches.selectRows(rows, count, false, rows);
    }
  }

  /**
   * Processes up to {@code limit} candidates of each of {@code rows}, from the candidate {@code
   * first}. Keeps the rows that have more candidates, and returns their count.
   */
  private int enumeratePairs(Batch probe, int[] rows, int count, int first, int limit) {
    int[] keyOffsets = table.getKeyOffsets();
    int[] rowsByKey = table.getRowsByKey();
    int remainingCount = 0;
    for (int index = 0; index < count; index++) {
      int row = rows[index];
      int start = keyOffsets[keyIds[row]] + first;
      int keyEnd = keyOffsets[keyIds[row] + 1];
      int end = Math.min(keyEnd, start + limit);
      rows[remainingCount] = row;
      remainingCount += (end - keyEnd) >>> 31;
      while (start < end) {
        start += pairs.addPairs(row, rowsByKey, start, end);
        if (pairs.count == Batch.MAX_ROW_COUNT) {
          context.checkCanceled();
          processPairs(probe);
        }
      }
    }
    processPairs(probe);
    return remainingCount;
  }

  private void processPairs(Batch probe) {
    Batch build = table.getRows();
    conditions.filterPairs(probe, build, pairs);
    if (pairs.count > 0) {
      if (layout.hasPairCondition() && layout.tracksProbeMatches()) {
        conditions.updateStates(probe, build, pairs, probeMatches);
      }
      if (layout.hasPairCondition() && layout.tracksBuildMatches()) {
        buildMatches.markRows(pairs.buildRows, pairs.count);
      }
      if (layout.emitsPairs()) {
        output.addBatch(outputColumns.gatherPairs(probe, build, pairs));
      }
    }
    pairs.clear();
  }

  /** Emits the probe rows that the join type selects by whether they have a match. */
  private void emitProbeRows(Batch probe) {
    if (type == JoinType.MARK) {
      output.addBatch(outputColumns.appendMarks(probe, probeMatches.buildMarks(probe.rowCount())));
    } else if (layout.tracksProbeMatches()) {
      int count =
          probeMatches.selectRows(
              Selections.getAllRows(), probe.rowCount(), type == JoinType.LEFT_SEMI, scratchRows);
      if (count > 0) {
        output.addBatch(outputColumns.gatherProbeRows(probe, scratchRows, count));
      }
    }
  }
}
