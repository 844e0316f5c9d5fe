package dev.waybill.storage.writer;

import dev.waybill.common.type.Field;
import dev.waybill.storage.store.ObjectStore;
import java.io.OutputStream;
import java.util.List;

/**
 * Joins files that a {@link ParquetWriter} wrote for the same fields, by copying their row groups
 * without decoding them. Without any input the result has a schema and no rows.
 */
public final class ParquetConcatenator {
  public ParquetConcatenator(List<Field> fields, OutputStream output) {}

  public void appendFile(ObjectStore store, String key) {
    throw new UnsupportedOperationException("Not implemented yet");
  }

  /** Writes the footer and returns the size of the file. The output stays open. */
  public long finishFile() {
    throw new UnsupportedOperationException("Not implemented yet");
  }
}
