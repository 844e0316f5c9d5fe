package dev.waybill.function.spark.library;

import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.error.WaybillException;
import dev.waybill.common.type.StructType;
import dev.waybill.common.type.Type;
import dev.waybill.common.type.TypeKind;
import dev.waybill.function.NumericParameters;
import dev.waybill.function.TypeCoercion;
import dev.waybill.plan.expression.Expression;
import java.util.List;

/**
 * Finds the values whose common type has several possible meanings, and which Spark therefore
 * rejects.
 */
public final class TypeAmbiguity {
  private TypeAmbiguity() {}

  /**
   * Returns whether {@code values} has both strings and values of another type, so that either
   * could be converted.
   */
  public static boolean mixesStrings(List<Expression> values) {
    return NumericParameters.convertBesideNumber(values).stream()
            .filter(value -> !TypeCoercion.isUntyped(value))
            .map(value -> value.type().kind() == TypeKind.VARCHAR)
            .distinct()
            .count()
        > 1;
  }

  /**
   * Throws if structs among {@code types} differ in their field names, which could correspond by
   * name or by index.
   */
  public static void checkFieldNames(List<Type> types) {
    List<Type> nestedTypes = types.stream().filter(Type::isNested).distinct().toList();
    if (nestedTypes.size() < 2
        || !nestedTypes.stream().allMatch(type -> hasSameShape(type, nestedTypes.getFirst()))) {
      return;
    }
    for (int index = 0; index < nestedTypes.getFirst().getChildTypes().size(); index++) {
      int childIndex = index;
      for (Type type : nestedTypes) {
        if (type instanceof StructType struct
            && !struct
                .fields()
                .get(index)
                .name()
                .equalsIgnoreCase(
                    ((StructType) nestedTypes.getFirst()).fields().get(index).name())) {
          throw new WaybillException(
              ErrorCode.INVALID_QUERY,
              "Cannot combine %s and %s, whose field names differ, without an explicit cast"
                  .formatted(nestedTypes.getFirst(), type));
        }
      }
      checkFieldNames(
          nestedTypes.stream().map(type -> type.getChildTypes().get(childIndex)).toList());
    }
  }

  public static boolean hasSameShape(Type left, Type right) {
    return left.kind() == right.kind()
        && left.getChildTypes().size() == right.getChildTypes().size();
  }
}
