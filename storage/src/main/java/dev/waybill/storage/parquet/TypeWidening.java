package dev.waybill.storage.parquet;

import dev.waybill.common.type.StructType;
import dev.waybill.common.type.Type;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The lossless conversions between the types that one column has in different files. */
public final class TypeWidening {
  private static final List<List<Type>> WIDENING_CHAINS =
      List.of(
          List.of(Type.TINYINT, Type.SMALLINT, Type.INTEGER, Type.BIGINT),
          List.of(Type.TINYINT, Type.SMALLINT, Type.REAL, Type.DOUBLE),
          List.of(Type.DATE, Type.TIMESTAMP, Type.TIMESTAMP_NS, Type.TIMESTAMPTZ),
          List.of(Type.JSON, Type.VARCHAR, Type.VARBINARY));

  private static final Set<Type> EXACT_AS_DOUBLE = Set.of(Type.INTEGER, Type.REAL, Type.DOUBLE);

  private TypeWidening() {}

  /**
   * Returns the narrowest type that holds every value of both types exactly, or null. Of nested
   * types it combines only the outermost level: the children are widened separately.
   */
  public static @Nullable Type findCommonType(Type left, Type right) {
    if (left.equals(right)) {
      return left;
    }
    if (left.isNested() && left.kind() == right.kind()) {
      return uniteFields(left, right);
    }
    for (List<Type> chain : WIDENING_CHAINS) {
      if (chain.contains(left) && chain.contains(right)) {
        return chain.get(Math.max(chain.indexOf(left), chain.indexOf(right)));
      }
    }
    if (EXACT_AS_DOUBLE.contains(left) && EXACT_AS_DOUBLE.contains(right)) {
      return Type.DOUBLE;
    }
    if (!isExactNumeric(left) || !isExactNumeric(right)) {
      return null;
    }
    int scale = Math.max(left.scale(), right.scale());
    int precision = Math.max(getIntegerDigits(left), getIntegerDigits(right)) + scale;
    return precision <= Type.MAX_DECIMAL_PRECISION ? Type.ofDecimal(precision, scale) : null;
  }

  /**
   * Like {@link #findCommonType}, but combines wide integers and floating-point numbers as DOUBLE,
   * because pandas converts an integer column with a missing value. The reader checks each value.
   */
  static @Nullable Type findCheckedCommonType(Type left, Type right) {
    Type commonType = findCommonType(left, right);
    boolean isIntegerAndFloatingPoint =
        (left.isFloatingPoint() && isIntegral(right))
            || (right.isFloatingPoint() && isIntegral(left));
    return commonType == null && isIntegerAndFloatingPoint ? Type.DOUBLE : commonType;
  }

  /** Returns whether the reader converts values of {@code fileType} to {@code tableType}. */
  public static boolean isConvertible(Type fileType, Type tableType) {
    return tableType.equals(findCheckedCommonType(fileType, tableType))
        || (tableType.equals(Type.JSON) && fileType.equals(Type.VARCHAR))
        || (tableType.equals(Type.VOID) && fileType.equals(Type.INTEGER))
        || (tableType.isInterval() && fileType.isInterval())
        // Parquet stores a HUGEINT column as a DECIMAL.
        || (tableType.equals(Type.HUGEINT) && isIntegral(fileType))
        || (fileType.equals(Type.TIMESTAMP_NS) && tableType.equals(Type.TIMESTAMP));
  }

  private static Type uniteFields(Type left, Type right) {
    return left instanceof StructType first && right instanceof StructType second
        ? new StructType(
            Stream.concat(
                    first.fields().stream(),
                    second.fields().stream().filter(field -> first.findField(field.name()) < 0))
                .toList())
        : left;
  }

  private static boolean isIntegral(Type type) {
    return isExactNumeric(type) && type.scale() == 0;
  }

  private static boolean isExactNumeric(Type type) {
    return type.isInteger() || type.isDecimal();
  }

  private static int getIntegerDigits(Type type) {
    return type.toDecimalType().precision() - type.scale();
  }
}
