package dev.waybill.function.scalar;

import static dev.waybill.common.type.Type.BIGINT;
import static dev.waybill.common.type.Type.BOOLEAN;
import static dev.waybill.common.type.Type.VARCHAR;
import static dev.waybill.function.FunctionRegistry.resolveCall;
import static dev.waybill.function.scalar.StringFunctions.THREE_STRINGS;
import static dev.waybill.function.scalar.StringFunctions.TWO_STRINGS;

import com.google.re2j.Pattern;
import com.google.re2j.PatternSyntaxException;
import dev.waybill.common.io.ByteOutput;
import dev.waybill.common.type.ListType;
import dev.waybill.common.type.Type;
import dev.waybill.common.vector.ElementCodec;
import dev.waybill.function.FunctionSet;
import dev.waybill.function.ScalarFunction;
import dev.waybill.function.Signature;
import dev.waybill.function.kernel.Elements;
import dev.waybill.function.kernel.EvaluationBudget;
import dev.waybill.function.kernel.Row;
import dev.waybill.plan.expression.Literal;
import java.util.List;
import java.util.function.BiConsumer;

/** Regular expressions in RE2 syntax, which match in time linear in the input. */
final class RegexFunctions {
  private static final long UNITS_PER_REPEATED_CHARACTER = 16;

  private RegexFunctions() {}

  static void defineFunctions(FunctionSet functions) {
    ScalarFunction search =
        functions
            .define(
                "regexp_matches regexp_like",
                "`regexp_matches(text, pattern[, options])`: whether any part matches.")
            .validateOnlyArguments(1, 2);
    ScalarFunction fullMatch =
        functions
            .define(
                "regexp_full_match",
                "`regexp_full_match(text, pattern[, options])`: whether the whole text matches.")
            .validateOnlyArguments(1, 2);
    for (Signature signature : List.of(TWO_STRINGS, THREE_STRINGS)) {
      search.addKernel(
          signature,
          BOOLEAN,
          createFactory(2, (row, matcher) -> row.setBoolean(matcher.findMatch(0))));
      fullMatch.addKernel(
          signature,
          BOOLEAN,
          createFactory(2, (row, matcher) -> row.setBoolean(matcher.matchesEntireText())));
    }
    defineOperators(functions, fullMatch);
    functions
        .define(
            "regexp_replace",
            "`regexp_replace(text, pattern, replacement[, options])` replaces the first match, or all with option `g`. `\\1` inserts a group.")
        .addKernel(THREE_STRINGS, VARCHAR, createFactory(3, RegexFunctions::replaceMatches))
        .addKernel(
            Signature.of(VARCHAR, VARCHAR, VARCHAR, VARCHAR),
            VARCHAR,
            createFactory(3, RegexFunctions::replaceMatches));
    ScalarFunction extract =
        functions
            .define(
                "regexp_extract",
                "`regexp_extract(text, pattern[, group[, options]])`: the first match, or an empty string.")
            .validateOnlyArguments(1, 2, 3);
    for (Signature signature :
        List.of(
            TWO_STRINGS,
            Signature.of(VARCHAR, VARCHAR, BIGINT),
            Signature.of(VARCHAR, VARCHAR, BIGINT, VARCHAR))) {
      extract.addKernel(signature, VARCHAR, createFactory(3, RegexFunctions::extractGroup));
    }
    functions
        .define("regexp_substr", "The first match, or NULL.")
        .validateOnlyArguments(1)
        .addKernel(
            TWO_STRINGS,
            VARCHAR,
            createFactory(
                2,
                (row, matcher) -> {
                  if (matcher.findMatch(0)) {
                    row.setString(matcher.getGroup(0));
                  } else {
                    row.setNull();
                  }
                }));
    functions
        .define("regexp_count", "The number of matches.")
        .validateOnlyArguments(1)
        .addKernel(TWO_STRINGS, BIGINT, createFactory(2, RegexFunctions::countMatches));
    Type strings = new ListType(VARCHAR);
    ScalarFunction extractAll =
        functions
            .define(
                "regexp_extract_all",
                "`regexp_extract_all(text, pattern[, group[, options]])`: a list of all matches.")
            .validateOnlyArguments(1, 2, 3);
    extract
        .listSignatures()
        .forEach(signature ->
            extractAll.addKernel(signature, strings, createFactory(3, RegexFunctions::extractAll)));
    functions
        .define(
            "regexp_split_to_array string_split_regex str_split_regex",
            "`regexp_split_to_array(text, pattern[, options])`: the parts between the matches.")
        .validateOnlyArguments(1, 2)
        .addKernel(TWO_STRINGS, strings, createFactory(2, RegexFunctions::splitText))
        .addKernel(THREE_STRINGS, strings, createFactory(2, RegexFunctions::splitText));
    StringFunctions.defineMapping(
        functions.define("regexp_escape", "A pattern that matches the text literally."),
        text -> text.replaceAll("[\\p{ASCII}&&\\W]", "\\\\$0"));
  }

  private static void defineOperators(FunctionSet functions, ScalarFunction fullMatch) {
    functions
        .define("similar_to", "`text SIMILAR TO pattern` is `regexp_full_match`.")
        .addMacro(TWO_STRINGS, fullMatch::resolveCall);
    ScalarFunction tilde =
        functions
            .define("~", "`text ~ pattern` is `regexp_full_match`. `~integer` inverts the bits.")
            .addMacro(TWO_STRINGS, fullMatch::resolveCall);
    for (Type type : Signature.INTEGER_TYPES) {
      tilde.addMacro(
          Signature.of(type),
          arguments -> resolveCall("xor", arguments.getFirst(), Literal.of(type, -1)));
    }
    functions
        .define("~*", "Case-insensitive `~`.")
        .addMacro(
            TWO_STRINGS,
            arguments ->
                fullMatch.resolveCall(
                    List.of(arguments.get(0), arguments.get(1), Literal.of(VARCHAR, "i"))));
    for (String operator : List.of("~", "~*")) {
      functions
          .define("!" + operator, "The negation of `" + operator + "`.")
          .addMacro(TWO_STRINGS, arguments -> resolveCall("not", resolveCall(operator, arguments)));
    }
  }

  /** Argument 0 is the text, 1 the pattern, and {@code optionsIndex} the optional options. */
  private static ScalarFunction.KernelFactory createFactory(
      int optionsIndex, BiConsumer<Row, RegexMatcher> function) {
    return ArgumentCache.createFactory(
        row ->
            new RegexMatcher(compilePattern(row.getString(1), row.getOptionalString(optionsIndex))),
        (row, matcher) -> {
          matcher.setText(row.getString(0));
          function.accept(row, matcher);
        },
        1,
        optionsIndex);
  }

  private static Pattern compilePattern(String pattern, String options) {
    int flags = 0;
    for (int index = 0; index < options.length(); index++) {
      switch (options.charAt(index)) {
        case 'i' -> flags |= Pattern.CASE_INSENSITIVE;
        case 'c' -> flags &= ~Pattern.CASE_INSENSITIVE;
        case 's' -> flags |= Pattern.DOTALL;
        case 'm', 'n', 'p' -> flags &= ~Pattern.DOTALL;
        case 'g', 'l', ' ' -> {}
        default ->
            throw new IllegalArgumentException("options must be among c, g, i, l, m, n, p and s");
      }
    }
    String expression = options.contains("l") ? Pattern.quote(pattern) : pattern;
    long expandedSize = RegexLimits.checkPattern(expression);
    if (EvaluationBudget.isActive()) {
      EvaluationBudget.chargeUnits(
          UNITS_PER_REPEATED_CHARACTER * Math.max(0, expandedSize - expression.length()));
    }
    try {
      return Pattern.compile(expression, flags);
    } catch (PatternSyntaxException e) {
      throw new IllegalArgumentException(e.getMessage(), e);
    }
  }

  private static void extractGroup(Row row, RegexMatcher matcher) {
    long group = row.getArgumentCount() > 2 ? row.getLong(2) : 0;
    if (group < 0) {
      throw new IllegalArgumentException("the group index is negative");
    }
    row.setString(
        group <= matcher.getGroupCount() && matcher.findMatch(0)
            ? matcher.getGroup((int) group)
            : "");
  }

  private static void extractAll(Row row, RegexMatcher matcher) {
    long group = row.getArgumentCount() > 2 ? row.getLong(2) : 0;
    if (group < 0 || group > matcher.getGroupCount()) {
      throw new IllegalArgumentException("the pattern has no group " + group);
    }
    String text = matcher.getText();
    var output = new ByteOutput();
    int searchStart = 0;
    while (searchStart <= text.length() && matcher.findMatch(searchStart)) {
      Elements.writeString(matcher.findGroup((int) group), output);
      searchStart =
          matcher.getMatchEnd() > searchStart
              ? matcher.getMatchEnd()
              : skipCodePoint(text, searchStart);
    }
    output.writeByte(ElementCodec.END);
    row.setBytes(output);
  }

  private static void splitText(Row row, RegexMatcher matcher) {
    String text = matcher.getText();
    var output = new ByteOutput();
    int start = 0;
    while (start < text.length() && matcher.findMatch(start)) {
      // An empty match at the start of a part ends the part after one character.
      boolean isEmptyMatch = matcher.getMatchEnd() == start;
      int end = isEmptyMatch ? skipCodePoint(text, start) : matcher.getMatchStart();
      if (isEmptyMatch && end == text.length()) {
        break;
      }
      Elements.writeString(text.substring(start, end), output);
      start = Math.max(end, matcher.getMatchEnd());
    }
    Elements.writeString(text.substring(start), output);
    output.writeByte(ElementCodec.END);
    row.setBytes(output);
  }

  private static int skipCodePoint(String text, int index) {
    return index < text.length() ? text.offsetByCodePoints(index, 1) : index + 1;
  }

  private static void countMatches(Row row, RegexMatcher matcher) {
    long count = 0;
    int searchStart = 0;
    while (searchStart <= matcher.getText().length() && matcher.findMatch(searchStart)) {
      count++;
      searchStart = Math.max(matcher.getMatchEnd(), matcher.getMatchStart() + 1);
    }
    row.setLong(count);
  }

  private static void replaceMatches(Row row, RegexMatcher matcher) {
    String text = matcher.getText();
    String replacement = row.getString(2);
    boolean replacesAll = row.getOptionalString(3).contains("g");
    var result = new StringBuilder();
    int previousEnd = -1;
    int searchStart = 0;
    while ((replacesAll || previousEnd < 0) && matcher.findMatch(searchStart)) {
      if (matcher.getMatchEnd() != previousEnd) {
        result.append(text, Math.max(previousEnd, 0), matcher.getMatchStart());
        appendReplacement(result, replacement, matcher);
        row.checkResultLength(result.length());
        previousEnd = matcher.getMatchEnd();
        searchStart = previousEnd;
      } else if (searchStart < text.length()) {
        // An empty match directly after another match is skipped.
        searchStart = text.offsetByCodePoints(searchStart, 1);
      } else {
        break;
      }
    }
    row.setString(result.append(text, Math.max(previousEnd, 0), text.length()).toString());
  }

  private static void appendReplacement(
      StringBuilder result, String replacement, RegexMatcher matcher) {
    boolean isEscaped = false;
    for (int index = 0; index < replacement.length(); index++) {
      char character = replacement.charAt(index);
      if (isEscaped && character != '\\') {
        int group = character - '0';
        if (group < 0 || group > Math.min(9, matcher.getGroupCount())) {
          throw new IllegalArgumentException(
              "\\" + character + " in the replacement is not a group of the pattern");
        }
        result.append(matcher.getGroup(group));
      } else if (isEscaped || character != '\\') {
        result.append(character);
      }
      isEscaped = !isEscaped && character == '\\';
    }
  }
}
