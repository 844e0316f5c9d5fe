package dev.waybill.coordinator;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.cache.CacheBuilder;
import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.error.WaybillException;
import dev.waybill.common.thread.ThreadPools;
import dev.waybill.coordinator.log.HedgedStore;
import dev.waybill.coordinator.log.LeaderLease;
import dev.waybill.protocol.StoreKeys;
import dev.waybill.protocol.transport.Connection;
import dev.waybill.protocol.transport.ConnectionListener;
import dev.waybill.storage.store.MountGuard;
import dev.waybill.storage.store.ObjectStore;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Polls the lease, starts and ends {@link LeaderTerm}s, and routes worker connections to the
 * current term. A standby keeps the connections open, so that workers reattach as soon as it leads.
 */
final class Leadership implements ConnectionListener, AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(Leadership.class);

  private static final int MAX_COORDINATOR_COUNT = 16;
  private static final Duration HEDGE_DELAY = Duration.ofMillis(700);
  private static final Duration RESERVE_CHECK_INTERVAL = Duration.ofSeconds(10);

  /** Without a standby, clients gain nothing from an early refusal. */
  private static final Duration SERVING_TIMEOUT_WITHOUT_STANDBY = Duration.ofSeconds(10);

  private final LeaderTerm.Resources resources;
  private final LeaderLease lease;
  private final StandbyBeacon beacon;
  private final FullStoreRecovery fullStoreRecovery;
  private final CompletableFuture<WaybillException> storeReplacement = new CompletableFuture<>();
  private final Set<String> coordinatorUrls =
      Collections.newSetFromMap(
          CacheBuilder.newBuilder()
              .maximumSize(MAX_COORDINATOR_COUNT)
              .<String, Boolean>build()
              .asMap());
  private final ScheduledExecutorService leaseThread =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("lease").daemon().factory());

  private final ExecutorService requestPool =
      Executors.newCachedThreadPool(
          Thread.ofPlatform().name("lease-request-", 0).daemon().factory());

  /** The terms whose schedulers may still run. Only the lease's thread changes it. */
  private final List<LeaderTerm> liveTerms = new ArrayList<>();

  /** Guarded by this object, like writes of {@link #term}. */
  private final Set<Connection> connections = new HashSet<>();

  private volatile @Nullable LeaderTerm term;
  private @Nullable LeaderTerm latestTerm;
  private volatile @Nullable String leaderUrl;
  private volatile long servingDeadlineNanos;

  /** The start of the last successful poll of the lease. */
  private long lastPollNanos = System.nanoTime();

  private long nextReserveCheckNanos = System.nanoTime();

  /** Whether a full store has prevented every poll for the log's store timeout. */
  private boolean isStoreFull;

  /** Whether this process found no store, as on an empty mount point. */
  private final boolean hasCreatedStore;

  Leadership(LeaderTerm.Resources resources, boolean hasCreatedStore) {
    this.hasCreatedStore = hasCreatedStore;
    this.resources = resources;
    fullStoreRecovery = new FullStoreRecovery(resources.store());
    var store = new HedgedStore(resources.store(), HEDGE_DELAY, requestPool);
    lease =
        new LeaderLease(
            store,
            UUID.randomUUID(),
            resources.config().clientUrl(),
            LeaderLease.DEFAULT_TIMEOUT,
            System::nanoTime);
    beacon = new StandbyBeacon(store, resources.config().clientUrl(), coordinatorUrls::add);
  }

  /** Tries to acquire the lease once, then continues in the background. */
  void startPolling() {
    pollLease();
    long intervalMillis = LeaderLease.POLL_INTERVAL.toMillis();
    var _ =
        leaseThread.scheduleWithFixedDelay(
            this::pollLease, intervalMillis, intervalMillis, TimeUnit.MILLISECONDS);
  }

  CompletableFuture<WaybillException> getStoreReplacement() {
    return storeReplacement;
  }

  @Nullable LeaderTerm findTerm() {
    return term;
  }

  /** Throws NOT_LEADER on a standby. */
  LeaderTerm getCurrentTerm() {
    LeaderTerm current = term;
    if (current == null) {
      throw new WaybillException(
          ErrorCode.NOT_LEADER,
          "This coordinator is a standby; the leader is "
              + Objects.requireNonNullElse(leaderUrl, "unknown"));
    }
    return current;
  }

  /**
   * Throws NOT_LEADER, so that clients move on, on a standby, while the lease has expired, and on
   * the wrong store.
   */
  LeaderTerm getServingTerm() {
    LeaderTerm current = getCurrentTerm();
    if (System.nanoTime() - servingDeadlineNanos > 0) {
      throw new WaybillException(
          ErrorCode.NOT_LEADER,
          "This coordinator cannot renew its lease in the store " + resources.store().getUri());
    }
    String conflictingHost = current.findConflictingHost();
    if (conflictingHost != null) {
      throw new WaybillException(
          ErrorCode.NOT_LEADER,
          "The store %s is probably not mounted on this coordinator's host: the worker on %s has the store of another cluster"
              .formatted(resources.store().getUri(), conflictingHost));
    }
    return current;
  }

  /** Returns the client URLs of the other coordinators that this one has seen. */
  List<String> listOtherUrls() {
    return coordinatorUrls.stream()
        .filter(url -> !url.equals(resources.config().clientUrl()))
        .sorted()
        .toList();
  }

  @Nullable String findLeaderUrl() {
    return leaderUrl;
  }

  @Override
  public synchronized void onConnected(Connection connection) {
    connections.add(connection);
    LeaderTerm current = term;
    if (current != null) {
      current.onConnected(connection);
    }
  }

  @Override
  public void onFrame(Connection connection, byte[] frame) {
    LeaderTerm current = term;
    if (current != null) {
      current.onFrame(connection, frame);
    }
  }

  @Override
  public synchronized void onClosed(Connection connection) {
    connections.remove(connection);
    LeaderTerm current = term;
    if (current != null) {
      current.onClosed(connection);
    }
  }

  @Override
  public void close() {
    leaseThread.close();
    LeaderTerm current = term;
    if (current != null) {
      stopTerm(current, "the coordinator is shutting down");
      try {
        lease.releaseLease();
      } catch (WaybillException e) {
        LOGGER.warn("The lease was not released and will expire: {}", e.getMessage());
      }
    }
    liveTerms.forEach(LeaderTerm::awaitTermination);
    ThreadPools.stopPools(requestPool);
  }

  private void pollLease() {
    try {
      long startNanos = System.nanoTime();
      // An earlier process may have created the store below the mount point.
      if (hasCreatedStore || (latestTerm != null && latestTerm.isStoreUnconfirmed())) {
        detectOlderStore();
      }
      freeSpaceIfStoreIsFull();
      updateTerm();
      lastPollNanos = startNanos;
      servingDeadlineNanos =
          startNanos
              + (beacon.hasStandby()
                      ? LeaderLease.DEFAULT_TIMEOUT
                      : SERVING_TIMEOUT_WITHOUT_STANDBY)
                  .toNanos();
      leaderUrl = lease.getLeaderAddress().orElse(null);
      lease.getLeaderAddress().ifPresent(coordinatorUrls::add);
      if (term != null && startNanos - nextReserveCheckNanos >= 0) {
        nextReserveCheckNanos = startNanos + RESERVE_CHECK_INTERVAL.toNanos();
        resources.storePool().execute(fullStoreRecovery::createReserve);
      }
      beacon.pollBeacon(term != null);
    } catch (RuntimeException e) {
      LOGGER.warn("Polling the lease failed: {}", e.getMessage());
      isStoreFull =
          WaybillException.from(e).getCode() == ErrorCode.DISK_FULL
              && System.nanoTime() - lastPollNanos > AsyncRecordLog.STORE_TIMEOUT.toNanos();
    }
  }

  private void detectOlderStore() {
    ObjectStore store = resources.store();
    if (MountGuard.findCreationTime(store, StoreKeys.CLUSTER_ID)
        .filter(time -> time.toEpochMilli() < resources.storeOrigin().getCreationMillis())
        .flatMap(_ -> store.readObject(StoreKeys.CLUSTER_ID))
        .filter(id -> !new String(id, UTF_8).equals(resources.clusterId()))
        .isPresent()) {
      storeReplacement.complete(
          new WaybillException(
              ErrorCode.STORE_UNAVAILABLE,
              "The store of an older cluster was mounted at %s; start this coordinator again"
                  .formatted(store.getUri())));
    }
  }

  private void freeSpaceIfStoreIsFull() {
    LeaderTerm current = term;
    if (isStoreFull || (current != null && current.isStoreFull())) {
      isStoreFull = false;
      lastPollNanos = System.nanoTime();
      if (current != null) {
        // Workers then abandon the tasks that would fill the freed space.
        stopTerm(current, "the store is full");
      }
      fullStoreRecovery.freeSpace();
    }
  }

  private void updateTerm() {
    LeaderTerm current = term;
    if (current == null) {
      if (lease.tryAcquire()) {
        startTerm();
      }
    } else if (!lease.tryRenew()) {
      stopTerm(current, "another coordinator holds the lease");
    } else if (current.isEnded()) {
      stopTerm(current, "the term ended");
      if (beacon.hasStandby()) {
        lease.releaseLease();
      } else {
        startTerm();
      }
    }
  }

  private synchronized void startTerm() {
    // A process that leads again has not crashed, so a lease that moves back and forth counts once.
    LeaderTerm.Exit previousExit =
        lease.wasReleased() ? LeaderTerm.Exit.NORMAL : LeaderTerm.Exit.PROCESS_LOST;
    LeaderTerm started =
        LeaderTerm.start(
            resources,
            beacon::hasStandby,
            latestTerm == null ? previousExit : latestTerm.getUnrecordedExit());
    liveTerms.removeIf(LeaderTerm::isTerminated);
    liveTerms.add(started);
    latestTerm = started;
    term = started;
    connections.forEach(started::onConnected);
  }

  private synchronized void stopTerm(LeaderTerm current, String reason) {
    term = null;
    current.endTerm(reason);
    connections.forEach(Connection::close);
    connections.clear();
  }
}
