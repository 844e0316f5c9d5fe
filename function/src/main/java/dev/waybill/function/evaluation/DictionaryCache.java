package dev.waybill.function.evaluation;

import dev.waybill.common.error.WaybillException;
import dev.waybill.common.vector.Batch;
import dev.waybill.common.vector.BytesVector;
import dev.waybill.common.vector.DictionaryVector;
import dev.waybill.common.vector.Vector;
import dev.waybill.common.vector.VectorBuilder;
import dev.waybill.function.Evaluator;
import dev.waybill.function.kernel.RowIndexes;
import dev.waybill.plan.expression.Column;
import dev.waybill.plan.expression.Expression;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The results of an expression over one string column, for each entry of its current dictionary.
 */
final class DictionaryCache {
  /** Larger dictionaries are evaluated by row, which bounds the memory of the results. */
  private static final int MAX_ENTRY_COUNT = 1 << 16;

  private final Expression expression;
  private final Column column;
  private final RowIndexes entryIds = new RowIndexes();
  private @Nullable Evaluator evaluator;
  private @Nullable BytesVector dictionary;
  private @Nullable Vector results;

  /** The rows to see before the dictionary is evaluated, so that a rarely used one never is. */
  private long remainingRowCount;

  DictionaryCache(Expression expression, Column column) {
    this.expression = expression;
    this.column = column;
  }

  /**
   * Returns an immutable vector with the result for each entry and then the result for NULL, or
   * null if the caller must evaluate its {@code rowCount} rows directly.
   */
  @SuppressWarnings("ReferenceEquality") // Dictionaries are cached by identity.
  @Nullable Vector findResults(DictionaryVector input, int rowCount) {
    if (input.dictionary() != dictionary) {
      dictionary = input.dictionary();
      results = null;
      remainingRowCount =
          input.entryCount() > MAX_ENTRY_COUNT ? Long.MAX_VALUE : input.entryCount();
    }
    remainingRowCount -= rowCount;
    if (results == null && remainingRowCount < 0) {
      try {
        results = evaluateEntries(input);
      } catch (WaybillException _) {
        // No row may use the failing entry, so evaluation by row decides whether to fail.
        remainingRowCount = Long.MAX_VALUE;
      }
    }
    return results;
  }

  /** Returns the index in the results for each of the first {@code rowCount} rows. */
  int[] getResultIndexes(DictionaryVector input, int rowCount) {
    boolean[] nulls = input.nulls();
    int[] ids = input.ids();
    if (nulls == null) {
      return ids;
    }
    int nullIndex = input.entryCount();
    int[] indexes = entryIds.reserve(rowCount);
    for (int row = 0; row < rowCount; row++) {
      indexes[row] = Math.max(ids[row], (nulls[row] ? 1 : 0) * nullIndex);
    }
    return indexes;
  }

  private Vector evaluateEntries(DictionaryVector input) {
    int entryCount = input.entryCount();
    int[] offsets = Arrays.copyOf(input.dictionary().offsets(), entryCount + 2);
    offsets[entryCount + 1] = offsets[entryCount];
    boolean[] nulls = new boolean[entryCount + 1];
    nulls[entryCount] = true;
    if (evaluator == null) {
      evaluator =
          new CompiledProjection(List.of(expression), new NodeCompiler(List.of(column), false));
    }
    var entries = new Batch(entryCount + 1, new BytesVector(input.data(), offsets, nulls));
    VectorBuilder copy = VectorBuilder.create(expression.type());
    copy.appendRange(evaluator.evaluate(entries), 0, entries.rowCount());
    return copy.build();
  }
}
