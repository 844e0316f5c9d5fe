package dev.waybill.worker;

import dev.waybill.common.type.Field;
import dev.waybill.common.vector.Batch;
import dev.waybill.storage.store.ObjectStore;
import dev.waybill.storage.store.ObjectWriter;
import dev.waybill.storage.writer.ParquetWriter;
import java.util.List;

/** Writes the result file of one attempt. Closing it before {@link #commitFile} discards it. */
final class ResultFileWriter implements AutoCloseable {
  private final ObjectWriter object;
  private final ParquetWriter parquet;

  ResultFileWriter(ObjectStore store, String key, List<Field> fields, long bufferBytes) {
    object = store.createObject(key);
    try {
      parquet = new ParquetWriter(fields, object, bufferBytes);
    } catch (RuntimeException e) {
      object.close();
      throw e;
    }
  }

  void writeBatch(Batch batch) {
    parquet.addBatch(batch);
  }

  /** Makes the file durable and returns its size. */
  long commitFile() {
    long fileBytes = parquet.finishFile();
    var _ = object.commit();
    return fileBytes;
  }

  @Override
  public void close() {
    object.close();
  }
}
