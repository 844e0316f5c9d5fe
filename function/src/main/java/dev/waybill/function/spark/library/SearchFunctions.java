package dev.waybill.function.spark.library;

import static dev.waybill.common.type.Type.BOOLEAN;
import static dev.waybill.common.type.Type.INTEGER;
import static dev.waybill.common.type.Type.VARCHAR;
import static dev.waybill.function.spark.library.CallSite.callBuiltin;
import static dev.waybill.function.spark.library.CallSite.changeType;
import static dev.waybill.function.spark.library.CallSite.createInteger;
import static dev.waybill.function.spark.library.CallSite.createText;
import static dev.waybill.function.spark.library.CallSite.foldIfConstant;

import dev.waybill.function.kernel.Row;
import dev.waybill.function.kernel.TextSearch;
import dev.waybill.plan.expression.Literal;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Pattern;
import org.apache.commons.text.similarity.LevenshteinDistance;
import org.apache.commons.text.similarity.SimilarityInput;

/** LIKE, substring search and string similarity. */
final class SearchFunctions {
  /** The Soundex code of each letter. Vowels (0) separate equal codes, and H and W (-) do not. */
  private static final String SOUNDEX_CODES = "0123012-02245501262301-202";

  private SearchFunctions() {}

  static void defineFunctions(Category functions) {
    // The kernel validates the pattern, and the default dialect's LIKE matches it.
    functions
        .define("like", "STRING STRING [STRING]")
        .setRows(SearchFunctions::validateLikePattern)
        .setBinder(call -> {
          Literal escape = call.getCount() > 2 ? call.requireConstant(2) : createText("\\");
          call.checkArguments(escape.text().length() == 1, "an escape of one character");
          return foldIfConstant(call.get(1)) instanceof Literal pattern
                  && !pattern.text().contains(escape.text())
              ? callBuiltin("like", call.get(0), pattern)
              : callBuiltin(
                  "like",
                  call.get(0),
                  foldIfConstant(call.createCall(VARCHAR, call.get(1), escape)),
                  escape);
        });
    functions
        .define("ilike", "STRING STRING [STRING]")
        .setBinder(call ->
            call.callSpark(
                "like",
                call.callSpark("lower", call.get(0)),
                call.callSpark("lower", call.get(1)),
                call.getOrDefault(2, createText("\\"))));
    for (String name : List.of("contains", "starts_with", "ends_with")) {
      functions
          .define(name.replace("_", ""), "STRING_OR_BINARY STRING_OR_BINARY")
          .setBinder(
              TextFunctions.extendToBinary(call -> callBuiltin(name, call.get(0), call.get(1))));
    }
    functions
        .define("instr", "STRING STRING [INT] [INT]")
        .setRows(row ->
            row.setLong(
                findOccurrence(row.getString(0), row.getString(1), row.getLong(2), row.getLong(3))))
        .setBinder(call ->
            call.getCount() == 2
                ? changeType(callBuiltin("strpos", call.get(0), call.get(1)), INTEGER)
                : call.createCall(
                    INTEGER,
                    call.get(0),
                    call.get(1),
                    call.get(2),
                    call.getOrDefault(3, createInteger(1))));
    functions
        .define("locate position", "STRING STRING [INT]")
        .acceptNulls()
        .markInfallible()
        .setRows(SearchFunctions::locatePart)
        .setBinder(call ->
            call.getCount() == 2
                ? call.callSpark("instr", call.get(1), call.get(0))
                : call.createCall(INTEGER, call.arguments()));
    functions
        .define("split_part", "STRING STRING INT")
        .setRows(SearchFunctions::selectField)
        .setBinder(call ->
            foldIfConstant(call.get(1)) instanceof Literal separator
                    && !separator.text().isEmpty()
                    && foldIfConstant(call.get(2)) instanceof Literal position
                    && position.low() != 0
                ? callBuiltin("split_part", call.get(0), separator, position)
                : call.createCall(VARCHAR, call.arguments()));
    functions
        .define("substring_index", "STRING STRING INT")
        .markInfallible()
        .setRows(
            VARCHAR,
            row ->
                row.setString(cutAtSeparator(row.getString(0), row.getString(1), row.getLong(2))));
    functions
        .define("find_in_set", "STRING STRING")
        .markInfallible()
        .setRows(
            INTEGER,
            row ->
                row.setLong(
                    Arrays.asList(row.getString(1).split(",", -1)).indexOf(row.getString(0)) + 1L));
    functions
        .define("levenshtein", "STRING STRING [INT]")
        .setRows(
            INTEGER,
            row ->
                row.setLong(
                    new LevenshteinDistance(
                            row.getArgumentCount() > 2 ? (int) row.getLong(2) : null)
                        .apply(
                            new CodePoints(row.getString(0)), new CodePoints(row.getString(1)))));
    functions
        .define("soundex", "STRING")
        .markInfallible()
        .setRows(VARCHAR, row -> row.setString(computeSoundex(row.getString(0))));
    functions
        .define("luhn_check", "STRING")
        .markInfallible()
        .setRows(BOOLEAN, row -> row.setBoolean(hasLuhnChecksum(row.getString(0))));
  }

  private static void validateLikePattern(Row row) {
    String pattern = row.getString(0);
    String escape = row.getString(1);
    for (int index = pattern.indexOf(escape);
        index >= 0;
        index = pattern.indexOf(escape, index + 2)) {
      if (index + 1 == pattern.length() || ("_%" + escape).indexOf(pattern.charAt(index + 1)) < 0) {
        throw new IllegalArgumentException(
            "the escape character must precede a wildcard or itself");
      }
    }
    row.setArgument(0);
  }

  /** Returns a 1-based position, or 0. A negative {@code start} searches backward. */
  private static int findOccurrence(String text, String part, long start, long occurrence) {
    if (occurrence <= 0) {
      throw new IllegalArgumentException("the occurrence must be positive");
    } else if (part.isEmpty() && start != 0) {
      return 1;
    }
    int length = text.codePointCount(0, text.length());
    if (start == 0 || Math.abs(start) > length) {
      return 0;
    }
    int step = Long.signum(start);
    int index = text.offsetByCodePoints(0, (int) (start > 0 ? start - 1 : length + start)) - step;
    for (long count = 0; count < occurrence; count++) {
      index =
          start > 0
              ? TextSearch.findPart(text, part, index + step)
              : TextSearch.findLastPart(text, part, index + step);
      if (index < 0) {
        return 0;
      }
    }
    return text.codePointCount(0, index) + 1;
  }

  private static void locatePart(Row row) {
    if (row.isNull(2)) {
      row.setLong(0);
    } else if (row.isNull(0) || row.isNull(1)) {
      row.setNull();
    } else {
      row.setLong(
          findOccurrence(row.getString(1), row.getString(0), Math.max(0, row.getLong(2)), 1));
    }
  }

  private static void selectField(Row row) {
    long position = row.getLong(2);
    if (position == 0) {
      throw new IllegalArgumentException("the position must not be 0");
    }
    String[] fields =
        row.getLength(1) == 0
            ? new String[] {row.getString(0)}
            : row.getString(0).split(Pattern.quote(row.getString(1)), -1);
    long index = position > 0 ? position - 1 : fields.length + position;
    row.setString(index >= 0 && index < fields.length ? fields[(int) index] : "");
  }

  private static String cutAtSeparator(String text, String separator, long count) {
    if (separator.isEmpty() || count == 0) {
      return "";
    }
    int position = findOccurrence(text, separator, Long.signum(count), Math.abs(count));
    if (position == 0) {
      return text;
    }
    int offset = text.offsetByCodePoints(0, position - 1);
    return count > 0 ? text.substring(0, offset) : text.substring(offset + separator.length());
  }

  /**
   * Text that does not start with an ASCII letter is its own code. Other characters count as
   * vowels.
   */
  private static String computeSoundex(String text) {
    if (text.isEmpty() || !isAsciiLetter(text.charAt(0))) {
      return text;
    }
    var result = new StringBuilder().append(Character.toUpperCase(text.charAt(0)));
    char previousCode = '0';
    for (int index = 0; index < text.length(); index++) {
      char letter = text.charAt(index);
      char code =
          isAsciiLetter(letter) ? SOUNDEX_CODES.charAt(Character.toUpperCase(letter) - 'A') : '0';
      if (index > 0 && code > '0' && code != previousCode) {
        result.append(code);
      }
      previousCode = code == '-' ? previousCode : code;
    }
    return result.append("000").substring(0, 4);
  }

  private static boolean isAsciiLetter(char character) {
    return character < 0x80 && Character.isLetter(character);
  }

  private static boolean hasLuhnChecksum(String digits) {
    long sum = 0;
    for (int index = 0; index < digits.length(); index++) {
      int digit = digits.charAt(digits.length() - 1 - index) - '0';
      if (digit < 0 || digit > 9) {
        return false;
      }
      int product = digit << (index % 2);
      sum += product / 10 + product % 10;
    }
    return !digits.isEmpty() && sum % 10 == 0;
  }

  private static final class CodePoints implements SimilarityInput<Integer> {
    private final int[] values;

    CodePoints(String text) {
      values = text.codePoints().toArray();
    }

    @Override
    public Integer at(int index) {
      return values[index];
    }

    @Override
    public int length() {
      return values.length;
    }
  }
}
