package dev.waybill.function.spark.library;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Makes the backtracking of a {@link Pattern} observable where it reads no character. A probe is an
 * assertion that always holds, and for which a matcher without anchoring bounds calls {@link
 * CharSequence#length}. One precedes each atom that can match the empty string.
 */
final class RegexProbes {
  /** It is a syntax error in a character class, so it cannot change the meaning of one. */
  private static final String PROBE = "(?!\\z(?!))";

  private static final Pattern TOKEN =
      Pattern.compile(
          """
          \\\\Q.*?(?:\\\\E|\\z) | \\\\[pPxN]\\{[^}]*+} | \\\\b\\{g} | \\\\c(?=\\\\Q) | \\\\c?. | \\[\\^?+]?+
          | \\(\\?(?<enabled>[a-zA-Z]*+)-?(?<disabled>[a-zA-Z]*+)[:)] | \\{[\\d,\\s]*+} | .
          """,
          Pattern.COMMENTS | Pattern.DOTALL);
  private static final Pattern EMPTY_ATOM_START = Pattern.compile("[(^$]|\\\\[AbBGkzZ1-9]");
  private static final Pattern OPERATOR_START = Pattern.compile("[(|?*+{]");

  private static final String LINE_SEPARATORS = "\n\r\u0085\u2028\u2029";

  private RegexProbes() {}

  /** Returns a pattern with the same matches and groups as the valid {@code pattern}. */
  static String insertProbes(String pattern) {
    var result = new StringBuilder();
    Deque<Boolean> outerCommentFlags = new ArrayDeque<>();
    boolean allowsComments = false;
    boolean isInComment = false;
    boolean followsAtom = false;
    boolean awaitsControlLetter = false;
    int classDepth = 0;
    for (Matcher matcher = TOKEN.matcher(pattern); matcher.find(); ) {
      String token = matcher.group();
      if (isInComment || (allowsComments && token.equals("#"))) {
        isInComment = LINE_SEPARATORS.indexOf(token.charAt(token.length() - 1)) < 0;
      } else if (token.startsWith("[")) {
        classDepth++;
        followsAtom = true;
      } else if (classDepth > 0) {
        classDepth -= token.equals("]") ? 1 : 0;
      } else if (!token.equals("\\Q\\E") && !(allowsComments && token.matches("\\s"))) {
        // A count that follows no atom repeats the empty string.
        if (!awaitsControlLetter
            && (EMPTY_ATOM_START.matcher(token).lookingAt()
                || (token.startsWith("{") && !followsAtom))) {
          result.append(PROBE);
        }
        awaitsControlLetter = token.matches(allowsComments ? "\\\\c\\s?" : "\\\\c");
        followsAtom = !OPERATOR_START.matcher(token).lookingAt();
        if (token.startsWith("(") && !token.endsWith(")")) {
          outerCommentFlags.push(allowsComments);
        } else if (token.equals(")") && !outerCommentFlags.isEmpty()) {
          allowsComments = outerCommentFlags.pop();
        }
        if (matcher.group("enabled") != null) {
          allowsComments =
              (allowsComments || matcher.group("enabled").contains("x"))
                  && !matcher.group("disabled").contains("x");
        }
      }
      result.append(token);
    }
    return result.toString();
  }
}
