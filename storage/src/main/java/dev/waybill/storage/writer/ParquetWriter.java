package dev.waybill.storage.writer;

import dev.waybill.common.type.Field;
import dev.waybill.common.vector.Batch;
import dev.waybill.common.vector.BatchSink;
import java.io.OutputStream;
import java.util.List;

/** Writes batches as one Parquet file. It never closes its output. Not thread-safe. */
public final class ParquetWriter implements BatchSink {
  /** Creates a writer with the default row group size. */
  public ParquetWriter(List<Field> fields, OutputStream output) {}

  /** Creates a writer that buffers about {@code rowGroupBytes} before it writes a row group. */
  public ParquetWriter(List<Field> fields, OutputStream output, long rowGroupBytes) {}

  @Override
  public void addBatch(Batch batch) {
    throw new UnsupportedOperationException("Not implemented yet");
  }

  public long getRowCount() {
    return 0;
  }

  /** Writes the buffered rows and the footer, and returns the size of the file. */
  public long finishFile() {
    throw new UnsupportedOperationException("Not implemented yet");
  }
}
