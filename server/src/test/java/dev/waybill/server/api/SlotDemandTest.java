package dev.waybill.server.api;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waybill.common.setting.Deadline;
import java.time.Duration;
import java.time.Instant;
import java.util.Random;
import org.junit.jupiter.api.Test;

class SlotDemandTest {
  private static final int STEP_SECONDS = 10;

  /** A model of an autoscaler whose workers start late, with an estimate that errs by up to 20%. */
  @Test
  void meetsADeadlineWithFewIdleSlots() {
    for (int seed = 0; seed < 200; seed++) {
      var random = new Random(seed);
      double totalSeconds = random.nextDouble(1e5, 1e7);
      int deadlineSeconds = random.nextInt(1800, 30_000);
      double bias = random.nextDouble(0.8, 1.2);
      double doneSeconds = 0;
      int slotCount = 0;
      int maxSlotCount = 0;
      int elapsedSeconds = 180;
      for (; doneSeconds < totalSeconds; elapsedSeconds += STEP_SECONDS) {
        var demand =
            new SlotDemand(
                300,
                doneSeconds,
                bias * (totalSeconds - doneSeconds),
                Duration.ofSeconds(deadlineSeconds - elapsedSeconds));
        slotCount = (int) Math.ceil(demand.computeSlotCount(slotCount));
        maxSlotCount = Math.max(maxSlotCount, slotCount);
        doneSeconds += (double) slotCount * STEP_SECONDS;
      }

      assertThat(elapsedSeconds).as("seed %d", seed).isLessThanOrEqualTo(deadlineSeconds + 60);
      assertThat((double) maxSlotCount).isLessThan(2 * totalSeconds / deadlineSeconds + 1);
    }
  }

  @Test
  void keepsTheSlotsOfANightButNotOfASmallQuery() {
    assertThat(new SlotDemand(300, 0, 60_000.0, null).computeSlotCount(8)).isEqualTo(1000);
    assertThat(new SlotDemand(3, 59_940, 60.0, null).computeSlotCount(400)).isEqualTo(400);
    assertThat(new SlotDemand(1, 30, 30.0, null).computeSlotCount(400)).isEqualTo(1);
  }

  @Test
  void countsStatementsWithoutAnEstimate() {
    assertThat(new SlotDemand(300, 0, null, Duration.ofHours(1)).computeSlotCount(0))
        .isEqualTo(300);
  }

  @Test
  void resolvesEachFormOfADeadline() {
    Instant start = Instant.parse("2027-01-08T01:00:00Z");

    assertThat(Deadline.parseDeadline("none").resolveTime(start)).isEmpty();
    assertThat(Deadline.parseDeadline("4h").resolveTime(start))
        .isEqualTo(Deadline.parseDeadline("2027-01-08 06:00+01:00").resolveTime(start))
        .hasValue(Instant.parse("2027-01-08T05:00:00Z"));
  }
}
