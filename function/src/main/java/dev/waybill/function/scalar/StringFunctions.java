package dev.waybill.function.scalar;

import static dev.waybill.common.type.Type.BIGINT;
import static dev.waybill.common.type.Type.INTEGER;
import static dev.waybill.common.type.Type.VARBINARY;
import static dev.waybill.common.type.Type.VARCHAR;
import static dev.waybill.function.FunctionRegistry.resolveCall;

import dev.waybill.common.type.Type;
import dev.waybill.function.FunctionSet;
import dev.waybill.function.ScalarFunction;
import dev.waybill.function.Signature;
import dev.waybill.function.TypeCoercion;
import dev.waybill.function.kernel.AsciiCaseKernel;
import dev.waybill.function.kernel.ConcatenationKernel;
import dev.waybill.function.kernel.Kernel;
import dev.waybill.function.kernel.Row;
import dev.waybill.function.kernel.RowFunction;
import dev.waybill.function.kernel.RowKernel;
import dev.waybill.function.kernel.SubstringKernel;
import dev.waybill.function.kernel.TextSearch;
import dev.waybill.function.kernel.Utf8;
import dev.waybill.plan.expression.Call;
import dev.waybill.plan.expression.CoreFunction;
import dev.waybill.plan.expression.Expression;
import dev.waybill.plan.expression.Literal;
import java.text.BreakIterator;
import java.text.Normalizer;
import java.util.List;
import java.util.Locale;
import java.util.StringJoiner;
import java.util.function.IntUnaryOperator;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Functions that measure, cut, join and transform strings. Positions count code points from 1. */
final class StringFunctions {
  static final Signature ONE_STRING = Signature.of(VARCHAR);
  static final Signature TWO_STRINGS = Signature.of(VARCHAR, VARCHAR);
  static final Signature THREE_STRINGS = Signature.of(VARCHAR, VARCHAR, VARCHAR);
  private static final Signature STRING_AND_COUNT = Signature.of(VARCHAR, BIGINT);

  private StringFunctions() {}

  static void defineFunctions(FunctionSet functions) {
    defineConcatenation(functions);
    defineMeasures(functions);
    defineSubstrings(functions);
    defineTrimming(
        functions.define("trim btrim", "Removes spaces, or the given characters, from both ends."),
        true,
        true);
    defineTrimming(functions.define("ltrim", "Like `trim`, at the start only."), true, false);
    defineTrimming(functions.define("rtrim", "Like `trim`, at the end only."), false, true);
    definePadding(
        functions.define("lpad", "`lpad(text, length[, fill])` pads on the left, or truncates."),
        true);
    definePadding(
        functions.define("rpad", "`rpad(text, length[, fill])` pads on the right, or truncates."),
        false);
    defineMappings(functions);
    defineReplacements(functions);
    StringSearchFunctions.defineFunctions(functions);
  }

  private static void defineConcatenation(FunctionSet functions) {
    ScalarFunction operator =
        functions.define(
            CoreFunction.CONCATENATE,
            "||",
            "Concatenation of lists, or as text. NULL if an argument is NULL.");
    operator.addKernel(
        Signature.ofUntyped(2),
        arguments -> {
          if (ListFunctions.containsList(arguments)) {
            return ListCall.bindSameType(operator).bindCall(ListCall.coerceToCommonType(arguments));
          }
          Type type =
              arguments.stream().allMatch(argument -> argument.type().equals(VARBINARY))
                  ? VARBINARY
                  : VARCHAR;
          return operator.createCall(TypeCoercion.coerceAll(arguments, type), type);
        },
        call ->
            call.type().isNested()
                ? ListFunctions.createConcatenation(call)
                : new ConcatenationKernel(true));
    ScalarFunction concat =
        functions
            .define("concat", "Concatenation as text that skips NULL.")
            .acceptNulls()
            .markInfallible();
    concat.addKernel(
        Signature.ofVariadic(1),
        arguments ->
            ListFunctions.containsList(arguments)
                ? resolveCall("list_concat", arguments)
                : bindAsText(concat, arguments),
        _ -> new ConcatenationKernel(false));
    ScalarFunction join =
        functions
            .define("concat_ws", "`concat_ws(separator, ...)` joins the values that are not NULL.")
            .acceptNulls()
            .markInfallible();
    join.addRows(
        Signature.ofVariadic(1, VARCHAR),
        arguments -> bindAsText(join, arguments),
        StringFunctions::joinArguments);
  }

  private static void defineMeasures(FunctionSet functions) {
    functions
        .define(
            "length len char_length character_length",
            "The number of code points or list elements.")
        .markInfallible()
        .addMacro(Signature.of(Signature.LIST), arguments -> resolveCall("array_length", arguments))
        .addRows(ONE_STRING, BIGINT, row -> row.setLong(countCodePoints(row)));
    ScalarFunction byteLength =
        functions.define("octet_length strlen", "The number of bytes.").markInfallible();
    for (Type type : List.of(VARCHAR, VARBINARY)) {
      byteLength.addRows(Signature.of(type), BIGINT, row -> row.setLong(row.getLength(0)));
    }
    functions
        .define("bit_length", "The number of bits.")
        .markInfallible()
        .addRows(ONE_STRING, BIGINT, row -> row.setLong((long) Byte.SIZE * row.getLength(0)));
    functions
        .define("ascii", "The first code point, or 0 for an empty string.")
        .markInfallible()
        .addRows(
            ONE_STRING,
            INTEGER,
            row -> row.setLong(row.getLength(0) == 0 ? 0 : row.getString(0).codePointAt(0)));
    functions
        .define("unicode ord", "The first code point, or -1 for an empty string.")
        .markInfallible()
        .addRows(
            ONE_STRING,
            INTEGER,
            row -> row.setLong(row.getLength(0) == 0 ? -1 : row.getString(0).codePointAt(0)));
    functions
        .define("chr", "The character with a code point.")
        .addRows(Signature.of(INTEGER), VARCHAR, StringFunctions::createCharacter);
  }

  private static void defineSubstrings(FunctionSet functions) {
    functions
        .define(
            CoreFunction.SUBSTRING,
            "substring substr",
            "`substring(text, position[, length])`. A negative position counts from the end.")
        .addKernel(STRING_AND_COUNT, VARCHAR, _ -> new SubstringKernel())
        .addKernel(Signature.of(VARCHAR, BIGINT, BIGINT), VARCHAR, _ -> new SubstringKernel());
    functions
        .define(CoreFunction.LEFT, "left", "The first n characters, or all but the last -n.")
        .addRows(
            STRING_AND_COUNT,
            VARCHAR,
            row -> {
              long count = row.getLong(1);
              row.setBytes(
                  row.getData(0),
                  row.getStart(0),
                  findOffset(row, count >= 0 ? count : countCodePoints(row) + count));
            });
    functions
        .define(CoreFunction.RIGHT, "right", "The last n characters, or all but the first -n.")
        .addRows(
            STRING_AND_COUNT,
            VARCHAR,
            row -> {
              long count = Math.max(row.getLong(1), Integer.MIN_VALUE);
              row.setBytes(
                  row.getData(0),
                  findOffset(row, count >= 0 ? countCodePoints(row) - count : -count),
                  row.getEnd(0));
            });
    functions
        .define("overlay", "`OVERLAY(text PLACING replacement FROM position [FOR length])`.")
        .addMacro(Signature.of(VARCHAR, VARCHAR, BIGINT), StringFunctions::expandOverlay)
        .addMacro(Signature.of(VARCHAR, VARCHAR, BIGINT, BIGINT), StringFunctions::expandOverlay);
  }

  private static void defineMappings(FunctionSet functions) {
    functions
        .define("lower lcase", "Converts each code point to lower case.")
        .markInfallible()
        .addKernel(
            ONE_STRING, VARCHAR, call -> createCaseKernel(call, 'A', Character::toLowerCase));
    functions
        .define("upper ucase", "Converts each code point to upper case.")
        .markInfallible()
        .addKernel(
            ONE_STRING,
            VARCHAR,
            call ->
                createCaseKernel(
                    call,
                    'a',
                    codePoint -> codePoint == 'ß' ? 'ẞ' : Character.toUpperCase(codePoint)));
    defineMapping(
        functions.define("initcap", "Capitalizes each run of letters and digits."),
        StringFunctions::capitalizeWords);
    defineMapping(
        functions.define("reverse", "Reverses the grapheme clusters."),
        StringFunctions::reverseGraphemes);
    defineMapping(
        functions.define("nfc_normalize", "Converts to Unicode normalization form C."),
        text -> Normalizer.normalize(text, Normalizer.Form.NFC));
    defineMapping(
        functions.define("strip_accents", "Removes combining marks."),
        text ->
            Normalizer.normalize(
                Normalizer.normalize(text, Normalizer.Form.NFD).replaceAll("\\p{M}", ""),
                Normalizer.Form.NFC));
  }

  private static void defineReplacements(FunctionSet functions) {
    functions
        .define("repeat", "Repeats a string n times.")
        .addRows(
            STRING_AND_COUNT,
            VARCHAR,
            row -> {
              int count = Math.clamp(row.getLong(1), 0, Integer.MAX_VALUE);
              row.checkResultLength((long) count * row.getLength(0));
              row.setString(row.getString(0).repeat(count));
            });
    functions
        .define("replace", "`replace(text, from, to)` replaces every occurrence.")
        .markInfallible()
        .addRows(THREE_STRINGS, VARCHAR, StringFunctions::replaceOccurrences);
    functions
        .define(
            "translate",
            "`translate(text, from, to)` maps characters by position, and removes those without a target.")
        .markInfallible()
        .addRows(THREE_STRINGS, VARCHAR, StringFunctions::translateCharacters);
  }

  static void defineMapping(ScalarFunction function, UnaryOperator<String> mapping) {
    function
        .markInfallible()
        .addRows(ONE_STRING, VARCHAR, row -> row.setString(mapping.apply(row.getString(0))));
  }

  private static void defineTrimming(
      ScalarFunction function, boolean trimsStart, boolean trimsEnd) {
    RowFunction trim =
        row -> {
          String text = row.getString(0);
          String characters = row.getArgumentCount() > 1 ? row.getString(1) : null;
          int start = 0;
          int end = text.length();
          while (trimsStart && start < end && isTrimmed(text.codePointAt(start), characters)) {
            start = text.offsetByCodePoints(start, 1);
          }
          while (trimsEnd && start < end && isTrimmed(text.codePointBefore(end), characters)) {
            end = text.offsetByCodePoints(end, -1);
          }
          row.setString(text.substring(start, end));
        };
    function
        .markInfallible()
        .addRows(ONE_STRING, VARCHAR, trim)
        .addRows(TWO_STRINGS, VARCHAR, trim);
  }

  private static boolean isTrimmed(int codePoint, @Nullable String characters) {
    return characters == null
        ? Character.getType(codePoint) == Character.SPACE_SEPARATOR
        : TextSearch.findCodePoint(characters, codePoint) >= 0;
  }

  private static void definePadding(ScalarFunction function, boolean padsStart) {
    RowFunction pad =
        row -> {
          long length = Math.max(0, row.getLong(1));
          row.checkResultLength(length);
          int missingCount = (int) length - countCodePoints(row);
          if (missingCount <= 0) {
            row.setBytes(row.getData(0), row.getStart(0), findOffset(row, length));
            return;
          }
          String fill = row.getArgumentCount() > 2 ? row.getString(2) : " ";
          if (fill.isEmpty()) {
            throw new IllegalArgumentException("the fill string is empty");
          }
          String repeated =
              fill.repeat(Math.ceilDiv(missingCount, fill.codePointCount(0, fill.length())));
          String padding = repeated.substring(0, repeated.offsetByCodePoints(0, missingCount));
          row.setString(padsStart ? padding + row.getString(0) : row.getString(0) + padding);
        };
    function
        .addRows(STRING_AND_COUNT, VARCHAR, pad)
        .addRows(Signature.of(VARCHAR, BIGINT, VARCHAR), VARCHAR, pad);
  }

  private static Expression bindAsText(ScalarFunction function, List<Expression> arguments) {
    return function.createCall(TypeCoercion.coerceAll(arguments, VARCHAR), VARCHAR);
  }

  private static Expression expandOverlay(List<Expression> arguments) {
    Expression text = arguments.get(0);
    Expression position = arguments.get(2);
    Expression length =
        arguments.size() > 3 ? arguments.get(3) : resolveCall("length", arguments.get(1));
    Expression head = resolveCall("substring", text, Literal.of(BIGINT, 0), position);
    Expression tail = resolveCall("substring", text, resolveCall("+", position, length));
    return resolveCall("||", resolveCall("||", head, arguments.get(1)), tail);
  }

  private static Kernel createCaseKernel(
      Call call, char firstChangedLetter, IntUnaryOperator mapping) {
    RowFunction mapCodePoints =
        row -> {
          int[] codePoints = row.getString(0).codePoints().map(mapping).toArray();
          row.setString(new String(codePoints, 0, codePoints.length));
        };
    return new AsciiCaseKernel(firstChangedLetter, new RowKernel(call, true, mapCodePoints));
  }

  private static void joinArguments(Row row) {
    if (row.isNull(0)) {
      row.setNull();
      return;
    }
    var joined = new StringJoiner(row.getString(0));
    for (int index = 1; index < row.getArgumentCount(); index++) {
      if (!row.isNull(index)) {
        joined.add(row.getString(index));
      }
    }
    row.setString(joined.toString());
  }

  private static void createCharacter(Row row) {
    int codePoint = Math.toIntExact(row.getLong(0));
    if (!Character.isValidCodePoint(codePoint)
        || Character.getType(codePoint) == Character.SURROGATE) {
      throw new IllegalArgumentException("not a Unicode scalar value");
    }
    row.setString(Character.toString(codePoint));
  }

  private static void replaceOccurrences(Row row) {
    String text = row.getString(0);
    String target = row.getString(1);
    String replacement = row.getString(2);
    var result = new StringBuilder();
    int position = 0;
    for (int index = target.isEmpty() ? -1 : TextSearch.findPart(text, target, 0);
        index >= 0;
        index = TextSearch.findPart(text, target, position)) {
      result.append(text, position, index).append(replacement);
      row.checkResultLength(result.length());
      position = index + target.length();
    }
    row.setString(position == 0 ? text : result.append(text, position, text.length()).toString());
  }

  private static void translateCharacters(Row row) {
    String source = row.getString(1);
    int[] target = row.getString(2).codePoints().toArray();
    var result = new StringBuilder();
    for (int codePoint : row.getString(0).codePoints().toArray()) {
      int offset = TextSearch.findCodePoint(source, codePoint);
      if (offset < 0) {
        result.appendCodePoint(codePoint);
      } else if (source.codePointCount(0, offset) < target.length) {
        result.appendCodePoint(target[source.codePointCount(0, offset)]);
      }
    }
    row.setString(result.toString());
  }

  private static String capitalizeWords(String text) {
    var result = new StringBuilder();
    boolean isInWord = false;
    for (int codePoint : text.codePoints().toArray()) {
      result.appendCodePoint(
          isInWord ? Character.toLowerCase(codePoint) : Character.toUpperCase(codePoint));
      isInWord = Character.isLetterOrDigit(codePoint);
    }
    return result.toString();
  }

  private static String reverseGraphemes(String text) {
    if (text.chars().allMatch(character -> character < 0x80)) {
      return new StringBuilder(text).reverse().toString();
    }
    var result = new StringBuilder();
    BreakIterator boundaries = BreakIterator.getCharacterInstance(Locale.ROOT);
    boundaries.setText(text);
    for (int end = boundaries.last(); end > 0; end = boundaries.current()) {
      result.append(text, boundaries.previous(), end);
    }
    return result.toString();
  }

  private static int countCodePoints(Row row) {
    return Utf8.countCodePoints(row.getData(0), row.getStart(0), row.getEnd(0));
  }

  private static int findOffset(Row row, long codePointCount) {
    return Utf8.skipCodePoints(row.getData(0), row.getStart(0), row.getEnd(0), codePointCount);
  }
}
