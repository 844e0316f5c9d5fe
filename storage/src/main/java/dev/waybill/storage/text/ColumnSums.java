package dev.waybill.storage.text;

import com.google.common.base.CharMatcher;
import java.util.List;
import java.util.OptionalDouble;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.DoubleStream;

/** The sums of the fields of CSV records, which tell whether the last record may be their total. */
final class ColumnSums {
  /** Each field has one sum for each of these meanings of its separators. */
  private static final List<ValueFormat> FORMATS =
      List.of(ValueFormat.GROUPED_NUMBER, ValueFormat.DECIMAL_COMMA);

  private static final CharMatcher DIGITS = CharMatcher.inRange('0', '9');
  private static final Pattern UNIT = Pattern.compile("[\\p{Sc}\\p{L}%]");

  /** A currency code before a number has at most three letters. */
  private static final Pattern LEADING_WORD = Pattern.compile("\\p{L}{4}");

  private static final Pattern PADDED_CODE = Pattern.compile("\\p{L}+0\\d+");
  private static final Pattern DURATION =
      Pattern.compile("(\\d{1,9}):(\\d\\d)(?::(\\d\\d(?:\\.\\d+)?))?");
  private static final Pattern SIGN_AND_PADDING = Pattern.compile("^(?:\\+|(-))?0*(?=\\d)");

  /** A spreadsheet sums exact values, and saves rounded ones. */
  private static final double RELATIVE_TOLERANCE = 0.02;

  /** The rounding error of amounts whose exact sum is zero. */
  private static final double ZERO_TOLERANCE = 1e-4;

  /** Keeps each sum finite, as JSON requires. */
  private static final double MAX_AMOUNT = 1e100;

  private final double[] sums;
  private final double[] lastAmounts;

  private final double[] sumsWithoutSubtotals;

  /** The sums without the records that have a {@link TotalLabel}, which may be subtotals. */
  private final double[] unlabelledSums;

  private final boolean[] hasNegativeAmount;
  private boolean endsWithSubtotal;

  ColumnSums(int fieldCount) {
    sums = new double[fieldCount * FORMATS.size()];
    lastAmounts = new double[sums.length];
    sumsWithoutSubtotals = new double[sums.length];
    unlabelledSums = new double[sums.length];
    hasNegativeAmount = new boolean[sums.length];
  }

  void addField(int fieldIndex, String text, boolean isLabelled, boolean isSubtotal) {
    endsWithSubtotal = isSubtotal;
    int index = fieldIndex * FORMATS.size();
    for (ValueFormat format : FORMATS) {
      lastAmounts[index] = parseAmount(text, format).orElse(0);
      sums[index] += lastAmounts[index];
      sumsWithoutSubtotals[index] += isSubtotal ? 0 : lastAmounts[index];
      unlabelledSums[index] += isLabelled ? 0 : lastAmounts[index];
      hasNegativeAmount[index] |= lastAmounts[index] < 0;
      index++;
    }
  }

  /** Adds the sums of at least one later record. */
  void addSums(ColumnSums later) {
    endsWithSubtotal = later.endsWithSubtotal;
    for (int index = 0; index < sums.length; index++) {
      sums[index] += later.sums[index];
      sumsWithoutSubtotals[index] += later.sumsWithoutSubtotals[index];
      unlabelledSums[index] += later.unlabelledSums[index];
      hasNegativeAmount[index] |= later.hasNegativeAmount[index];
      lastAmounts[index] = later.lastAmounts[index];
    }
  }

  /**
   * Returns whether the last record has a sum of the others, or a positive {@code otherRowCount}.
   */
  boolean mayEndWithTotal(long otherRowCount) {
    for (int index = 0; index < sums.length; index++) {
      double amount = lastAmounts[index];
      double otherSum = sums[index] - amount;
      if (amount == 0
          ? hasNegativeAmount[index] && Math.abs(otherSum) <= ZERO_TOLERANCE
          : (amount == (double) otherRowCount
              || DoubleStream.of(
                      otherSum,
                      sumsWithoutSubtotals[index] - (endsWithSubtotal ? 0 : amount),
                      unlabelledSums[index])
                  .anyMatch(
                      sum -> Math.abs(sum - amount) <= RELATIVE_TOLERANCE * Math.abs(amount)))) {
        return true;
      }
    }
    return false;
  }

  static boolean isAmount(String text) {
    return FORMATS.stream().anyMatch(format -> parseAmount(text, format).isPresent());
  }

  /** Parses a duration, or a number with or without a unit. */
  private static OptionalDouble parseAmount(String text, ValueFormat format) {
    if (DIGITS.matchesNoneOf(text)
        || LEADING_WORD.matcher(text).lookingAt()
        || PADDED_CODE.matcher(text).matches()) {
      return OptionalDouble.empty();
    }
    Matcher duration = DURATION.matcher(text);
    if (duration.matches()) {
      return OptionalDouble.of(
          3600 * Double.parseDouble(duration.group(1))
              + 60 * Double.parseDouble(duration.group(2))
              + (duration.group(3) == null ? 0 : Double.parseDouble(duration.group(3))));
    }
    Object value = format.parseValue(text);
    if (value == null) {
      String numberText = CharMatcher.whitespace().trimFrom(UNIT.matcher(text).replaceAll(""));
      value = format.parseValue(SIGN_AND_PADDING.matcher(numberText).replaceFirst("$1"));
    }
    return value instanceof Number number
        ? OptionalDouble.of(Math.clamp(number.doubleValue(), -MAX_AMOUNT, MAX_AMOUNT))
        : OptionalDouble.empty();
  }
}
