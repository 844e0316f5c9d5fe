package dev.waybill.worker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.waybill.shuffle.ShuffleLimits;
import org.junit.jupiter.api.Test;

class WorkerMemoryTest {
  @Test
  void dividesEveryAcceptedBudgetWithoutExceedingIt() {
    for (int threadCount = 1; threadCount <= 256; threadCount *= 2) {
      for (long budgetBytes = WorkerMemory.getMinimumBudgetBytes(threadCount);
          budgetBytes < 1L << 40;
          budgetBytes *= 2) {
        var memory = new WorkerMemory(budgetBytes, threadCount);
        ShuffleLimits limits = memory.createShuffleLimits();

        assertThat(memory.getHeapBytes() + limits.outputMemoryBytes())
            .isLessThan(budgetBytes - (64 << 20));
        assertThat(memory.getOperatorBytes() + limits.arrayPoolBytes())
            .isLessThan(memory.getHeapBytes());
        assertThat(memory.getOperatorBytes() / threadCount).isGreaterThan(1 << 20);
      }
    }
  }

  @Test
  void refusesBudgetBelowMinimum() {
    assertThatThrownBy(() -> new WorkerMemory(100 << 20, 4))
        .hasMessageContainingAll("4 threads", "160 MiB", "100 MiB");
  }
}
