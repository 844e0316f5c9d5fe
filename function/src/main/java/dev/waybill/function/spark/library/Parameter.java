package dev.waybill.function.spark.library;

import dev.waybill.common.type.ListType;
import dev.waybill.common.type.MapType;
import dev.waybill.common.type.Type;
import dev.waybill.common.type.TypeKind;

/** The kinds of value that a parameter accepts, and the implicit casts to them. */
enum Parameter {
  ANY,
  STRING,
  BINARY,
  STRING_OR_BINARY,
  BOOLEAN,
  INT,
  BIGINT,
  INTEGRAL,
  NUMERIC,
  DATE,
  TIMESTAMP,
  TIMESTAMP_NTZ,
  ANY_TIMESTAMP,
  TIME,
  ARRAY,
  MAP;

  static boolean isDateTime(Type type) {
    return type.equals(Type.DATE)
        || type.equals(Type.TIMESTAMP)
        || type.equals(Type.TIMESTAMPTZ)
        || type.equals(Type.TIMESTAMP_NS);
  }

  boolean isNumeric() {
    return this == INT || this == BIGINT || this == INTEGRAL || this == NUMERIC;
  }

  boolean acceptsType(Type type) {
    boolean isString = type.kind() == TypeKind.VARCHAR;
    return switch (this) {
      case ANY -> true;
      case STRING, STRING_OR_BINARY -> !type.isNested();
      case BINARY -> isString || type.equals(Type.VARBINARY);
      case BOOLEAN -> isString || type.equals(Type.BOOLEAN);
      case INT, BIGINT, NUMERIC -> isString || type.isNumeric();
      case INTEGRAL -> type.isInteger();
      case TIME -> type.equals(Type.TIME);
      case DATE, TIMESTAMP, TIMESTAMP_NTZ, ANY_TIMESTAMP -> isString || isDateTime(type);
      case ARRAY -> type instanceof ListType;
      case MAP -> type instanceof MapType;
    };
  }

  /** Returns the type to which an accepted argument of {@code type}, or NULL, is cast. */
  Type getTargetType(Type type) {
    return switch (this) {
      case ANY -> type;
      case INTEGRAL -> type.equals(Type.VOID) ? Type.INTEGER : type;
      case STRING -> Type.VARCHAR;
      case BINARY -> Type.VARBINARY;
      case STRING_OR_BINARY -> type.equals(Type.VARBINARY) ? type : Type.VARCHAR;
      case BOOLEAN -> Type.BOOLEAN;
      case INT -> Type.INTEGER;
      case BIGINT -> Type.BIGINT;
      case NUMERIC -> type.isNumeric() ? type : Type.DOUBLE;
      case DATE -> Type.DATE;
      case TIME -> Type.TIME;
      case TIMESTAMP -> Type.TIMESTAMPTZ;
      case TIMESTAMP_NTZ -> Type.TIMESTAMP;
      case ANY_TIMESTAMP -> type.equals(Type.TIMESTAMP) ? type : Type.TIMESTAMPTZ;
      case ARRAY -> type instanceof ListType ? type : new ListType(type);
      case MAP -> type instanceof MapType ? type : new MapType(type, type);
    };
  }
}
