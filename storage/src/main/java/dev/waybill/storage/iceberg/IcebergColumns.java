package dev.waybill.storage.iceberg;

import dev.waybill.common.type.PaddedColumn;
import dev.waybill.common.type.Type;
import dev.waybill.storage.lake.DeclaredSchema;
import dev.waybill.storage.lake.LakeLayout;
import dev.waybill.storage.lake.MappedColumn;
import dev.waybill.storage.scan.ExactText;
import dev.waybill.storage.table.TableSchema;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.PartitionSpecParser;
import org.apache.iceberg.Schema;
import org.apache.iceberg.SchemaParser;
import org.apache.iceberg.mapping.MappedField;
import org.apache.iceberg.mapping.NameMapping;
import org.apache.iceberg.mapping.NameMappingParser;
import org.apache.iceberg.types.Types;
import org.jspecify.annotations.Nullable;

/** The columns and partition specs of an {@link IcebergState}, in the forms that scans use. */
final class IcebergColumns {
  private final Schema schema;
  private final @Nullable NameMapping nameMapping;
  private final DeclaredSchema declaredSchema = new DeclaredSchema();
  private final LakeLayout layout;
  private final List<MappedColumn> plainColumns;
  private final Map<Integer, PartitionSpec> specsById;

  IcebergColumns(IcebergState state) {
    schema = SchemaParser.fromJson(state.schema());
    nameMapping =
        state.nameMapping() == null ? null : NameMappingParser.fromJson(state.nameMapping());
    schema
        .columns()
        .forEach(field -> declaredSchema.addColumn(field.name(), field.type(), mapField(field)));
    plainColumns =
        declaredSchema.getColumns().stream()
            .flatMap(MappedColumn::streamScalars)
            .filter(this::hasPlainValues)
            .toList();
    List<Types.NestedField> droppedFields = SchemaParser.fromJson(state.droppedSchema()).columns();
    layout =
        new LakeLayout(
            state.location(),
            /* usesFieldIds= */ true,
            Stream.concat(
                    declaredSchema.getColumns().stream(),
                    droppedFields.stream().flatMap(field -> mapField(field).stream()))
                .toList());
    // Deletes apply by partition, so the partition values of dropped columns are still required.
    // Unique names prevent conflicts between the columns and the partition fields of other times.
    var allFields =
        new Schema(
            Stream.concat(schema.columns().stream(), droppedFields.stream())
                .map(field -> Types.NestedField.from(field).withName("$" + field.fieldId()).build())
                .toList());
    specsById =
        state.partitionSpecs().stream()
            .map(json -> PartitionSpecParser.fromJson(allFields, json))
            .collect(Collectors.toMap(PartitionSpec::specId, spec -> spec));
  }

  List<PaddedColumn> findPaddedColumns() {
    return ColumnComments.findPaddedColumns(schema);
  }

  LakeLayout getLayout() {
    return layout;
  }

  Map<Integer, PartitionSpec> getSpecsById() {
    return specsById;
  }

  PartitionSpec getSpec(int specId) {
    return Objects.requireNonNull(
        specsById.get(specId), () -> "partition spec " + specId + " is missing");
  }

  /** Returns the schema, in which a column is a partition field if each spec has its identity. */
  TableSchema createSchema(Set<Integer> specIds) {
    return declaredSchema.createSchema(column ->
        !specIds.isEmpty()
            && hasPlainValues(column)
            && specIds.stream()
                .allMatch(specId -> getSpec(specId).identitySourceIds().contains(column.id())));
  }

  /**
   * Returns the columns and struct fields whose Iceberg values and order are those of their SQL
   * types.
   */
  List<MappedColumn> getPlainColumns() {
    return plainColumns;
  }

  org.apache.iceberg.types.Type getType(MappedColumn column) {
    return schema.findType(column.id());
  }

  private boolean hasPlainValues(MappedColumn column) {
    var type = getType(column);
    return type.isPrimitiveType()
        && !(type instanceof Types.UUIDType)
        && !(type instanceof Types.UnknownType)
        && IcebergTypes.toSqlType(type)
            .filter(plain ->
                plain.kind() == column.type().kind()
                    || (plain.isInteger() && column.type().isInteger()))
            .isPresent();
  }

  private Optional<MappedColumn> mapField(Types.NestedField field) {
    return StoredTypes.findSqlType(field).flatMap(type -> mapField(field, type));
  }

  private Optional<MappedColumn> mapField(Types.NestedField field, Type sqlType) {
    MappedField mapped = nameMapping == null ? null : nameMapping.find(field.fieldId());
    List<Types.NestedField> children =
        field.type().isNestedType() ? field.type().asNestedType().fields() : List.of();
    List<MappedColumn> mappedChildren =
        IntStream.range(0, children.size())
            .boxed()
            .filter(index -> children.get(index).initialDefault() == null)
            .flatMap(
                index -> mapField(children.get(index), sqlType.getChildTypes().get(index)).stream())
            .toList();
    return Optional.of(sqlType)
        .filter(_ -> mappedChildren.size() == children.size())
        .map(type ->
            new MappedColumn(
                field.name(),
                field.fieldId(),
                type,
                mapped == null ? List.of() : mapped.names().stream().sorted().toList(),
                mappedChildren,
                field.initialDefault() == null
                    ? null
                    : ExactText.formatValue(
                            type, IcebergTypes.toSqlValue(type, field.initialDefault()))
                        .orElseThrow()));
  }
}
