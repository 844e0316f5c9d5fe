package dev.waybill.function.cast;

import dev.waybill.common.type.Type;
import dev.waybill.common.vector.Values;
import dev.waybill.common.vector.Vector;

/** Converts values to text, as the cast to VARCHAR does. */
public final class ValueFormatter {
  private ValueFormatter() {}

  /** Returns the text of row {@code rowIndex}, which is not NULL. */
  public static String formatValue(Type type, Vector vector, int rowIndex) {
    return String.valueOf(Values.getValue(type, vector, rowIndex));
  }
}
