package dev.waybill.common.vector;

import dev.waybill.common.type.Type;
import java.util.List;

/** Gathers rows of batches into reused arrays, and keeps dictionary encoding. */
public final class BatchSelector {
  private final VectorSelector[] selectors;

  public BatchSelector(List<Type> types) {
    selectors = new VectorSelector[types.size()];
    for (int columnIndex = 0; columnIndex < selectors.length; columnIndex++) {
      selectors[columnIndex] = new VectorSelector(types.get(columnIndex));
    }
  }

  /** Returns the rows {@code indexes[offset, offset + count)}, valid until the next call. */
  public Batch selectRows(Batch batch, int[] indexes, int offset, int count) {
    var columns = new Vector[selectors.length];
    for (int columnIndex = 0; columnIndex < columns.length; columnIndex++) {
      columns[columnIndex] =
          selectors[columnIndex].selectRows(batch.getColumn(columnIndex), indexes, offset, count);
    }
    return new Batch(count, columns);
  }
}
