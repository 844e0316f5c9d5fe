package dev.waybill.storage.cache;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class DiskCongestionTest {
  private static final long HALF_SECOND_NANOS = 500_000_000;

  private double cpuLoad;
  private final DiskCongestion congestion = new DiskCongestion(0, () -> cpuLoad);
  private long nowNanos;

  @Test
  void bypassesEntriesOnlyWhileReadsAreSlow() {
    assertThat(readAtRate(3000, 20)).isZero();
    assertThat(readAtRate(30, 1)).as("after one stall").isLessThan(1);
    assertThat(readAtRate(30, 10)).isGreaterThan(10);
    assertThat(readAtRate(3000, 240)).isLessThan(1);
  }

  @Test
  void bypassesNothingWhileTheProcessorsAreBusy() {
    cpuLoad = 0.9;

    assertThat(readAtRate(30, 10)).isZero();
  }

  @Test
  void ignoresIsolatedStalls() {
    for (int stallIndex = 0; stallIndex < 10; stallIndex++) {
      readAtRate(30, 1);
      assertThat(readAtRate(3000, 3)).isZero();
    }
  }

  private double readAtRate(long megabytesPerSecond, int halfSecondCount) {
    for (int step = 0; step < halfSecondCount; step++) {
      congestion.recordRead(megabytesPerSecond * 500_000, HALF_SECOND_NANOS);
      nowNanos += HALF_SECOND_NANOS;
      congestion.getAccessCountThreshold(nowNanos);
    }
    return congestion.getAccessCountThreshold(nowNanos);
  }
}
