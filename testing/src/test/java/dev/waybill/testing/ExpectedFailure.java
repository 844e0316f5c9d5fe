package dev.waybill.testing;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Assumptions;

/** Marks the test of an open bug, which the README's known issues describe. */
public final class ExpectedFailure {
  private ExpectedFailure() {}

  /**
   * Aborts the test while {@code actual} is the bug's {@code knownOutcome}. Any other outcome fails
   * it, so that a fix is noticed and the test cannot fail for another reason.
   */
  public static void verifyOutcome(String actual, String expected, String knownOutcome) {
    assertThat(actual)
        .as("The bug is fixed; make this a regular test and update the README's known issues")
        .isNotEqualTo(expected);
    assertThat(actual).isEqualTo(knownOutcome);
    Assumptions.abort("Expected failure: expected %s, actual %s".formatted(expected, actual));
  }
}
