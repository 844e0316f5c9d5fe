package dev.waybill.coordinator.scheduler.worker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.Random;
import org.junit.jupiter.api.Test;

class CacheLossesTest {
  private final CacheLosses losses = new CacheLosses();

  @Test
  void estimatesTheRateOfRandomLosses() {
    var random = new Random(1);
    double estimateSum = 0;
    int secondCount = 100_000;
    for (long second = 1; second <= secondCount; second++) {
      if (random.nextInt(30) == 0) {
        losses.recordLoss(second, 1000 * second);
      }
      losses.forgetLosses(_ -> false, 1000 * second);
      estimateSum += losses.estimateEventsPerSecond(1000 * second);
    }

    assertThat(estimateSum / secondCount).isBetween(0.8 / 30, 1.0 / 30);
  }

  @Test
  void infersNoRateFromOneEventOfManyLosses() {
    for (long cacheId = 1; cacheId <= 120; cacheId++) {
      losses.recordLoss(cacheId, 60_000 + 10 * cacheId);
    }

    assertThat(losses.estimateEventsPerSecond(70_000)).isZero();
  }

  @Test
  void forgetsTheLossOfACacheThatHasReturned() {
    losses.recordLoss(1, 30_000);
    losses.recordLoss(2, 60_000);
    assertThat(losses.estimateEventsPerSecond(60_000)).isCloseTo(1 / 60.0, withinPercentage(2));

    losses.forgetLosses(cacheId -> cacheId == 1, 70_000);

    assertThat(losses.estimateEventsPerSecond(70_000)).isZero();
  }
}
