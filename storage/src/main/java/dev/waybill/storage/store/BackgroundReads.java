package dev.waybill.storage.store;

import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.error.WaybillException;
import dev.waybill.common.thread.BlockingListener;
import dev.waybill.common.thread.TaskState;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;

/** Runs blocking reads of a remote store on virtual threads. Callers bound their number. */
public final class BackgroundReads {
  private BackgroundReads() {}

  public static <T> CompletableFuture<T> startRead(Supplier<T> read) {
    return CompletableFuture.supplyAsync(read, BackgroundReads::startThread);
  }

  static void startThread(Runnable read) {
    Thread.ofVirtual().name("store-reader").start(read);
  }

  /**
   * Returns false if {@code timeoutNanos} pass before {@link #awaitResult} would return or throw.
   */
  static boolean awaitCompletion(Future<?> read, long timeoutNanos) {
    try (var _ = BlockingListener.startWaitFor(read, TaskState.STORE)) {
      read.get(timeoutNanos, TimeUnit.NANOSECONDS);
    } catch (TimeoutException | ExecutionException _) {
      return read.isDone();
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
    return true;
  }

  /** Returns the result of {@code read} or throws its error. An interrupt cancels the wait. */
  public static <T> T awaitResult(Future<T> read) {
    try (var _ = BlockingListener.startWaitFor(read, TaskState.STORE)) {
      return read.get();
    } catch (ExecutionException e) {
      throw WaybillException.from(e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new WaybillException(ErrorCode.CANCELED, "Interrupted while reading from the store", e);
    }
  }
}
