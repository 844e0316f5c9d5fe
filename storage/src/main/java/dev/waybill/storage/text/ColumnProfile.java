package dev.waybill.storage.text;

import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.error.WaybillException;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What all values of a column, or of a component of a JSON column, have in common. The profile of
 * the rows has one child per column.
 */
final class ColumnProfile {
  /** The name of the child that describes the elements of arrays. */
  static final String ELEMENT = "";

  /** No typed value is longer. */
  private static final int MAX_VALUE_LENGTH = 64;

  /** Up to this length, each integer has every numeric format. */
  private static final int MAX_SHORT_INTEGER_LENGTH = 15;

  /** The members and elements of all columns of a table, at all levels. */
  static final int MAX_NESTED_NODE_COUNT = 50_000;

  private static final int NO_VALUES = -1;
  private static final ValueFormat[] FORMATS = ValueFormat.values();
  private static final int UNPARSED_FORMATS =
      ValueFormat.createMask(ValueFormat.TEXT, ValueFormat.JSON);
  private static final int NUMERIC_FORMATS =
      ValueFormat.createMask(
          EnumSet.range(ValueFormat.INTEGER, ValueFormat.DECIMAL_COMMA)
              .toArray(ValueFormat[]::new));

  /** By format, all formats that are certain to fit a text that it parses. */
  private static final int[] SHORT_TEXT_FORMATS = listCertainFormats(MAX_SHORT_INTEGER_LENGTH);

  private static final int[] LONG_TEXT_FORMATS = listCertainFormats(MAX_VALUE_LENGTH);

  /** The separators of dates that can be day first or month first. */
  private static final String DATE_SEPARATORS = "/-";

  private static final EnumSet<ValueFormat> YEAR_LAST_FORMATS =
      EnumSet.range(ValueFormat.DAY_FIRST_DATE, ValueFormat.MONTH_FIRST_TIMESTAMP);

  /** A value that has different meanings in two formats that fit all earlier values. */
  record Example(String text, String uri, long lineNumber) {}

  private int formatMask = NO_VALUES;

  /** Null without children, because most profiles are leaves. */
  private @Nullable LinkedHashMap<String, ColumnProfile> children;

  private @Nullable Example example;

  /** One bit for each of {@link #DATE_SEPARATORS} that a date has. */
  private int dateSeparatorMask;

  ColumnProfile getChild(String name) {
    if (children == null) {
      children = new LinkedHashMap<>();
    }
    return children.computeIfAbsent(name, _ -> new ColumnProfile());
  }

  Map<String, ColumnProfile> getChildren() {
    return children == null ? Map.of() : children;
  }

  /** Returns a value whose meaning the other values do not decide. */
  Optional<Example> findAmbiguousValue() {
    return findRivalFormat().map(_ -> example);
  }

  List<Character> listDateSeparators() {
    return IntStream.range(0, DATE_SEPARATORS.length())
        .filter(index -> (dateSeparatorMask & (1 << index)) != 0)
        .mapToObj(DATE_SEPARATORS::charAt)
        .toList();
  }

  boolean allowsFormat(ValueFormat format) {
    return (formatMask & format.getMask()) != 0;
  }

  /** Returns whether exactly the formats of {@code mask} fit all values. */
  boolean hasFormats(int mask) {
    return formatMask == mask;
  }

  /** Returns the first format that fits all values. A column without values is text. */
  ValueFormat getFormat() {
    return formatMask == NO_VALUES
        ? ValueFormat.TEXT
        : FORMATS[Integer.numberOfTrailingZeros(formatMask)];
  }

  /** Returns false if no further text can change this profile. */
  boolean requiresParsing() {
    return (formatMask & ~UNPARSED_FORMATS) != 0;
  }

  /** Adds a value that has exactly the formats of {@code mask}. */
  void retainFormats(int mask) {
    formatMask &= mask;
    if (formatMask == ValueFormat.JSON.getMask() && children != null) {
      // A reader may still be inside one of the children, and must add nothing to it.
      children.values().forEach(child -> child.retainFormats(formatMask));
      children = null;
    }
  }

  /** Adds a value that has those formats of {@code mask} that can parse {@code text}. */
  void addText(String text, int mask) {
    retainFormats(text.length() > MAX_VALUE_LENGTH ? mask & UNPARSED_FORMATS : mask);
    int untestedMask = formatMask & ~UNPARSED_FORMATS;
    while (untestedMask != 0) {
      ValueFormat format = FORMATS[Integer.numberOfTrailingZeros(untestedMask)];
      untestedMask &= ~format.getMask();
      if (format.parseValue(text) == null) {
        formatMask &= ~format.getMask();
      } else {
        untestedMask &= ~getImpliedFormats(format, text.length());
        if (YEAR_LAST_FORMATS.contains(format)) {
          recordDateSeparator(text);
        }
      }
    }
  }

  /**
   * Returns true only if {@link #addText} would change nothing for {@code data[start, end)} and
   * {@code mask}. It is much faster.
   */
  boolean isUnchangedBy(byte[] data, int start, int end, int mask) {
    if (!requiresParsing()) {
      return (formatMask & ~mask) == 0;
    }
    return end - start <= getMaxNeutralLength(mask)
        && CanonicalValues.parseWord(getFormat(), data, start, end) != CanonicalValues.OTHER;
  }

  /**
   * Returns the length up to which no canonical value of {@link #getFormat} with the formats of
   * {@code mask} changes this profile, now or after further values.
   */
  int getMaxNeutralLength(int mask) {
    int formatIndex = Integer.numberOfTrailingZeros(formatMask);
    if ((formatMask & ~(LONG_TEXT_FORMATS[formatIndex] & mask)) == 0) {
      return MAX_VALUE_LENGTH;
    }
    return (formatMask & ~(SHORT_TEXT_FORMATS[formatIndex] & mask)) == 0
        ? MAX_SHORT_INTEGER_LENGTH
        : 0;
  }

  private void recordDateSeparator(String date) {
    for (int index = 0; index < DATE_SEPARATORS.length(); index++) {
      if (date.indexOf(DATE_SEPARATORS.charAt(index)) >= 0) {
        dateSeparatorMask |= 1 << index;
      }
    }
  }

  /** Keeps {@code text}, the latest value, if it is the first that has two possible meanings. */
  void recordAmbiguousValue(String text, long lineNumber) {
    if (example == null
        && findRivalFormat().filter(rival -> !hasSameMeaning(text, rival)).isPresent()) {
      example = new Example(text, "", lineNumber);
    }
  }

  /**
   * Adds the values of {@code other}, which follow {@code lineCount} lines of the file {@code uri}.
   */
  void addProfile(ColumnProfile other, String uri, long lineCount) {
    other.getChildren().forEach((name, child) -> getChild(name).addProfile(child, uri, lineCount));
    retainFormats(other.formatMask);
    dateSeparatorMask |= other.dateSeparatorMask;
    if (example == null && other.example != null) {
      example = new Example(other.example.text(), uri, lineCount + other.example.lineNumber());
    }
    limitMembers();
  }

  /** Objects with very many member names are maps, which stay JSON. */
  void limitMembers() {
    if (formatMask != NO_VALUES && getChildren().size() > TextColumn.MAX_STRUCT_FIELD_COUNT) {
      retainFormats(ValueFormat.JSON.getMask());
    } else if (getChildren().size() > TextColumn.MAX_COLUMN_COUNT) {
      throw new WaybillException(
          ErrorCode.LIMIT_EXCEEDED,
          "A text table has more than " + TextColumn.MAX_COLUMN_COUNT + " columns");
    }
  }

  /** Makes the largest columns of these rows JSON, until the others are within the limit. */
  void limitNestedNodes() {
    int excessCount = countNodes() - 1 - getChildren().size() - MAX_NESTED_NODE_COUNT;
    if (excessCount <= 0) {
      return;
    }
    Iterator<Map.Entry<ColumnProfile, Integer>> columns =
        getChildren().values().stream()
            .map(column -> Map.entry(column, column.countNodes() - 1))
            .sorted(Map.Entry.comparingByValue(Comparator.reverseOrder()))
            .iterator();
    while (excessCount > 0) {
      Map.Entry<ColumnProfile, Integer> largest = columns.next();
      largest.getKey().retainFormats(ValueFormat.JSON.getMask());
      excessCount -= largest.getValue();
    }
  }

  int countNodes() {
    return 1 + getChildren().values().stream().mapToInt(ColumnProfile::countNodes).sum();
  }

  /** Returns another format that fits all values, and can give one of them another meaning. */
  private Optional<ValueFormat> findRivalFormat() {
    ValueFormat rival =
        switch (getFormat()) {
          case NUMBER, GROUPED_INTEGER, GROUPED_NUMBER -> ValueFormat.DECIMAL_COMMA;
          case DAY_FIRST_DATE -> ValueFormat.MONTH_FIRST_DATE;
          case DAY_FIRST_TIMESTAMP -> ValueFormat.MONTH_FIRST_TIMESTAMP;
          default -> null;
        };
    return Optional.ofNullable(rival).filter(this::allowsFormat);
  }

  private boolean hasSameMeaning(String text, ValueFormat rival) {
    return Objects.equals(
        (rival == ValueFormat.DECIMAL_COMMA ? ValueFormat.GROUPED_NUMBER : getFormat())
            .parseValue(text),
        rival.parseValue(text));
  }

  private static int[] listCertainFormats(int length) {
    return Stream.of(FORMATS)
        .mapToInt(format -> format.getMask() | getImpliedFormats(format, length) | UNPARSED_FORMATS)
        .toArray();
  }

  /**
   * Returns formats that are certain to parse a text of {@code length} that {@code format} parses.
   */
  private static int getImpliedFormats(ValueFormat format, int length) {
    return switch (format) {
      case INTEGER ->
          length <= MAX_SHORT_INTEGER_LENGTH
              ? NUMERIC_FORMATS
              : ValueFormat.LARGE_INTEGER.getMask() | ValueFormat.GROUPED_INTEGER.getMask();
      case NUMBER -> ValueFormat.GROUPED_NUMBER.getMask();
      case SPARK_INTEGER, SPARK_BIGINT ->
          ValueFormat.SPARK_BIGINT.getMask()
              | ValueFormat.SPARK_DECIMAL.getMask()
              | ValueFormat.SPARK_DOUBLE.getMask();
      case SPARK_DATE -> ValueFormat.SPARK_LOCAL_TIME.getMask();
      case DATE, TIMESTAMP -> ValueFormat.TIMESTAMP.getMask() | ValueFormat.TIMESTAMPTZ.getMask();
      default -> 0;
    };
  }
}
