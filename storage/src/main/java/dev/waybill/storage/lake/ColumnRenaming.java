package dev.waybill.storage.lake;

import dev.waybill.common.type.ListType;
import dev.waybill.common.type.StructType;
import dev.waybill.common.type.Type;
import dev.waybill.storage.parquet.IntervalText;
import dev.waybill.storage.parquet.ParquetErrors;
import dev.waybill.storage.parquet.ParquetFooter;
import dev.waybill.storage.parquet.ParquetSchema;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.apache.parquet.format.FieldRepetitionType;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.LogicalType;
import org.apache.parquet.format.MicroSeconds;
import org.apache.parquet.format.NanoSeconds;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.TimeType;
import org.apache.parquet.format.TimeUnit;
import org.apache.parquet.format.TimestampType;
import org.apache.parquet.format.UUIDType;
import org.jspecify.annotations.Nullable;

/**
 * Gives the columns and struct fields of one data file their current names in the table, after
 * which the Parquet reader matches them by name. A dropped field gets a name that no query uses.
 */
final class ColumnRenaming {
  private static final int UUID_BYTES = 16;

  private final boolean usesFieldIds;
  private final List<SchemaElement> elements;
  private int nextIndex = 1;
  private boolean isRenamed;

  private ColumnRenaming(boolean usesFieldIds, List<SchemaElement> elements) {
    this.usesFieldIds = usesFieldIds;
    this.elements = new ArrayList<>(elements);
  }

  static ParquetSchema renameColumns(ParquetFooter footer, LakeLayout layout) {
    FileMetaData metadata = footer.metadata();
    var renaming = new ColumnRenaming(layout.usesFieldIds(), metadata.getSchema());
    if (metadata.getSchema().stream().skip(1).noneMatch(renaming::hasFieldId)
        && layout.columns().stream().allMatch(column -> column.storedNames().isEmpty())) {
      throw ParquetErrors.createUnsupportedError(
          "a file without field ids in a table without a name mapping");
    }
    renaming.renameFields(metadata.getSchema().getFirst(), layout.columns());
    if (!renaming.isRenamed) {
      return footer.schema();
    }
    return ParquetSchema.parseMetadata(
        new FileMetaData(
                metadata.getVersion(),
                renaming.elements,
                metadata.getNum_rows(),
                metadata.getRow_groups())
            .setCreated_by(metadata.getCreated_by())
            .setKey_value_metadata(metadata.getKey_value_metadata())
            .setColumn_orders(metadata.getColumn_orders()));
  }

  private void renameFields(SchemaElement struct, List<MappedColumn> fields) {
    Map<Integer, MappedColumn> fieldsById = new HashMap<>();
    // Iceberg's name mapping distinguishes letter case, and Delta Lake's column names do not.
    Map<String, MappedColumn> fieldsByStoredName =
        usesFieldIds ? new HashMap<>() : new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
    for (MappedColumn field : fields) {
      fieldsById.put(field.id(), field);
      field.storedNames().forEach(name -> fieldsByStoredName.put(name, field));
    }
    for (int remainingCount = struct.getNum_children(); remainingCount > 0; remainingCount--) {
      SchemaElement element = elements.get(nextIndex);
      MappedColumn field =
          hasFieldId(element)
              ? fieldsById.get(element.getField_id())
              : fieldsByStoredName.get(element.getName());
      String name = field == null ? "$unmapped_" + nextIndex : field.name();
      if (!name.equals(element.getName())) {
        elements.set(nextIndex, element.deepCopy().setName(name));
        isRenamed = true;
      }
      visitValue(field);
    }
  }

  /** Advances past the next element and its descendants, which store {@code column}. */
  private void visitValue(@Nullable MappedColumn column) {
    if (column != null) {
      annotateElement(column.type());
    }
    SchemaElement element = elements.get(nextIndex++);
    if (column == null || column.children().isEmpty()) {
      for (long remainingCount = element.getNum_children(); remainingCount > 0; remainingCount--) {
        remainingCount += elements.get(nextIndex++).getNum_children();
      }
    } else if (column.type() instanceof StructType) {
      renameFields(element, column.children());
    } else if (element.getNum_children() != 1
        || elements.get(nextIndex).getRepetition_type() != FieldRepetitionType.REPEATED) {
      // A repeated field without an enclosing group is itself the element of a list.
      nextIndex--;
      visitValue(column.children().getFirst());
    } else if (column.type() instanceof ListType && isListElement(elements.get(nextIndex))) {
      visitValue(column.children().getFirst());
    } else {
      int childCount = elements.get(nextIndex++).getNum_children();
      for (int index = 0; index < childCount; index++) {
        visitValue(index < column.children().size() ? column.children().get(index) : null);
      }
    }
  }

  /**
   * Marks the next element as {@code type}, which a table may store as a plain integer or string.
   */
  private void annotateElement(Type type) {
    SchemaElement element = elements.get(nextIndex);
    boolean isPlainLong =
        element.getType() == org.apache.parquet.format.Type.INT64
            && !element.isSetLogicalType()
            && !element.isSetConverted_type();
    if (type.isInterval()) {
      element = element.deepCopy().setField_id(IntervalText.FIELD_ID);
    } else if (type.equals(Type.VARCHAR)
        && element.getType_length() == UUID_BYTES
        && !element.isSetLogicalType()) {
      element = element.deepCopy().setLogicalType(LogicalType.UUID(new UUIDType()));
    } else if (isPlainLong && type.equals(Type.TIME)) {
      element =
          element
              .deepCopy()
              .setLogicalType(
                  LogicalType.TIME(new TimeType(false, TimeUnit.MICROS(new MicroSeconds()))));
    } else if (isPlainLong && type.equals(Type.TIMESTAMP_NS)) {
      element =
          element
              .deepCopy()
              .setLogicalType(
                  LogicalType.TIMESTAMP(
                      new TimestampType(false, TimeUnit.NANOS(new NanoSeconds()))));
    } else {
      return;
    }
    elements.set(nextIndex, element);
    isRenamed = true;
  }

  /** Returns whether a list has the legacy form, without a level below the repeated one. */
  private static boolean isListElement(SchemaElement repeated) {
    return repeated.getNum_children() != 1
        || repeated.getName().equals("array")
        || repeated.getName().endsWith("_tuple");
  }

  private boolean hasFieldId(SchemaElement element) {
    return usesFieldIds
        && element.isSetField_id()
        && element.getField_id() != IntervalText.FIELD_ID;
  }
}
