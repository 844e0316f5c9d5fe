package dev.waybill.storage.writer;

import dev.waybill.common.encoding.ByteOutput;
import dev.waybill.storage.parquet.ParquetFooter;
import dev.waybill.storage.parquet.ThriftCodec;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.apache.parquet.format.ColumnOrder;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.TypeDefinedOrder;

/** Writes the outer structure of a file: the magic number, encoded row groups and the footer. */
final class FileAssembler {
  /** parquet-java ignores string statistics unless the writer's name has this form. */
  private static final String CREATED_BY = "waybill version 1.0.0 (build 1)";

  private final List<SchemaElement> columns;
  private final OutputStream output;
  private final List<RowGroup> rowGroups = new ArrayList<>();
  private long position;

  FileAssembler(List<SchemaElement> columns, OutputStream output) {
    this.columns = columns;
    this.output = output;
    var header = new ByteOutput();
    header.writeInt(ParquetFooter.MAGIC);
    writeBytes(header.getArray(), header.getSize());
  }

  long getPosition() {
    return position;
  }

  void writeBytes(byte[] bytes, int length) {
    try {
      output.write(bytes, 0, length);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    position += length;
  }

  /** Advances the position without writing, to compute the size of a file. */
  void skipBytes(long length) {
    position += length;
  }

  /** Records a row group whose pages have been written. */
  void addRowGroup(RowGroup rowGroup) {
    rowGroups.add(rowGroup);
  }

  /** Writes the footer and returns the size of the file. */
  long finishFile() {
    List<SchemaElement> schema = new ArrayList<>(columns);
    schema.addFirst(new SchemaElement("schema").setNum_children(columns.size()));
    long rowCount = rowGroups.stream().mapToLong(RowGroup::getNum_rows).sum();
    FileMetaData metadata =
        new FileMetaData(1, schema, rowCount, rowGroups)
            .setCreated_by(CREATED_BY)
            .setColumn_orders(
                Collections.nCopies(
                    columns.size(), ColumnOrder.TYPE_ORDER(new TypeDefinedOrder())));
    var footer = new ByteOutput();
    ThriftCodec.writeStructure(metadata, footer);
    footer.writeInt(footer.getSize());
    footer.writeInt(ParquetFooter.MAGIC);
    writeBytes(footer.getArray(), footer.getSize());
    return position;
  }
}
