package dev.waybill.function.scalar;

import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Refuses the patterns whose compilation would exhaust the heap or the stack in RE2/J. */
final class RegexLimits {
  private static final int MAX_REPETITION_PRODUCT = 1000;
  private static final int MAX_GROUP_DEPTH = 100;

  /** The characters and operators after repetitions are expanded. Each takes up to 100 bytes. */
  private static final int MAX_EXPANDED_SIZE = 250_000;

  /** Each occurrence of a class such as {@code \pL} has its own table of up to 8 KiB. */
  private static final int MAX_UNICODE_CLASS_COUNT = 2000;

  private static final Pattern UNICODE_CLASS = Pattern.compile("\\\\[pP]");
  private static final Pattern TOKEN =
      Pattern.compile(
          """
          \\\\Q(?<quoted>.*?)(?:\\\\E|\\z) | \\\\(?:[xpP]\\{\\^?\\w*+}|.)
          | \\[\\^?+]?+(?:\\[:\\^?\\w++:]|\\\\.|[^]])*+]?
          | (?<flags>\\(\\?[a-zA-Z-]*+\\)) | \\{(?:\\d++,)?(?<count>\\d{1,9}),?} | .
          """,
          Pattern.COMMENTS | Pattern.DOTALL);

  private RegexLimits() {}

  /** Returns the size of {@code pattern} after its repetitions are expanded. */
  static long checkPattern(String pattern) {
    checkLimit(
        "Unicode classes",
        UNICODE_CLASS.matcher(pattern).results().count(),
        MAX_UNICODE_CLASS_COUNT);
    // The largest product of nested repetition counts in each open group, and in the last atom.
    int[] groupProducts = new int[MAX_GROUP_DEPTH + 1];
    int atomProduct = 1;
    int depth = 0;
    // The expanded size before each open group, and before the last atom.
    long[] groupStarts = new long[MAX_GROUP_DEPTH + 1];
    long atomStart = 0;
    long size = 0;
    for (Matcher token = TOKEN.matcher(pattern); token.find(); ) {
      String quoted = token.group("quoted");
      if (token.group("count") != null) {
        long count = Math.max(1, Long.parseLong(token.group("count")));
        atomProduct = Math.clamp(atomProduct * count, 1, Integer.MAX_VALUE);
        size = atomStart + (size - atomStart) * count;
      } else if (token.group().equals(")") && depth > 0) {
        atomStart = groupStarts[depth];
        atomProduct = groupProducts[depth--];
        size++;
      } else if (token.group("flags") != null
          || "".equals(quoted)
          || "*+?".contains(token.group())) {
        // A count after these tokens repeats the previous atom.
        size++;
      } else {
        atomStart = size;
        atomProduct = 1;
        size += quoted == null ? 1 : quoted.length();
      }
      boolean opensGroup = token.group().equals("(");
      depth += opensGroup ? 1 : 0;
      if (atomProduct > MAX_REPETITION_PRODUCT || depth > MAX_GROUP_DEPTH) {
        throw new IllegalArgumentException(
            "the limits are %d nested groups, and %d for the product of nested repetition counts"
                .formatted(MAX_GROUP_DEPTH, MAX_REPETITION_PRODUCT));
      }
      groupProducts[depth] = opensGroup ? 1 : Math.max(groupProducts[depth], atomProduct);
      if (opensGroup) {
        groupStarts[depth] = atomStart;
      }
      checkLimit("characters, with its repetitions expanded", size, MAX_EXPANDED_SIZE);
    }
    return size;
  }

  private static void checkLimit(String quantity, long value, int limit) {
    if (value > limit) {
      throw new IllegalArgumentException(
          "the pattern exceeds the limit of %d %s".formatted(limit, quantity));
    }
  }
}
