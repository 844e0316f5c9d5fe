package dev.waybill.storage.text;

import dev.waybill.common.vector.VectorBuilder;
import java.io.IOException;

/**
 * Reads the records of a stream. Each method returns false at its end, and may throw a {@link
 * RecordException}.
 */
interface RecordReader {
  /** Validates the next record and adds its values to the children of {@code rows}. */
  boolean profileRecord(ColumnProfile rows) throws IOException;

  /** Appends the next record's value of each requested column to its builder. */
  boolean appendRecord(VectorBuilder[] builders) throws IOException;

  /** Returns the line of the latest profiled record if that is labelled as a total, or else 0. */
  default long getTotalLineNumber() {
    return 0;
  }
}
