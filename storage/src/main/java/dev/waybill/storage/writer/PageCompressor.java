package dev.waybill.storage.writer;

import dev.waybill.common.encoding.ByteOutput;
import dev.waybill.storage.parquet.ThriftCodec;
import io.airlift.compress.v3.Compressor;
import io.airlift.compress.v3.snappy.SnappyCompressor;
import java.util.zip.CRC32;
import org.apache.parquet.format.CompressionCodec;
import org.apache.parquet.format.PageHeader;

/** Compresses and checksums pages, with buffers that all columns of a writer share. */
final class PageCompressor {
  static final CompressionCodec CODEC = CompressionCodec.SNAPPY;

  private final Compressor compressor = SnappyCompressor.create();
  private final ByteOutput body = new ByteOutput();
  private final ByteOutput compressed = new ByteOutput();

  /** Returns an empty buffer in which the caller can assemble the body of a page. */
  ByteOutput startBody() {
    body.setSize(0);
    return body;
  }

  /** Completes {@code header}, appends the page and returns the size it has without compression. */
  int writePage(PageHeader header, ByteOutput pageBody, ByteOutput output) {
    int bodySize = pageBody.getSize();
    byte[] target = compressed.reserveBytes(compressor.maxCompressedLength(bodySize));
    int compressedSize =
        compressor.compress(pageBody.getArray(), 0, bodySize, target, 0, target.length);
    var checksum = new CRC32();
    checksum.update(target, 0, compressedSize);
    header
        .setUncompressed_page_size(bodySize)
        .setCompressed_page_size(compressedSize)
        .setCrc((int) checksum.getValue());
    int start = output.getSize();
    ThriftCodec.writeStructure(header, output);
    int headerSize = output.getSize() - start;
    output.writeBytes(target, 0, compressedSize);
    return headerSize + bodySize;
  }
}
