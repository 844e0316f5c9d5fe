package dev.waybill.coordinator.scheduler.worker;

import dev.waybill.coordinator.cluster.WorkerInfo;
import dev.waybill.metadata.WorkerEntry;
import dev.waybill.protocol.message.Heartbeat;
import dev.waybill.protocol.message.Registration;
import org.jspecify.annotations.Nullable;

/**
 * What the leader knows about one worker incarnation. {@link WorkerRegistry} drives its membership
 * and its exclusions, and {@link WorkerPool} its load.
 */
public final class WorkerState {
  /**
   * The lifecycle of an incarnation. A new leader starts with its workers DETACHED.
   *
   * <pre>
   * REGISTERING -> ATTACHED, DETACHED  its directory entry is durable
   * ATTACHED    -> DETACHED            the leader closes the connection
   * ATTACHED    -> CLOSED_BY_WORKER    the other end closes it, which suggests a crash
   * DETACHED, CLOSED_BY_WORKER -> ATTACHED   the worker registers again in time
   * any state   -> REMOVED             it times out, or a new incarnation has its address
   * </pre>
   */
  public enum Membership {
    REGISTERING,
    ATTACHED,
    DETACHED,
    CLOSED_BY_WORKER,
    REMOVED
  }

  /** Why a live worker receives no tasks. */
  public enum Exclusion {
    /** Its tasks fail with transient errors. */
    FAILING,
    /** It has no link to some active worker; see {@code ConnectivityMonitor}. */
    UNREACHABLE,
    /** It serves its outputs too slowly; see {@code SlowSourceDetector}. */
    SLOW,
    /** It computes too slowly; see {@code LaggingWorkers}. Its outputs stay in use. */
    LAGGING
  }

  private static final long SUSPICION_MILLIS = 3000;

  /** How long a worker whose connection closed has to reconnect. */
  private static final long RECONNECT_TIMEOUT_MILLIS = 1000;

  /** A connection that closes after this silence was closed by the transport's read timeout. */
  private static final long MIN_READ_TIMEOUT_MILLIS = 20_000;

  /** A message after this silence shows an overloaded host or link, and not a failed one. */
  private static final long LATE_MESSAGE_MILLIS = 2000;

  /** For this long after such a message, the worker timeout is multiplied by the factor. */
  private static final long OVERLOAD_MILLIS = 60_000;

  private static final int OVERLOAD_TIMEOUT_FACTOR = 3;

  public final WorkerEntry entry;
  public boolean isQueueAdvancing;

  /** Whether it owns no buckets, from its exclusion as LAGGING until it has recovered. */
  public boolean isLagging;

  /** When its tasks last failed for lack of the store, if they do so persistently, or else 0. */
  public long storeFailureMillis;

  /** Distinguishes the workers of one host, counting from 0. */
  final int indexOnHost;

  /** See {@link PlacementIds}. */
  long placementId;

  private int attemptCount;
  private long load;

  /** The part of the load that reads buckets. */
  public long bucketLoad;

  private final long timeoutMillis;
  private final long[] exclusionEndMillis = new long[Exclusion.values().length];
  private Membership membership;

  /** The connection on which the worker registered last, which may await the reply. */
  private @Nullable WorkerChannel channel;

  private Registration registration = Registration.getDefaultInstance();
  private Heartbeat heartbeat = Heartbeat.getDefaultInstance();
  private long lastMessageMillis;
  private long removalDeadlineMillis;
  private long overloadEndMillis;
  private boolean isDrained;

  WorkerState(WorkerEntry entry, int indexOnHost, Membership membership, long timeoutMillis) {
    this.entry = entry;
    this.indexOnHost = indexOnHost;
    this.membership = membership;
    this.timeoutMillis = timeoutMillis;
    removalDeadlineMillis = timeoutMillis / 2;
  }

  public int getId() {
    return entry.workerId();
  }

  /** Returns the number of queued and running attempts. */
  public int getAttemptCount() {
    return attemptCount;
  }

  /** Returns the sum of the weights of those attempts. */
  public long getLoad() {
    return load;
  }

  void addLoad(int addedAttemptCount, long weight) {
    attemptCount += addedAttemptCount;
    load += weight;
  }

  public Membership getMembership() {
    return membership;
  }

  public long getCacheId() {
    return registration.getCacheId();
  }

  /** Returns "" if the worker has no zone, or has not registered with this leader. */
  public String getZone() {
    return registration.getZone();
  }

  public String getCrashReportId() {
    return registration.getCrashReportId();
  }

  Registration getRegistration() {
    return registration;
  }

  public Heartbeat getHeartbeat() {
    return heartbeat;
  }

  public @Nullable WorkerChannel findChannel() {
    return channel;
  }

  /** Returns the channel if the worker's registration on it was accepted. */
  public @Nullable WorkerChannel findAttachedChannel() {
    return membership == Membership.ATTACHED ? channel : null;
  }

  void onRegistration(WorkerChannel newChannel, Registration newRegistration, long nowMillis) {
    channel = newChannel;
    registration = newRegistration;
    if (membership != Membership.REGISTERING) {
      membership = Membership.ATTACHED;
    }
    lastMessageMillis = nowMillis;
    postponeRemoval(nowMillis);
  }

  void onEntryDurable() {
    if (membership == Membership.REGISTERING) {
      membership = channel == null ? Membership.DETACHED : Membership.ATTACHED;
    }
  }

  public void onMessage(long nowMillis) {
    if (getMillisSinceMessage(nowMillis) >= LATE_MESSAGE_MILLIS) {
      overloadEndMillis = nowMillis + OVERLOAD_MILLIS;
    }
    lastMessageMillis = nowMillis;
    postponeRemoval(nowMillis);
  }

  void onHeartbeat(Heartbeat newHeartbeat, boolean isDrainComplete) {
    heartbeat = newHeartbeat;
    isDrained = isDrainComplete;
  }

  /** Returns whether the worker was told that it may leave. */
  boolean isDrained() {
    return isDrained;
  }

  /** {@code nextMembership} tells which end closed the channel. */
  void onChannelClosed(Membership nextMembership, long nowMillis) {
    channel = null;
    boolean hasTimedOut = getMillisSinceMessage(nowMillis) >= MIN_READ_TIMEOUT_MILLIS;
    if (!hasTimedOut) {
      removalDeadlineMillis = nowMillis + RECONNECT_TIMEOUT_MILLIS;
    }
    if (membership == Membership.ATTACHED) {
      membership = hasTimedOut ? Membership.DETACHED : nextMembership;
    }
  }

  /** Gives the worker a whole timeout from now. */
  void postponeRemoval(long nowMillis) {
    boolean isOverloaded = isLagging || nowMillis < overloadEndMillis;
    removalDeadlineMillis =
        nowMillis + (isOverloaded ? OVERLOAD_TIMEOUT_FACTOR : 1) * timeoutMillis;
  }

  void onRemoval() {
    membership = Membership.REMOVED;
  }

  void setExclusion(Exclusion exclusion, long endMillis) {
    exclusionEndMillis[exclusion.ordinal()] = endMillis;
  }

  public boolean hasExclusion(Exclusion exclusion, long nowMillis) {
    return nowMillis < exclusionEndMillis[exclusion.ordinal()];
  }

  /** Returns whether new stages should count on this worker's slots and cache. */
  public boolean isAvailable(long nowMillis) {
    return !heartbeat.getIsDraining()
        && !hasExclusion(Exclusion.UNREACHABLE, nowMillis)
        && !hasExclusion(Exclusion.SLOW, nowMillis)
        && !hasExclusion(Exclusion.LAGGING, nowMillis);
  }

  /** Returns whether readers should not count on this worker's outputs now. */
  public boolean isSuspect(long nowMillis) {
    return !isResponsive(nowMillis)
        || hasExclusion(Exclusion.UNREACHABLE, nowMillis)
        || hasExclusion(Exclusion.SLOW, nowMillis);
  }

  /** Returns whether messages of this worker have stopped without a sign that its process ended. */
  boolean isSilent(long nowMillis) {
    return getStatus(nowMillis) == WorkerInfo.Status.SUSPECTED
        || (membership == Membership.DETACHED
            && registration.hasWorker()
            && getMillisSinceMessage(nowMillis) >= MIN_READ_TIMEOUT_MILLIS);
  }

  boolean hasExpired(long nowMillis) {
    return nowMillis >= removalDeadlineMillis;
  }

  public long getMillisSinceMessage(long nowMillis) {
    return nowMillis - lastMessageMillis;
  }

  public WorkerInfo.Status getStatus(long nowMillis) {
    if (membership != Membership.ATTACHED) {
      return WorkerInfo.Status.DISCONNECTED;
    }
    if (getMillisSinceMessage(nowMillis) >= SUSPICION_MILLIS || hasExpired(nowMillis)) {
      return WorkerInfo.Status.SUSPECTED;
    }
    if (heartbeat.getIsDraining()) {
      return WorkerInfo.Status.DRAINING;
    }
    return isAvailable(nowMillis) && !hasExclusion(Exclusion.FAILING, nowMillis)
        ? WorkerInfo.Status.ACTIVE
        : WorkerInfo.Status.EXCLUDED;
  }

  public boolean isResponsive(long nowMillis) {
    WorkerInfo.Status status = getStatus(nowMillis);
    return status != WorkerInfo.Status.DISCONNECTED && status != WorkerInfo.Status.SUSPECTED;
  }

  public WorkerInfo describeWorker(long nowMillis) {
    return new WorkerInfo(
        entry.workerId(),
        entry.incarnation(),
        entry.host(),
        entry.shufflePort(),
        entry.slotCount(),
        getStatus(nowMillis),
        registration.getProcessId(),
        registration.getDataDirectory(),
        attemptCount,
        registration.getMemoryBytes(),
        heartbeat.getReservedMemoryBytes(),
        heartbeat.getDiskBytes(),
        heartbeat.getDiskStatus().getUnevictableBytes());
  }
}
