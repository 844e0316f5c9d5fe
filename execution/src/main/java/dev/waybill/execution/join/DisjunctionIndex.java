package dev.waybill.execution.join;

import dev.waybill.common.error.WaybillException;
import dev.waybill.common.type.Type;
import dev.waybill.common.vector.Batch;
import dev.waybill.common.vector.Selections;
import dev.waybill.common.vector.Vector;
import dev.waybill.execution.hash.KeyTable;
import dev.waybill.function.Evaluator;
import dev.waybill.function.ExpressionCompiler;
import dev.waybill.plan.expression.Expression;
import java.nio.IntBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Finds the candidates of a condition such as {@code a = x OR b = y} with one hash table per {@link
 * Equality}, so that the join is not quadratic. The rows of each table follow those of the join key
 * in {@link JoinTable#getRowsByKey}.
 *
 * <p>Only an evaluation of the residual may fail the query, so the index is not used if an operand
 * fails.
 */
final class DisjunctionIndex {
  /** The peak memory per row and equality, without the bytes of strings. */
  static final int BUILD_BYTES_PER_ROW = 96;

  private final JoinLayout layout;
  private final KeyTable[] keyTables;
  private final int[][] buildKeyIds;
  private final int[][] keyOffsets;

  private DisjunctionIndex(JoinLayout layout, JoinTable table) {
    this.layout = layout;
    keyTables = new KeyTable[layout.disjunction.size()];
    buildKeyIds = new int[keyTables.length][table.getRowCount()];
    keyOffsets = new int[keyTables.length][];
    for (int equalityIndex = 0; equalityIndex < keyTables.length; equalityIndex++) {
      addKeys(equalityIndex, table);
      groupRows(equalityIndex, table);
    }
  }

  /** Returns the index of {@code table}, or null if an operand fails. */
  static @Nullable DisjunctionIndex tryBuild(JoinLayout layout, JoinTable table) {
    try {
      return new DisjunctionIndex(layout, table);
    } catch (WaybillException _) {
      return null;
    }
  }

  long getRetainedBytes() {
    long bytes = 0;
    for (int index = 0; index < keyTables.length; index++) {
      bytes += keyTables[index].getRetainedBytes() + 2L * Integer.BYTES * buildKeyIds[index].length;
    }
    return bytes;
  }

  /** Returns {@code previous} if it belongs to this index, and otherwise a new finder. */
  Finder getFinder(@Nullable Finder previous) {
    return previous != null && previous.belongsTo(this) ? previous : new Finder();
  }

  private void addKeys(int equalityIndex, JoinTable table) {
    Expression value = layout.disjunction.get(equalityIndex).buildValue();
    List<Type> types = new ArrayList<>();
    layout.join.keys().forEach(key -> types.add(key.right().type()));
    types.add(value.type());
    keyTables[equalityIndex] = new KeyTable(types);
    Evaluator evaluator = ExpressionCompiler.compileEvaluator(value, layout.buildColumns);
    int[] batchIds = new int[Batch.MAX_ROW_COUNT];
    IntBuffer rowIds = IntBuffer.wrap(buildKeyIds[equalityIndex]);
    table.readRows(batch -> {
      Vector[] keys = selectKeys(batch, layout.buildKeyIndexes, evaluator.evaluate(batch));
      keyTables[equalityIndex].addKeys(keys, batch.rowCount(), batchIds);
      rowIds.put(batchIds, 0, batch.rowCount());
    });
  }

  private void groupRows(int equalityIndex, JoinTable table) {
    int rowCount = table.getRowCount();
    int keyCount = keyTables[equalityIndex].getKeyCount();
    int[] offsets = new int[keyCount + 1];
    int[] rows = new int[rowCount];
    Selections.groupRows(buildKeyIds[equalityIndex], rowCount, keyCount, offsets, rows);
    int startPosition = (equalityIndex + 1) * rowCount;
    System.arraycopy(rows, 0, table.getRowsByKey(), startPosition, rowCount);
    Arrays.setAll(offsets, keyId -> offsets[keyId] + startPosition);
    keyOffsets[equalityIndex] = offsets;
  }

  private static Vector[] selectKeys(Batch batch, int[] joinKeyIndexes, Vector operand) {
    Vector[] keys =
        Arrays.copyOf(batch.selectColumns(joinKeyIndexes).columns(), joinKeyIndexes.length + 1);
    keys[joinKeyIndexes.length] = operand;
    return keys;
  }

  /** One thread's key ids of a probe batch. */
  final class Finder {
    private final List<KeyTable.Finder> keyFinders =
        Arrays.stream(keyTables).map(KeyTable::createFinder).toList();
    private final List<Evaluator> evaluators =
        layout.disjunction.stream()
            .map(equality ->
                ExpressionCompiler.compileEvaluator(equality.probeValue(), layout.probeColumns))
            .toList();
    private final int[][] probeKeyIds = new int[keyTables.length][Batch.MAX_ROW_COUNT];

    /** Returns the number of candidate pairs, or {@code Long.MAX_VALUE} if an operand fails. */
    long findKeys(Batch probe, int[] joinKeyIds) {
      long pairCount = 0;
      for (int equalityIndex = 0; equalityIndex < keyTables.length; equalityIndex++) {
        Vector operand;
        try {
          operand = evaluators.get(equalityIndex).evaluate(probe);
        } catch (WaybillException _) {
          return Long.MAX_VALUE;
        }
        int[] keyIds = probeKeyIds[equalityIndex];
        int[] offsets = keyOffsets[equalityIndex];
        keyFinders
            .get(equalityIndex)
            .findKeys(selectKeys(probe, layout.probeKeyIndexes, operand), probe.rowCount(), keyIds);
        for (int row = 0; row < probe.rowCount(); row++) {
          if (operand.isNull(row) || joinKeyIds[row] == KeyTable.ABSENT) {
            keyIds[row] = KeyTable.ABSENT;
          } else if (keyIds[row] != KeyTable.ABSENT) {
            pairCount += offsets[keyIds[row] + 1] - offsets[keyIds[row]];
          }
        }
      }
      return pairCount;
    }

    int[] getKeyIds(int equalityIndex) {
      return probeKeyIds[equalityIndex];
    }

    int[] getKeyOffsets(int equalityIndex) {
      return keyOffsets[equalityIndex];
    }

    /** Removes the pairs that an equality before {@code equalityIndex} has produced. */
    void removeRepeatedPairs(int equalityIndex, RowPairs pairs) {
      for (int earlierIndex = 0; earlierIndex < equalityIndex; earlierIndex++) {
        pairs.retainUnequalPairs(probeKeyIds[earlierIndex], buildKeyIds[earlierIndex]);
      }
    }

    private boolean belongsTo(DisjunctionIndex index) {
      return DisjunctionIndex.this.equals(index);
    }
  }
}
