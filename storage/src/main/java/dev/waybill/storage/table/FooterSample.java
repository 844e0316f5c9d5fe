package dev.waybill.storage.table;

import dev.waybill.common.io.FileSplit;
import dev.waybill.common.type.Field;
import dev.waybill.storage.decoder.ChunkBounds;
import dev.waybill.storage.decoder.FieldProjection;
import dev.waybill.storage.parquet.ParquetColumn;
import dev.waybill.storage.parquet.ParquetFile;
import dev.waybill.storage.parquet.ParquetFooter;
import dev.waybill.storage.scan.FileInterpreter;
import dev.waybill.storage.store.BackgroundThreads;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.RowGroup;
import org.jspecify.annotations.Nullable;

/** What the footers of the sampled files state, and the row groups to sample. */
final class FooterSample {

  private static final int MIN_ROW_GROUP_COUNT = 8;

  /** The totals of one column in the sampled files. */
  static final class ColumnSummary {
    long storedBytes;
    long maxChunkBytes;
    long maxBytesPerRow;
    @Nullable Object minimum;
    @Nullable Object maximum;

    private void addChunkSizes(
        ParquetFooter footer, RowGroup rowGroup, List<ParquetColumn> leaves) {
      long uncompressedBytes = 0;
      for (ParquetColumn leaf : leaves) {
        ColumnMetaData chunk = footer.getChunk(rowGroup, leaf);
        storedBytes += chunk.getTotal_compressed_size();
        uncompressedBytes += chunk.getTotal_uncompressed_size();
      }
      maxChunkBytes = Math.max(maxChunkBytes, uncompressedBytes);
      maxBytesPerRow = Math.max(maxBytesPerRow, uncompressedBytes / rowGroup.getNum_rows());
    }

    private void addBounds(Object low, Object high) {
      minimum = minimum == null || ChunkBounds.compareValues(low, minimum) < 0 ? low : minimum;
      maximum = maximum == null || ChunkBounds.compareValues(high, maximum) > 0 ? high : maximum;
    }
  }

  private final List<Field> fields;
  private final List<ColumnSummary> columns;
  private final List<FileSplit> splits = new ArrayList<>();

  /** For each file, the rows of its splits and those of the earlier files. */
  private final List<Long> fileEndRows = new ArrayList<>();

  private long splitRowCount;
  private long fileBytes;

  FooterSample(SampleRequest request) {
    fields = request.fields();
    columns = Stream.generate(ColumnSummary::new).limit(fields.size()).toList();
    if (TableFormats.getFormat(request.table()) instanceof RowFormat format) {
      selectRows(request, format);
    } else {
      selectRowGroups(request);
    }
  }

  /** Files without footers have no column summaries. A scan of any column reads all their bytes. */
  private void selectRows(SampleRequest request, RowFormat format) {
    for (DataFile file : request.files()) {
      long rowCount =
          Math.min(file.rowCount(), ColumnSampler.TARGET_ROW_COUNT / request.files().size());
      splits.add(
          format.createSampleSplit(
              file.createSplit(request.table().uri(), splits.size(), 0, file.size()), rowCount));
      splitRowCount += rowCount;
      fileBytes += file.size();
      fileEndRows.add(splitRowCount);
    }
    columns.forEach(column -> column.storedBytes = fileBytes);
  }

  private void selectRowGroups(SampleRequest request) {
    List<DataFile> files = request.files();
    Iterator<ParquetFooter> footers =
        BackgroundThreads.mapConcurrently(
                files, files.size(), file -> readFooter(request.table().uri(), file))
            .iterator();
    FileInterpreter interpreter =
        ((ParquetTableFormat) TableFormats.getFormat(request.table()))
            .createInterpreter(request.table());
    for (DataFile file : files) {
      ParquetFooter footer = footers.next();
      List<RowGroup> rowGroups =
          footer.getRowGroups().stream().filter(rowGroup -> rowGroup.getNum_rows() > 0).toList();
      summarizeColumns(
          interpreter.findColumns(
              file.createSplit(request.table().uri(), 0, 0, file.size()), footer),
          footer,
          rowGroups);
      for (RowGroup rowGroup :
          selectEvenly(rowGroups, Math.ceilDiv(MIN_ROW_GROUP_COUNT, files.size()))) {
        splits.add(
            file.createSplit(
                request.table().uri(), files.indexOf(file), footer.getMidpoint(rowGroup), 1));
        splitRowCount += rowGroup.getNum_rows();
      }
      fileBytes += file.size();
      fileEndRows.add(splitRowCount);
    }
  }

  ColumnSummary getColumnSummary(int fieldIndex) {
    return columns.get(fieldIndex);
  }

  /** Returns one split for each row group to sample. */
  List<FileSplit> getSplits() {
    return splits;
  }

  /** Returns the file of a row of the splits. Deleted rows make it approximate. */
  int findFileIndex(long rowIndex) {
    return (int) fileEndRows.stream().filter(endRow -> endRow <= rowIndex).count();
  }

  long getSplitRowCount() {
    return splitRowCount;
  }

  long getFileBytes() {
    return fileBytes;
  }

  private void summarizeColumns(
      FileInterpreter.FileColumns fileColumns, ParquetFooter footer, List<RowGroup> rowGroups) {
    for (int fieldIndex = 0; fieldIndex < fields.size(); fieldIndex++) {
      Field field = fields.get(fieldIndex);
      if (field.type().isNested()) {
        List<ParquetColumn> leaves =
            FieldProjection.resolve(fileColumns.schema(), field.name(), field.type()).listColumns();
        for (RowGroup rowGroup : rowGroups) {
          columns.get(fieldIndex).addChunkSizes(footer, rowGroup, leaves);
        }
        continue;
      }
      ParquetColumn column = fileColumns.storedColumns().get(field.name());
      if (column == null
          || column.hasOnlyNulls()
          || fileColumns.constantTexts().containsKey(field.name())) {
        continue;
      }
      ColumnSummary summary = columns.get(fieldIndex);
      for (RowGroup rowGroup : rowGroups) {
        summary.addChunkSizes(footer, rowGroup, List.of(column));
        ChunkBounds bounds = ChunkBounds.read(footer, rowGroup, column, field.type());
        if (bounds != null) {
          summary.addBounds(bounds.minimum(), bounds.maximum());
        }
      }
    }
  }

  private static ParquetFooter readFooter(String tableUri, DataFile file) {
    FileSplit split = file.createSplit(tableUri, 0, 0, file.size());
    try (ParquetFile parquet = ParquetFile.open(split.uri(), file.size(), file.version())) {
      return parquet.getFooter();
    }
  }

  private static <T> List<T> selectEvenly(List<T> elements, int maxCount) {
    int count = Math.min(elements.size(), maxCount);
    return IntStream.range(0, count)
        .mapToObj(index -> elements.get((int) ((2L * index + 1) * elements.size() / (2L * count))))
        .toList();
  }
}
