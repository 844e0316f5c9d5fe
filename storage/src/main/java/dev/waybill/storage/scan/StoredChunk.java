package dev.waybill.storage.scan;

import dev.waybill.storage.parquet.ParquetColumn;
import dev.waybill.storage.parquet.ParquetFile;
import dev.waybill.storage.store.ObjectReader.ByteRange;
import org.apache.parquet.format.RowGroup;

/**
 * A column chunk that a scan may read.
 *
 * @param range its bytes in the file. The substitute key, if any, names its transcoded form
 * @param batchRowCount the row count of each batch of the row group, except the last
 */
record StoredChunk(
    ParquetFile file,
    RowGroup rowGroup,
    ParquetColumn column,
    ByteRange range,
    int batchRowCount,
    boolean isRemote) {
  /** Returns the row count of the batch that starts at {@code firstRow}. */
  int getBatchRowCount(long firstRow) {
    return (int) Math.min(batchRowCount, rowGroup.getNum_rows() - firstRow);
  }
}
