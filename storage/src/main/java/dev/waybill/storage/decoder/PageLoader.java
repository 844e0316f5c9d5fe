package dev.waybill.storage.decoder;

import dev.waybill.common.io.ByteReader;
import dev.waybill.common.vector.Vector;
import dev.waybill.storage.parquet.ParquetColumn;
import dev.waybill.storage.parquet.ParquetErrors;
import dev.waybill.storage.parquet.ParquetFile;
import dev.waybill.storage.parquet.ValueLayout;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.CompressionCodec;
import org.apache.parquet.format.DataPageHeader;
import org.apache.parquet.format.DataPageHeaderV2;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.PageType;
import org.apache.parquet.format.RowGroup;
import org.jspecify.annotations.Nullable;

/**
 * Finds the page of a row in one column chunk, decompresses it and hands its values to a {@link
 * ValueDecoder}. Of the data pages before that page, only the headers are read. In a repeated
 * column, each pair of levels counts as a row.
 */
final class PageLoader {
  /** The buffers that the successive chunks of one column reuse. */
  record Buffers(
      PageBuffer stored,
      PageDecompressor decompressor,
      PlainTranscoder transcoder,
      PageBuffer converted)
      implements AutoCloseable {
    Buffers() {
      this(new PageBuffer(), new PageDecompressor(), new PlainTranscoder(), new PageBuffer());
    }

    long getRetainedBytes() {
      return stored.getRetainedBytes()
          + decompressor.getRetainedBytes()
          + transcoder.getRetainedBytes()
          + converted.getRetainedBytes();
    }

    @Override
    public void close() {
      stored.close();
      decompressor.close();
      transcoder.close();
      converted.close();
    }
  }

  private static final long PLAUSIBLE_COMPRESSION_RATIO = 1024;
  private static final int LARGE_PAGE_BYTES = 512 << 10;

  private final ParquetColumn column;
  private final PageConverter pageConverter;
  private final ValueDecoder decoder;
  private final Buffers buffers;
  private final PageReader pages;
  private final CompressionCodec codec;
  private final long chunkRowCount;
  private final long chunkBytes;
  private long pageStartRow;
  private long pageEndRow;
  private @Nullable RleDecoder definitionLevels;
  private @Nullable RleDecoder repetitionLevels;

  PageLoader(
      ParquetFile file,
      RowGroup rowGroup,
      ParquetColumn column,
      ValueConverter converter,
      ValueDecoder decoder,
      Buffers buffers) {
    this.column = column;
    this.decoder = decoder;
    this.buffers = buffers;
    ColumnMetaData chunk = file.getFooter().getChunk(rowGroup, column);
    pages = new PageReader(file, file.getFooter().getChunkRange(chunk), buffers.stored());
    pageConverter = new PageConverter(column, chunk.getStatistics(), converter);
    codec = chunk.getCodec();
    chunkBytes = chunk.getTotal_uncompressed_size();
    chunkRowCount = chunk.getNum_values();
    decoder.startChunk(converter.getOutputWidth());
    if (column.layout() == ValueLayout.BOOLEAN) {
      // A Boolean is decoded as a one-bit id into the dictionary (false, true).
      decoder.loadDictionary(
          converter.convertValues(new ByteReader(new byte[] {0, 1}), buffers.converted()), 2);
    }
  }

  long getPageStartRow() {
    return pageStartRow;
  }

  long getPageEndRow() {
    return pageEndRow;
  }

  /** Returns the current page's definition levels, or null if the column is required. */
  @Nullable RleDecoder getDefinitionLevels() {
    return definitionLevels;
  }

  /** Returns the current page's repetition levels, or null if the column is not repeated. */
  @Nullable RleDecoder getRepetitionLevels() {
    return repetitionLevels;
  }

  /** Like {@link ValueDecoder#finishBatch}, and also refuses the values that have no conversion. */
  Vector finishBatch(int rowCount, boolean @Nullable [] nulls) {
    return pageConverter.validateRows(decoder.finishBatch(rowCount, nulls), rowCount);
  }

  /** Loads the page that contains {@code rowIndex}, which follows the current page. */
  void loadPage(long rowIndex) {
    decoder.pendingValues = null;
    PageHeader header;
    do {
      header = pages.readHeader();
      validatePageSize(header);
      if (header.getType() == PageType.DICTIONARY_PAGE) {
        loadDictionary(header);
      }
      pageStartRow = pageEndRow;
      pageEndRow += getRowCount(header);
    } while (pageEndRow <= rowIndex);
    if (isLargeStringPage(header)) {
      var page =
          buffers
              .decompressor()
              .startSnappyPage(pages.readBody(header), header.getUncompressed_page_size());
      decoder.pendingValues = page.decoder();
      loadVersion1Page(header.getData_page_header(), page.body());
    } else if (header.getType() == PageType.DATA_PAGE) {
      loadVersion1Page(header.getData_page_header(), readDecompressedBody(header));
      // The decoders of any other page read the stored bytes directly.
      if (codec != CompressionCodec.UNCOMPRESSED && PageBuffer.isMemoryScarce()) {
        pages.releaseConsumedBytes();
      }
    } else {
      loadVersion2Page(header);
    }
  }

  /**
   * Such a page is decompressed as it is read. Each length prefix locates the next, so reading the
   * page after it has left the processor's cache would cost one serial cache miss per value.
   */
  private boolean isLargeStringPage(PageHeader header) {
    return codec == CompressionCodec.SNAPPY
        && header.getUncompressed_page_size() > LARGE_PAGE_BYTES
        && header.getType() == PageType.DATA_PAGE
        && header.getData_page_header().getEncoding() == Encoding.PLAIN
        && column.layout() == ValueLayout.BYTES
        && column.valueWidth() == 0
        && !PageBuffer.isMemoryScarce();
  }

  /** Refuses to allocate a size that neither the footer nor the stored size corroborates. */
  private void validatePageSize(PageHeader header) {
    int size = header.getUncompressed_page_size();
    if (size > chunkBytes
        && size > PLAUSIBLE_COMPRESSION_RATIO * header.getCompressed_page_size()) {
      throw ParquetErrors.createCorruptionError(
          "a page of column %s has %d bytes, but its chunk has %d",
          column.name(), size, chunkBytes);
    }
  }

  private int getRowCount(PageHeader header) {
    int rowCount =
        switch (header.getType()) {
          case DATA_PAGE -> header.getData_page_header().getNum_values();
          case DATA_PAGE_V2 -> header.getData_page_header_v2().getNum_values();
          case DICTIONARY_PAGE, INDEX_PAGE -> 0;
        };
    if (rowCount < 0 || rowCount > chunkRowCount - pageEndRow) {
      throw ParquetErrors.createCorruptionError(
          "a page of column %s has %d values, but %d remain in its row group",
          column.name(), rowCount, chunkRowCount - pageEndRow);
    }
    return rowCount;
  }

  private ByteReader readDecompressedBody(PageHeader header) {
    return buffers
        .decompressor()
        .decompressPage(codec, pages.readBody(header), header.getUncompressed_page_size());
  }

  private void loadDictionary(PageHeader header) {
    if (pageEndRow > 0 || column.layout() == ValueLayout.BOOLEAN) {
      throw ParquetErrors.createCorruptionError(
          "column %s has an unexpected dictionary page", column.name());
    }
    decoder.loadDictionary(
        convertValues(readDecompressedBody(header)),
        header.getDictionary_page_header().getNum_values());
    if (PageBuffer.isMemoryScarce()) {
      pages.releaseConsumedBytes();
      buffers.decompressor().close();
      buffers.converted().close();
    }
  }

  private void loadVersion1Page(DataPageHeader header, ByteReader body) {
    repetitionLevels =
        readLevels(
            body,
            header.getRepetition_level_encoding(),
            header.getNum_values(),
            column.repetitionLevel());
    definitionLevels =
        readLevels(
            body,
            header.getDefinition_level_encoding(),
            header.getNum_values(),
            column.definitionLevel());
    loadValues(header.getEncoding(), body, header.getNum_values());
  }

  private void loadVersion2Page(PageHeader pageHeader) {
    DataPageHeaderV2 header = pageHeader.getData_page_header_v2();
    ByteReader body = pages.readBody(pageHeader);
    repetitionLevels =
        createLevelDecoder(
            body.readSlice(header.getRepetition_levels_byte_length()), column.repetitionLevel());
    definitionLevels =
        createLevelDecoder(
            body.readSlice(header.getDefinition_levels_byte_length()), column.definitionLevel());
    int valuesSize =
        pageHeader.getUncompressed_page_size()
            - header.getRepetition_levels_byte_length()
            - header.getDefinition_levels_byte_length();
    ByteReader values =
        header.isIs_compressed()
            ? buffers.decompressor().decompressPage(codec, body, valuesSize)
            : body;
    loadValues(header.getEncoding(), values, header.getNum_values());
  }

  private void loadValues(Encoding encoding, ByteReader values, int maxCount) {
    if (values.getRemainingBytes() == 0) {
      decoder.startPlainPage(values);
    } else if (column.layout() == ValueLayout.BOOLEAN) {
      decoder.startDictionaryPage(
          switch (encoding) {
            case PLAIN -> RleDecoder.ofPackedValues(values, 1);
            case RLE -> new RleDecoder(values.readSlice(values.readInt()), 1);
            default ->
                throw ParquetErrors.createUnsupportedError("the BOOLEAN encoding " + encoding);
          });
    } else if (encoding == Encoding.RLE_DICTIONARY || encoding == Encoding.PLAIN_DICTIONARY) {
      decoder.startDictionaryPage(new RleDecoder(values, values.readUnsignedByte()));
    } else {
      ByteReader plain =
          buffers.transcoder().transcodePage(encoding, values, column.valueWidth(), maxCount);
      decoder.startPlainPage(convertValues(plain));
    }
  }

  private ByteReader convertValues(ByteReader plain) {
    return pageConverter.convertPage(plain, buffers.converted());
  }

  private static int getBitWidth(int maxLevel) {
    return Integer.SIZE - Integer.numberOfLeadingZeros(maxLevel);
  }

  private static @Nullable RleDecoder createLevelDecoder(ByteReader levels, int maxLevel) {
    return maxLevel == 0 ? null : new RleDecoder(levels, getBitWidth(maxLevel));
  }

  private @Nullable RleDecoder readLevels(
      ByteReader body, Encoding encoding, int count, int maxLevel) {
    if (maxLevel == 0) {
      return null;
    }
    if (encoding == Encoding.BIT_PACKED) {
      decoder.decompressUpTo(Integer.MAX_VALUE);
      return readLegacyLevels(body, count, getBitWidth(maxLevel));
    }
    decoder.decompressUpTo(body.getPosition() + Integer.BYTES);
    ByteReader levels = body.readSlice(body.readInt());
    decoder.decompressUpTo(body.getPosition());
    return createLevelDecoder(levels, maxLevel);
  }

  /** The deprecated BIT_PACKED encoding fills each byte from its most significant bit. */
  private static RleDecoder readLegacyLevels(ByteReader body, int count, int bitWidth) {
    long bitCount = (long) count * bitWidth;
    int start = body.consumeBytes(Math.ceilDiv(bitCount, Byte.SIZE));
    byte[] levels = new byte[count + PageBuffer.PADDING_BYTES];
    for (long bitIndex = 0; bitIndex < bitCount; bitIndex++) {
      int bit = (body.getBuffer()[start + (int) (bitIndex >>> 3)] >> (int) (~bitIndex & 7)) & 1;
      int index = (int) (bitIndex / bitWidth);
      levels[index] = (byte) (2 * levels[index] + bit);
    }
    return RleDecoder.ofPackedValues(new ByteReader(levels, 0, count), Byte.SIZE);
  }
}
