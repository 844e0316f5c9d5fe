package dev.waybill.connect.type;

import com.google.protobuf.Message;
import dev.waybill.common.type.Field;
import dev.waybill.common.type.IntervalType;
import dev.waybill.common.type.ListType;
import dev.waybill.common.type.MapType;
import dev.waybill.common.type.StructType;
import dev.waybill.common.type.Type;
import dev.waybill.function.spark.SparkTypes;
import dev.waybill.sql.frontend.nullability.Nullability;
import dev.waybill.sql.rewrite.Lists;
import java.util.List;
import org.apache.spark.connect.proto.DataType;

/** Converts between the engine's types, the protocol's types and Spark SQL. */
public final class DataTypes {
  private static final int YEAR_MONTH_UNIT_COUNT = 2;
  private static final int DEFAULT_DECIMAL_PRECISION = 10;
  private static final int TIME_PRECISION = 6;

  private DataTypes() {}

  public static Type decodeType(DataType type) {
    return switch (type.getKindCase()) {
      case NULL -> Type.VOID;
      case BINARY -> Type.VARBINARY;
      case BOOLEAN -> Type.BOOLEAN;
      case BYTE -> Type.TINYINT;
      case SHORT -> Type.SMALLINT;
      case INTEGER -> Type.INTEGER;
      case LONG -> Type.BIGINT;
      case FLOAT -> Type.REAL;
      case DOUBLE -> Type.DOUBLE;
      case DECIMAL ->
          Type.ofDecimal(
              type.getDecimal().hasPrecision()
                  ? type.getDecimal().getPrecision()
                  : DEFAULT_DECIMAL_PRECISION,
              type.getDecimal().getScale());
      case STRING -> {
        if (!type.getString().getCollation().matches("|UTF8_BINARY")) {
          throw Refusals.createUnsupported("The collation " + type.getString().getCollation());
        }
        yield Type.VARCHAR;
      }
      case CHAR, VAR_CHAR -> Type.VARCHAR;
      case DATE -> Type.DATE;
      case TIME -> Type.TIME;
      case TIMESTAMP -> Type.TIMESTAMPTZ;
      case TIMESTAMP_NTZ -> Type.TIMESTAMP;
      case CALENDAR_INTERVAL -> Type.INTERVAL;
      case YEAR_MONTH_INTERVAL -> {
        DataType.YearMonthInterval fields = type.getYearMonthInterval();
        yield fields.hasStartField()
            ? createInterval(
                fields.getStartField(), Math.max(fields.getStartField(), fields.getEndField()))
            : IntervalType.YEAR_TO_MONTH;
      }
      case DAY_TIME_INTERVAL -> {
        DataType.DayTimeInterval fields = type.getDayTimeInterval();
        yield fields.hasStartField()
            ? createInterval(
                YEAR_MONTH_UNIT_COUNT + fields.getStartField(),
                YEAR_MONTH_UNIT_COUNT + Math.max(fields.getStartField(), fields.getEndField()))
            : IntervalType.DAY_TO_SECOND;
      }
      case ARRAY -> new ListType(decodeType(type.getArray().getElementType()));
      case MAP ->
          new MapType(
              decodeType(type.getMap().getKeyType()), decodeType(type.getMap().getValueType()));
      case STRUCT ->
          new StructType(
              Lists.map(
                  type.getStruct().getFieldsList(),
                  field -> new Field(field.getName(), decodeType(field.getDataType()))));
      case UNPARSED -> decodeType(SchemaParser.parseSchema(type.getUnparsed().getDataTypeString()));
      case VARIANT, UDT, GEOMETRY, GEOGRAPHY, KIND_NOT_SET ->
          throw Refusals.createUnsupported("The type " + type.getKindCase());
    };
  }

  public static DataType encodeType(Type type) {
    DataType.Builder result = DataType.newBuilder();
    var _ =
        switch (type.kind()) {
          case BOOLEAN -> result.getBooleanBuilder();
          case TINYINT -> result.getByteBuilder();
          case SMALLINT -> result.getShortBuilder();
          case INTEGER ->
              type.equals(Type.VOID) ? result.getNullBuilder() : result.getIntegerBuilder();
          case BIGINT -> result.getLongBuilder();
          case REAL -> result.getFloatBuilder();
          case DOUBLE -> result.getDoubleBuilder();
          case DECIMAL ->
              result.getDecimalBuilder().setPrecision(type.precision()).setScale(type.scale());
          case VARCHAR -> result.getStringBuilder().setCollation("UTF8_BINARY");
          case VARBINARY -> result.getBinaryBuilder();
          case DATE -> result.getDateBuilder();
          case TIME -> result.getTimeBuilder().setPrecision(TIME_PRECISION);
          case TIMESTAMP, TIMESTAMP_NS -> result.getTimestampNtzBuilder();
          case TIMESTAMPTZ -> result.getTimestampBuilder();
          case INTERVAL -> encodeInterval(type, result);
          case LIST ->
              result
                  .getArrayBuilder()
                  .setElementType(encodeType(ListType.getElementType(type)))
                  .setContainsNull(true);
          case MAP ->
              result
                  .getMapBuilder()
                  .setKeyType(encodeType(((MapType) type).keyType()))
                  .setValueType(encodeType(((MapType) type).valueType()))
                  .setValueContainsNull(true);
          case STRUCT ->
              result
                  .getStructBuilder()
                  .addAllFields(Lists.map(((StructType) type).fields(), DataTypes::encodeField));
        };
    return result.build();
  }

  /** Returns a nullable field. */
  public static DataType.StructField encodeField(Field field) {
    return DataType.StructField.newBuilder()
        .setName(field.name())
        .setDataType(encodeType(field.type()))
        .setNullable(true)
        .build();
  }

  public static Nullability decodeNullability(DataType type, boolean isNullable) {
    return switch (type.getKindCase()) {
      case ARRAY ->
          Nullability.of(
              isNullable,
              decodeNullability(
                  type.getArray().getElementType(), type.getArray().getContainsNull()));
      case MAP ->
          Nullability.of(
              isNullable,
              decodeNullability(type.getMap().getKeyType(), false),
              decodeNullability(
                  type.getMap().getValueType(), type.getMap().getValueContainsNull()));
      case STRUCT ->
          new Nullability(
              isNullable,
              Lists.map(
                  type.getStruct().getFieldsList(),
                  field -> decodeNullability(field.getDataType(), field.getNullable())));
      case UNPARSED ->
          decodeNullability(
              SchemaParser.parseSchema(type.getUnparsed().getDataTypeString()), isNullable);
      default -> Nullability.of(isNullable);
    };
  }

  /** Returns {@code type} with the parts of {@code nullability}. */
  public static DataType applyNullability(DataType type, Nullability nullability) {
    DataType.Builder result = type.toBuilder();
    Nullability first = nullability.getPart(0);
    if (type.hasArray()) {
      result
          .getArrayBuilder()
          .setElementType(applyNullability(type.getArray().getElementType(), first))
          .setContainsNull(first.isNullable());
    } else if (type.hasMap()) {
      result
          .getMapBuilder()
          .setKeyType(applyNullability(type.getMap().getKeyType(), first))
          .setValueType(applyNullability(type.getMap().getValueType(), nullability.getPart(1)))
          .setValueContainsNull(nullability.getPart(1).isNullable());
    }
    for (int index = 0; index < type.getStruct().getFieldsCount(); index++) {
      DataType.StructField.Builder field = result.getStructBuilder().getFieldsBuilder(index);
      field
          .setDataType(applyNullability(field.getDataType(), nullability.getPart(index)))
          .setNullable(nullability.getPart(index).isNullable());
    }
    return result.build();
  }

  public static DataType createStruct(List<DataType.StructField> fields) {
    return DataType.newBuilder()
        .setStruct(DataType.Struct.newBuilder().addAllFields(fields))
        .build();
  }

  /** Returns the SQL text of {@code type}. */
  public static String formatType(Type type) {
    return SparkTypes.formatType(type, SqlText::quoteName);
  }

  private static Message.Builder encodeInterval(Type type, DataType.Builder result) {
    if (!(type instanceof IntervalType interval)) {
      return result.getCalendarIntervalBuilder();
    }
    int start = interval.start().ordinal();
    int end = interval.end().ordinal();
    return interval.isYearMonth()
        ? result.getYearMonthIntervalBuilder().setStartField(start).setEndField(end)
        : result
            .getDayTimeIntervalBuilder()
            .setStartField(start - YEAR_MONTH_UNIT_COUNT)
            .setEndField(end - YEAR_MONTH_UNIT_COUNT);
  }

  private static Type createInterval(int startIndex, int endIndex) {
    return new IntervalType(
        IntervalType.Unit.values()[startIndex], IntervalType.Unit.values()[endIndex]);
  }
}
