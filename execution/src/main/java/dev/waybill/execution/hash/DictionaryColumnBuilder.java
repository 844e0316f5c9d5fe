package dev.waybill.execution.hash;

import dev.waybill.common.vector.Batch;
import dev.waybill.common.vector.BytesVector;
import dev.waybill.common.vector.DictionaryVector;
import dev.waybill.common.vector.StringVector;
import dev.waybill.common.vector.VectorBuilder;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Builds a string column with a dictionary of its distinct values. The dictionary outlives {@link
 * #reset}, so that consumers keep the results that they cached for it.
 */
public final class DictionaryColumnBuilder {
  private final StringTable entries = new StringTable();
  private final StringEncoder encoder = new StringEncoder(entries, true, new WordBatch());
  private long[] codes = new long[0];
  private int[] ids = new int[0];
  private boolean @Nullable [] nulls;
  private int rowCount;
  private BytesVector dictionary = new BytesVector(new byte[0], new int[1], null);

  public int getEntryCount() {
    return entries.getStringCount();
  }

  public int getEntryBytes() {
    return entries.getStringBytes();
  }

  public long getRetainedBytes() {
    return entries.getRetainedBytes()
        + encoder.getRetainedBytes()
        + dictionary.data().length
        + (Integer.BYTES + 1L) * ids.length;
  }

  public void appendRows(StringVector source, int count) {
    reserveRows(count);
    encoder.encodeStrings(source, count, codes);
    for (int row = 0; row < count; row++) {
      ids[rowCount + row] = (int) codes[row];
    }
    if (source.nulls() != null) {
      nulls = nulls == null ? new boolean[ids.length] : nulls;
      System.arraycopy(source.nulls(), 0, nulls, rowCount, count);
    }
    rowCount += count;
  }

  /** Returns a view of the current rows, valid until {@link #reset}. */
  public DictionaryVector build() {
    int entryCount = getEntryCount();
    if (dictionary.offsets().length != entryCount + 1) {
      dictionary = entries.copyStrings();
    }
    return new DictionaryVector(dictionary, entryCount, ids, nulls);
  }

  public void reset() {
    rowCount = 0;
    nulls = null;
  }

  private void reserveRows(int count) {
    if (codes.length < count) {
      codes = new long[Batch.getScratchLength(count)];
    }
    if (ids.length - rowCount < count) {
      ids = Arrays.copyOf(ids, VectorBuilder.growLength(ids.length, (long) rowCount + count));
      nulls = nulls == null ? null : Arrays.copyOf(nulls, ids.length);
    }
  }
}
