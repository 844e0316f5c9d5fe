package dev.waybill.storage.avro;

import dev.waybill.common.type.Field;
import dev.waybill.common.type.ListType;
import dev.waybill.common.type.MapType;
import dev.waybill.common.type.StructType;
import dev.waybill.common.type.Type;
import dev.waybill.common.vector.Values;
import dev.waybill.storage.lake.DeclaredSchema;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.avro.LogicalTypes;
import org.apache.avro.Schema;
import org.apache.avro.generic.GenericFixed;
import org.apache.avro.generic.GenericRecord;
import org.apache.iceberg.util.ByteBuffers;
import org.jspecify.annotations.Nullable;

/** Maps Avro's types and values to SQL, as Spark does. */
final class AvroTypes {
  private static final int MAX_DEPTH = 32;
  private static final int MAX_NODE_COUNT = 50_000;

  private int nodeCount;

  private AvroTypes() {}

  /** Returns empty for a recursive type, and a union of several types. */
  static Optional<Type> findSqlType(Schema schema) {
    return new AvroTypes().convertType(schema, 0);
  }

  /** Returns the only type besides null of a union, or any other {@code schema} itself. */
  static Schema removeNull(Schema schema) {
    List<Schema> types =
        schema.isUnion()
            ? schema.getTypes().stream().filter(type -> type.getType() != Schema.Type.NULL).toList()
            : List.of();
    return types.size() == 1 ? types.getFirst() : schema;
  }

  /** Returns the factor from the stored integers to the values of the SQL type. */
  static long getScale(Schema schema) {
    return getLogicalName(schema).endsWith("-millis") ? 1000 : 1;
  }

  /**
   * Returns the boxed SQL value of the part of {@code value} at {@code path}, as the table's {@code
   * type}. Fields correspond by name.
   */
  static @Nullable Object convertValue(
      @Nullable Object value, Schema nullableSchema, List<String> path, Type type) {
    Schema schema = removeNull(nullableSchema);
    return switch (value) {
      case null -> null;
      case GenericRecord record when !path.isEmpty() ->
          convertField(record, path.getFirst(), path.subList(1, path.size()), type);
      case GenericRecord record ->
          ((StructType) type)
              .fields().stream()
                  .map(field -> convertField(record, field.name(), path, field.type()))
                  .toList();
      case Collection<?> elements ->
          elements.stream()
              .map(element ->
                  convertValue(
                      element, schema.getElementType(), path, ListType.getElementType(type)))
              .toList();
      case Map<?, ?> entries ->
          entries.entrySet().stream()
              .map(entry ->
                  Arrays.asList(
                      entry.getKey().toString(),
                      convertValue(
                          entry.getValue(),
                          schema.getValueType(),
                          path,
                          type.getChildTypes().getLast())))
              .toList();
      case Integer _, Long _ ->
          Values.decodeLong(
              type, Math.multiplyExact(((Number) value).longValue(), getScale(schema)));
      case Number number -> number.doubleValue();
      case Boolean flag -> flag;
      case GenericFixed fixed -> convertBytes(fixed.bytes().clone(), type);
      case ByteBuffer buffer -> convertBytes(ByteBuffers.toByteArray(buffer), type);
      default -> value.toString();
    };
  }

  private static @Nullable Object convertField(
      GenericRecord record, String name, List<String> path, Type type) {
    Schema.Field field = findField(record.getSchema(), name);
    return field == null ? null : convertValue(record.get(field.pos()), field.schema(), path, type);
  }

  static Schema.@Nullable Field findField(Schema record, String name) {
    Schema.Field exact = record.getField(name);
    return exact != null
        ? exact
        : record.getFields().stream()
            .filter(field -> field.name().equalsIgnoreCase(name))
            .findFirst()
            .orElse(null);
  }

  private static Object convertBytes(byte[] bytes, Type type) {
    return type.isDecimal() ? new BigDecimal(new BigInteger(bytes), type.scale()) : bytes;
  }

  private Optional<Type> convertType(Schema nullableSchema, int depth) {
    Schema schema = removeNull(nullableSchema);
    if (depth > MAX_DEPTH || ++nodeCount > MAX_NODE_COUNT) {
      return Optional.empty();
    } else if (schema.getLogicalType() instanceof LogicalTypes.Decimal decimal) {
      return decimal.getPrecision() > Type.MAX_DECIMAL_PRECISION
          ? Optional.empty()
          : Optional.of(Type.ofDecimal(decimal.getPrecision(), decimal.getScale()));
    }
    String logicalName = getLogicalName(schema);
    return switch (schema.getType()) {
      case BOOLEAN -> Optional.of(Type.BOOLEAN);
      case INT, LONG ->
          Optional.of(
              convertInteger(
                  logicalName, schema.getType() == Schema.Type.INT ? Type.INTEGER : Type.BIGINT));
      case FLOAT -> Optional.of(Type.REAL);
      case DOUBLE -> Optional.of(Type.DOUBLE);
      case STRING, ENUM -> Optional.of(Type.VARCHAR);
      case BYTES, FIXED -> Optional.of(Type.VARBINARY);
      case ARRAY -> convertType(schema.getElementType(), depth + 1).map(ListType::new);
      case MAP ->
          convertType(schema.getValueType(), depth + 1)
              .map(value -> new MapType(Type.VARCHAR, value));
      case RECORD -> {
        List<Field> fields = new ArrayList<>();
        schema
            .getFields()
            .forEach(field ->
                convertType(field.schema(), depth + 1)
                    .ifPresent(type -> fields.add(new Field(field.name(), type))));
        yield fields.size() < schema.getFields().size()
            ? Optional.empty()
            : DeclaredSchema.createStructType(fields).map(Type.class::cast);
      }
      case UNION, NULL -> Optional.empty();
    };
  }

  private static Type convertInteger(String logicalName, Type plainType) {
    return switch (logicalName) {
      case "date" -> Type.DATE;
      case "timestamp-millis", "timestamp-micros" -> Type.TIMESTAMPTZ;
      case "local-timestamp-millis", "local-timestamp-micros" -> Type.TIMESTAMP;
      default -> plainType;
    };
  }

  /** Spark reads a time of day as its integer. */
  private static String getLogicalName(Schema schema) {
    String name = schema.getLogicalType() == null ? "" : schema.getLogicalType().getName();
    return name.startsWith("time-") ? "" : name;
  }
}
