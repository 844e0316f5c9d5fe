package dev.waybill.connect.session;

import com.google.common.util.concurrent.Striped;
import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.error.WaybillException;
import dev.waybill.common.id.Principal;
import dev.waybill.connect.type.Refusals;
import dev.waybill.coordinator.state.SessionNames;
import dev.waybill.sql.frontend.parser.SqlLimits;
import dev.waybill.storage.store.ObjectStore;
import java.time.Duration;
import java.time.InstantSource;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.Lock;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps sessions in the store, so that they outlive a coordinator and occupy none of its memory. A
 * change is durable before it is acknowledged, and each request reads the current record. The
 * directory of a session derives from its principal, so no other principal can name it.
 */
public final class SessionStore {
  static final int FORMAT_VERSION = 3;

  private static final Logger LOGGER = LoggerFactory.getLogger(SessionStore.class);
  private static final String RECORD_NAME = "/session";
  private static final Duration EXPIRY = Duration.ofDays(7);
  private static final Duration REFRESH_INTERVAL = Duration.ofHours(1);
  private static final int MAX_RECORD_BYTES = 1 << 20;
  private static final int MAX_UPLOAD_COUNT = 2;
  private static final int LOCK_COUNT = 256;

  private final ObjectStore store;
  private final InstantSource clock;
  private final Striped<Lock> locks = Striped.lock(LOCK_COUNT);
  private final Striped<Lock> uploadLocks = Striped.lock(MAX_UPLOAD_COUNT);
  private final AtomicLong sweepTimeMillis = new AtomicLong();

  public SessionStore(ObjectStore store, InstantSource clock) {
    this.store = store;
    this.clock = clock;
  }

  /**
   * Returns the session, which its first request creates.
   *
   * @param observedServerId the id in the client's earlier responses, or empty
   */
  public Session openSession(Principal principal, String sessionId, String observedServerId) {
    String directory = SessionNames.getDirectory(principal, sessionId);
    Optional<SessionRecord> stored = readRecord(directory);
    if (!observedServerId.isEmpty()
        && !observedServerId.equals(stored.map(SessionRecord::getServerSessionId).orElse(""))) {
      throw new WaybillException(
          ErrorCode.INVALID_ARGUMENT,
          "[INVALID_HANDLE.SESSION_CHANGED] Session %s was closed, or was not used for %d days"
              .formatted(sessionId, EXPIRY.toDays()));
    }
    SessionRecord record =
        stored
            .filter(found -> !isIdle(found, REFRESH_INTERVAL))
            .orElseGet(() -> updateRecord(directory, _ -> {}));
    return new Session(this, store, directory, record);
  }

  public void deleteSession(Principal principal, String sessionId) {
    deleteDirectory(SessionNames.getDirectory(principal, sessionId));
  }

  /** Deletes the expired sessions in the background, at most once per refresh interval. */
  public void startSweep() {
    long previousMillis = sweepTimeMillis.get();
    long nowMillis = clock.millis();
    if (nowMillis - previousMillis > REFRESH_INTERVAL.toMillis()
        && sweepTimeMillis.compareAndSet(previousMillis, nowMillis)) {
      Thread.ofVirtual().name("session-sweep").start(this::deleteExpiredSessions);
    }
  }

  void deleteExpiredSessions() {
    try {
      for (String child : store.listChildren(SessionNames.ROOT_DIRECTORY)) {
        String directory = SessionNames.ROOT_DIRECTORY + "/" + child.replace("/", "");
        if (readRecord(directory).filter(record -> isIdle(record, EXPIRY)).isPresent()) {
          deleteDirectory(directory);
        }
      }
    } catch (WaybillException e) {
      LOGGER.warn("Cannot delete the expired Spark Connect sessions: {}", e.getMessage());
    }
  }

  SessionRecord updateRecord(String directory, Consumer<SessionRecord.Builder> change) {
    Lock lock = locks.get(directory);
    lock.lock();
    try {
      SessionRecord.Builder builder =
          readRecord(directory)
              .map(SessionRecord::toBuilder)
              .orElseGet(() ->
                  SessionRecord.newBuilder().setServerSessionId(UUID.randomUUID().toString()));
      change.accept(builder);
      SessionRecord record =
          builder.setFormatVersion(FORMAT_VERSION).setAccessTimeMillis(clock.millis()).build();
      SqlLimits.checkLimit(
          "size of the session's configuration and view names",
          record.getSerializedSize(),
          MAX_RECORD_BYTES);
      store.rewriteObject(directory + RECORD_NAME, record.toByteArray());
      return record;
    } finally {
      lock.unlock();
    }
  }

  /**
   * Runs {@code upload} while no other one with {@code key} runs. The few locks also bound their
   * memory.
   */
  void runLocked(String key, Runnable upload) {
    Lock lock = uploadLocks.get(key);
    lock.lock();
    try {
      upload.run();
    } finally {
      lock.unlock();
    }
  }

  /** The record goes last, so that a later sweep completes an interrupted deletion. */
  private void deleteDirectory(String directory) {
    store.deleteDirectory(directory + SessionNames.OBJECT_DIRECTORY);
    store.deleteDirectory(directory);
  }

  private Optional<SessionRecord> readRecord(String directory) {
    Optional<SessionRecord> record =
        store
            .readObject(directory + RECORD_NAME)
            .map(content -> Messages.parseMessage(SessionRecord.parser(), content));
    if (record.isPresent()
        && (record.get().getFormatVersion() < 1
            || record.get().getFormatVersion() > FORMAT_VERSION)) {
      throw Refusals.createUnsupported(
          "The session format version " + record.get().getFormatVersion());
    }
    return record;
  }

  private boolean isIdle(SessionRecord record, Duration duration) {
    return clock.millis() - record.getAccessTimeMillis() > duration.toMillis();
  }
}
