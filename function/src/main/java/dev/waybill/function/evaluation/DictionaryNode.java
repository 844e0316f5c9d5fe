package dev.waybill.function.evaluation;

import dev.waybill.common.type.Type;
import dev.waybill.common.vector.BytesVector;
import dev.waybill.common.vector.DictionaryVector;
import dev.waybill.common.vector.Vector;
import dev.waybill.common.vector.VectorSelector;
import dev.waybill.function.kernel.RowIndexes;
import org.jspecify.annotations.Nullable;

/** An expression over one string column, looked up by dictionary id when possible. */
final class DictionaryNode extends ValueNode {
  private final DictionaryCache cache;
  private final ValueNode column;
  private final ValueNode fallback;
  private final VectorSelector selector;
  private @Nullable Vector cachedResults;
  private @Nullable Vector lookupTable;

  DictionaryNode(DictionaryCache cache, ValueNode column, ValueNode fallback, Type type) {
    super(column.scope);
    this.cache = cache;
    this.column = column;
    this.fallback = fallback;
    selector = new VectorSelector(type);
  }

  @Override
  @SuppressWarnings("ReferenceEquality") // Results are cached by identity.
  Vector computeVector(int rowCount) {
    if (!(column.getVector() instanceof DictionaryVector input)) {
      return fallback.getVector();
    }
    Vector results = cache.findResults(input, rowCount);
    if (results == null) {
      return fallback.getVector();
    }
    if (lookupTable == null || results != cachedResults) {
      cachedResults = results;
      lookupTable = encodeStrings(results, input.entryCount() + 1);
    }
    return selector.selectRows(lookupTable, cache.getResultIndexes(input, rowCount), 0, rowCount);
  }

  /** Makes string results a dictionary, so that a lookup copies only ids. */
  private static Vector encodeStrings(Vector results, int count) {
    return results instanceof BytesVector(byte[] data, int[] offsets, var nulls)
        ? new DictionaryVector(
            new BytesVector(data, offsets, null), count, RowIndexes.getIdentity(count), nulls)
        : results;
  }
}
