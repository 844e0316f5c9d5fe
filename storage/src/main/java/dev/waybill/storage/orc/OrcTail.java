package dev.waybill.storage.orc;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.error.WaybillException;
import dev.waybill.storage.scan.RowBlockReader;
import dev.waybill.storage.store.ObjectReader;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.apache.orc.OrcProto;

/** The metadata at the end of an ORC file. */
record OrcTail(OrcProto.PostScript postScript, OrcProto.Footer footer) {
  static final int MAX_METADATA_BYTES = 64 << 20;

  private static final int MAX_POST_SCRIPT_BYTES = 256;
  private static final int MAX_CHUNK_BYTES = 1 << 23;

  /** Hive writes a file of 0 bytes for a bucket without rows. */
  static OrcTail readTail(ObjectReader reader, long fileSize) throws IOException {
    if (fileSize == 0) {
      return new OrcTail(
          OrcProto.PostScript.getDefaultInstance(), OrcProto.Footer.getDefaultInstance());
    }
    var end = new byte[(int) Math.min(fileSize, MAX_POST_SCRIPT_BYTES)];
    reader.readFully(fileSize - end.length, end, 0, end.length);
    int size = Byte.toUnsignedInt(end[end.length - 1]);
    if (size >= end.length
        || size < 3
        || !Arrays.equals(end, end.length - 4, end.length - 1, "ORC".getBytes(UTF_8), 0, 3)) {
      throw new IOException("it is truncated, or no ORC file");
    }
    var postScript = OrcProto.PostScript.parser().parseFrom(end, end.length - 1 - size, size);
    long footerOffset = fileSize - 1 - size - postScript.getFooterLength();
    if (footerOffset < 0
        || footerOffset >= fileSize
        || Long.compareUnsigned(postScript.getCompressionBlockSize(), MAX_CHUNK_BYTES) > 0) {
      throw new IOException("its post script is corrupt");
    }
    var footer =
        OrcProto.Footer.parseFrom(
            new OrcStream(reader, footerOffset, postScript.getFooterLength(), postScript)
                .readMetadata(MAX_METADATA_BYTES));
    if (footer.hasEncryption()
        || (postScript.getVersionCount() > 0 && postScript.getVersion(0) > 0)) {
      throw new WaybillException(
          ErrorCode.UNSUPPORTED_FEATURE,
          "An ORC file with encrypted columns, or of a version after 0.12, is not supported");
    }
    return new OrcTail(postScript, footer);
  }

  /** Each stripe is a block. */
  RowBlockReader.Layout createLayout(long fileSize) throws IOException {
    List<Long> offsets = new ArrayList<>();
    List<Long> rowIndexes = new ArrayList<>(List.of(0L));
    long endOffset = 0;
    for (OrcProto.StripeInformation stripe : footer.getStripesList()) {
      if (stripe.getOffset() < endOffset || stripe.getNumberOfRows() < 0) {
        throw new IOException("its stripes are corrupt");
      }
      offsets.add(stripe.getOffset());
      rowIndexes.add(rowIndexes.getLast() + stripe.getNumberOfRows());
      endOffset =
          stripe.getOffset()
              + stripe.getIndexLength()
              + stripe.getDataLength()
              + stripe.getFooterLength();
      if (endOffset <= stripe.getOffset() || endOffset > fileSize) {
        throw new IOException("its stripes are corrupt");
      }
    }
    offsets.add(endOffset);
    return new RowBlockReader.Layout(offsets, rowIndexes, 0);
  }
}
