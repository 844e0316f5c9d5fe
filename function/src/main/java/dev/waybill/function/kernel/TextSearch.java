package dev.waybill.function.kernel;

import dev.waybill.common.thread.Cancellation;

/** The searches of {@link String}, which take quadratic time, with checks for cancellation. */
public final class TextSearch {
  private static final int MAX_UNCHECKED_LENGTH = 256;

  private TextSearch() {}

  /** Like {@link String#indexOf(String, int)}. */
  public static int findPart(String text, String part, int startIndex) {
    if (part.length() <= MAX_UNCHECKED_LENGTH) {
      return text.indexOf(part, startIndex);
    }
    String prefix = part.substring(0, MAX_UNCHECKED_LENGTH);
    int index = text.indexOf(prefix, startIndex);
    while (index >= 0 && !text.startsWith(part, index)) {
      Cancellation.checkCurrent();
      index = text.indexOf(prefix, index + 1);
    }
    return index;
  }

  /** Like {@link String#lastIndexOf(String, int)}. */
  public static int findLastPart(String text, String part, int startIndex) {
    Cancellation cancellation = Cancellation.getCurrent();
    for (int index = Math.min(startIndex, text.length() - part.length()); index >= 0; index--) {
      cancellation.checkCanceled();
      if (text.startsWith(part, index)) {
        return index;
      }
    }
    return -1;
  }

  /** Like {@link String#indexOf(int)}, for a loop over the characters of another string. */
  public static int findCodePoint(String text, int codePoint) {
    if (text.length() > MAX_UNCHECKED_LENGTH) {
      Cancellation.checkCurrent();
    }
    return text.indexOf(codePoint);
  }
}
