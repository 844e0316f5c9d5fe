package dev.waybill.storage.text;

import java.io.ByteArrayInputStream;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Finds the delimiter and the column names in the first bytes of a file. */
final class CsvHeader {
  private static final String DELIMITERS = ",;\t|";
  private static final int COMPARED_RECORD_COUNT = 100;

  /** Excel reads and writes this line before the header. */
  private static final Pattern SEPARATOR_LINE = Pattern.compile("\"?sep=([^\"\\r\\n])\"?\\R");

  private static final Predicate<String> IS_FORMATTED_VALUE =
      Pattern.compile("\\d+")
          .asMatchPredicate()
          .or(text ->
              EnumSet.range(ValueFormat.BOOLEAN, ValueFormat.MONTH_FIRST_TIMESTAMP).stream()
                  .anyMatch(format -> format.parseValue(text) != null));

  private static final Predicate<String> IS_NULL_MARKER =
      Pattern.compile("\\\\N|null|none|#?n/?a", Pattern.CASE_INSENSITIVE).asMatchPredicate();

  private static final Predicate<String> IS_YEAR =
      Pattern.compile("(19|20)\\d\\d").asMatchPredicate();

  /** The only marker of NULL that is not also a plausible column name. */
  private static final String ESCAPED_NULL = "\\N";

  private static final String UNNAMED_FIRST_COLUMN = "column0";

  private CsvHeader() {}

  /** Returns whether a header has {@code name} as a text that is no number or time. */
  static boolean isUntypedName(String name) {
    return !name.isEmpty() && !name.equals(UNNAMED_FIRST_COLUMN) && !IS_FORMATTED_VALUE.test(name);
  }

  /** {@code prefix} starts after the byte order mark, and may end inside a record. */
  static TextSyntax parseHeader(
      byte[] prefix, int markLength, boolean isTabSeparated, TextOptions options) {
    Matcher separatorLine = SEPARATOR_LINE.matcher(new String(prefix, StandardCharsets.ISO_8859_1));
    boolean isDeclared = separatorLine.lookingAt();
    char delimiter =
        isDeclared
            ? separatorLine.group(1).charAt(0)
            : options
                .findValue(TextOptions.DELIMITER)
                .map(text -> text.charAt(0))
                .orElseGet(() -> isTabSeparated ? '\t' : detectDelimiter(prefix));
    var fields = new CsvFields(new ByteArrayInputStream(prefix), delimiter);
    if ((isDeclared && !fields.nextRecord()) || !fields.nextRecord()) {
      return new TextSyntax(
          false,
          markLength,
          delimiter,
          isDeclared ? 1 : 0,
          options.findColumnNames().orElse(List.of()),
          null);
    }
    fields.verifyEncoding();
    if (options.findValue(TextOptions.HEADER).isPresent()) {
      boolean hasHeader = options.isEnabled(TextOptions.HEADER);
      List<String> names =
          options
              .findColumnNames()
              .orElseGet(() ->
                  hasHeader
                      ? readNames(fields)
                      : IntStream.range(0, fields.getFieldCount())
                          .mapToObj(index -> "column" + index)
                          .toList());
      return new TextSyntax(
          false, markLength, delimiter, fields.getLineNumber() - (hasHeader ? 0 : 1), names, null);
    }
    var syntax =
        new TextSyntax(
            false, markLength, delimiter, fields.getLineNumber(), readNames(fields), null);
    return verifyNamesDifferFromValues(fields, syntax);
  }

  /** Returns the delimiter that divides the header, and if several do, the rows in the same way. */
  private static char detectDelimiter(byte[] prefix) {
    Map<Character, List<Integer>> fieldCounts = new LinkedHashMap<>();
    DELIMITERS
        .chars()
        .forEach(
            delimiter -> fieldCounts.put((char) delimiter, countFields(prefix, (char) delimiter)));
    List<Character> candidates = selectDelimiters(fieldCounts, counts -> counts.getFirst() > 1);
    if (candidates.size() > 1) {
      List<Character> consistent =
          selectDelimiters(
              fieldCounts, counts -> counts.getFirst() > 1 && Set.copyOf(counts).size() == 1);
      if (consistent.size() > 1) {
        throw new RecordException(
            1,
            "the delimiter is ambiguous: both '%s' and '%s' divide each line; start the file with a line such as sep=%1$s"
                .formatted(consistent.get(0), consistent.get(1)));
      }
      // Otherwise a row is malformed, and reading it reports its line.
      return consistent.isEmpty()
          ? Collections.max(
              candidates,
              Comparator.comparing(
                  delimiter -> Objects.requireNonNull(fieldCounts.get(delimiter)).getFirst()))
          : consistent.getFirst();
    }
    // A delimiter in the later lines only indicates a title, which must not become the only column.
    return Stream.concat(
            candidates.stream(),
            selectDelimiters(fieldCounts, CsvHeader::areMostlyDivided).stream())
        .findFirst()
        .orElse(',');
  }

  private static boolean areMostlyDivided(List<Integer> fieldCounts) {
    return fieldCounts.getLast() > 1
        && 2 * Collections.frequency(fieldCounts, fieldCounts.getLast()) >= fieldCounts.size();
  }

  private static List<Character> selectDelimiters(
      Map<Character, List<Integer>> fieldCounts, Predicate<List<Integer>> condition) {
    return fieldCounts.entrySet().stream()
        .filter(entry -> !entry.getValue().isEmpty() && condition.test(entry.getValue()))
        .map(Map.Entry::getKey)
        .toList();
  }

  private static List<Integer> countFields(byte[] prefix, char delimiter) {
    var fields = new CsvFields(new ByteArrayInputStream(prefix), delimiter);
    List<Integer> counts = new ArrayList<>();
    try {
      while (counts.size() < COMPARED_RECORD_COUNT && fields.nextRecord()) {
        counts.add(fields.getFieldCount());
      }
    } catch (RecordException _) {
      counts.add(0);
      return counts;
    }
    return prefix.length < TextFile.PREFIX_BYTES || counts.size() <= 1
        ? counts
        : counts.subList(0, counts.size() - 1);
  }

  private static List<String> readNames(CsvFields header) {
    List<String> names =
        IntStream.range(0, header.getFieldCount())
            .mapToObj(header::getTrimmedText)
            .collect(Collectors.toCollection(ArrayList::new));
    while (names.size() > 1 && names.getLast().isEmpty()) {
      names.removeLast();
    }
    // pandas and R write their row index without a name.
    if (names.getFirst().isEmpty()) {
      names.set(0, UNNAMED_FIRST_COLUMN);
    }
    Set<String> distinctNames = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
    for (String name : names) {
      if (!name.isEmpty() && !distinctNames.add(name)) {
        throw new RecordException(
            header.getLineNumber(), "the header has the column name '" + name + "' twice");
      }
    }
    return List.copyOf(names);
  }

  /**
   * Refuses a first line that has a number or a time wherever the second line has one. Without a
   * second line, the returned syntax records such a name.
   */
  private static TextSyntax verifyNamesDifferFromValues(CsvFields fields, TextSyntax syntax) {
    BitSet plainNames = findTypedFields(fields, CsvHeader::isPlainValue);
    BitSet formattedNames = findTypedFields(fields, IS_FORMATTED_VALUE);
    BitSet nullMarkers = findTypedFields(fields, IS_NULL_MARKER);
    if (!findTypedFields(fields, ESCAPED_NULL::equals).isEmpty()) {
      throw syntax.createMissingHeaderError(ESCAPED_NULL);
    } else if (formattedNames.isEmpty()) {
      return syntax;
    } else if (!fields.nextRecord()) {
      return new TextSyntax(
          false,
          syntax.markLength(),
          syntax.delimiter(),
          syntax.headerLineNumber(),
          syntax.columnNames(),
          syntax.columnNames().get(formattedNames.nextSetBit(0)));
    }
    for (int recordCount = 1; isUndecidedRecord(fields, formattedNames); recordCount++) {
      if (recordCount == COMPARED_RECORD_COUNT || !fields.nextRecord()) {
        return syntax;
      }
    }
    BitSet plainValues = findTypedFields(fields, CsvHeader::isPlainValue);
    BitSet formattedValues = findTypedFields(fields, IS_FORMATTED_VALUE);
    if (!nullMarkers.isEmpty()
        && areConsecutiveYears(formattedNames.stream().mapToObj(syntax.columnNames()::get).toList())
        && formattedValues.intersects(formattedNames)
        && !hasYearInRemainingRecords(fields, formattedNames)) {
      // A pivot by year names one column after the NULL key.
      nullMarkers.clear();
    }
    verifyUntypedName(plainNames, nullMarkers, plainValues, syntax);
    verifyUntypedName(formattedNames, nullMarkers, formattedValues, syntax);
    return syntax;
  }

  /** Searches {@code fieldIndexes} from the current record to the end of the prefix. */
  private static boolean hasYearInRemainingRecords(CsvFields fields, BitSet fieldIndexes) {
    try {
      while (!findTypedFields(fields, IS_YEAR).intersects(fieldIndexes)) {
        if (!fields.nextRecord()) {
          return false;
        }
      }
      return true;
    } catch (RecordException _) {
      // The prefix may end inside a quoted value.
      return false;
    }
  }

  /**
   * Returns whether the current record has no typed value, and NULL below all {@code typedNames}.
   */
  private static boolean isUndecidedRecord(CsvFields fields, BitSet typedNames) {
    return findTypedFields(fields, IS_FORMATTED_VALUE).isEmpty()
        && typedNames.stream()
            .allMatch(index ->
                fields.isEmpty(index)
                    || IS_NULL_MARKER.or(String::isEmpty).test(fields.getTrimmedText(index)));
  }

  private static boolean areConsecutiveYears(List<String> names) {
    return names.size() > 1
        && names.stream().allMatch(IS_YEAR)
        && IntStream.range(1, names.size())
            .allMatch(index ->
                Integer.parseInt(names.get(index)) == Integer.parseInt(names.getFirst()) + index);
  }

  private static boolean isPlainValue(String text) {
    return TextValues.parseNumber(text) != null || TextValues.parseTimestamp(text) != null;
  }

  private static void verifyUntypedName(
      BitSet typedNames, BitSet nullMarkers, BitSet typedValues, TextSyntax syntax) {
    typedValues.andNot(nullMarkers);
    if (!typedValues.isEmpty() && typedValues.stream().allMatch(typedNames::get)) {
      throw syntax.createMissingHeaderError(syntax.columnNames().get(typedValues.nextSetBit(0)));
    }
  }

  private static BitSet findTypedFields(CsvFields fields, Predicate<String> isTyped) {
    var indexes = new BitSet();
    for (int index = 0; index < fields.getFieldCount(); index++) {
      String text = fields.getTrimmedText(index);
      indexes.set(index, !fields.isQuoted(index) && !text.isEmpty() && isTyped.test(text));
    }
    return indexes;
  }
}
