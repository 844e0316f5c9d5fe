package dev.waybill.storage.text;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A first value of a CSV record that starts with a word such as {@code Total}.
 *
 * @param mayBeName whether it has the form of a name, such as {@code Total Energies}
 */
record TotalLabel(long lineNumber, boolean mayBeName) {
  private static final Pattern LABEL =
      Pattern.compile("(grand\\h+|sub-?)?totals?\\b", Pattern.CASE_INSENSITIVE);
  private static final Pattern NAME = Pattern.compile("(?i:total)([\\h&-]+\\p{Lu}|[.@]\\p{L})");
  private static final Pattern TRAILING_LABEL = Pattern.compile("(?i)\\h(sub-?)?totals?:?$");

  /** The total of an invoice includes taxes and payments, so it need not equal a sum. */
  private static final Pattern INVOICE_LABEL =
      Pattern.compile("(?i)\\h(due|payable|owed|owing|outstanding|to pay)$");

  private static final Pattern WORD_SEPARATOR = Pattern.compile("\\P{L}+");

  /** Returns the label of the current record of {@code fields}, or null if it has none. */
  static @Nullable TotalLabel findLabel(CsvFields fields, List<String> columnNames) {
    for (int index = 0;
        index < fields.getFieldCount() && mayStartLabel(fields.getFirstByte(index));
        index++) {
      String text = CharMatcher.whitespace().trimLeadingFrom(fields.getTrimmedText(index));
      if (!text.isEmpty()) {
        return !fields.isQuoted(index) && LABEL.matcher(text).lookingAt()
            ? new TotalLabel(fields.getLineNumber(), mayBeName(text, columnNames))
            : null;
      }
    }
    return null;
  }

  /**
   * Returns whether the current record of {@code fields} has a value such as {@code East Total}.
   */
  static boolean hasTrailingLabel(CsvFields fields) {
    return IntStream.range(0, fields.getFieldCount())
        .mapToObj(fields::getTrimmedText)
        .anyMatch(TRAILING_LABEL.asPredicate());
  }

  /** Whitespace, which need not be ASCII, may precede a label. */
  private static boolean mayStartLabel(int firstByte) {
    int letter = Ascii.toLowerCase((char) firstByte);
    return firstByte <= ' ' || letter == 'g' || letter == 's' || letter == 't';
  }

  private static boolean mayBeName(String text, List<String> columnNames) {
    return NAME.matcher(text).lookingAt()
        && !text.contains(":")
        && !INVOICE_LABEL.matcher(text).find()
        && WORD_SEPARATOR
            .splitAsStream(text)
            .skip(1)
            .noneMatch(word -> columnNames.stream().anyMatch(word::equalsIgnoreCase));
  }
}
