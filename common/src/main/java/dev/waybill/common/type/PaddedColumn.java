package dev.waybill.common.type;

/**
 * A VARCHAR column of a created table that was copied from zero-padded numbers.
 *
 * @param numericType the type in which it compares with numbers
 * @param digitCount the width to which its integers are padded, or {@link #UNKNOWN_WIDTH}
 */
public record PaddedColumn(String name, Type numericType, int digitCount) {
  /** The text of a value does not follow from its number. */
  public static final int UNKNOWN_WIDTH = 0;

  /** Returns {@code number} with at least {@code digitCount} digits before any fraction. */
  public static String padNumber(String number, int digitCount) {
    return new StringBuilder(number)
        .insert(
            number.startsWith("-") ? 1 : 0,
            "0".repeat(Math.max(0, digitCount - countIntegerDigits(number))))
        .toString();
  }

  public static int countIntegerDigits(String number) {
    return number.replaceAll("^-|[.eE].*", "").length();
  }
}
