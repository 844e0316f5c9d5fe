package dev.waybill.function.scalar;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Translates the valid RE2 patterns that mean the same in {@code java.util.regex}: printable ASCII,
 * simple classes, anchors, repeated characters, and groups that are at most optional.
 */
final class RegexTranslator {
  /** Bounds the stack depth of a match. */
  private static final int MAX_PATTERN_LENGTH = 300;

  /** Bounds the backtracking through empty alternatives, which reads no characters. */
  private static final int MAX_PATH_COUNT = 256;

  private static final char VERTICAL_TAB = 0x0B;
  private static final char LONG_S = 0x17F;
  private static final char KELVIN_SIGN = 0x212A;

  private static final String ESCAPED_CHARACTER = "\\\\[\\p{Punct}tnr]";
  private static final String PREDEFINED_CLASS = "\\\\[dDsSwW]";
  private static final String CLASS_CHARACTER = "(?:[^\\[\\]\\\\-]|" + ESCAPED_CHARACTER + ")";
  private static final String CHARACTER_CLASS =
      "\\[\\^?+-?(?:%s|%s(?:-%s)?)++-?]"
          .formatted(PREDEFINED_CLASS, CLASS_CHARACTER, CLASS_CHARACTER);
  private static final String ATOM =
      String.join(
          "|", "[^\\\\^$|?*+()\\[\\]{}]", ESCAPED_CHARACTER, PREDEFINED_CLASS, CHARACTER_CLASS);
  private static final String QUANTIFIER = "(?:[*+?]|\\{(?:0|[1-9]\\d*)(?:,(?:[1-9]\\d*)?)?})\\??";
  private static final Pattern TOKEN =
      Pattern.compile(
          "\\G(?:(?:%s)(?:%s)?|^\\(\\?i\\)|\\((?:\\?:)?|\\)\\??|\\\\b|[|^$])"
              .formatted(ATOM, QUANTIFIER));

  private RegexTranslator() {}

  /** Returns the equivalent of {@code pattern}, or null if it is outside the common syntax. */
  static @Nullable Pattern tryTranslate(com.google.re2j.Pattern pattern) {
    String source = pattern.pattern();
    if (source.length() > MAX_PATTERN_LENGTH
        || source.contains("&&")
        || source.chars().anyMatch(character -> character < ' ' || character > '~')) {
      return null;
    }
    List<String> tokens = TOKEN.matcher(source).results().map(MatchResult::group).toList();
    if (!String.join("", tokens).equals(source) || estimatePathCount(tokens) > MAX_PATH_COUNT) {
      return null;
    }
    int flags = Pattern.UNIX_LINES;
    flags |=
        (pattern.flags() & com.google.re2j.Pattern.CASE_INSENSITIVE) == 0
            ? 0
            : Pattern.CASE_INSENSITIVE;
    flags |= (pattern.flags() & com.google.re2j.Pattern.DOTALL) == 0 ? 0 : Pattern.DOTALL;
    return Pattern.compile(
        tokens.stream()
            .map(token -> token.equals("$") ? "\\z" : token)
            .collect(Collectors.joining()),
        flags);
  }

  /** Returns whether both libraries classify {@code character} alike in a translated pattern. */
  static boolean isPortableCharacter(char character) {
    if (character < LONG_S) {
      // Only the JDK's \s matches a vertical tab.
      return character != VERTICAL_TAB;
    }
    // Only RE2 folds these two letters to ASCII, and only the JDK's \b attaches marks to words.
    return character != LONG_S
        && character != KELVIN_SIGN
        && !Character.isSurrogate(character)
        && Character.getType(character) != Character.NON_SPACING_MARK;
  }

  /** Returns an upper bound: the product of the alternative counts of all groups. */
  private static double estimatePathCount(List<String> tokens) {
    Deque<Integer> outerCounts = new ArrayDeque<>();
    int alternativeCount = 1;
    double pathCount = 1;
    for (String token : tokens) {
      switch (token) {
        case "|" -> alternativeCount++;
        case "(", "(?:" -> {
          outerCounts.push(alternativeCount);
          alternativeCount = 1;
        }
        case ")", ")?" -> {
          pathCount *= alternativeCount + (token.equals(")?") ? 1 : 0);
          alternativeCount = outerCounts.pop();
        }
        default -> {}
      }
    }
    return pathCount * alternativeCount;
  }
}
