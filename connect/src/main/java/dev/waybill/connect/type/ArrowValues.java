package dev.waybill.connect.type;

import dev.waybill.arrow.ArrowTypes;
import dev.waybill.common.type.Field;
import dev.waybill.common.type.Interval;
import dev.waybill.common.type.IntervalType;
import dev.waybill.common.type.ListType;
import dev.waybill.common.type.MapType;
import dev.waybill.common.type.StructType;
import dev.waybill.common.type.Type;
import dev.waybill.common.vector.Values;
import dev.waybill.sql.rewrite.Lists;
import java.math.BigDecimal;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.apache.arrow.vector.BaseIntVector;
import org.apache.arrow.vector.BitVector;
import org.apache.arrow.vector.DateDayVector;
import org.apache.arrow.vector.DurationVector;
import org.apache.arrow.vector.FloatingPointVector;
import org.apache.arrow.vector.IntervalYearVector;
import org.apache.arrow.vector.TimeNanoVector;
import org.apache.arrow.vector.TimeStampMicroTZVector;
import org.apache.arrow.vector.ValueVector;
import org.apache.arrow.vector.complex.ListVector;
import org.apache.arrow.vector.complex.StructVector;
import org.apache.arrow.vector.types.IntervalUnit;
import org.apache.arrow.vector.types.pojo.ArrowType;
import org.apache.arrow.vector.util.Text;
import org.jspecify.annotations.Nullable;

/** Converts between the engine's types and values and Spark's representation in Arrow. */
public final class ArrowValues {
  private ArrowValues() {}

  public static Field decodeField(org.apache.arrow.vector.types.pojo.Field field) {
    List<Field> children = Lists.map(field.getChildren(), ArrowValues::decodeField);
    return new Field(
        field.getName(),
        switch (field.getType()) {
          case ArrowType.Null _ -> Type.VOID;
          case ArrowType.Duration _ -> IntervalType.DAY_TO_SECOND;
          case ArrowType.Interval interval when interval.getUnit() == IntervalUnit.YEAR_MONTH ->
              IntervalType.YEAR_TO_MONTH;
          case ArrowType.Struct _ -> new StructType(children);
          case ArrowType.List _ -> new ListType(children.getFirst().type());
          case ArrowType.Map _ -> {
            List<Type> entry = children.getFirst().type().getChildTypes();
            yield new MapType(entry.getFirst(), entry.getLast());
          }
          case ArrowType other -> ArrowTypes.toSqlType(other);
        });
  }

  /** Returns the boxed value that {@link Values} specifies. */
  public static @Nullable Object readValue(ValueVector vector, int rowIndex) {
    if (vector.isNull(rowIndex)) {
      return null;
    }
    return switch (vector) {
      case ListVector list ->
          IntStream.range(list.getElementStartIndex(rowIndex), list.getElementEndIndex(rowIndex))
              .mapToObj(index -> readValue(list.getDataVector(), index))
              .toList();
      case StructVector struct ->
          struct.getChildrenFromFields().stream().map(child -> readValue(child, rowIndex)).toList();
      case BaseIntVector integers -> integers.getValueAsLong(rowIndex);
      case DateDayVector dates -> LocalDate.ofEpochDay(dates.get(rowIndex));
      case TimeNanoVector times -> LocalTime.ofNanoOfDay(times.get(rowIndex));
      case TimeStampMicroTZVector instants ->
          Values.decodeLong(Type.TIMESTAMPTZ, instants.get(rowIndex));
      case DurationVector durations ->
          Constant.createDayTimeInterval(
              TimeUnit.MICROSECONDS.convert(durations.getObject(rowIndex)));
      case IntervalYearVector months -> new Interval(months.get(rowIndex), 0, 0);
      default ->
          switch (vector.getObject(rowIndex)) {
            case Text text -> text.toString();
            case Object value
                when vector instanceof BitVector
                    || vector instanceof FloatingPointVector
                    || value instanceof byte[]
                    || value instanceof BigDecimal
                    || value instanceof LocalDateTime ->
                value;
            default ->
                throw Refusals.createUnsupported("The Arrow type " + vector.getField().getType());
          };
    };
  }
}
