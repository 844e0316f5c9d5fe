package dev.waybill.function.evaluation;

import dev.waybill.common.vector.DictionaryVector;
import dev.waybill.common.vector.LongVector;
import dev.waybill.common.vector.Vector;
import dev.waybill.function.kernel.RowIndexes;
import org.jspecify.annotations.Nullable;

/** A condition on one string column, looked up by dictionary id when possible. */
final class DictionarySelector implements Selector {
  private final DictionaryCache cache;
  private final ValueNode column;
  private final Selector fallback;
  private final boolean expected;
  private @Nullable Vector cachedResults;
  private byte[] matchBits = new byte[0];

  DictionarySelector(DictionaryCache cache, ValueNode column, Selector fallback, boolean expected) {
    this.cache = cache;
    this.column = column;
    this.fallback = fallback;
    this.expected = expected;
  }

  @Override
  public int selectRows(int[] rows, int count, int[] output) {
    if (!(column.getVector() instanceof DictionaryVector input)
        || !(cache.findResults(input, count) instanceof LongVector results)) {
      return fallback.selectRows(rows, count, output);
    }
    updateMatchBits(results, input.entryCount() + 1);
    if (matchBits[input.entryCount()] == 1) {
      return selectById(cache.getResultIndexes(input, rows[count - 1] + 1), rows, count, output);
    }
    int outputCount = selectById(input.ids(), rows, count, output);
    return RowIndexes.selectByFlag(input.nulls(), false, output, outputCount, output);
  }

  @SuppressWarnings("ReferenceEquality") // Results are cached by identity.
  private void updateMatchBits(LongVector results, int resultCount) {
    if (results != cachedResults) {
      cachedResults = results;
      matchBits = new byte[resultCount];
      for (int id = 0; id < resultCount; id++) {
        matchBits[id] =
            (byte) (!results.isNull(id) && (results.values()[id] != 0) == expected ? 1 : 0);
      }
    }
  }

  private int selectById(int[] ids, int[] rows, int count, int[] output) {
    int outputCount = 0;
    for (int index = 0; index < count; index++) {
      int row = rows[index];
      output[outputCount] = row;
      outputCount += matchBits[ids[row]];
    }
    return outputCount;
  }
}
