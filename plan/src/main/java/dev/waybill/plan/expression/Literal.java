package dev.waybill.plan.expression;

import dev.waybill.common.type.PhysicalType;
import dev.waybill.common.type.Type;
import dev.waybill.common.type.TypeKind;
import dev.waybill.common.vector.BytesVector;
import dev.waybill.common.vector.Int128Vector;
import dev.waybill.common.vector.LongVector;
import dev.waybill.common.vector.StringVector;
import dev.waybill.common.vector.Values;
import dev.waybill.common.vector.Vector;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A constant in its vector encoding. A 64-bit value is in {@code low}. {@code text} is a VARCHAR
 * value, or the hexadecimal digits of a VARBINARY or nested value.
 */
public record Literal(Type type, boolean isNull, long high, long low, String text)
    implements Expression {
  public static final Literal TRUE = of(Type.BOOLEAN, true);
  public static final Literal FALSE = of(Type.BOOLEAN, false);

  /** Creates a literal from a boxed {@code value} of the class that {@link Values} specifies. */
  public static Literal of(Type type, @Nullable Object value) {
    return fromVector(type, Values.createVector(type, Collections.singletonList(value)), 0);
  }

  public static Literal fromVector(Type type, Vector vector, int rowIndex) {
    if (vector.isNull(rowIndex)) {
      return new Literal(type, true, 0, 0, "");
    }
    return switch (vector) {
      case LongVector longs -> new Literal(type, false, 0, longs.values()[rowIndex], "");
      case Int128Vector words ->
          new Literal(type, false, words.getHigh(rowIndex), words.low()[rowIndex], "");
      case StringVector strings ->
          new Literal(
              type,
              false,
              0,
              0,
              type.kind() == TypeKind.VARCHAR
                  ? strings.getString(rowIndex)
                  : HexFormat.of()
                      .formatHex(
                          strings.data(), strings.getStart(rowIndex), strings.getEnd(rowIndex)));
    };
  }

  /** Returns the boxed value. */
  public @Nullable Object getValue() {
    if (isNull) {
      return null;
    }
    return switch (type.getPhysicalType()) {
      case LONG -> Values.decodeLong(type, low);
      case INT128 ->
          Values.getValue(type, new Int128Vector(new long[] {high}, new long[] {low}, null), 0);
      case BYTES -> {
        if (type.kind() == TypeKind.VARCHAR) {
          yield text;
        }
        byte[] bytes = HexFormat.of().parseHex(text);
        yield Values.getValue(type, new BytesVector(bytes, new int[] {0, bytes.length}, null), 0);
      }
    };
  }

  @Override
  public String toString() {
    if (isNull) {
      return "NULL";
    }
    return type.getPhysicalType() == PhysicalType.BYTES && !type.isNested()
        ? "'" + text + "'"
        : formatValue(getValue());
  }

  private static String formatValue(@Nullable Object value) {
    return switch (value) {
      case byte[] bytes -> "'" + HexFormat.of().formatHex(bytes) + "'";
      case List<?> elements -> elements.stream().map(Literal::formatValue).toList().toString();
      case null, default -> String.valueOf(value);
    };
  }
}
