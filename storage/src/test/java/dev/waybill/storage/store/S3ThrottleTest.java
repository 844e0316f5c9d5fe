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
