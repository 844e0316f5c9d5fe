package dev.waybill.cli.batch;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.waybill.cli.support.OutputLockEpoch;
import dev.waybill.cli.support.UsageException;
import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.error.WaybillException;
import dev.waybill.storage.store.FencingStore;
import dev.waybill.storage.store.ObjectInfo;
import dev.waybill.storage.store.ObjectWriter;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.UUID;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * The lock of an output directory on S3. It belongs to the creator of the greatest epoch in {@value
 * #DIRECTORY}, who keeps changing that object's content, and empties it to release the lock.
 * Another client takes over if the content stops changing, so a holder that is paused can lose the
 * lock.
 *
 * <p>The store refuses the changes of a former holder. An upload is recorded before its writer
 * checks the lock, and the successor aborts the recorded uploads. A deletion expires one timeout
 * after the last renewal, and the successor waits for that time on the store's clock. It also names
 * the object's version, so it spares a later upload even if the store applies it long after
 * accepting it.
 */
final class OutputLease implements AutoCloseable {
  static final Duration DEFAULT_TIMEOUT = Duration.ofSeconds(10);

  private static final String DIRECTORY = OutputLockEpoch.LOCK_DIRECTORY;
  private static final String UPLOAD_DIRECTORY = DIRECTORY + "/uploads";
  private static final int RENEWALS_PER_TIMEOUT = 5;
  private static final int MAX_DELETION_ATTEMPTS = 3;
  private static final String RELEASED = "";

  private final FencingStore store;
  private final Duration timeout;
  private final long epoch;
  private final ScheduledExecutorService renewer;
  private final AtomicInteger pendingDeletionCount = new AtomicInteger();

  /** Acquires the lock, or throws a usage error if its holder is alive. */
  OutputLease(FencingStore store, Duration timeout) {
    this.store = store;
    this.timeout = timeout;
    long intervalNanos = timeout.toNanos() / RENEWALS_PER_TIMEOUT;
    List<Long> earlierEpochs = List.copyOf(listRenewalTimes().keySet());
    epoch = earlierEpochs.isEmpty() ? 1 : earlierEpochs.getLast() + 1;
    if (isRenewed(epoch - 1, intervalNanos) || !tryCreateEpoch() || !isHeld()) {
      throw new UsageException(store.getUri() + " is locked by another run");
    }
    abortEarlierUploads();
    waitForEarlierDeletions();
    earlierEpochs.forEach(earlier -> store.deleteObject(getKey(earlier)));
    renewer =
        Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("output-lease").daemon().factory());
    var _ =
        renewer.scheduleWithFixedDelay(
            this::tryRenewLease, intervalNanos, intervalNanos, TimeUnit.NANOSECONDS);
  }

  OutputLockEpoch getEpoch() {
    return new OutputLockEpoch(store.getUri(), epoch);
  }

  /** Creates or replaces {@code key} with what {@code content} writes, unless the lock is lost. */
  ObjectInfo writeObject(String key, Consumer<ObjectWriter> content) {
    String recordKey = "%s/%d/%s".formatted(UPLOAD_DIRECTORY, epoch, key);
    Consumer<String> recorder =
        uploadId -> {
          store.putObject(recordKey, uploadId.getBytes(UTF_8));
          checkHeld();
        };
    try (ObjectWriter writer = store.createAbortableObject(key, recorder)) {
      content.accept(writer);
      ObjectInfo object = writer.commit();
      store.deleteObject(recordKey);
      return object;
    } catch (WaybillException e) {
      checkHeld();
      throw e;
    }
  }

  /**
   * Deletes {@code key}, unless the lock is lost. It outwaits an unanswered request, which could
   * otherwise delete the next object with that key.
   */
  void deleteObject(String key) {
    for (int attempt = 1; ; attempt++) {
      // The version is read before the check of the lock, so it is not that of a successor.
      ObjectInfo object = store.findObject(key).orElse(null);
      Instant renewalTime = checkHeld();
      if (object == null) {
        return;
      }
      pendingDeletionCount.incrementAndGet();
      try {
        store.deleteObjectWithin(object, renewalTime, timeout);
        pendingDeletionCount.decrementAndGet();
        return;
      } catch (WaybillException e) {
        if (e.getCode() == ErrorCode.STORE_UNAVAILABLE) {
          waitForExpiry(renewalTime, () -> false);
        }
        pendingDeletionCount.decrementAndGet();
        checkHeld();
        if (attempt == MAX_DELETION_ATTEMPTS) {
          throw e;
        }
        // The request also expires during a pause in which no other client takes over.
        tryRenewLease();
      }
    }
  }

  /** A lock with a pending deletion is left to expire, so that the successor waits for both. */
  @Override
  public void close() {
    renewer.close();
    if (pendingDeletionCount.get() == 0) {
      tryWriteToken(RELEASED);
    }
  }

  private boolean isHeld() {
    return listRenewalTimes().higherKey(epoch) == null;
  }

  /** Returns the store's time of the last renewal, or fails if another client has taken over. */
  private Instant checkHeld() {
    Map.Entry<Long, Instant> latest = listRenewalTimes().lastEntry();
    if (latest == null || latest.getKey() != epoch) {
      throw new WaybillException(
          ErrorCode.IO_ERROR, "Another run has taken over the lock of " + store.getUri());
    }
    return latest.getValue();
  }

  private void abortEarlierUploads() {
    for (ObjectInfo record : store.listObjects(UPLOAD_DIRECTORY)) {
      String[] epochAndKey = record.key().substring(UPLOAD_DIRECTORY.length() + 1).split("/", 2);
      if (Long.parseLong(epochAndKey[0]) < epoch) {
        store
            .readObject(record.key())
            .ifPresent(uploadId -> store.abortUpload(epochAndKey[1], new String(uploadId, UTF_8)));
        store.deleteObject(record.key());
      }
    }
  }

  private void waitForEarlierDeletions() {
    listRenewalTimes()
        .headMap(epoch)
        .forEach((earlierEpoch, renewalTime) ->
            waitForExpiry(renewalTime, () -> readToken(earlierEpoch).equals(RELEASED)));
  }

  /**
   * Half a timeout is the margin for a deletion that the store has accepted but not yet applied.
   */
  private void waitForExpiry(Instant renewalTime, BooleanSupplier isReleased) {
    Instant expiryTime = renewalTime.plus(timeout).plus(timeout.dividedBy(2));
    while (!isReleased.getAsBoolean() && !checkHeld().isAfter(expiryTime)) {
      LockSupport.parkNanos(timeout.toNanos() / RENEWALS_PER_TIMEOUT);
      tryRenewLease();
    }
  }

  private void tryRenewLease() {
    tryWriteToken(UUID.randomUUID().toString());
  }

  private boolean isRenewed(long otherEpoch, long intervalNanos) {
    String firstToken = readToken(otherEpoch);
    String token = firstToken;
    for (int pollCount = 0;
        pollCount < RENEWALS_PER_TIMEOUT && token.equals(firstToken) && !token.equals(RELEASED);
        pollCount++) {
      LockSupport.parkNanos(intervalNanos);
      token = readToken(otherEpoch);
    }
    return !token.equals(firstToken) && !token.equals(RELEASED);
  }

  private boolean tryCreateEpoch() {
    String token = UUID.randomUUID().toString();
    return store.putIfAbsent(getKey(epoch), token.getBytes(UTF_8))
        || readToken(epoch).equals(token);
  }

  private void tryWriteToken(String token) {
    try {
      store.rewriteObject(getKey(epoch), token.getBytes(UTF_8));
    } catch (WaybillException _) {
      // The lease expires unless a later write succeeds.
    }
  }

  private String readToken(long tokenEpoch) {
    return store
        .readObject(getKey(tokenEpoch))
        .map(bytes -> new String(bytes, UTF_8))
        .orElse(RELEASED);
  }

  private NavigableMap<Long, Instant> listRenewalTimes() {
    return OutputLockEpoch.listRenewalTimes(store);
  }

  private static String getKey(long epoch) {
    return DIRECTORY + "/" + epoch;
  }
}
