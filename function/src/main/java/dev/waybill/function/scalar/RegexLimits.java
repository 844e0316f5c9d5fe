package dev.waybill.function.scalar;

import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Refuses the patterns whose compilation would exhaust the heap or the stack in RE2/J. */
final class RegexLimits {
  private static final int MAX_REPETITION_PRODUCT = 1000;
  private static final int MAX_GROUP_DEPTH = 100;
  private static final Pattern TOKEN =
      Pattern.compile("\\\\(?:x\\{\\w*}|.)|\\[[^]]*]|[()]|\\{(?:\\d+,)?(\\d{1,9}),?}|.");

  private RegexLimits() {}

  static void checkPattern(String pattern) {
    // The largest product of nested repetition counts in each open group, and in the last atom.
    int[] groupProducts = new int[MAX_GROUP_DEPTH + 1];
    int atomProduct = 1;
    int depth = 0;
    for (Matcher token = TOKEN.matcher(pattern); token.find(); ) {
      if (token.group(1) != null) {
        atomProduct =
            Math.clamp(atomProduct * Long.parseLong(token.group(1)), 1, Integer.MAX_VALUE);
      } else {
        atomProduct = token.group().equals(")") && depth > 0 ? groupProducts[depth--] : 1;
      }
      boolean opensGroup = token.group().equals("(");
      depth += opensGroup ? 1 : 0;
      if (atomProduct > MAX_REPETITION_PRODUCT || depth > MAX_GROUP_DEPTH) {
        throw new IllegalArgumentException(
            "the limits are %d nested groups, and %d for the product of nested repetition counts"
                .formatted(MAX_GROUP_DEPTH, MAX_REPETITION_PRODUCT));
      }
      groupProducts[depth] = opensGroup ? 1 : Math.max(groupProducts[depth], atomProduct);
    }
  }
}
