package dev.waybill.storage.scan;

import dev.waybill.common.type.Field;
import dev.waybill.common.vector.BatchSink;
import java.util.List;

/** Reads whole Parquet files by URI, for clients and tests. */
public final class ParquetFiles {
  private ParquetFiles() {}

  /** Returns the readable columns of a file. */
  public static List<Field> readFields(String uri) {
    throw new UnsupportedOperationException("Not implemented yet");
  }

  /** Pushes all readable columns of each file to {@code sink}, in order. */
  public static void readBatches(List<String> uris, BatchSink sink) {
    throw new UnsupportedOperationException("Not implemented yet");
  }
}
