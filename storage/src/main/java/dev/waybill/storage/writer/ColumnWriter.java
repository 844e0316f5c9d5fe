package dev.waybill.storage.writer;

import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.error.WaybillException;
import dev.waybill.common.io.ByteOutput;
import dev.waybill.common.io.LittleEndian;
import dev.waybill.common.type.Type;
import dev.waybill.common.vector.Vector;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.DataPageHeader;
import org.apache.parquet.format.DictionaryPageHeader;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.PageType;
import org.apache.parquet.format.Statistics;

/**
 * Buffers the compressed pages of one column until its row group ends. The pages of a chunk are
 * dictionary-encoded until there are too many distinct values, and PLAIN from then on.
 */
final class ColumnWriter {
  private static final int MAX_PAGE_ENTRY_COUNT = 32 << 10;

  private final LeafDescriptor leaf;
  private final PageCompressor compressor;
  private final int targetPageBytes;
  private ByteOutput pageValues = new ByteOutput();
  private final ByteOutput dataPages = new ByteOutput();
  private final Set<Encoding> encodings = EnumSet.noneOf(Encoding.class);
  private int[] valueRows = new int[0];

  /** The definition levels of the page, and after they are encoded, its dictionary ids. */
  private int[] pageIntegers = new int[0];

  private int[] pageRepetitionLevels = new int[0];
  private int pageEntryCount;
  private int pageValueCount;
  private PlainEncoder plainEncoder;
  private DictionaryEncoder dictionary;
  private long chunkEntryCount;
  private long chunkValueCount;
  private long uncompressedBytes;

  ColumnWriter(LeafDescriptor leaf, PageCompressor compressor, int targetPageBytes) {
    this.leaf = leaf;
    this.compressor = compressor;
    this.targetPageBytes = targetPageBytes;
    startChunk();
  }

  /**
   * Adds entries as {@link FieldShredder} defines them. A page starts only at the start of a row.
   */
  void addEntries(Vector vector, int count, int[] repetitionLevels, int[] parentLevels) {
    int start = 0;
    if (isPageFull()) {
      while (start < count && repetitionLevels[start] > 0) {
        start++;
      }
      appendEntries(vector, 0, start, repetitionLevels, parentLevels);
      if (start < count) {
        finishPage();
      }
    }
    appendEntries(vector, start, count - start, repetitionLevels, parentLevels);
    if (leaf.maxRepetitionLevel() == 0 && isPageFull()) {
      finishPage();
    }
  }

  private boolean isPageFull() {
    return pageEntryCount >= MAX_PAGE_ENTRY_COUNT
        || Math.max(pageValues.getSize(), Integer.BYTES * pageEntryCount) >= targetPageBytes;
  }

  private void appendEntries(
      Vector vector, int start, int count, int[] repetitionLevels, int[] parentLevels) {
    if (valueRows.length < count) {
      valueRows = new int[count];
    }
    if (pageIntegers.length < pageEntryCount + count) {
      int length =
          pageEntryCount > MAX_PAGE_ENTRY_COUNT
              ? 2 * pageEntryCount
              : Math.min(2 * pageEntryCount, MAX_PAGE_ENTRY_COUNT);
      pageIntegers = Arrays.copyOf(pageIntegers, length + count);
      if (leaf.maxRepetitionLevel() > 0) {
        pageRepetitionLevels = Arrays.copyOf(pageRepetitionLevels, pageIntegers.length);
      }
    }
    if (leaf.maxRepetitionLevel() > 0) {
      System.arraycopy(repetitionLevels, start, pageRepetitionLevels, pageEntryCount, count);
    }
    int maxLevel = leaf.maxDefinitionLevel();
    boolean[] nulls = vector.nulls();
    int valueCount = 0;
    if (nulls == null) {
      Arrays.fill(pageIntegers, pageEntryCount, pageEntryCount + count, maxLevel);
      for (; valueCount < count; valueCount++) {
        valueRows[valueCount] = start + valueCount;
      }
    } else {
      for (int index = 0; index < count; index++) {
        int row = start + index;
        int presence = nulls[row] ? 0 : 1;
        pageIntegers[pageEntryCount + index] = Math.max(parentLevels[row], presence * maxLevel);
        valueRows[valueCount] = row;
        valueCount += presence;
      }
    }
    plainEncoder.encodeValues(vector, valueRows, valueCount, pageValues);
    pageEntryCount += count;
    pageValueCount += valueCount;
  }

  /** Returns the size of the values that are not yet part of a page. */
  int getPendingBytes() {
    return pageValues.getSize();
  }

  /** Returns the size of the encoded data of the current chunk. */
  long getBufferedBytes() {
    return dataPages.getSize() + dictionary.getRetainedBytes();
  }

  /** Writes the chunk and starts the next. */
  ColumnChunk writeChunk(FileAssembler file) {
    if (pageEntryCount > 0) {
      finishPage();
    }
    long chunkOffset = file.getPosition();
    var metadata = new ColumnMetaData();
    if (encodings.contains(Encoding.RLE_DICTIONARY)) {
      metadata.setDictionary_page_offset(chunkOffset);
      writeDictionaryPage(file);
    }
    metadata.setData_page_offset(file.getPosition());
    file.writeBytes(dataPages.getArray(), dataPages.getSize());
    Statistics statistics = new Statistics().setNull_count(chunkEntryCount - chunkValueCount);
    if (chunkValueCount > 0) {
      plainEncoder.setBounds(statistics);
      verifyPrecision(statistics);
    }
    encodings.addAll(List.of(Encoding.PLAIN, Encoding.RLE));
    metadata
        .setType(leaf.element().getType())
        .setPath_in_schema(leaf.path())
        .setEncodings(List.copyOf(encodings))
        .setCodec(compressor.getCodec())
        .setNum_values(chunkEntryCount)
        .setTotal_uncompressed_size(uncompressedBytes)
        .setTotal_compressed_size(file.getPosition() - chunkOffset)
        .setStatistics(statistics);
    startChunk();
    return new ColumnChunk(0).setMeta_data(metadata);
  }

  private void startChunk() {
    plainEncoder = PlainEncoder.create(leaf.type(), leaf.element());
    dictionary = new DictionaryEncoder(plainEncoder.getValueWidth());
    dataPages.setSize(0);
    encodings.clear();
    chunkEntryCount = 0;
    chunkValueCount = 0;
    uncompressedBytes = 0;
  }

  private void finishPage() {
    ByteOutput body = compressor.startBody();
    if (leaf.maxRepetitionLevel() > 0) {
      writeLevels(
          pageRepetitionLevels, leaf.maxRepetitionLevel(), /* areAllMaximal= */ false, body);
    }
    writeLevels(pageIntegers, leaf.maxDefinitionLevel(), pageValueCount == pageEntryCount, body);
    Encoding encoding = writeValues(body);
    encodings.add(encoding);
    PageHeader header =
        new PageHeader()
            .setType(PageType.DATA_PAGE)
            .setData_page_header(
                new DataPageHeader(pageEntryCount, encoding, Encoding.RLE, Encoding.RLE));
    uncompressedBytes += compressor.writePage(header, body, dataPages);
    chunkEntryCount += pageEntryCount;
    chunkValueCount += pageValueCount;
    if (pageValues.getSize() > 1.5 * targetPageBytes) {
      // One batch exceeds this column's share of the memory, as in a table of thousands of columns.
      pageValues = new ByteOutput();
      pageIntegers = new int[0];
      pageRepetitionLevels = new int[0];
      valueRows = new int[0];
    }
    pageValues.setSize(0);
    pageEntryCount = 0;
    pageValueCount = 0;
  }

  private void writeLevels(int[] levels, int maxLevel, boolean areAllMaximal, ByteOutput body) {
    int bitWidth = Integer.SIZE - Integer.numberOfLeadingZeros(maxLevel);
    int start = body.getSize();
    body.writeInt(0);
    if (areAllMaximal) {
      RleEncoder.writeRepeatedRun(maxLevel, pageEntryCount, bitWidth, body);
    } else {
      RleEncoder.encodeValues(levels, pageEntryCount, bitWidth, body);
    }
    LittleEndian.putInt(body.getArray(), start, body.getSize() - start - Integer.BYTES);
  }

  private Encoding writeValues(ByteOutput body) {
    if (leaf.type().equals(Type.BOOLEAN)) {
      for (int index = 0; index < pageValueCount; index++) {
        pageIntegers[index] = pageValues.getArray()[index];
      }
      RleEncoder.packValues(pageIntegers, 0, pageValueCount, 1, body);
      return Encoding.PLAIN;
    }
    // Spark cannot read a dictionary-encoded page that follows a PLAIN page.
    if (!encodings.contains(Encoding.PLAIN)
        && dictionary.tryEncodeValues(pageValues, pageValueCount, pageIntegers)
        && dictionary.getEntryCount() > 0) {
      int bitWidth =
          Math.max(1, Integer.SIZE - Integer.numberOfLeadingZeros(dictionary.getEntryCount() - 1));
      body.writeByte(bitWidth);
      RleEncoder.encodeValues(pageIntegers, pageValueCount, bitWidth, body);
      return Encoding.RLE_DICTIONARY;
    }
    dictionary.releaseLookupTable();
    if (!encodings.contains(Encoding.RLE_DICTIONARY)) {
      dictionary.releaseEntries();
    }
    plainEncoder.addStoredValues(pageValues);
    body.writeBytes(pageValues.getArray(), 0, pageValues.getSize());
    return Encoding.PLAIN;
  }

  private void writeDictionaryPage(FileAssembler file) {
    PageHeader header =
        new PageHeader()
            .setType(PageType.DICTIONARY_PAGE)
            .setDictionary_page_header(
                new DictionaryPageHeader(dictionary.getEntryCount(), Encoding.PLAIN));
    plainEncoder.addStoredValues(dictionary.getEntries());
    var page = new ByteOutput();
    uncompressedBytes += compressor.writePage(header, dictionary.getEntries(), page);
    file.writeBytes(page.getArray(), page.getSize());
  }

  /** A HUGEINT is stored as a decimal of 38 digits, but can have 39. */
  private void verifyPrecision(Statistics statistics) {
    if (leaf.element().getPrecision() != Type.MAX_DECIMAL_PRECISION
        || !statistics.isSetMin_value()) {
      return;
    }
    for (byte[] bound : List.of(statistics.getMin_value(), statistics.getMax_value())) {
      var value = new BigDecimal(new BigInteger(bound));
      if (value.precision() > Type.MAX_DECIMAL_PRECISION) {
        throw new WaybillException(
            ErrorCode.NUMERIC_OVERFLOW,
            "Column \"%s\" has the value %s, but a result or table stores at most %d digits. Cast it to VARCHAR or DOUBLE"
                .formatted(leaf.path().getFirst(), value, Type.MAX_DECIMAL_PRECISION));
      }
    }
  }
}
