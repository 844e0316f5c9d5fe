package dev.waybill.storage.text;

import dev.waybill.common.vector.VectorBuilder;
import java.io.IOException;

/** Reads the values of records that a {@link RecordReader} has validated. */
interface RecordScanner {
  /** Appends the next record's value of each requested field, or returns false at the end. */
  boolean appendRecord(VectorBuilder[] builders) throws IOException;
}
