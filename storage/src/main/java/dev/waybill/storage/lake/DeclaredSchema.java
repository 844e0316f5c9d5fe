package dev.waybill.storage.lake;

import dev.waybill.common.type.Field;
import dev.waybill.common.type.StructType;
import dev.waybill.common.type.Type;
import dev.waybill.storage.table.TableSchema;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** Collects the top-level columns that a table's metadata declares. */
public final class DeclaredSchema {
  private final List<MappedColumn> columns = new ArrayList<>();
  private final Set<String> names = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
  private final Map<String, String> unsupportedColumns =
      new TreeMap<>(String.CASE_INSENSITIVE_ORDER);

  private final Map<String, Integer> charLengths = new TreeMap<>();

  /** Returns a STRUCT, or empty if it has no field or two names differ only in letter case. */
  public static Optional<Type> createStructType(List<Field> fields) {
    Set<String> names = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
    return !fields.isEmpty() && fields.stream().map(Field::name).allMatch(names::add)
        ? Optional.of(new StructType(fields))
        : Optional.empty();
  }

  /** Adds a column. {@code column} is empty if no SQL type represents {@code declaredType}. */
  public void addColumn(String name, Object declaredType, Optional<MappedColumn> column) {
    if (!names.add(name)) {
      columns.removeIf(other -> other.name().equalsIgnoreCase(name));
      unsupportedColumns.put(
          name,
          "Column '%s' is ambiguous: several columns have this name when letter case is ignored"
              .formatted(name));
    } else if (column.isEmpty()) {
      unsupportedColumns.put(
          name, "Column '%s' has the unsupported type %s".formatted(name, declaredType));
    } else {
      columns.add(column.get());
    }
  }

  public void setCharLength(String name, int length) {
    charLengths.put(name, length);
  }

  /** Returns the readable columns. */
  public List<MappedColumn> getColumns() {
    return List.copyOf(columns);
  }

  public TableSchema createSchema(Predicate<MappedColumn> isPartitionColumn) {
    return new TableSchema(
        columns.stream().map(MappedColumn::toField).toList(),
        IntStream.range(0, columns.size())
            .filter(index -> isPartitionColumn.test(columns.get(index)))
            .boxed()
            .toList(),
        unsupportedColumns,
        Map.of(),
        Map.copyOf(charLengths));
  }
}
