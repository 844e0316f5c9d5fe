package dev.waybill.storage.container;

import dev.waybill.common.type.Field;
import dev.waybill.common.type.ListType;
import dev.waybill.common.type.MapType;
import dev.waybill.common.type.StructType;
import dev.waybill.common.type.Type;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/** Combines the columns of several files by name. */
final class ColumnUnion {
  private ColumnUnion() {}

  /** Returns the type that holds the values of both, if their files can be read together. */
  private static Optional<Type> mergeTypes(Type left, Type right) {
    if (left.equals(right)) {
      return Optional.of(left);
    } else if (left instanceof StructType(var leftFields)
        && right instanceof StructType(var rightFields)) {
      Map<String, Optional<Field>> fields = new LinkedHashMap<>();
      Stream.concat(leftFields.stream(), rightFields.stream())
          .forEach(field -> mergeField(fields, field));
      return fields.containsValue(Optional.empty())
          ? Optional.empty()
          : Optional.of(
              new StructType(fields.values().stream().flatMap(Optional::stream).toList()));
    } else if (left.isNested()
        && left.kind() == right.kind()
        && (left instanceof ListType
            || left.getChildTypes().getFirst().equals(right.getChildTypes().getFirst()))) {
      return mergeTypes(left.getChildTypes().getLast(), right.getChildTypes().getLast())
          .map(child ->
              left instanceof MapType
                  ? new MapType(left.getChildTypes().getFirst(), child)
                  : new ListType(child));
    } else if (left.isDecimal() && right.isDecimal() && left.scale() == right.scale()) {
      return Optional.of(left.precision() > right.precision() ? left : right);
    } else if (left.isInteger() && right.isInteger()) {
      return Optional.of(Type.BIGINT);
    }
    return Optional.of(Type.DOUBLE).filter(_ -> left.isFloatingPoint() && right.isFloatingPoint());
  }

  /** Adds {@code field} under its lower-case name. The entry becomes empty after a conflict. */
  static void mergeField(Map<String, Optional<Field>> fields, Field field) {
    fields.merge(
        field.name().toLowerCase(Locale.ROOT),
        Optional.of(field),
        (known, _) ->
            known.flatMap(first ->
                mergeTypes(first.type(), field.type()).map(type -> new Field(first.name(), type))));
  }
}
