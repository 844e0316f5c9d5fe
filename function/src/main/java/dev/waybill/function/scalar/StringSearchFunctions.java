package dev.waybill.function.scalar;

import static dev.waybill.common.type.Type.BIGINT;
import static dev.waybill.common.type.Type.BOOLEAN;
import static dev.waybill.common.type.Type.VARCHAR;
import static dev.waybill.function.FunctionRegistry.resolveCall;
import static dev.waybill.function.scalar.StringFunctions.THREE_STRINGS;
import static dev.waybill.function.scalar.StringFunctions.TWO_STRINGS;

import dev.waybill.common.type.Type;
import dev.waybill.function.ConstantFolder;
import dev.waybill.function.FunctionRegistry;
import dev.waybill.function.FunctionSet;
import dev.waybill.function.ScalarFunction;
import dev.waybill.function.Signature;
import dev.waybill.function.kernel.Kernel;
import dev.waybill.function.kernel.LikePattern;
import dev.waybill.function.kernel.LikePredicate;
import dev.waybill.function.kernel.Row;
import dev.waybill.function.kernel.RowKernel;
import dev.waybill.function.kernel.TextSearch;
import dev.waybill.function.kernel.Utf8;
import dev.waybill.plan.expression.Call;
import dev.waybill.plan.expression.Expression;
import dev.waybill.plan.expression.Literal;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/** LIKE, substring search and edit distance. */
final class StringSearchFunctions {
  private StringSearchFunctions() {}

  static void defineFunctions(FunctionSet functions) {
    ScalarFunction like =
        functions
            .define(
                "like like_escape ~~",
                "`text LIKE pattern [ESCAPE character]`. There is no default escape character.")
            .failOnlyIf(call -> call.arguments().size() > 2 && findConstantPattern(call) == null);
    ScalarFunction caseInsensitiveLike =
        functions.define("ilike ilike_escape ~~*", "Case-insensitive `LIKE`.");
    for (Signature signature : List.of(TWO_STRINGS, THREE_STRINGS)) {
      like.addKernel(signature, BOOLEAN, StringSearchFunctions::createLikeKernel);
      caseInsensitiveLike.addMacro(
          signature,
          arguments ->
              like.resolveCall(
                  arguments.stream().map(StringSearchFunctions::convertToLowerCase).toList()));
    }
    defineContainment(
        functions
            .define(
                "contains", "Whether a string has a substring, a list an element, or a map a key.")
            .addMacro(
                Signature.ofSearch(Signature.LIST),
                arguments -> resolveCall("list_contains", arguments))
            .addMacro(
                Signature.ofSearch(Signature.MAP),
                arguments -> resolveCall("map_contains", arguments)),
        "%",
        "%",
        (text, part) -> TextSearch.findPart(text, part, 0) >= 0);
    defineContainment(
        functions.define(
            "starts_with prefix ^@", "Whether the first string starts with the second."),
        "",
        "%",
        String::startsWith);
    defineContainment(
        functions.define("ends_with suffix", "Whether the first string ends with the second."),
        "%",
        "",
        String::endsWith);
    functions
        .define(
            "strpos instr position",
            "`strpos(text, part)` or `POSITION(part IN text)`: the first position, or 0.")
        .markInfallible()
        .addRows(
            TWO_STRINGS,
            BIGINT,
            row -> {
              String text = row.getString(0);
              int index = TextSearch.findPart(text, row.getString(1), 0);
              row.setLong(index < 0 ? 0 : text.codePointCount(0, index) + 1L);
            });
    functions
        .define(
            "split_part",
            "`split_part(text, separator, n)`: the nth field, counted from the end if n is negative.")
        .markInfallible()
        .addRows(
            Signature.of(VARCHAR, VARCHAR, BIGINT), VARCHAR, StringSearchFunctions::selectField);

    functions
        .define(
            "hamming mismatches", "The number of differing bytes in two strings of equal length.")
        .addRows(
            TWO_STRINGS,
            BIGINT,
            row -> row.setLong(StringDistances.countMismatches(row.getBytes(0), row.getBytes(1))));
    functions
        .define("jaro_similarity", "The Jaro similarity of the bytes, from 0 to 1.")
        .markInfallible()
        .addRows(
            TWO_STRINGS,
            Type.DOUBLE,
            row -> row.setDouble(StringDistances.computeJaro(row.getBytes(0), row.getBytes(1))));
    functions
        .define("jaro_winkler_similarity", "The Jaro similarity, increased for a common prefix.")
        .markInfallible()
        .addRows(
            TWO_STRINGS,
            Type.DOUBLE,
            row ->
                row.setDouble(
                    StringDistances.computeJaroWinkler(row.getBytes(0), row.getBytes(1))));
    functions
        .define("levenshtein editdist3", "The number of single-byte edits between two strings.")
        .markInfallible()
        .addRows(
            TWO_STRINGS,
            BIGINT,
            row ->
                row.setLong(StringDistances.computeEditDistance(row.getBytes(0), row.getBytes(1))));
  }

  /** Folds only a literal, because any other argument must remain equal to its GROUP BY key. */
  private static Expression convertToLowerCase(Expression text) {
    Expression call = FunctionRegistry.resolveCall("lower", text);
    return text instanceof Literal ? ConstantFolder.foldConstants(call) : call;
  }

  /** A constant search string becomes a LIKE pattern between two optional wildcards. */
  private static void defineContainment(
      ScalarFunction function, String before, String after, BiPredicate<String, String> test) {
    function
        .markInfallible()
        .addKernel(
            TWO_STRINGS,
            BOOLEAN,
            call ->
                call.arguments().get(1) instanceof Literal part
                    ? new LikePredicate(
                        Objects.requireNonNull(
                            LikePattern.parse(
                                before + part.text().replaceAll("[%_!]", "!$0") + after, "!")))
                    : new RowKernel(
                        call,
                        true,
                        row -> row.setBoolean(test.test(row.getString(0), row.getString(1)))));
  }

  private static @Nullable LikePattern findConstantPattern(Call call) {
    List<Expression> arguments = call.arguments();
    return arguments.get(1) instanceof Literal pattern
            && arguments.getLast() instanceof Literal last
        ? LikePattern.parse(pattern.text(), arguments.size() > 2 ? last.text() : "")
        : null;
  }

  private static Kernel createLikeKernel(Call call) {
    LikePattern pattern = findConstantPattern(call);
    if (pattern != null) {
      return new LikePredicate(pattern);
    }
    var patterns = new ArgumentCache<>(call, StringSearchFunctions::parseLikePattern, 1, 2);
    return new RowKernel(
        call,
        true,
        row ->
            row.setBoolean(
                patterns.getValue(row).matches(row.getData(0), row.getStart(0), row.getEnd(0))));
  }

  private static LikePattern parseLikePattern(Row row) {
    LikePattern pattern = LikePattern.parse(row.getString(1), row.getOptionalString(2));
    if (pattern == null) {
      throw new IllegalArgumentException(
          "the escape must be one ASCII character, and the pattern must not end with it");
    }
    return pattern;
  }

  private static void selectField(Row row) {
    if (row.getLong(2) <= 0 || row.getLength(1) == 0) {
      row.setString(findField(row).orElse(""));
      return;
    }
    byte[] data = row.getData(0);
    byte[] separator = row.getBytes(1);
    int end = row.getEnd(0);
    int fieldStart = row.getStart(0);
    int fieldEnd = Utf8.findBytes(data, fieldStart, end, separator);
    for (long position = 1; position < row.getLong(2) && fieldStart < end; position++) {
      fieldStart = fieldEnd < 0 ? end : fieldEnd + separator.length;
      fieldEnd = Utf8.findBytes(data, fieldStart, end, separator);
    }
    row.setBytes(data, fieldStart, fieldEnd < 0 ? end : fieldEnd);
  }

  private static Optional<String> findField(Row row) {
    if (row.isNull(0) || row.isNull(2)) {
      return Optional.empty();
    }
    String text = row.getString(0);
    String separator = row.getString(1);
    List<String> fields = new ArrayList<>();
    if (text.isEmpty() || row.isNull(1)) {
      fields.add(text);
    } else if (separator.isEmpty()) {
      text.codePoints().forEach(codePoint -> fields.add(Character.toString(codePoint)));
    } else {
      int start = 0;
      for (int end = TextSearch.findPart(text, separator, 0);
          end >= 0;
          end = TextSearch.findPart(text, separator, start)) {
        fields.add(text.substring(start, end));
        start = end + separator.length();
      }
      fields.add(text.substring(start));
    }
    long index = row.getLong(2) < 0 ? fields.size() + row.getLong(2) : row.getLong(2) - 1;
    return index >= 0 && index < fields.size()
        ? Optional.of(fields.get((int) index))
        : Optional.empty();
  }
}
