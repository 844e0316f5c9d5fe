package dev.waybill.function.scalar;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RegexLimitsTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "(#){1000}",
        "((#){10}){1,100}",
        "(#[])]){1000}",
        "(#[\\])]){1000}",
        "(#[[:alpha:])]){1000}",
        "(\\Q#)\\E){1000}",
        "(#)(?i){1000}"
      })
  void refusesALongExpansion(String template) {
    assertThat(RegexLimits.checkPattern(template.replace("#", "a".repeat(100))))
        .isBetween(100_000L, 110_000L);
    assertThatThrownBy(() -> RegexLimits.checkPattern(template.replace("#", "\n".repeat(300))))
        .hasMessageContaining("repetitions expanded");
  }
}
