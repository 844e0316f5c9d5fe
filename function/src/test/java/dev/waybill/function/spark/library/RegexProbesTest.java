package dev.waybill.function.spark.library;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.regex.Pattern;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RegexProbesTest {
  private static final String INPUT = "a\u2028\u001e";

  @ParameterizedTest
  @ValueSource(strings = {"(?x)\u2028{0,1}", "(?x)\\c ^", "\\c\\Q\\E^", "\\c\\Q^$\\E|a"})
  void keepsTheMatchesAfterCommentModeAndControlEscapes(String pattern) {
    assertThat(Pattern.compile(RegexProbes.insertProbes(pattern)).matcher(INPUT).replaceAll("<$0>"))
        .isEqualTo(Pattern.compile(pattern).matcher(INPUT).replaceAll("<$0>"));
  }
}
