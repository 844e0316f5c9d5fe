package dev.waybill.function.spark.library;

import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.error.WaybillException;
import dev.waybill.common.thread.Cancellation;
import dev.waybill.function.kernel.EvaluationBudget;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A {@link Pattern} that may read a limited number of characters per value, which bounds
 * backtracking. During planning, each read is also charged to the {@link EvaluationBudget}. Not
 * thread-safe.
 */
final class JavaRegex implements CharSequence {
  private static final int MAX_READ_COUNT = 1 << 28;
  private static final int MAX_PATTERN_LENGTH = 1 << 15;
  private static final int NODE_VISITS_PER_UNIT = 256;
  private static final int UNITS_PER_CANCELLATION_CHECK = 1 << 14;

  /** A match that may take more units without a read uses {@link RegexProbes}. */
  private static final int MAX_UNOBSERVED_UNIT_COUNT = 1 << 22;

  /**
   * The group {@code branch} is a quantifier or alternative that may proceed without a read. The
   * other tokens cannot: a quantified character or class, an escape, the prefix of a group, and an
   * alternative that starts with a literal.
   */
  private static final Pattern TOKEN =
      Pattern.compile(
          """
          (?:\\\\[dDwWsS\\p{Punct}]|\\\\[pP]\\{\\w++}|[a-zA-Z\\].,:/_-]) (?:[?*+]|\\{[\\d,]++}) [?+]?
          | \\\\[^c] | \\(\\? | \\|(?=\\w[\\w|)])
          | (?<branch> [?*+|] | \\{(?<count>\\d[^,}]*+) )
          """,
          Pattern.COMMENTS);

  private final Matcher matcher;
  private final long unitsPerRead;
  private @Nullable Matcher probingMatcher;
  private boolean isProbing;
  private long uncheckedUnitCount;
  private boolean hasBudget;
  private String text = "";
  private int readCount;

  JavaRegex(String pattern) {
    // Compiling a literal prefix takes quadratic time.
    if (pattern.length() > MAX_PATTERN_LENGTH) {
      throw new WaybillException(
          ErrorCode.LIMIT_EXCEEDED,
          "A regular expression has %d characters; the limit is %d"
              .formatted(pattern.length(), MAX_PATTERN_LENGTH));
    }
    matcher = Pattern.compile(pattern).matcher("");
    unitsPerRead = estimateUnitsPerRead(pattern);
  }

  /**
   * Overestimates the work between two reads, which cannot be observed, and is exponential for a
   * {@code pattern} such as {@code (|)(|)(|)}.
   */
  static int estimateUnitsPerRead(String pattern) {
    double pathCount = 1;
    for (Matcher token = TOKEN.matcher(pattern); token.find(); ) {
      String count = token.group("count");
      if (count != null) {
        pathCount *= count.matches("\\d++") ? Double.parseDouble(count) + 2 : Integer.MAX_VALUE;
      } else if (token.group("branch") != null) {
        pathCount *= 2;
      }
    }
    return (int) (1 + pathCount * pattern.length() / NODE_VISITS_PER_UNIT);
  }

  /** Applies {@code operation} to a matcher of {@code input}, whose region it must not change. */
  <T extends @Nullable Object> T matchText(String input, Function<Matcher, T> operation) {
    text = input;
    readCount = 0;
    hasBudget = EvaluationBudget.isActive();
    // An attempt can fail at every start index without a read.
    long unobservedUnitCount = unitsPerRead * (input.length() + 1L);
    if (hasBudget) {
      EvaluationBudget.chargeUnits(unobservedUnitCount);
    }
    isProbing = unobservedUnitCount > MAX_UNOBSERVED_UNIT_COUNT;
    try {
      return operation.apply((isProbing ? getProbingMatcher() : matcher).reset(this));
    } catch (StackOverflowError _) {
      throw createLimitError("overflows the stack");
    }
  }

  /** Splits {@code input} into at most {@code limit} parts, if that is positive. */
  List<String> splitText(String input, int limit) {
    return matchText(
        input,
        separator -> {
          List<String> parts = new ArrayList<>();
          int start = 0;
          while (parts.size() + 1 != limit && separator.find()) {
            // An empty match at the start of the input separates nothing.
            if (separator.end() > 0) {
              parts.add(input.substring(start, separator.start()));
              start = separator.end();
            }
          }
          parts.add(input.substring(start));
          return parts;
        });
  }

  private Matcher getProbingMatcher() {
    if (probingMatcher == null) {
      probingMatcher =
          Pattern.compile(RegexProbes.insertProbes(matcher.pattern().pattern()))
              .matcher("")
              .useAnchoringBounds(false);
    }
    return probingMatcher;
  }

  @Override
  public char charAt(int index) {
    if (++readCount > MAX_READ_COUNT) {
      throw createLimitError("exceeds the limit of " + MAX_READ_COUNT + " steps");
    }
    if (hasBudget) {
      EvaluationBudget.chargeUnits(unitsPerRead);
    }
    uncheckedUnitCount += unitsPerRead;
    if (uncheckedUnitCount > UNITS_PER_CANCELLATION_CHECK) {
      uncheckedUnitCount = 0;
      Cancellation.checkCurrent();
    }
    return text.charAt(index);
  }

  @Override
  public int length() {
    if (isProbing) {
      Cancellation.checkCurrent();
    }
    return text.length();
  }

  @Override
  public CharSequence subSequence(int start, int end) {
    return text.substring(start, end);
  }

  @Override
  public String toString() {
    return text;
  }

  private WaybillException createLimitError(String cause) {
    return new WaybillException(
        ErrorCode.LIMIT_EXCEEDED,
        "The regular expression '%s' %s on a string of %d characters"
            .formatted(matcher.pattern(), cause, text.length()));
  }
}
