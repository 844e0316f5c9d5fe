package dev.waybill.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waybill.common.encoding.ByteOutput;
import dev.waybill.common.encoding.LittleEndian;
import dev.waybill.common.io.ByteReader;
import dev.waybill.storage.parquet.ParquetFooter;
import dev.waybill.storage.parquet.ThriftCodec;
import java.util.function.Consumer;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.FileMetaData;

/** Rewrites the footer of a file, to imitate other writers. */
public final class FooterEditor {
  private FooterEditor() {}

  public static byte[] editFooter(byte[] file, Consumer<FileMetaData> editor) {
    int footerSize = LittleEndian.getInt(file, file.length - 8);
    int footerOffset = file.length - 8 - footerSize;
    var metadata = new FileMetaData();
    assertThat(
            ThriftCodec.tryReadStructure(new ByteReader(file, footerOffset, footerSize), metadata))
        .isTrue();
    editor.accept(metadata);
    var output = new ByteOutput();
    output.writeBytes(file, 0, footerOffset);
    ThriftCodec.writeStructure(metadata, output);
    output.writeInt(output.getSize() - footerOffset);
    output.writeInt(ParquetFooter.MAGIC);
    return output.toByteArray();
  }

  public static ColumnMetaData getFirstChunk(FileMetaData metadata) {
    return metadata.getRow_groups().getFirst().getColumns().getFirst().getMeta_data();
  }
}
