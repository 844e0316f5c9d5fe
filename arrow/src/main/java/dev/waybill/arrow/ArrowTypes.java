package dev.waybill.arrow;

import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.error.WaybillException;
import dev.waybill.common.type.DecimalType;
import dev.waybill.common.type.Field;
import dev.waybill.common.type.HugeIntType;
import dev.waybill.common.type.IntervalType;
import dev.waybill.common.type.ListType;
import dev.waybill.common.type.MapType;
import dev.waybill.common.type.ScalarType;
import dev.waybill.common.type.StructType;
import dev.waybill.common.type.Type;
import java.util.List;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import org.apache.arrow.vector.complex.MapVector;
import org.apache.arrow.vector.types.DateUnit;
import org.apache.arrow.vector.types.FloatingPointPrecision;
import org.apache.arrow.vector.types.IntervalUnit;
import org.apache.arrow.vector.types.TimeUnit;
import org.apache.arrow.vector.types.pojo.ArrowType;
import org.apache.arrow.vector.types.pojo.FieldType;
import org.apache.arrow.vector.types.pojo.Schema;

/** Maps between SQL types and Arrow types. */
public final class ArrowTypes {
  private static final int DECIMAL_BITS = 128;
  private static final int UNSIGNED_LONG_DIGITS = 20;

  private ArrowTypes() {}

  /** Returns the schema in which PySpark expects the columns {@code fields}. */
  public static Schema createSparkSchema(List<Field> fields) {
    return new Schema(
        fields.stream().map(field -> createField(field, ArrowTypes::createSparkType)).toList());
  }

  /** {@code typeMapper} receives each type within the field, and whether it is nullable. */
  public static org.apache.arrow.vector.types.pojo.Field createField(
      Field field, BiFunction<Type, Boolean, FieldType> typeMapper) {
    return createField(field.name(), field.type(), /* isNullable= */ true, typeMapper);
  }

  private static org.apache.arrow.vector.types.pojo.Field createField(
      String name, Type type, boolean isNullable, BiFunction<Type, Boolean, FieldType> typeMapper) {
    List<org.apache.arrow.vector.types.pojo.Field> children =
        switch (type) {
          case ListType list ->
              List.of(createField("item", list.elementType(), /* isNullable= */ true, typeMapper));
          case StructType struct ->
              IntStream.range(0, struct.fields().size())
                  .mapToObj(index ->
                      createField(
                          struct.getStoredName(index),
                          struct.fields().get(index).type(),
                          /* isNullable= */ true,
                          typeMapper))
                  .toList();
          case MapType map ->
              List.of(
                  new org.apache.arrow.vector.types.pojo.Field(
                      MapVector.DATA_VECTOR_NAME,
                      FieldType.notNullable(ArrowType.Struct.INSTANCE),
                      List.of(
                          createField(
                              MapVector.KEY_NAME,
                              map.keyType(),
                              /* isNullable= */ false,
                              typeMapper),
                          createField(
                              MapVector.VALUE_NAME,
                              map.valueType(),
                              /* isNullable= */ true,
                              typeMapper))));
          case ScalarType _, IntervalType _, DecimalType _, HugeIntType _ -> List.of();
        };
    return new org.apache.arrow.vector.types.pojo.Field(
        name, typeMapper.apply(type, isNullable), children);
  }

  /** Returns the SQL type that holds the values of {@code type}. A decimal may have more digits. */
  public static Type toSqlType(ArrowType type) {
    return switch (type) {
      case ArrowType.Bool _ -> Type.BOOLEAN;
      case ArrowType.Int integer ->
          switch (integer.getBitWidth() * (integer.getIsSigned() ? 1 : 2)) {
            case Byte.SIZE -> Type.TINYINT;
            case Short.SIZE -> Type.SMALLINT;
            case Integer.SIZE -> Type.INTEGER;
            case Long.SIZE -> Type.BIGINT;
            default -> Type.ofDecimal(UNSIGNED_LONG_DIGITS, 0);
          };
      case ArrowType.FloatingPoint number ->
          number.getPrecision() == FloatingPointPrecision.DOUBLE ? Type.DOUBLE : Type.REAL;
      // Arrow Java has no vectors for 32-bit and 64-bit decimals.
      case ArrowType.Decimal decimal when decimal.getBitWidth() >= DECIMAL_BITS -> {
        int precision = Math.clamp(decimal.getPrecision(), 1, Type.MAX_DECIMAL_PRECISION);
        yield Type.ofDecimal(precision, Math.clamp(decimal.getScale(), 0, precision));
      }
      case ArrowType.Null _, ArrowType.Utf8 _, ArrowType.LargeUtf8 _, ArrowType.Utf8View _ ->
          Type.VARCHAR;
      case ArrowType.Binary _,
          ArrowType.LargeBinary _,
          ArrowType.BinaryView _,
          ArrowType.FixedSizeBinary _ ->
          Type.VARBINARY;
      case ArrowType.Date _ -> Type.DATE;
      case ArrowType.Time _ -> Type.TIME;
      case ArrowType.Timestamp timestamp
          when timestamp.getTimezone() != null && !timestamp.getTimezone().isEmpty() ->
          Type.TIMESTAMPTZ;
      case ArrowType.Timestamp timestamp ->
          timestamp.getUnit() == TimeUnit.NANOSECOND ? Type.TIMESTAMP_NS : Type.TIMESTAMP;
      case ArrowType.Interval _, ArrowType.Duration _ -> Type.INTERVAL;
      default ->
          throw new WaybillException(
              ErrorCode.UNSUPPORTED_FEATURE, "The Arrow type %s is not supported".formatted(type));
    };
  }

  private static FieldType createSparkType(Type type, boolean isNullable) {
    ArrowType arrowType;
    if (type instanceof IntervalType interval) {
      arrowType =
          interval.isYearMonth()
              ? new ArrowType.Interval(IntervalUnit.YEAR_MONTH)
              : new ArrowType.Duration(TimeUnit.MICROSECOND);
    } else {
      arrowType = type.equals(Type.VOID) ? ArrowType.Null.INSTANCE : toArrowType(type);
    }
    return new FieldType(isNullable, arrowType, null);
  }

  public static ArrowType toArrowType(Type type) {
    return switch (type.kind()) {
      case BOOLEAN -> ArrowType.Bool.INSTANCE;
      case TINYINT -> new ArrowType.Int(Byte.SIZE, true);
      case SMALLINT -> new ArrowType.Int(Short.SIZE, true);
      case INTEGER -> new ArrowType.Int(Integer.SIZE, true);
      case BIGINT -> new ArrowType.Int(Long.SIZE, true);
      case REAL -> new ArrowType.FloatingPoint(FloatingPointPrecision.SINGLE);
      case DOUBLE -> new ArrowType.FloatingPoint(FloatingPointPrecision.DOUBLE);
      case DECIMAL -> new ArrowType.Decimal(type.precision(), type.scale(), DECIMAL_BITS);
      case VARCHAR -> ArrowType.Utf8.INSTANCE;
      case VARBINARY -> ArrowType.Binary.INSTANCE;
      case DATE -> new ArrowType.Date(DateUnit.DAY);
      case TIME -> new ArrowType.Time(TimeUnit.MICROSECOND, Long.SIZE);
      case TIMESTAMP -> new ArrowType.Timestamp(TimeUnit.MICROSECOND, null);
      case TIMESTAMP_NS -> new ArrowType.Timestamp(TimeUnit.NANOSECOND, null);
      case TIMESTAMPTZ -> new ArrowType.Timestamp(TimeUnit.MICROSECOND, "UTC");
      case INTERVAL -> new ArrowType.Interval(IntervalUnit.MONTH_DAY_NANO);
      case LIST -> ArrowType.List.INSTANCE;
      case STRUCT -> ArrowType.Struct.INSTANCE;
      case MAP -> new ArrowType.Map(/* keysSorted= */ false);
    };
  }
}
