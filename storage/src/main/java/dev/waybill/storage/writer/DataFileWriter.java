package dev.waybill.storage.writer;

import dev.waybill.common.io.DelimitedFormat;
import dev.waybill.common.type.FileSchema;
import dev.waybill.common.vector.BatchSink;
import dev.waybill.storage.store.ObjectStore;
import dev.waybill.storage.store.ObjectWriter;
import org.jspecify.annotations.Nullable;

/** Writes the leading columns of batches as one file. Closing it before the commit discards it. */
public interface DataFileWriter extends BatchSink, AutoCloseable {
  /** Creates a Parquet file if {@code textFormat} is null. */
  static DataFileWriter createFile(
      ObjectStore directory,
      String name,
      FileSchema schema,
      @Nullable DelimitedFormat textFormat,
      long rowGroupBytes) {
    return textFormat == null
        ? new TableFileWriter(directory, name, schema, rowGroupBytes)
        : new DelimitedFileWriter(directory.createObject(name), name, schema.fields(), textFormat);
  }

  static String getSuffix(@Nullable DelimitedFormat textFormat) {
    return textFormat == null ? ".parquet" : textFormat.suffix();
  }

  /** Returns the size of what has left the buffers. */
  long getWrittenBytes();

  /** Writes the remaining rows and any footer. */
  WrittenFile finishFile();

  /** Returns the stream, which the caller commits after {@link #finishFile}. */
  ObjectWriter getObject();

  @Override
  default void close() {
    getObject().close();
  }
}
