package dev.waybill.common.type;

import java.util.List;
import java.util.function.Predicate;

/**
 * A SQL type. Every type is nullable, and types are compared with {@code equals}.
 *
 * <p>Code that depends on the type switches over {@link #kind}, or over the implementations where
 * it needs the components of a nested type. Such a switch has no {@code default} branch, so a new
 * type fails compilation wherever it must be handled. {@link TypeCodec} defines the only serialized
 * form.
 *
 * <p>A vector holds each value of a nested type as one byte string; see {@code ElementCodec}.
 */
// Only this initializer instantiates ScalarType and HugeIntType, and they have no static members.
@SuppressWarnings("ClassInitializationDeadlock")
public sealed interface Type
    permits ScalarType, DecimalType, HugeIntType, IntervalType, ListType, StructType, MapType {
  int MAX_DECIMAL_PRECISION = 38;
  int MAX_LONG_DECIMAL_PRECISION = 18;

  Type BOOLEAN = new ScalarType(TypeKind.BOOLEAN, PhysicalType.LONG);
  Type TINYINT = new ScalarType(TypeKind.TINYINT, PhysicalType.LONG);
  Type SMALLINT = new ScalarType(TypeKind.SMALLINT, PhysicalType.LONG);
  Type INTEGER = new ScalarType(TypeKind.INTEGER, PhysicalType.LONG);

  /** An INTEGER that is always NULL, and converts to every type: the type of NULL in Spark. */
  Type VOID = new ScalarType(TypeKind.INTEGER, PhysicalType.LONG, "VOID");

  Type BIGINT = new ScalarType(TypeKind.BIGINT, PhysicalType.LONG);
  Type HUGEINT = new HugeIntType();
  Type REAL = new ScalarType(TypeKind.REAL, PhysicalType.LONG);
  Type DOUBLE = new ScalarType(TypeKind.DOUBLE, PhysicalType.LONG);
  Type VARCHAR = new ScalarType(TypeKind.VARCHAR, PhysicalType.BYTES);

  /** A VARCHAR that holds a JSON text. */
  Type JSON = new ScalarType(TypeKind.VARCHAR, PhysicalType.BYTES, "JSON");

  Type VARBINARY = new ScalarType(TypeKind.VARBINARY, PhysicalType.BYTES);

  /** A VARBINARY that orders numbers of any length. Only the operands of comparisons have it. */
  Type NUMBER_KEY = new ScalarType(TypeKind.VARBINARY, PhysicalType.BYTES, "NUMBER");

  Type DATE = new ScalarType(TypeKind.DATE, PhysicalType.LONG);
  Type TIME = new ScalarType(TypeKind.TIME, PhysicalType.LONG);
  Type TIMESTAMP = new ScalarType(TypeKind.TIMESTAMP, PhysicalType.LONG);
  Type TIMESTAMPTZ = new ScalarType(TypeKind.TIMESTAMPTZ, PhysicalType.LONG);
  Type INTERVAL = new ScalarType(TypeKind.INTERVAL, PhysicalType.INT128);
  Type TIMESTAMP_NS = new ScalarType(TypeKind.TIMESTAMP_NS, PhysicalType.LONG);

  /** Returns the type of a {@code kind} that has no parameters. */
  static Type of(TypeKind kind) {
    return switch (kind) {
      case BOOLEAN -> BOOLEAN;
      case TINYINT -> TINYINT;
      case SMALLINT -> SMALLINT;
      case INTEGER -> INTEGER;
      case BIGINT -> BIGINT;
      case REAL -> REAL;
      case DOUBLE -> DOUBLE;
      case VARCHAR -> VARCHAR;
      case VARBINARY -> VARBINARY;
      case DATE -> DATE;
      case TIME -> TIME;
      case TIMESTAMP -> TIMESTAMP;
      case TIMESTAMPTZ -> TIMESTAMPTZ;
      case INTERVAL -> INTERVAL;
      case TIMESTAMP_NS -> TIMESTAMP_NS;
      case DECIMAL, LIST, STRUCT, MAP ->
          throw new IllegalArgumentException("The type " + kind + " requires parameters");
    };
  }

  static Type ofDecimal(int precision, int scale) {
    return new DecimalType(precision, scale);
  }

  TypeKind kind();

  /** Returns the number of digits of a DECIMAL, or 0 for another type. */
  default int precision() {
    return 0;
  }

  /** Returns the number of fractional digits of a DECIMAL, or 0 for another type. */
  default int scale() {
    return 0;
  }

  /** Returns the vector representation. */
  PhysicalType getPhysicalType();

  /** Returns the types of the element, of the fields, or of the key and the value. */
  default List<Type> getChildTypes() {
    return List.of();
  }

  default boolean isNested() {
    return this instanceof ListType || this instanceof StructType || this instanceof MapType;
  }

  /** Returns whether this type, or a type within it at any depth, satisfies {@code predicate}. */
  default boolean containsType(Predicate<Type> predicate) {
    return predicate.test(this)
        || getChildTypes().stream().anyMatch(child -> child.containsType(predicate));
  }

  /** Returns the narrowest DECIMAL type that holds every value of this integer or DECIMAL type. */
  default Type toDecimalType() {
    if (isDecimal()) {
      return this;
    } else if (equals(TINYINT)) {
      return ofDecimal(3, 0);
    } else if (equals(SMALLINT)) {
      return ofDecimal(5, 0);
    }
    return ofDecimal(kind() == TypeKind.INTEGER ? 10 : 19, 0);
  }

  default boolean isIntegerOrHugeint() {
    return isInteger() || equals(HUGEINT);
  }

  default boolean isInteger() {
    return switch (kind()) {
      case TINYINT, SMALLINT, INTEGER, BIGINT -> true;
      case BOOLEAN,
          REAL,
          DOUBLE,
          DECIMAL,
          VARCHAR,
          VARBINARY,
          DATE,
          TIME,
          TIMESTAMP,
          TIMESTAMPTZ,
          INTERVAL,
          TIMESTAMP_NS,
          LIST,
          STRUCT,
          MAP ->
          false;
    };
  }

  default boolean isFloatingPoint() {
    return kind() == TypeKind.REAL || kind() == TypeKind.DOUBLE;
  }

  default boolean isInterval() {
    return kind() == TypeKind.INTERVAL;
  }

  default boolean isDecimal() {
    return kind() == TypeKind.DECIMAL;
  }

  default boolean isNumeric() {
    return isInteger() || isFloatingPoint() || isDecimal();
  }
}
