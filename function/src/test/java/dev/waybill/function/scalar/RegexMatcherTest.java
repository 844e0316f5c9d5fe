package dev.waybill.function.scalar;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.re2j.Matcher;
import com.google.re2j.Pattern;
import com.google.re2j.PatternSyntaxException;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class RegexMatcherTest {
  private static final int PATTERN_COUNT = Integer.getInteger("waybill.regex.patterns", 50_000);
  private static final List<String> TOKENS =
      List.of(
          "a a b B k s i 1 - & _ . . ^ $ | | ( ( (?: ) ) )? * + ? *? {2} {0,2} {1,} {01} { } [ [^ ] ] [ab] [^a] [A-b] [^&] [\\w.-] [[:alpha:]] (a|ab) (b*) \\d \\s \\S \\w \\W \\b \\B \\. \\$ \\\\ \\n (?i) (?m)"
              .split(" "));
  private static final int[] CODE_POINTS =
      "aaaabbbbABk11--&_.$^ \\[]\n\r\u000b\u0085\u00e9\u0130\u0131\u017f\u0416\u0661\u2028\u3000\u4e2d\u0301\u212a\ud83d\ude00"
          .codePoints()
          .toArray();

  @Test
  void agreesWithLinearMatcherOnRandomPatterns() {
    var random = new Random(1);
    int translatedCount = 0;
    for (int iteration = 0; iteration < PATTERN_COUNT; iteration++) {
      String source =
          random
              .ints(random.nextInt(9), 0, TOKENS.size())
              .mapToObj(TOKENS::get)
              .collect(Collectors.joining());
      Pattern pattern;
      try {
        pattern =
            Pattern.compile(source, random.nextInt() & (Pattern.CASE_INSENSITIVE | Pattern.DOTALL));
      } catch (PatternSyntaxException _) {
        continue;
      }
      if (RegexTranslator.tryTranslate(pattern) != null) {
        translatedCount++;
        var matcher = new RegexMatcher(pattern);
        for (int length = 0; length < 10; length++) {
          int[] codePoints =
              random.ints(length, 0, CODE_POINTS.length).map(index -> CODE_POINTS[index]).toArray();
          assertEqualMatches(pattern, matcher, new String(codePoints, 0, length));
        }
      }
    }
    assertThat(translatedCount).isGreaterThan(PATTERN_COUNT / 10);
  }

  @Test
  @Timeout(60)
  void avoidsExcessiveBacktracking() {
    for (String source : List.of("a*".repeat(30) + "b", "(a?|b?)".repeat(40) + "c", ".*b")) {
      var matcher = new RegexMatcher(Pattern.compile(source));
      matcher.setText("a".repeat(10_000));

      assertThat(matcher.findMatch(0)).isFalse();
    }
  }

  private static void assertEqualMatches(Pattern pattern, RegexMatcher actual, String text) {
    Supplier<String> description =
        () -> "/%s/ with flags %d on '%s'".formatted(pattern, pattern.flags(), text);
    Matcher expected = pattern.matcher(text);
    actual.setText(text);
    assertThat(actual.matchesEntireText()).as(description).isEqualTo(expected.matches());
    for (int skippedCount = 0; skippedCount <= Math.min(1, text.length()); skippedCount++) {
      int startIndex = text.offsetByCodePoints(0, skippedCount);
      boolean hasMatch = expected.find(startIndex);
      actual.setText(text);
      assertThat(actual.findMatch(startIndex)).as(description).isEqualTo(hasMatch);
      for (int group = 0; hasMatch && group <= expected.groupCount(); group++) {
        assertThat(actual.getMatchStart()).as(description).isEqualTo(expected.start());
        assertThat(actual.getGroup(group))
            .as(description)
            .isEqualTo(Objects.requireNonNullElse(expected.group(group), ""));
      }
    }
  }
}
