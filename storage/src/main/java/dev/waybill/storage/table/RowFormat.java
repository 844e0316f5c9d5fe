package dev.waybill.storage.table;

import dev.waybill.common.io.FileSplit;
import dev.waybill.storage.scan.RowBlockReader;

/** A format whose files have no footers, so that only reading their rows describes them. */
public interface RowFormat extends TableFormat {
  /** Returns a split of about {@code rowCount} rows from all over {@code file}, for statistics. */
  default FileSplit createSampleSplit(FileSplit file, long rowCount) {
    return RowBlockReader.createSampleSplit(file, rowCount);
  }

  /** Answers a request of {@link FileIndex#sendRequest}, on a worker. */
  String serveRequest(String request);
}
