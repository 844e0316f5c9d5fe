package dev.waybill.shuffle.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ProgressMonitorTest {
  @Test
  void rarelyProbesASourceThatIsReachableButAnswersSlowly() {
    var channel = new EmbeddedChannel();
    channel.freezeTime();
    var probeCount = new AtomicInteger();
    var monitor =
        new ProgressMonitor(
            channel.eventLoop(),
            Duration.ofSeconds(20),
            () -> CompletableFuture.completedFuture(probeCount.incrementAndGet() > 0),
            _ -> {});
    monitor.setBusy(true);

    for (int millis = 250; millis <= 60_000; millis += 250) {
      channel.advanceTimeBy(250, TimeUnit.MILLISECONDS);
      channel.runPendingTasks();
      if (millis % 3000 == 0) {
        monitor.recordProgress();
      }
      assertThat(monitor.isUnreachable()).isFalse();
    }

    assertThat(probeCount).hasValueBetween(1, 8);
  }

  @ParameterizedTest
  @CsvSource({"false,2250", "true,0"})
  void reportsUnreachableSourceEarlyAndFailsOnlyAtTheTimeout(
      boolean isReachable, long expectedReportMillis) {
    var channel = new EmbeddedChannel();
    channel.freezeTime();
    List<IOException> failures = new ArrayList<>();
    var monitor =
        new ProgressMonitor(
            channel.eventLoop(),
            Duration.ofSeconds(20),
            () -> CompletableFuture.completedFuture(isReachable),
            failures::add);
    monitor.setBusy(true);

    long simulatedMillis = 0;
    long reportMillis = 0;
    for (; failures.isEmpty() && simulatedMillis < 60_000; simulatedMillis += 250) {
      channel.advanceTimeBy(250, TimeUnit.MILLISECONDS);
      channel.runPendingTasks();
      if (reportMillis == 0 && monitor.isUnreachable()) {
        reportMillis = simulatedMillis + 250;
      }
    }

    assertThat(reportMillis).isEqualTo(expectedReportMillis);
    assertThat(simulatedMillis).isEqualTo(20_250);
    assertThat(failures.getFirst()).hasMessageContaining("No data arrived");
  }
}
