package dev.waybill.storage.table;

import com.google.common.collect.Sets;
import dev.waybill.common.io.ByteOutput;
import dev.waybill.common.io.ByteReader;
import dev.waybill.common.math.ContentDigest;
import dev.waybill.common.type.Field;
import dev.waybill.storage.listing.ObjectList;
import dev.waybill.storage.scan.HivePartitions;
import dev.waybill.storage.store.FileVersions;
import dev.waybill.storage.store.ObjectInfo;
import dev.waybill.storage.table.FileMetadata.FileColumn;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.IntFunction;
import java.util.function.ObjIntConsumer;
import java.util.stream.IntStream;

/**
 * The metadata of about a thousand adjacent files, stored by column.
 *
 * <p>A segment is immutable, and the successive snapshots of a table share those in which no file
 * changed, in memory and in the store. Its partition dictionaries and summary bounds let a filter
 * skip it without decoding any file.
 */
public final class FileSegment implements SegmentSource {
  /** The size of the segments of a list that is divided by count. */
  public static final int TYPICAL_FILE_COUNT = 1024;

  static final int MAX_FILE_COUNT = 4096;

  /** The file count of a large table whose format knows that count in advance. */
  public static final int LARGE_TABLE_FILE_COUNT = 8192;

  /** Otherwise a segment with this many files indicates a large table. */
  private static final int LARGE_FILE_COUNT = 512;

  private static final int MAX_BOUNDS_BYTES_PER_FILE = 64;

  /** An allowance for a column's description or a partition text. */
  private static final int BYTES_PER_ENTRY = 80;

  /** An allowance for the objects of a segment without files or columns. */
  private static final int BYTES_PER_SEGMENT = 600;

  /** An allowance for the objects that hold the summary bounds of a column. */
  private static final int BYTES_PER_SUMMARY = 200;

  /** Estimates for a segment that is not read yet. */
  private static final int ESTIMATED_BYTES_PER_FILE = 150;

  private static final int ESTIMATED_BYTES_PER_BOUNDS = 36;

  private final String listingId;
  private final ObjectList objects;
  private final long[] rowCounts;
  private final long rowCount;
  private final long sizeBytes;
  private final BitSet nonEmptyFiles;

  /** The distinct columns in order of appearance, and the first file that has each. */
  private final List<FileColumn> columns;

  private final List<Integer> firstFileIndexes;

  /** For each file, 0 if it has its predecessor's columns, or else 1 and their indexes. */
  private final byte[] fileSchemas;

  private final List<PartitionColumn> partitionColumns;
  private final List<BoundsColumn> boundsColumns;
  private final AttributeColumn attributes;
  private final int checksum;
  private volatile boolean isStored;

  public FileSegment(List<FileMetadata> files) {
    this(files, files.size() >= LARGE_FILE_COUNT);
  }

  /** A segment of a large table retains each file's bounds only for a few clustered columns. */
  FileSegment(List<FileMetadata> files, boolean isLargeTable) {
    List<ObjectInfo> fileObjects =
        files.stream().map(metadata -> metadata.file().toObject()).toList();
    var digest = new ContentDigest();
    files.forEach(metadata -> metadata.file().addIdentity(digest));
    listingId = digest.finishId();
    attributes = AttributeColumn.of(files.stream().map(FileMetadata::file).toList());
    objects = new ObjectList(fileObjects);
    rowCounts = files.stream().mapToLong(metadata -> metadata.file().rowCount()).toArray();
    rowCount = Arrays.stream(rowCounts).sum();
    nonEmptyFiles = findNonEmptyFiles(rowCounts);
    sizeBytes = fileObjects.stream().mapToLong(ObjectInfo::size).sum();
    Map<FileColumn, Integer> columnIndexes = new LinkedHashMap<>();
    firstFileIndexes = new ArrayList<>();
    var schemas = new ByteOutput();
    for (int fileIndex = 0; fileIndex < files.size(); fileIndex++) {
      List<FileColumn> fileColumns = files.get(fileIndex).columns();
      boolean isRepeated = fileIndex > 0 && fileColumns.equals(files.get(fileIndex - 1).columns());
      schemas.writeByte(isRepeated ? 0 : 1);
      if (!isRepeated) {
        ListCodec.writeList(
            fileColumns,
            schemas,
            column ->
                schemas.writeVarLong(
                    columnIndexes.computeIfAbsent(column, _ -> columnIndexes.size())));
        firstFileIndexes.addAll(
            Collections.nCopies(columnIndexes.size() - firstFileIndexes.size(), fileIndex));
      }
    }
    columns = List.copyOf(columnIndexes.keySet());
    fileSchemas = schemas.toByteArray();
    Set<String> keys = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
    partitionColumns =
        files.stream()
            .flatMap(metadata -> metadata.partitionTexts().keySet().stream())
            .filter(keys::add)
            .map(key -> PartitionColumn.of(key, files))
            .toList();
    boundsColumns = createBoundsColumns(files, isLargeTable);
    checksum = IndexStore.computeChecksum(encodeSegment());
  }

  /** Reads the output of {@link #encodeSegment}. */
  FileSegment(byte[] bytes) {
    var input = new ByteReader(bytes);
    listingId = input.readString();
    objects = new ObjectList(input);
    int fileCount = objects.getObjectCount();
    rowCounts = new long[fileCount];
    Arrays.setAll(rowCounts, _ -> input.readVarLong());
    rowCount = Arrays.stream(rowCounts).sum();
    nonEmptyFiles = findNonEmptyFiles(rowCounts);
    sizeBytes = input.readVarLong();
    columns = ListCodec.readList(input, () -> FileColumn.readFrom(input));
    firstFileIndexes = ListCodec.readList(input, input::readVarInt);
    fileSchemas = input.readSizedBytes();
    partitionColumns = ListCodec.readList(input, () -> PartitionColumn.readFrom(input, fileCount));
    boundsColumns = ListCodec.readList(input, () -> BoundsColumn.readFrom(input));
    attributes = AttributeColumn.readFrom(input);
    checksum = IndexStore.computeChecksum(bytes);
  }

  /** Returns an id of the keys, sizes and versions of {@code objects}. */
  static String computeListingId(List<ObjectInfo> objects) {
    var digest = new ContentDigest();
    objects.forEach(object -> addIdentity(object, digest));
    return digest.finishId();
  }

  static void addIdentity(ObjectInfo object, ContentDigest digest) {
    digest.addString(object.key());
    digest.addLong(object.size());
    digest.addString(FileVersions.removeObserver(object.version()));
  }

  byte[] encodeSegment() {
    var output = new ByteOutput();
    output.writeString(listingId);
    objects.writeTo(output);
    Arrays.stream(rowCounts).forEach(output::writeVarLong);
    output.writeVarLong(sizeBytes);
    ListCodec.writeList(columns, output, column -> column.writeTo(output));
    ListCodec.writeList(firstFileIndexes, output, fileIndex -> output.writeVarLong(fileIndex));
    output.writeSizedBytes(fileSchemas);
    ListCodec.writeList(partitionColumns, output, column -> column.writeTo(output));
    ListCodec.writeList(boundsColumns, output, column -> column.writeTo(output));
    attributes.writeTo(output);
    return output.toByteArray();
  }

  @Override
  public FileSegment loadSegment() {
    return this;
  }

  @Override
  public String getListingId() {
    return listingId;
  }

  /** Distinguishes segments of the same files, which can retain different bounds. */
  int getChecksum() {
    return checksum;
  }

  /** Returns whether the store holds this segment, so that a snapshot can refer to it. */
  boolean isStored() {
    return isStored;
  }

  void markStored() {
    isStored = true;
  }

  @Override
  public int getFileCount() {
    return rowCounts.length;
  }

  long getRowCount() {
    return rowCount;
  }

  long getRowCount(int fileIndex) {
    return rowCounts[fileIndex];
  }

  /** Returns the indexes of the files that have rows. The caller must not modify them. */
  BitSet getNonEmptyFiles() {
    return nonEmptyFiles;
  }

  boolean mayHaveDeletedRows(int fileIndex) {
    return attributes.mayHaveDeletedRows(fileIndex);
  }

  long getSizeBytes() {
    return sizeBytes;
  }

  @Override
  public long getRetainedBytes() {
    long entryCount =
        columns.size()
            + partitionColumns.stream().mapToLong(column -> column.getDictionary().size()).sum();
    return BYTES_PER_SEGMENT
        + (long) BYTES_PER_SUMMARY * boundsColumns.size()
        + objects.getRetainedBytes()
        + fileSchemas.length
        + attributes.getRetainedBytes()
        + entryCount * BYTES_PER_ENTRY
        + (long) getFileCount() * (Long.BYTES + Character.BYTES * partitionColumns.size())
        + boundsColumns.stream().mapToLong(BoundsColumn::getRetainedBytes).sum();
  }

  /**
   * Predicts {@link #getRetainedBytes} for files with the bounds of {@code columnCount} columns.
   */
  public static long estimateRetainedBytes(long fileCount, long columnCount, boolean isLarge) {
    return BYTES_PER_SEGMENT
        + columnCount * (BYTES_PER_ENTRY + BYTES_PER_SUMMARY)
        + fileCount * ESTIMATED_BYTES_PER_FILE
        + (isLarge
            ? 0
            : Math.min(
                fileCount * columnCount * ESTIMATED_BYTES_PER_BOUNDS,
                MAX_BOUNDS_BYTES_PER_FILE * MAX_FILE_COUNT));
  }

  DataFile getFile(int fileIndex) {
    return getFiles(fileIndex, fileIndex + 1).getFirst();
  }

  List<DataFile> getFiles(int startIndex, int endIndex) {
    List<DataFile> files = new ArrayList<>(endIndex - startIndex);
    Iterator<ObjectInfo> iterator = objects.iterateFrom(startIndex);
    IntFunction<List<String>> attributesOfFile = attributes.createDecoder();
    for (int fileIndex = startIndex; fileIndex < endIndex; fileIndex++) {
      ObjectInfo object = iterator.next();
      files.add(
          new DataFile(
              object.key(),
              object.size(),
              object.version(),
              rowCounts[fileIndex],
              attributesOfFile.apply(fileIndex),
              mayHaveDeletedRows(fileIndex)));
    }
    return files;
  }

  /** Passes each distinct column and the index of the first file that has it to {@code visitor}. */
  void visitColumns(ObjIntConsumer<FileColumn> visitor) {
    for (int columnIndex = 0; columnIndex < columns.size(); columnIndex++) {
      visitor.accept(columns.get(columnIndex), firstFileIndexes.get(columnIndex));
    }
  }

  List<PartitionColumn> getPartitionColumns() {
    return partitionColumns;
  }

  PartitionColumn getPartitionColumn(String key) {
    for (PartitionColumn column : partitionColumns) {
      if (column.getKey().equalsIgnoreCase(key)) {
        return column;
      }
    }
    return PartitionColumn.ofAbsentKey(key, getFileCount());
  }

  @Override
  public ColumnBounds getSummaryBounds(TableSchema schema, int fieldIndex) {
    Field field = schema.getField(fieldIndex);
    if (schema.isPartitionField(fieldIndex)) {
      return getPartitionColumn(field.name()).getUsedTexts().stream()
          .map(text -> ColumnBounds.ofValue(HivePartitions.parseValue(text, field.type())))
          .reduce(ColumnBounds.NO_ROWS, ColumnBounds::mergeWith);
    }
    return findBoundsColumn(field).map(BoundsColumn::getSummary).orElse(ColumnBounds.UNKNOWN);
  }

  /** Returns the bounds of a stored or partition field by file index. */
  IntFunction<ColumnBounds> getFileBounds(TableSchema schema, int fieldIndex) {
    Field field = schema.getField(fieldIndex);
    if (schema.isPartitionField(fieldIndex)) {
      PartitionColumn column = getPartitionColumn(field.name());
      List<ColumnBounds> boundsByCode =
          column.getDictionary().stream()
              .map(text -> ColumnBounds.ofValue(HivePartitions.parseValue(text, field.type())))
              .toList();
      return fileIndex -> boundsByCode.get(column.getCode(fileIndex));
    }
    return findBoundsColumn(field)
            .map(column -> column.getFileBounds(getFileCount()))
            .orElse(Collections.nCopies(getFileCount(), ColumnBounds.UNKNOWN))
        ::get;
  }

  /** Returns the metadata from which a segment with some of the same files can be built. */
  List<FileMetadata> decodeMetadata() {
    Map<Field, List<ColumnBounds>> boundsByField = new HashMap<>();
    boundsColumns.forEach(
        column -> boundsByField.put(column.getField(), column.getFileBounds(getFileCount())));
    List<FileMetadata> metadata = new ArrayList<>();
    var schemas = new ByteReader(fileSchemas);
    List<FileColumn> fileColumns = List.of();
    for (DataFile file : getFiles(0, getFileCount())) {
      int fileIndex = metadata.size();
      if (schemas.readUnsignedByte() != 0) {
        fileColumns = ListCodec.readList(schemas, () -> columns.get(schemas.readVarInt()));
      }
      Map<String, Optional<String>> texts = new LinkedHashMap<>();
      partitionColumns.stream()
          .filter(column -> column.hasKey(fileIndex))
          .forEach(column -> texts.put(column.getKey(), column.getText(fileIndex)));
      List<ColumnBounds> bounds = new ArrayList<>(fileColumns.size());
      for (FileColumn column : fileColumns) {
        List<ColumnBounds> known = boundsByField.get(new Field(column.name(), column.type()));
        bounds.add(known == null ? ColumnBounds.UNKNOWN : known.get(fileIndex));
      }
      metadata.add(new FileMetadata(file, texts, fileColumns, bounds));
    }
    return metadata;
  }

  private Optional<BoundsColumn> findBoundsColumn(Field field) {
    return boundsColumns.stream().filter(column -> column.describesField(field)).findFirst();
  }

  private static BitSet findNonEmptyFiles(long[] rowCounts) {
    var files = new BitSet();
    IntStream.range(0, rowCounts.length)
        .filter(fileIndex -> rowCounts[fileIndex] > 0)
        .forEach(files::set);
    return files;
  }

  private static List<BoundsColumn> createBoundsColumns(List<FileMetadata> files, boolean isLarge) {
    long remainingBytes =
        (long) MAX_BOUNDS_BYTES_PER_FILE * (isLarge ? files.size() : MAX_FILE_COUNT);
    List<BoundsColumn> columns = new ArrayList<>();
    for (Field field : findBoundedFields(files)) {
      List<ColumnBounds> bounds = FileMetadata.listBounds(files, field);
      BoundsColumn column =
          BoundsColumn.of(
              field.name(), field.type(), bounds, !isLarge || BoundsColumn.isClustered(bounds));
      if (column.getRetainedBytes() > remainingBytes) {
        column = column.withoutFileBounds();
      }
      remainingBytes -= column.getRetainedBytes();
      columns.add(column);
    }
    return List.copyOf(columns);
  }

  /** Returns each column that has bounds, with its first such type, in order of priority. */
  private static List<Field> findBoundedFields(List<FileMetadata> files) {
    Map<String, Field> fields = new LinkedHashMap<>();
    Set<FileColumn> addedColumns = Sets.newIdentityHashSet();
    for (FileMetadata file : files) {
      for (int columnIndex = 0; columnIndex < file.columns().size(); columnIndex++) {
        FileColumn column = file.columns().get(columnIndex);
        if (file.bounds().get(columnIndex).minimum() != null && addedColumns.add(column)) {
          fields.putIfAbsent(
              column.name().toLowerCase(Locale.ROOT), new Field(column.name(), column.type()));
        }
      }
    }
    return fields.values().stream()
        .sorted(Comparator.comparing(Field::type, FooterReader.BOUNDS_PRIORITY))
        .toList();
  }
}
