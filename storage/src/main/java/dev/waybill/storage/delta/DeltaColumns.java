package dev.waybill.storage.delta;

import dev.waybill.storage.lake.DeclaredSchema;
import dev.waybill.storage.lake.LakeLayout;
import dev.waybill.storage.lake.MappedColumn;
import dev.waybill.storage.table.TableSchema;
import io.delta.kernel.Snapshot;
import io.delta.kernel.internal.util.ColumnMapping;
import io.delta.kernel.types.StructField;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The columns of one version of a table, in the forms that scans use. */
final class DeltaColumns {
  private static final Pattern CHAR_TYPE = Pattern.compile("char\\((\\d{1,9})\\)");

  private final ColumnMapping.ColumnMappingMode mappingMode;
  private final Set<String> partitionNames = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
  private final DeclaredSchema declaredSchema = new DeclaredSchema();
  private int nextColumnId;

  DeltaColumns(Snapshot snapshot) {
    mappingMode = ColumnMapping.getColumnMappingMode(snapshot.getTableProperties());
    partitionNames.addAll(snapshot.getPartitionColumnNames());
    for (StructField field : snapshot.getSchema().fields()) {
      declaredSchema.addColumn(field.getName(), field.getDataType(), mapField(field));
      Matcher charType =
          CHAR_TYPE.matcher(String.valueOf(field.getMetadata().get("__CHAR_VARCHAR_TYPE_STRING")));
      if (charType.matches()) {
        declaredSchema.setCharLength(field.getName(), Integer.parseInt(charType.group(1)));
      }
    }
  }

  TableSchema createSchema() {
    return declaredSchema.createSchema(this::isPartitionColumn);
  }

  LakeLayout createLayout(String tableUri) {
    return new LakeLayout(
        tableUri, mappingMode == ColumnMapping.ColumnMappingMode.ID, getColumns());
  }

  List<MappedColumn> getColumns() {
    return declaredSchema.getColumns();
  }

  boolean isPartitionColumn(MappedColumn column) {
    return partitionNames.contains(column.name());
  }

  private Optional<MappedColumn> mapField(StructField field) {
    boolean isMapped =
        ColumnMapping.isColumnMappingModeEnabled(mappingMode)
            && field.getMetadata().contains(ColumnMapping.COLUMN_MAPPING_ID_KEY);
    return DeltaTypes.toSqlType(field.getDataType())
        .map(type ->
            new MappedColumn(
                field.getName(),
                isMapped ? ColumnMapping.getColumnId(field) : nextColumnId++,
                type,
                List.of(isMapped ? ColumnMapping.getPhysicalName(field) : field.getName()),
                DeltaTypes.listComponents(field.getDataType()).stream()
                    .map(component -> mapField(component).orElseThrow())
                    .toList(),
                null));
  }
}
