package dev.waybill.storage.iceberg;

import dev.waybill.common.error.WaybillException;
import dev.waybill.common.type.Field;
import dev.waybill.storage.table.DataFile;
import dev.waybill.storage.table.FileListing;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.apache.iceberg.ContentFile;
import org.apache.iceberg.ManifestContent;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.ManifestFiles;
import org.apache.iceberg.ManifestReader;
import org.apache.iceberg.PartitionField;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.types.Types;

/** The files of one snapshot, as its manifests describe them. */
record ManifestListing(IcebergState state, TableMetadata metadata, long snapshotId)
    implements FileListing {
  @Override
  public List<Field> listPartitionFields() {
    return List.copyOf(getFieldsById().values());
  }

  @Override
  public void visitFiles(Consumer<FileListing.Entry> visitor) {
    Snapshot snapshot = metadata.snapshot(snapshotId);
    ObjectStoreFileIo io = state.createFileIo();
    Map<Integer, Field> fields = getFieldsById();
    // Resolving the table has verified the path of the manifest list.
    for (ManifestFile manifest :
        snapshot == null ? List.<ManifestFile>of() : snapshot.allManifests(io)) {
      state.verifyPath(manifest.path());
      try (ManifestReader<? extends ContentFile<?>> files =
          manifest.content() == ManifestContent.DATA
              ? ManifestFiles.read(manifest, io, metadata.specsById())
              : ManifestFiles.readDeleteManifest(manifest, io, metadata.specsById())) {
        List<PartitionField> spec = metadata.spec(manifest.partitionSpecId()).fields();
        files.forEach(file -> visitor.accept(describeFile(file, spec, fields)));
      } catch (IOException e) {
        throw WaybillException.from(e);
      }
    }
  }

  private FileListing.Entry describeFile(
      ContentFile<?> file, List<PartitionField> spec, Map<Integer, Field> fields) {
    Map<Integer, Object> values = new HashMap<>();
    for (int index = 0; index < spec.size(); index++) {
      Object value = file.partition().get(index, Object.class);
      Field field = fields.get(spec.get(index).fieldId());
      if (value != null && field != null) {
        values.put(spec.get(index).fieldId(), IcebergTypes.toSqlValue(field.type(), value));
      }
    }
    return new FileListing.Entry(
        file.content().id(),
        DataFile.resolveUri(state.root(), state.relativizePath(file.location())),
        file.format().name(),
        file.specId(),
        fields.keySet().stream().map(values::get).toList(),
        file.recordCount(),
        file.fileSizeInBytes());
  }

  /** Returns the fields of all partitionings. Of several with one name, it has the last. */
  private Map<Integer, Field> getFieldsById() {
    Map<Integer, Field> fields = new TreeMap<>();
    for (PartitionSpec spec : metadata.specs()) {
      for (Types.NestedField field : spec.partitionType().fields()) {
        IcebergTypes.toSqlType(field.type())
            .ifPresent(type -> {
              fields.values().removeIf(other -> other.name().equalsIgnoreCase(field.name()));
              fields.put(field.fieldId(), new Field(field.name(), type));
            });
      }
    }
    return fields;
  }
}
