package dev.waybill.sql.frontend;

import static dev.waybill.sql.frontend.FrontendFixture.analyzeQuery;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.waybill.common.thread.Cancellation;
import dev.waybill.sql.frontend.parser.PlanningMemory;
import java.util.concurrent.CancellationException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

class PlanningMemoryTest {
  private static final String LARGE_SQL =
      "SELECT 1 FROM orders WHERE id IN (0" + ",1".repeat(30_000) + ")";

  private final PlanningMemory memory = new PlanningMemory(0);

  @Test
  void plansOneLargeStatementAtATimeBesideSmallOnes() {
    memory.runTask(() -> {
      analyzeQuery(LARGE_SQL);
      memory.runTask(() -> assertThat(analyzeQuery("SELECT 1").fields()).hasSize(1));

      var isCanceled = new AtomicBoolean();
      var waiter =
          new FutureTask<>(
              () -> Cancellation.runCancelable(isCanceled::get, () -> analyzeQuery(LARGE_SQL)));
      Thread thread = Thread.ofPlatform().start(() -> memory.runTask(waiter));
      while (thread.isAlive() && thread.getState() != Thread.State.TIMED_WAITING) {
        Thread.onSpinWait();
      }
      isCanceled.set(true);
      assertThatThrownBy(waiter::get).hasCauseInstanceOf(CancellationException.class);
    });
    memory.runTask(() -> assertThat(analyzeQuery(LARGE_SQL).fields()).hasSize(1));
  }
}
