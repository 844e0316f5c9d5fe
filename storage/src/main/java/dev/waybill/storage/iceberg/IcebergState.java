package dev.waybill.storage.iceberg;

import com.google.gson.Gson;
import dev.waybill.storage.lake.RowLineage;
import dev.waybill.storage.store.ObjectStores;
import dev.waybill.storage.table.ExternalFiles;
import dev.waybill.storage.table.FileSelection;
import java.util.ArrayList;
import java.util.Base64;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.iceberg.PartitionSpecParser;
import org.apache.iceberg.Schema;
import org.apache.iceberg.SchemaParser;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.SnapshotParser;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.util.LocationUtil;
import org.jspecify.annotations.Nullable;

/**
 * The part of a table's metadata that one snapshot requires. It stays valid when the metadata file
 * is deleted. Its JSON form is stored in the log, so the component names must not change.
 *
 * @param root the URI of the directory that holds the files below {@code location}
 * @param location the root of the table as its metadata spells it
 * @param droppedSchema the primitive top-level columns that only other schemas have
 * @param snapshot null if the table has no data yet
 * @param retainedFiles if present, scans read only the files whose indexes are in this bit set, in
 *     Base64
 * @param isConfined whether files outside {@code root} are refused
 * @param allowedLocations if present, files that are below none of these URIs are refused
 */
record IcebergState(
    @Nullable String metadataLocation,
    String root,
    String location,
    String tableId,
    String schema,
    String droppedSchema,
    List<String> partitionSpecs,
    @Nullable String nameMapping,
    @Nullable String snapshot,
    @Nullable String retainedFiles,
    boolean isConfined,
    @Nullable List<String> allowedLocations) {
  private static final int MAX_FORMAT_VERSION = 3;
  private static final Gson GSON = new Gson();

  static IcebergState of(
      TableMetadata metadata, String root, Schema schema, @Nullable Snapshot snapshot) {
    if (metadata.formatVersion() > MAX_FORMAT_VERSION) {
      throw new UnsupportedOperationException(
          "Iceberg format version " + metadata.formatVersion() + " is not supported");
    } else if (snapshot != null && snapshot.keyId() != null) {
      throw new UnsupportedOperationException("Iceberg table encryption is not supported");
    }
    Map<Integer, Types.NestedField> droppedFields = new TreeMap<>();
    metadata.schemas().stream()
        .sorted(Comparator.comparingInt(Schema::schemaId))
        .flatMap(other -> other.columns().stream())
        .filter(
            field -> field.type().isPrimitiveType() && schema.findField(field.fieldId()) == null)
        .forEach(field ->
            droppedFields.put(
                field.fieldId(),
                Types.NestedField.from(field).withName("$dropped_" + field.fieldId()).build()));
    return new IcebergState(
        metadata.metadataFileLocation(),
        root,
        LocationUtil.stripTrailingSlash(metadata.location()),
        String.valueOf(metadata.uuid()),
        SchemaParser.toJson(ColumnComments.upgradeSchema(schema, metadata.schemas())),
        SchemaParser.toJson(new Schema(List.copyOf(droppedFields.values()))),
        metadata.specs().stream().map(PartitionSpecParser::toJson).toList(),
        metadata.properties().get(TableProperties.DEFAULT_NAME_MAPPING),
        snapshot == null ? null : SnapshotParser.toJson(snapshot, false),
        null,
        /* isConfined= */ false,
        null);
  }

  IcebergState withRetainedFiles(BitSet fileIndexes) {
    return new IcebergState(
        metadataLocation,
        root,
        location,
        tableId,
        schema,
        droppedSchema,
        partitionSpecs,
        nameMapping,
        snapshot,
        Base64.getEncoder().encodeToString(fileIndexes.toByteArray()),
        isConfined,
        allowedLocations);
  }

  /** Like dropped columns, those of {@link RowLineage} are readable, but not in the schema. */
  IcebergState withRowLineage() {
    List<Types.NestedField> fields =
        new ArrayList<>(SchemaParser.fromJson(droppedSchema).columns());
    for (RowLineage column : RowLineage.values()) {
      fields.add(
          Types.NestedField.optional(
              column.getFieldId(), column.getColumnName(), Types.LongType.get()));
    }
    return new IcebergState(
        metadataLocation,
        root,
        location,
        tableId,
        schema,
        SchemaParser.toJson(new Schema(fields)),
        partitionSpecs,
        nameMapping,
        snapshot,
        retainedFiles,
        isConfined,
        allowedLocations);
  }

  IcebergState withConfinement(boolean isEnabled) {
    return withConfinement(isEnabled, allowedLocations);
  }

  IcebergState withConfinement(boolean isEnabled, @Nullable List<String> locations) {
    return new IcebergState(
        metadataLocation,
        root,
        location,
        tableId,
        schema,
        droppedSchema,
        partitionSpecs,
        nameMapping,
        snapshot,
        retainedFiles,
        isEnabled,
        locations);
  }

  /** Returns those of {@code files} that {@link #retainedFiles} permits. */
  FileSelection restrictFiles(FileSelection files) {
    if (retainedFiles == null) {
      return files;
    }
    BitSet fileIndexes = BitSet.valueOf(Base64.getDecoder().decode(retainedFiles));
    var positions = new BitSet();
    var position = new AtomicInteger();
    files.visitFiles(
        (_, index) -> positions.set(position.getAndIncrement(), fileIndexes.get(index)));
    return files.retainFiles(positions);
  }

  static IcebergState parseState(String text) {
    return GSON.fromJson(text, IcebergState.class);
  }

  String formatState() {
    return GSON.toJson(this);
  }

  boolean containsPath(String path) {
    return path.startsWith(location)
        && path.startsWith("/", location.length())
        && !path.startsWith("//", location.length());
  }

  /** Returns a path of the metadata in the form of {@code DataFile.path}. */
  String relativizePath(String path) {
    String result =
        containsPath(path)
            ? path.substring(location.length() + 1)
            : ObjectStores.open(path).getUri();
    if (isConfined) {
      ExternalFiles.verifyInsideTable(root, result);
    }
    if (allowedLocations != null) {
      ExternalFiles.verifyInsideLocations(root, result, allowedLocations);
    }
    return result;
  }

  /** Throws PERMISSION_DENIED if the table must not use {@code path}. */
  void verifyPath(String path) {
    var _ = relativizePath(path);
  }

  /** Returns access to the metadata files, also if the table was copied to another directory. */
  ObjectStoreFileIo createFileIo() {
    return new ObjectStoreFileIo(location + "/", root + "/");
  }
}
