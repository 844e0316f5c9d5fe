package dev.waybill.storage.lake;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.CharMatcher;
import java.util.Arrays;

/** A maximum may be a prefix, to which Spark appends a character that is not the greatest. */
public final class TruncatedText {
  private static final CharMatcher TRUNCATION_MARKS = CharMatcher.anyOf("\u007F\uFFFD");

  private TruncatedText() {}

  public static boolean hasMark(String maximum) {
    return !maximum.isEmpty() && TRUNCATION_MARKS.matches(maximum.charAt(maximum.length() - 1));
  }

  /** Returns an upper bound of the strings that {@code maximum} may stand for. */
  public static byte[] extendPrefix(String maximum) {
    byte[] prefix = TRUNCATION_MARKS.trimTrailingFrom(maximum).getBytes(UTF_8);
    byte[] bound = Arrays.copyOf(prefix, prefix.length + 1);
    bound[prefix.length] = (byte) 0xFF;
    return bound;
  }
}
