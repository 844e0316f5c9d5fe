package dev.waybill.shuffle.read;

import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.error.WaybillException;
import dev.waybill.common.thread.BlockingListener;
import dev.waybill.common.thread.TaskState;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/** Cancellable waiting. Task threads are never interrupted, because that closes shared files. */
public final class Futures {
  private static final long CANCELLATION_CHECK_INTERVAL_MILLIS = 50;

  private Futures() {}

  /** Waits for a response of another worker. */
  public static <T> T awaitResult(Future<T> future, Runnable cancellationCheck) {
    return awaitResult(future, TaskState.NETWORK, cancellationCheck);
  }

  /**
   * Returns the result of {@code future}, or throws its failure. It runs {@code cancellationCheck},
   * which may throw, periodically. A task's waiting time counts as {@code state}.
   */
  public static <T> T awaitResult(Future<T> future, TaskState state, Runnable cancellationCheck) {
    while (true) {
      try (var _ = BlockingListener.startWaitFor(future, state)) {
        return future.get(CANCELLATION_CHECK_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
      } catch (TimeoutException e) {
        cancellationCheck.run();
      } catch (ExecutionException e) {
        throw e.getCause() instanceof RuntimeException failure ? failure : WaybillException.from(e);
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        throw new WaybillException(ErrorCode.CANCELED, "The waiting thread was interrupted", e);
      }
    }
  }

  /**
   * Returns the elements of all lists. It completes, or fails, only after all of {@code futures}.
   */
  public static <T> CompletableFuture<List<T>> concatenateResults(
      List<CompletableFuture<List<T>>> futures) {
    return CompletableFuture.allOf(futures.toArray(CompletableFuture<?>[]::new))
        .thenApply(_ -> futures.stream().flatMap(future -> future.join().stream()).toList());
  }
}
