package dev.waybill.storage.table;

import dev.waybill.common.type.Field;
import dev.waybill.common.type.FieldPaths;
import dev.waybill.common.type.StructType;
import dev.waybill.common.type.Type;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * The columns of a table. Names keep their letter case and are unique when case is ignored.
 *
 * @param fields the readable columns
 * @param partitionFieldIndexes the fields that have one value per file. Those of a directory are
 *     last
 * @param unsupportedColumns for each unreadable column, the error message for a reference to it
 * @param comparisonTypes the numeric type of each {@link NumericTextColumn}
 * @param charLengths the length of each VARCHAR column that Spark declared as CHAR(n)
 */
public record TableSchema(
    List<Field> fields,
    List<Integer> partitionFieldIndexes,
    Map<String, String> unsupportedColumns,
    Map<String, Type> comparisonTypes,
    Map<String, Integer> charLengths) {
  /** Creates a schema whose last {@code partitionFieldCount} fields are partition fields. */
  public TableSchema(
      List<Field> fields,
      int partitionFieldCount,
      Map<String, String> unsupportedColumns,
      Map<String, Type> comparisonTypes) {
    this(
        fields,
        IntStream.range(fields.size() - partitionFieldCount, fields.size()).boxed().toList(),
        unsupportedColumns,
        comparisonTypes,
        Map.of());
  }

  public static TableSchema of(List<Field> fields) {
    return new TableSchema(fields, 0, Map.of(), Map.of());
  }

  public boolean isPartitionField(int fieldIndex) {
    return partitionFieldIndexes.contains(fieldIndex);
  }

  public List<Field> getPartitionFields() {
    return partitionFieldIndexes.stream().map(fields::get).toList();
  }

  /**
   * Returns the index of a column or of a {@linkplain FieldPaths path} into one, or -1. The indexes
   * of paths follow those of the columns.
   */
  public int findFieldIndex(String name) {
    List<Field> candidates = FieldPaths.isPath(name) ? listFieldsAndPaths() : fields;
    return IntStream.range(0, candidates.size())
        .filter(index -> candidates.get(index).name().equalsIgnoreCase(name))
        .findFirst()
        .orElse(-1);
  }

  /** Returns the column or path with an index from {@link #findFieldIndex}. */
  public Field getField(int fieldIndex) {
    return (fieldIndex < fields.size() ? fields : listFieldsAndPaths()).get(fieldIndex);
  }

  public List<Field> listFieldsAndPaths() {
    List<Field> result = new ArrayList<>(fields);
    for (int parentIndex = 0; parentIndex < result.size(); parentIndex++) {
      Field parent = result.get(parentIndex);
      StructType struct = FieldPaths.findStruct(parent.type());
      for (int index = 0; struct != null && index < struct.fields().size(); index++) {
        result.add(
            new Field(
                FieldPaths.appendField(parent.name(), struct.getStoredName(index)),
                FieldPaths.projectField(parent.type(), index)));
      }
    }
    return result;
  }
}
