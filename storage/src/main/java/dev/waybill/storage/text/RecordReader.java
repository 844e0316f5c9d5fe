package dev.waybill.storage.text;

import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * Reads the records of a stream. Each method returns false at its end, and may throw a {@link
 * RecordException}.
 */
interface RecordReader {
  /**
   * Validates the next record and adds its values to the children of {@code rows}, which is the
   * same in every call. The children may lack the latest values until a call returns false.
   */
  boolean profileRecord(ColumnProfile rows) throws IOException;

  /** Returns the label of the latest profiled record, or null if it has none. */
  default @Nullable TotalLabel getTotalLabel() {
    return null;
  }

  /** Returns whether the latest profiled record may be a comment below a total. */
  default boolean mayBeFooter() {
    return false;
  }

  /** Adds the latest profiled record to {@code sums}, if the format can have a total. */
  default void addRecordTo(ColumnSums sums) {}
}
