package dev.waybill.function.scalar;

import com.google.re2j.Matcher;
import com.google.re2j.Pattern;
import dev.waybill.common.thread.Cancellation;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Matches an RE2 pattern in time linear in the text. It tries the faster backtracking matcher of
 * the JDK first, and repeats the search with RE2/J if that reads too many characters or one that
 * the libraries classify differently. Not thread-safe.
 */
final class RegexMatcher {
  private static final int MAX_READS_PER_CHARACTER = 32;

  /** RE2/J searches a String faster, but then cannot be canceled. */
  private static final int MAX_UNCHECKED_LENGTH = 1024;

  private final Matcher linearMatcher;
  private final java.util.regex.@Nullable Matcher backtrackingMatcher;
  private final GuardedText guardedText = new GuardedText();

  /** The backtracking matcher, or null if RE2/J searches the current text. */
  private java.util.regex.@Nullable Matcher activeMatcher;

  RegexMatcher(Pattern pattern) {
    linearMatcher = pattern.matcher("");
    java.util.regex.Pattern translated = RegexTranslator.tryTranslate(pattern);
    backtrackingMatcher = translated == null ? null : translated.matcher("");
  }

  void setText(String text) {
    guardedText.text = text;
    guardedText.remainingReads = MAX_READS_PER_CHARACTER * (text.length() + 1L);
    if (backtrackingMatcher == null) {
      useLinearMatcher();
    } else {
      activeMatcher = backtrackingMatcher.reset(guardedText);
    }
  }

  /** Finds the first match at or after {@code startIndex}, which is at most the text's length. */
  boolean findMatch(int startIndex) {
    if (activeMatcher != null) {
      try {
        return activeMatcher.find(startIndex);
      } catch (SearchAbortedException _) {
        useLinearMatcher();
      }
    }
    Cancellation.checkCurrent();
    return linearMatcher.find(startIndex);
  }

  boolean matchesEntireText() {
    if (activeMatcher != null) {
      try {
        return activeMatcher.matches();
      } catch (SearchAbortedException _) {
        useLinearMatcher();
      }
    }
    return linearMatcher.matches();
  }

  int getMatchStart() {
    return activeMatcher == null ? linearMatcher.start() : activeMatcher.start();
  }

  int getMatchEnd() {
    return activeMatcher == null ? linearMatcher.end() : activeMatcher.end();
  }

  int getGroupCount() {
    return linearMatcher.groupCount();
  }

  /** Returns a group of the last match, or an empty string if the group did not participate. */
  String getGroup(int groupIndex) {
    return Objects.requireNonNullElse(findGroup(groupIndex), "");
  }

  /** Returns null if the group took no part in the match. */
  @Nullable String findGroup(int groupIndex) {
    return activeMatcher == null
        ? linearMatcher.group(groupIndex)
        : activeMatcher.group(groupIndex);
  }

  String getText() {
    return guardedText.text;
  }

  private void useLinearMatcher() {
    activeMatcher = null;
    String text = guardedText.text;
    linearMatcher.reset(
        text.length() > MAX_UNCHECKED_LENGTH
            ? new CancelableText(text, Cancellation.getCurrent())
            : text);
  }

  private record CancelableText(String text, Cancellation cancellation) implements CharSequence {
    @Override
    public char charAt(int index) {
      cancellation.checkCanceled();
      return text.charAt(index);
    }

    @Override
    public int length() {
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
  }

  private static final class SearchAbortedException extends RuntimeException {
    private static final long serialVersionUID = 1;

    SearchAbortedException() {
      super(null, null, /* enableSuppression= */ false, /* writableStackTrace= */ false);
    }
  }

  /** Aborts the backtracking matcher that reads it when RE2/J must search instead. */
  private static final class GuardedText implements CharSequence {
    private String text = "";
    private long remainingReads;

    @Override
    public char charAt(int index) {
      char character = text.charAt(index);
      if (--remainingReads < 0 || !RegexTranslator.isPortableCharacter(character)) {
        throw new SearchAbortedException();
      }
      return character;
    }

    @Override
    public int length() {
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
  }
}
