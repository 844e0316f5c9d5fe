package dev.waybill.common.memory;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class MemoryPoolTest {
  private final MemoryPool workerPool = new MemoryPool(1000, 2);
  private final MemoryReservation first = workerPool.createTaskPool().createReservation();
  private final MemoryReservation second = workerPool.createTaskPool().createReservation();

  @Test
  void grantsTheGuaranteeWhileAnotherTaskHoldsTheSharedHalf() {
    assertThat(first.tryResize(751)).isFalse();
    assertThat(first.tryResize(750)).isTrue();

    assertThat(second.tryResize(251)).isFalse();
    assertThat(second.tryResize(250)).isTrue();
    assertThat(workerPool.createReservation().tryResize(1)).isFalse();
    assertThat(workerPool.getReservedBytes()).isEqualTo(1000);
  }

  @Test
  void releasesForcedReservation() {
    first.forceResize(5000);
    assertThat(second.tryResize(251)).isFalse();

    first.close();

    assertThat(second.tryResize(750)).isTrue();
    assertThat(workerPool.getReservedBytes()).isEqualTo(750);
  }
}
