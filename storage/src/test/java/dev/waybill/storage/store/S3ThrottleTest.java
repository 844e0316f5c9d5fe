package dev.waybill.storage.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Random;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Times are simulated. */
class S3ThrottleTest {
  private static final long SECONDS = 60;

  private long nowNanos;
  private final S3Throttle throttle = new S3Throttle(() -> nowNanos);
  private long acceptedCount;
  private long refusedCount;
  private double usedTokenCount;

  @ParameterizedTest
  @ValueSource(ints = {14, 200, 5500})
  void usesAllOfARateLimitAndSendsAboutTwiceAsManyRequests(int requestsPerSecond) {
    sendRequests(() -> {
      double tokenCount = nowNanos / 1e9 * requestsPerSecond;
      usedTokenCount = Math.max(usedTokenCount, tokenCount - requestsPerSecond);
      boolean isAccepted = usedTokenCount + 1 <= tokenCount;
      usedTokenCount += isAccepted ? 1 : 0;
      return isAccepted;
    });

    assertThat(acceptedCount).isGreaterThan(SECONDS * requestsPerSecond * 85 / 100);
    assertThat(refusedCount).isLessThan(acceptedCount * 3 / 2);
  }

  @Test
  void keepsAHighRateIfARandomShareIsRefused() {
    var random = new Random(1);

    sendRequests(() -> random.nextDouble() >= 0.3);

    assertThat(acceptedCount).isGreaterThan(SECONDS * 1000);
  }

  @Test
  void repeatsRequestsOnlyWhileTheBucketHasRecentlyAcceptedOne() {
    assertThat(throttle.allowsRetry(1)).isFalse();
    throttle.recordSuccess();
    nowNanos += Duration.ofSeconds(19).toNanos();
    assertThat(throttle.allowsRetry(10)).isTrue();
    assertThat(throttle.allowsRetry(60)).isFalse();
    nowNanos += Duration.ofSeconds(2).toNanos();
    assertThat(throttle.allowsRetry(1)).isFalse();
  }

  @Test
  void repeatsRequestsForTheFirstSecondsOfABurst() {
    for (int second = 0; second < SECONDS; second++) {
      throttle.recordThrottling();
      assertThat(throttle.allowsRetryDuringBurst(1)).as("second %d", second).isEqualTo(second < 20);
      nowNanos += Duration.ofSeconds(1).toNanos();
    }
    nowNanos += Duration.ofSeconds(20).toNanos();
    throttle.recordThrottling();
    assertThat(throttle.allowsRetryDuringBurst(59)).isTrue();
    assertThat(throttle.allowsRetryDuringBurst(60)).isFalse();
  }

  /** A client that is not paced sends 20,000 requests a second. */
  private void sendRequests(BooleanSupplier server) {
    while (nowNanos < Duration.ofSeconds(SECONDS).toNanos()) {
      if (server.getAsBoolean()) {
        acceptedCount++;
        throttle.recordSuccess();
      } else {
        refusedCount++;
        throttle.recordThrottling();
      }
      nowNanos += Math.max(50_000, throttle.getPacingInterval().toNanos());
    }
  }
}
