package dev.waybill.storage.text;

import dev.waybill.common.vector.VectorBuilder;
import java.io.IOException;

/** Reads the values of records that a {@link RecordReader} has validated. */
interface RecordScanner {
  /**
   * Appends the requested fields of the next 1 to {@code maxCount} records. Returns the number of
   * records, or 0 at the end.
   */
  int appendRecords(VectorBuilder[] builders, int maxCount) throws IOException;
}
