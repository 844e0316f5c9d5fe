package dev.waybill.storage.text;

import com.google.common.base.CharMatcher;
import java.util.List;
import java.util.regex.Pattern;

/** The sums of the fields of CSV records, which tell whether the last record may be their total. */
final class ColumnSums {
  /** Each field has one sum for each of these meanings of its separators. */
  private static final List<ValueFormat> FORMATS =
      List.of(ValueFormat.GROUPED_NUMBER, ValueFormat.DECIMAL_COMMA);

  private static final CharMatcher DIGITS = CharMatcher.inRange('0', '9');
  private static final Pattern UNIT = Pattern.compile("[\\p{Sc}\\p{L}%]");

  /** A spreadsheet sums exact values, and saves rounded ones. */
  private static final double RELATIVE_TOLERANCE = 0.02;

  /** Keeps each sum finite, as JSON requires. */
  private static final double MAX_AMOUNT = 1e100;

  private final double[] sums;
  private final double[] lastAmounts;

  ColumnSums(int fieldCount) {
    sums = new double[fieldCount * FORMATS.size()];
    lastAmounts = new double[sums.length];
  }

  void addField(int fieldIndex, String text) {
    int index = fieldIndex * FORMATS.size();
    for (ValueFormat format : FORMATS) {
      lastAmounts[index] = parseAmount(text, format);
      sums[index] += lastAmounts[index];
      index++;
    }
  }

  /** Adds the sums of at least one later record. */
  void addSums(ColumnSums later) {
    for (int index = 0; index < sums.length; index++) {
      sums[index] += later.sums[index];
      lastAmounts[index] = later.lastAmounts[index];
    }
  }

  /** Returns whether the last of {@code rowCount} records has a sum or the count of the others. */
  boolean mayEndWithTotal(long rowCount) {
    for (int index = 0; index < sums.length; index++) {
      double amount = lastAmounts[index];
      double otherSum = sums[index] - amount;
      if (amount != 0
          && (amount == (double) (rowCount - 1)
              || Math.abs(otherSum - amount) <= RELATIVE_TOLERANCE * Math.abs(amount))) {
        return true;
      }
    }
    return false;
  }

  /** Returns 0 unless {@code text} is a number, with or without a unit. */
  private static double parseAmount(String text, ValueFormat format) {
    if (DIGITS.matchesNoneOf(text)) {
      return 0;
    }
    Object value = format.parseValue(text);
    if (value == null) {
      value =
          format.parseValue(CharMatcher.whitespace().trimFrom(UNIT.matcher(text).replaceAll("")));
    }
    return value instanceof Number number
        ? Math.clamp(number.doubleValue(), -MAX_AMOUNT, MAX_AMOUNT)
        : 0;
  }
}
