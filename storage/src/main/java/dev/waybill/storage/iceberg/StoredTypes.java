package dev.waybill.storage.iceberg;

import com.google.common.collect.Streams;
import dev.waybill.common.type.Field;
import dev.waybill.common.type.IntervalType;
import dev.waybill.common.type.ListType;
import dev.waybill.common.type.MapType;
import dev.waybill.common.type.PaddedColumn;
import dev.waybill.common.type.StructType;
import dev.waybill.common.type.Type;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.iceberg.Schema;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.types.Types.NestedField;

/**
 * Stores SQL types in Iceberg types that other engines can read.
 *
 * <p>If a column's Iceberg type does not imply its SQL type, {@link ColumnComments} declare it.
 */
public final class StoredTypes {

  /** Spark cannot open a table that has a column of Iceberg's time or timestamp_ns. */
  private static final Map<String, Type> DECLARED_TYPES =
      Stream.concat(
              IntervalType.streamTypes(),
              Stream.of(
                  Type.TINYINT,
                  Type.SMALLINT,
                  Type.HUGEINT,
                  Type.JSON,
                  Type.VOID,
                  Type.TIME,
                  Type.TIMESTAMP_NS,
                  Type.INTERVAL))
          .collect(Collectors.toMap(Type::toString, type -> type));

  private StoredTypes() {}

  /** Returns a schema with provisional field ids. */
  public static Schema createSchema(
      List<Field> fields, List<String> requiredNames, List<PaddedColumn> paddedColumns) {
    IntSupplier idAllocator = new AtomicInteger()::incrementAndGet;
    List<NestedField> columns = new ArrayList<>();
    for (Field field : fields) {
      List<String> typeNames =
          paddedColumns.stream()
              .filter(column -> column.name().equals(field.name()))
              .findFirst()
              .map(column -> List.of(ColumnComments.formatPaddedType(column)))
              .orElseGet(() -> streamLeafTypes(field.type()).map(Type::toString).toList());
      NestedField column =
          NestedField.builder()
              .withId(idAllocator.getAsInt())
              .withName(field.name())
              .ofType(toIcebergType(field.type(), idAllocator))
              .isOptional(!requiredNames.contains(field.name()))
              .build();
      columns.add(ColumnComments.addComments(column, typeNames));
    }
    return new Schema(columns);
  }

  /** Returns the SQL type of the top-level {@code column}, or empty if there is none. */
  public static Optional<Type> findSqlType(NestedField column) {
    return IcebergTypes.toSqlType(column.type())
        .map(type ->
            applyDeclaration(
                type, column.type(), ColumnComments.parseTypeNames(column).iterator()));
  }

  static boolean isDeclaredType(String typeName) {
    return DECLARED_TYPES.containsKey(typeName);
  }

  /**
   * Returns whether a data file that is read without its table has other types than {@code fields}.
   */
  public static boolean requiresDeclaration(List<Field> fields) {
    return fields.stream()
        .flatMap(field -> streamLeafTypes(field.type()))
        .anyMatch(
            type -> type.equals(Type.TIME) || type.equals(Type.TIMESTAMP_NS) || type.isInterval());
  }

  private static Stream<Type> streamLeafTypes(Type type) {
    return type.isNested()
        ? type.getChildTypes().stream().flatMap(StoredTypes::streamLeafTypes)
        : Stream.of(type);
  }

  /** Ignores a name that does not fit, as after another engine has widened the column. */
  private static Type applyDeclaration(
      Type type, org.apache.iceberg.types.Type storedType, Iterator<String> typeNames) {
    if (type instanceof ListType(Type elementType)) {
      return new ListType(
          applyDeclaration(elementType, storedType.asListType().elementType(), typeNames));
    } else if (type instanceof MapType(Type keyType, Type valueType)) {
      return new MapType(
          applyDeclaration(keyType, storedType.asMapType().keyType(), typeNames),
          applyDeclaration(valueType, storedType.asMapType().valueType(), typeNames));
    }
    String typeName = typeNames.hasNext() ? typeNames.next() : "";
    if (type instanceof StructType(List<Field> fields)) {
      return new StructType(
          Streams.zip(
                  fields.stream(),
                  storedType.asStructType().fields().stream(),
                  (field, stored) ->
                      new Field(
                          field.name(),
                          applyDeclaration(
                              field.type(),
                              stored.type(),
                              ColumnComments.parseTypeNames(stored).iterator())))
              .toList());
    }
    return Optional.ofNullable(DECLARED_TYPES.get(typeName))
        .filter(declared ->
            IcebergTypes.toSqlType(toIcebergType(declared, () -> 0)).equals(Optional.of(type)))
        .orElse(type);
  }

  private static org.apache.iceberg.types.Type toIcebergType(Type type, IntSupplier idAllocator) {
    List<org.apache.iceberg.types.Type> children =
        type.getChildTypes().stream().map(child -> toIcebergType(child, idAllocator)).toList();
    return switch (type.kind()) {
      case BOOLEAN -> Types.BooleanType.get();
      case TINYINT, SMALLINT, INTEGER -> Types.IntegerType.get();
      case BIGINT, TIME, TIMESTAMP_NS -> Types.LongType.get();
      case REAL -> Types.FloatType.get();
      case DOUBLE -> Types.DoubleType.get();
      case DECIMAL -> Types.DecimalType.of(type.precision(), type.scale());
      case VARCHAR, INTERVAL -> Types.StringType.get();
      case VARBINARY -> Types.BinaryType.get();
      case DATE -> Types.DateType.get();
      case TIMESTAMP -> Types.TimestampType.withoutZone();
      case TIMESTAMPTZ -> Types.TimestampType.withZone();
      case LIST -> Types.ListType.ofOptional(idAllocator.getAsInt(), children.getFirst());
      case MAP ->
          Types.MapType.ofOptional(
              idAllocator.getAsInt(),
              idAllocator.getAsInt(),
              children.getFirst(),
              children.getLast());
      case STRUCT ->
          Types.StructType.of(
              IntStream.range(0, children.size())
                  .mapToObj(index ->
                      NestedField.optional(
                          idAllocator.getAsInt(),
                          ((StructType) type).getStoredName(index),
                          children.get(index)))
                  .toList());
    };
  }
}
