package dev.waybill.function.cast;

import dev.waybill.common.type.Type;
import dev.waybill.function.kernel.Row;
import dev.waybill.function.kernel.RowFunction;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import org.jspecify.annotations.Nullable;

/**
 * Rewrites the text of a number so that its cast to a DECIMAL keeps its order with every value that
 * has one fractional digit less. Any other text is unchanged, so that the cast reports it.
 */
public final class ComparableNumber implements RowFunction {
  private final int scale;
  private final int integerDigits;
  private final BigDecimal maximum;

  public ComparableNumber(Type decimal) {
    scale = decimal.scale();
    integerDigits = decimal.precision() - scale;
    maximum =
        new BigDecimal(BigInteger.TEN.pow(decimal.precision()).subtract(BigInteger.ONE), scale);
  }

  /** Returns the value of {@code text} without trailing zeros, or null if it is no number. */
  public static @Nullable BigDecimal parseNumber(String text) {
    BigDecimal number = TextCasts.parseExactNumber(text, /* acceptsRadix= */ true);
    return number == null ? null : number.stripTrailingZeros();
  }

  @Override
  public void computeRow(Row row) {
    BigDecimal number =
        isPlainAndExact(row.getData(0), row.getStart(0), row.getEnd(0))
            ? null
            : parseNumber(getText(row));
    if (number == null) {
      row.setArgument(0);
      return;
    }
    BigDecimal result = number.setScale(scale, RoundingMode.DOWN);
    // An inexact result must not end in 0, or it would equal a value with one digit less.
    if (result.unscaledValue().mod(BigInteger.TEN).signum() == 0) {
      result = number.setScale(scale, RoundingMode.UP);
    }
    row.setString(result.min(maximum).max(maximum.negate()).toPlainString());
  }

  private static String getText(Row row) {
    String text = row.getString(0).strip();
    return row.getResultType().equals(Type.JSON) && text.length() > 1 && text.startsWith("\"")
        ? text.substring(1, text.length() - 1)
        : text;
  }

  private boolean isPlainAndExact(byte[] data, int start, int end) {
    int pointIndex = end;
    for (int index = start; index < end; index++) {
      if (data[index] == '.') {
        pointIndex = index;
      } else if (data[index] != '-' && (data[index] < '0' || data[index] > '9')) {
        return false;
      }
    }
    return pointIndex - start <= integerDigits && end - pointIndex - 1 <= scale;
  }
}
