package dev.waybill.common.io;

/**
 * How rows of strings are written as lines, with the conventions of Spark's CSV writer.
 *
 * @param suffix ends each file name, and selects the compression by {@code .gz} or {@code .bz2}.
 *     With {@code .json}, each column has the JSON text of the member with its name, or NULL to
 *     omit that
 * @param quote empty if values are written as they are
 * @param emptyValue the text of an empty string
 * @param escapesQuotes whether a value with a quote is quoted
 */
public record DelimitedFormat(
    String suffix,
    boolean hasHeader,
    String delimiter,
    String lineSeparator,
    String quote,
    String escape,
    String nullValue,
    String emptyValue,
    boolean quotesAll,
    boolean escapesQuotes,
    boolean trimsStart,
    boolean trimsEnd) {
  /** Returns the format of lines without quoting. */
  public static DelimitedFormat ofPlainText(
      String suffix, String delimiter, String lineSeparator, String nullValue) {
    return new DelimitedFormat(
        suffix, false, delimiter, lineSeparator, "", "", nullValue, "", false, false, false, false);
  }
}
