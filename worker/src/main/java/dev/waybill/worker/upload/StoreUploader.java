package dev.waybill.worker.upload;

import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.error.WaybillException;
import dev.waybill.common.thread.ThreadPools;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies a worker's files to the store in the background, the most valuable first. Thread-safe.
 *
 * <p>Each thread runs one upload at a time, which bounds the memory at one part buffer per thread.
 * A queued upload holds no data, and its submitter cancels it when it deletes the files. An upload
 * that fails with STORE_UNAVAILABLE is repeated, so no task ever waits for an outage of the store.
 */
public final class StoreUploader implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(StoreUploader.class);
  private static final int MAX_THREAD_COUNT = 8;
  private static final Duration RETRY_DELAY = Duration.ofSeconds(2);

  private record Upload(
      double value, long sequenceNumber, Runnable writer, CompletableFuture<Void> result) {}

  private final ExecutorService threads;
  private final Duration retryDelay;
  private final NavigableSet<Upload> queuedUploads =
      new TreeSet<>(
          Comparator.comparingDouble(Upload::value)
              .reversed()
              .thenComparingLong(Upload::sequenceNumber));
  private final Set<Upload> unfinishedUploads = new HashSet<>();
  private final List<CompletableFuture<Void>> idleListeners = new ArrayList<>();
  private long submittedCount;

  /** Has a thread more than the worker has slots, because each upload also waits for the store. */
  public StoreUploader(int slotCount) {
    this(Math.min(MAX_THREAD_COUNT, slotCount + 1), RETRY_DELAY);
  }

  StoreUploader(int threadCount, Duration retryDelay) {
    this.retryDelay = retryDelay;
    threads =
        Executors.newFixedThreadPool(
            threadCount, Thread.ofPlatform().name("store-upload-", 0).daemon().factory());
    // A thread that a task started would inherit its lower priority.
    for (int index = 0; index < threadCount; index++) {
      threads.execute(this::runUploads);
    }
  }

  /**
   * Queues {@code writer}, which writes objects to the store and may be called repeatedly.
   * Canceling the result withdraws an upload that has not started.
   *
   * @param value the processor time that the upload saves after a loss, in nanoseconds per byte
   */
  public CompletableFuture<Void> submitUpload(double value, Runnable writer) {
    Upload upload;
    synchronized (this) {
      upload = new Upload(value, submittedCount++, writer, new CompletableFuture<>());
      unfinishedUploads.add(upload);
      enqueueUpload(upload);
    }
    var _ = upload.result().whenComplete((_, _) -> removeUpload(upload));
    return upload.result();
  }

  /** Returns a future that completes when no upload is queued or running. */
  public synchronized CompletableFuture<Void> awaitIdle() {
    if (unfinishedUploads.isEmpty()) {
      return CompletableFuture.completedFuture(null);
    }
    idleListeners.add(new CompletableFuture<>());
    return idleListeners.getLast();
  }

  /** Cancels all uploads, and interrupts the running ones. */
  @Override
  public void close() {
    ThreadPools.stopPools(threads);
    List<Upload> uploads;
    synchronized (this) {
      uploads = List.copyOf(unfinishedUploads);
    }
    uploads.forEach(upload -> upload.result().cancel(false));
  }

  private void runUploads() {
    try {
      for (Upload upload = takeUpload(); upload != null; upload = takeUpload()) {
        runUpload(upload);
      }
    } catch (InterruptedException _) {
      // The worker is stopping.
    }
  }

  private void runUpload(Upload upload) throws InterruptedException {
    try {
      upload.writer().run();
      upload.result().complete(null);
    } catch (RuntimeException | Error e) {
      WaybillException error = WaybillException.from(e);
      if (error.getCode() == ErrorCode.STORE_UNAVAILABLE) {
        enqueueUpload(upload);
        Thread.sleep(retryDelay);
      } else if (upload.result().completeExceptionally(error) && !threads.isShutdown()) {
        LOGGER.warn("An upload to the store failed: {}", error.getMessage());
      }
    }
  }

  private synchronized void enqueueUpload(Upload upload) {
    if (!upload.result().isDone()) {
      queuedUploads.add(upload);
      notifyAll();
    }
  }

  private synchronized @Nullable Upload takeUpload() throws InterruptedException {
    while (queuedUploads.isEmpty() && !threads.isShutdown()) {
      wait();
    }
    return threads.isShutdown() ? null : queuedUploads.pollFirst();
  }

  private void removeUpload(Upload upload) {
    List<CompletableFuture<Void>> listeners = new ArrayList<>();
    synchronized (this) {
      queuedUploads.remove(upload);
      unfinishedUploads.remove(upload);
      if (unfinishedUploads.isEmpty()) {
        listeners.addAll(idleListeners);
        idleListeners.clear();
      }
    }
    listeners.forEach(listener -> listener.complete(null));
  }
}
