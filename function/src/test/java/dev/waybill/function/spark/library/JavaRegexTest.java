package dev.waybill.function.spark.library;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.waybill.common.error.WaybillException;
import dev.waybill.function.kernel.EvaluationBudget;
import java.util.List;
import java.util.Random;
import java.util.regex.Pattern;
import java.util.regex.PatternSyntaxException;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

class JavaRegexTest {
  @Test
  void chargesBacktrackingToThePlanningBudget() {
    for (String pattern :
        List.of(
            "(.*a){20}b",
            "((((){1000}){1000}){1000}){1000}b",
            "(|)".repeat(50) + "(?!)",
            "^?".repeat(50) + "(?!)")) {
      assertThatThrownBy(() ->
              EvaluationBudget.evaluateWithin(
                  10_000, () -> new JavaRegex(pattern).splitText("a".repeat(60), 0)))
          .hasMessageContaining("planning must evaluate");
    }
  }

  @Test
  void chargesOneUnitPerReadForTypicalPattern() {
    assertThat(JavaRegex.estimateUnitsPerRead("^(?:eu|us|apac)-\\d{4}-[0-9]{2}(_\\w+)?.*$"))
        .isOne();
  }

  @Test
  void limitsBacktrackingPerValue() {
    var regex = new JavaRegex("(.*a){20}b");

    assertThatThrownBy(() -> regex.splitText("a".repeat(60), 0))
        .isInstanceOf(WaybillException.class)
        .hasMessageContaining("exceeds the limit");
    assertThat(regex.splitText("ab", 0)).containsExactly("ab");
  }

  @Test
  void reportsStackOverflowAsQueryError() {
    assertThatThrownBy(() -> new JavaRegex("(a|bc)*").splitText("a".repeat(2_000_000), 0))
        .isInstanceOf(WaybillException.class)
        .hasMessageContaining("overflows the stack");
  }

  @Test
  void matchesAndSplitsLikeTheJdkWithProbes() {
    List<String> tokens =
        List.of(
            "a", "b", " ", "#", "\n", "(", "(", ")", ")", "(?:", "(?=", "(?<=", "(?x)", "(?i)", "|",
            "[", "]", "^", "$", "?", "*", "+", "{2}", "{0,1}", "\\b", "\\1", "\\(", "\\Q", "\\E",
            "\\p{L}");
    var random = new Random(1);
    for (int index = 0; index < 100_000; index++) {
      String pattern =
          random
              .ints(1 + random.nextInt(8), 0, tokens.size())
              .mapToObj(tokens::get)
              .collect(Collectors.joining());
      String text = List.of("", "ab a(b", "aab#").get(random.nextInt(3));
      Pattern expected;
      try {
        expected = Pattern.compile(pattern);
      } catch (PatternSyntaxException _) {
        continue;
      }
      assertThat(text.replaceAll(RegexProbes.insertProbes(pattern), "<$0>"))
          .as(pattern)
          .isEqualTo(expected.matcher(text).replaceAll("<$0>"));
      int limit = random.nextInt(4);
      assertThat(new JavaRegex(pattern).splitText(text, limit))
          .as(pattern)
          .containsExactly(expected.split(text, limit > 0 ? limit : -1));
    }
  }
}
