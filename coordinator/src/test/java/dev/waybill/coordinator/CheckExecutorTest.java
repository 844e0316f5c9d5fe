package dev.waybill.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class CheckExecutorTest {
  @Test
  void leavesHalfOfThePlannerThreadsToQueries() throws InterruptedException {
    BlockingQueue<Runnable> plannerTasks = new LinkedBlockingQueue<>();
    var checks = new CheckExecutor(plannerTasks::add, 1);
    checks.execute(() -> {
      throw new IllegalStateException("The first check failed");
    });

    Thread client = Thread.ofPlatform().daemon().start(() -> checks.execute(() -> {}));
    while (client.isAlive() && client.getState() != Thread.State.WAITING) {
      Thread.onSpinWait();
    }
    assertThat(plannerTasks).hasSize(1);

    assertThatThrownBy(plannerTasks.take()::run).isInstanceOf(IllegalStateException.class);
    client.join();
    assertThat(plannerTasks).hasSize(1);
  }
}
