package dev.waybill.common.type;

/** A SQL type. Every type is nullable. {@code precision} and {@code scale} are 0 unless DECIMAL. */
public record Type(TypeKind kind, int precision, int scale) {
  public static final int MAX_DECIMAL_PRECISION = 38;
  public static final int MAX_LONG_DECIMAL_PRECISION = 18;

  public static final Type BOOLEAN = of(TypeKind.BOOLEAN);
  public static final Type TINYINT = of(TypeKind.TINYINT);
  public static final Type SMALLINT = of(TypeKind.SMALLINT);
  public static final Type INTEGER = of(TypeKind.INTEGER);
  public static final Type BIGINT = of(TypeKind.BIGINT);
  public static final Type REAL = of(TypeKind.REAL);
  public static final Type DOUBLE = of(TypeKind.DOUBLE);
  public static final Type VARCHAR = of(TypeKind.VARCHAR);
  public static final Type VARBINARY = of(TypeKind.VARBINARY);
  public static final Type DATE = of(TypeKind.DATE);
  public static final Type TIME = of(TypeKind.TIME);
  public static final Type TIMESTAMP = of(TypeKind.TIMESTAMP);
  public static final Type TIMESTAMPTZ = of(TypeKind.TIMESTAMPTZ);
  public static final Type TIMESTAMP_NS = of(TypeKind.TIMESTAMP_NS);
  public static final Type INTERVAL = of(TypeKind.INTERVAL);

  public Type {
    boolean isValid =
        kind == TypeKind.DECIMAL
            ? precision >= 1
                && precision <= MAX_DECIMAL_PRECISION
                && scale >= 0
                && scale <= precision
            : precision == 0 && scale == 0;
    if (!isValid) {
      throw new IllegalArgumentException(
          "Invalid precision %d and scale %d for %s".formatted(precision, scale, kind));
    }
  }

  public static Type of(TypeKind kind) {
    return new Type(kind, 0, 0);
  }

  public static Type ofDecimal(int precision, int scale) {
    return new Type(TypeKind.DECIMAL, precision, scale);
  }

  public PhysicalType getPhysicalType() {
    return switch (kind) {
      case VARCHAR, VARBINARY -> PhysicalType.BYTES;
      case INTERVAL -> PhysicalType.INT128;
      default -> precision > MAX_LONG_DECIMAL_PRECISION ? PhysicalType.INT128 : PhysicalType.LONG;
    };
  }

  public boolean isInteger() {
    return switch (kind) {
      case TINYINT, SMALLINT, INTEGER, BIGINT -> true;
      default -> false;
    };
  }

  public boolean isFloatingPoint() {
    return kind == TypeKind.REAL || kind == TypeKind.DOUBLE;
  }

  public boolean isDecimal() {
    return kind == TypeKind.DECIMAL;
  }

  public boolean isNumeric() {
    return isInteger() || isFloatingPoint() || isDecimal();
  }

  @Override
  public String toString() {
    return isDecimal() ? "DECIMAL(" + precision + "," + scale + ")" : kind.name();
  }
}
