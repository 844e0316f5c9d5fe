package dev.waybill.storage.iceberg;

import dev.waybill.storage.lake.FileAttribute;
import dev.waybill.storage.lake.MappedColumn;
import dev.waybill.storage.lake.RowLineage;
import dev.waybill.storage.scan.ExactText;
import dev.waybill.storage.store.ObjectInfo;
import dev.waybill.storage.table.ColumnBounds;
import dev.waybill.storage.table.DataFile;
import dev.waybill.storage.table.FileMetadata;
import dev.waybill.storage.table.FileMetadata.FileColumn;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import org.apache.iceberg.ContentFile;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.PartitionField;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.types.Conversions;
import org.jspecify.annotations.Nullable;

/** Converts the manifest entries of one partition spec to the metadata that planning uses. */
final class DataFileConverter {
  private final IcebergState state;
  private final IcebergColumns columns;
  private final PartitionSpec spec;
  private final String versionPrefix;
  private final boolean hasRowLineage;

  /** The source column of each partition field that has a usable one, by the field's index. */
  private final Map<Integer, MappedColumn> sourceColumns = new LinkedHashMap<>();

  private final List<FileColumn> fileColumns;
  private final List<MappedColumn> boundedColumns;

  DataFileConverter(IcebergState state, IcebergColumns columns, PartitionSpec spec) {
    this.state = state;
    this.columns = columns;
    this.spec = spec;
    hasRowLineage = columns.getLayout().findColumn(RowLineage.ROW_ID.getFieldId()).isPresent();
    versionPrefix =
        ObjectInfo.IMMUTABLE_PREFIX + Integer.toHexString(state.tableId().hashCode()) + "-";
    List<MappedColumn> plainColumns = columns.getPlainColumns();
    for (PartitionField field : spec.fields()) {
      plainColumns.stream()
          .filter(column -> column.id() == field.sourceId())
          .forEach(column -> sourceColumns.put(spec.fields().indexOf(field), column));
    }
    boundedColumns = FileColumn.selectBoundedColumns(plainColumns, MappedColumn::type);
    fileColumns = boundedColumns.stream().map(column -> FileColumn.of(column.toField())).toList();
  }

  int getBoundedColumnCount() {
    return boundedColumns.size();
  }

  /** Returns the partition key under which segments store the values of a bucket transform. */
  static Optional<String> findBucketKey(PartitionField field) {
    String transform = field.transform().toString();
    return transform.startsWith("bucket[")
        ? Optional.of("$" + transform + field.sourceId())
        : Optional.empty();
  }

  /** Returns the bounds that the partition summaries of {@code manifest} imply, by column name. */
  Map<String, ColumnBounds> summarizeManifest(ManifestFile manifest) {
    Map<String, ColumnBounds> boundsByColumn = new HashMap<>();
    if (manifest.partitions() == null || manifest.partitions().size() != spec.fields().size()) {
      return boundsByColumn;
    }
    sourceColumns.forEach((index, column) -> {
      ManifestFile.PartitionFieldSummary summary = manifest.partitions().get(index);
      var type = spec.partitionType().fields().get(index).type();
      if (summary.lowerBound() != null && summary.upperBound() != null) {
        ColumnBounds bounds =
            IcebergBounds.invertTransform(
                spec.fields().get(index),
                column.type(),
                Conversions.fromByteBuffer(type, summary.lowerBound()),
                Conversions.fromByteBuffer(type, summary.upperBound()),
                summary.containsNull());
        if (bounds.minimum() != null) {
          boundsByColumn.put(column.name(), bounds);
        }
      }
    });
    return Map.copyOf(boundsByColumn);
  }

  FileMetadata convertFile(ContentFile<?> file, List<DeleteManifest> deleteManifests) {
    DeleteManifest.verifyReadable(file);
    String path = state.relativizePath(file.location());
    List<String> attributes = findDeletes(file, path, deleteManifests);
    boolean hasDeletes = !attributes.isEmpty();
    if (!state.containsPath(file.location())) {
      attributes.add(new FileAttribute.Location(file.location()).formatAttribute());
    }
    if (hasRowLineage) {
      attributes.add(RowLineage.FIRST_ROW_ID.formatAttribute(file.firstRowId()));
      attributes.add(RowLineage.DATA_SEQUENCE_NUMBER.formatAttribute(file.dataSequenceNumber()));
    }
    Map<String, Optional<String>> partitionTexts = new LinkedHashMap<>();
    sourceColumns.forEach((index, column) -> {
      PartitionField field = spec.fields().get(index);
      Object value = file.partition().get(index, Object.class);
      if (field.transform().isIdentity()) {
        Optional<String> text =
            ExactText.formatValue(
                column.type(),
                value == null ? null : IcebergTypes.toSqlValue(column.type(), value));
        partitionTexts.put(column.name(), text);
        attributes.add(new FileAttribute.Constant(column.id(), text).formatAttribute());
      }
      findBucketKey(field)
          .ifPresent(key -> partitionTexts.put(key, Optional.of(String.valueOf(value))));
    });
    return new FileMetadata(
        new DataFile(
            path,
            file.fileSizeInBytes(),
            versionPrefix + file.fileSequenceNumber(),
            file.recordCount(),
            attributes,
            hasDeletes),
        partitionTexts,
        fileColumns,
        boundedColumns.stream().map(column -> computeBounds(file, column)).toList());
  }

  private ColumnBounds computeBounds(ContentFile<?> file, MappedColumn column) {
    ColumnBounds bounds = IcebergBounds.readMetrics(file, column, columns.getType(column));
    for (int index = 0;
        index < spec.fields().size() && bounds.equals(ColumnBounds.UNKNOWN);
        index++) {
      Object value =
          column.equals(sourceColumns.get(index))
              ? file.partition().get(index, Object.class)
              : null;
      if (value != null) {
        bounds =
            IcebergBounds.invertTransform(
                spec.fields().get(index), column.type(), value, value, /* mayHaveNull= */ false);
      }
    }
    return bounds;
  }

  /** Returns the attributes of the applicable deletes, in an order that no manifest affects. */
  private static List<String> findDeletes(
      ContentFile<?> file, String path, List<DeleteManifest> deleteManifests) {
    List<DeleteManifest.Entry> entries = new ArrayList<>();
    List<@Nullable Object> partitionKey = DeleteManifest.createPartitionKey(file);
    deleteManifests.forEach(manifest -> manifest.collectEntries(file, path, partitionKey, entries));
    // A deletion vector contains all earlier position deletes of its file.
    if (entries.stream()
        .anyMatch(entry -> entry.attribute() instanceof FileAttribute.StoredVector)) {
      entries.removeIf(entry -> entry.attribute() instanceof FileAttribute.PositionFile);
    }
    return entries.stream()
        .map(entry -> entry.attribute().formatAttribute())
        .sorted()
        .collect(Collectors.toCollection(ArrayList::new));
  }
}
