package dev.waybill.worker;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class PreemptionPolicyTest {
  private static final long SECOND = 1_000_000_000;

  private long nowNanos;
  private final PreemptionPolicy policy = new PreemptionPolicy(() -> nowNanos);

  @Test
  void waitsForTheEndOfTasksThatHaveRecentlyEndedByThemselves() {
    policy.recordTask("runaway", 10 * SECOND, /* wasPreempted= */ true);
    assertThat(policy.selectQuery(Stream.of("new"), 2 * SECOND)).contains("new");

    policy.recordTask("batch", 10 * SECOND, /* wasPreempted= */ false);
    assertThat(policy.selectQuery(Stream.of("new"), 19 * SECOND)).isEmpty();
    assertThat(policy.selectQuery(Stream.of("new"), 20 * SECOND)).contains("new");

    policy.recordTask("batch", 1000 * SECOND, /* wasPreempted= */ false);
    assertThat(policy.selectQuery(Stream.of("new"), 30 * SECOND)).contains("new");

    nowNanos += 120 * SECOND;
    assertThat(policy.selectQuery(Stream.of("new"), 2 * SECOND)).contains("new");
  }
}
