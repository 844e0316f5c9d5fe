package dev.waybill.coordinator;

import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.error.WaybillException;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;

/**
 * Runs checks on at most half of the planner threads. A check has no id to cancel, and the HTTP
 * server does not report a disconnection, so an abandoned one must leave threads to the queries.
 */
final class CheckExecutor implements Executor {
  private final Executor plannerPool;
  private final Semaphore permits;

  CheckExecutor(Executor plannerPool) {
    this(plannerPool, Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, 4));
  }

  CheckExecutor(Executor plannerPool, int maxCheckCount) {
    this.plannerPool = plannerPool;
    permits = new Semaphore(maxCheckCount, /* fair= */ true);
  }

  /** Blocks while the other checks use all of their threads. */
  @Override
  public void execute(Runnable check) {
    try {
      permits.acquire();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new WaybillException(ErrorCode.CANCELED, "The check was interrupted", e);
    }
    try {
      plannerPool.execute(() -> {
        try {
          check.run();
        } finally {
          permits.release();
        }
      });
    } catch (RuntimeException e) {
      permits.release();
      throw e;
    }
  }
}
