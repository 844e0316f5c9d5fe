package dev.waybill.coordinator.scheduler.worker;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import dev.waybill.coordinator.planning.TaskLayout;
import dev.waybill.coordinator.scheduler.context.SchedulerContext;
import dev.waybill.coordinator.state.BucketHolders;
import dev.waybill.coordinator.state.LoggedBuckets;
import dev.waybill.plan.bucket.BucketLayout;
import dev.waybill.plan.bucket.BucketRange;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Decides which worker owns each bucket, and knows which holders of buckets are alive.
 *
 * <p>The owner runs the tasks of a bucket in all layouts with one bucket count. The holder of a
 * bucket's file group is the worker that has cached it. A change of the owner loses nothing: the
 * new owner copies from the holder, whatever that one's status. Owners are not logged, because a
 * new leader starts from the holders.
 */
public final class BucketPlacement {
  /** A worker that restarts within this time returns with its cache. */
  private static final long RESTART_TIMEOUT_MILLIS = 2500;

  private static final long MAX_RESTART_TIMEOUT_MILLIS = 15_000;

  /** The wait for a restart grows with the layouts, to about half of the time of their scan. */
  private static final long LAYOUT_BYTES_PER_SLOT_MILLISECOND = 200_000;

  /** Copies would burden an overloaded owner further. Until then, idle workers steal its tasks. */
  private static final long EXCLUDED_OWNER_TIMEOUT_MILLIS = 60_000;

  /**
   * From then on, tasks are stolen from an excluded owner even if they take less time than a copy.
   */
  private static final long BRIEF_EXCLUSION_MILLIS = 5000;

  /** The buckets that a worker owns may fill this share of its cache. */
  private static final double MAX_FILLED_SHARE = 0.8;

  private static final double MAX_FILLED_SHARE_FOR_REPLICA = 0.9;

  /**
   * Even on full disks, a worker may exceed its disk's share by this, to relieve a few slow ones.
   */
  private static final double MIN_SHARE_RATIO = 1.05;

  public final WorkerSpeeds speeds = new WorkerSpeeds();

  private final SchedulerContext context;
  private final WorkerRegistry workers;
  private final WorkerPool pool;
  private final Map<Integer, BucketHolders> ownersByBucketCount = new HashMap<>();
  private final Map<Integer, BucketVacancies> vacanciesByBucketCount = new HashMap<>();
  private final CacheLosses cacheLosses = new CacheLosses();
  private final Map<Long, Long> lastEligibleMillis = new HashMap<>();
  private Map<Long, WorkerState> workersByCacheId = Map.of();

  /** The share of each cache or of its disk, whichever is fuller, that cannot be evicted. */
  private final Map<Long, Double> filledSharesByCacheId = new HashMap<>();

  /** The largest fraction of all buckets that fits in each cache. */
  private final Map<Long, Double> maxSharesByCacheId = new HashMap<>();

  /** The caches of recently removed workers, with the time at which each counts as lost. */
  private final Map<Long, Long> lossDeadlinesMillis = new HashMap<>();

  /** No cache counts as lost before this time, because workers are still attaching. */
  private long attachmentDeadlineMillis = RESTART_TIMEOUT_MILLIS;

  private long restartTimeoutMillis = RESTART_TIMEOUT_MILLIS;
  private boolean areLayoutsStored;
  private double spareDiskShare = 1;

  public BucketPlacement(SchedulerContext context, WorkerRegistry workers, WorkerPool pool) {
    this.context = context;
    this.workers = workers;
    this.pool = pool;
  }

  /**
   * Returns the owners. None has the id {@link TaskLayout#NO_CACHE_ID} while a worker has a cache.
   */
  public BucketHolders getOwners(int bucketCount) {
    return ownersByBucketCount.computeIfAbsent(
        bucketCount, _ -> assignOwners(findLatestHolders(bucketCount)));
  }

  /** Returns the registered worker with {@code cacheId}, even if it receives no tasks. */
  public @Nullable WorkerState findHolder(long cacheId) {
    return workersByCacheId.get(cacheId);
  }

  /**
   * Returns whether the worker with {@code cacheId} is expected back after an outage of its zone.
   */
  public boolean isInZoneOutage(long cacheId) {
    WorkerState worker = findHolder(cacheId);
    return worker != null && workers.isInZoneOutage(worker);
  }

  /** Returns whether no worker has {@code cacheId}, or is expected to return with it. */
  public boolean isLost(long cacheId) {
    return cacheId == TaskLayout.NO_CACHE_ID
        || cacheId == BucketHolders.STORE_ID
        || (findHolder(cacheId) == null
            && !lossDeadlinesMillis.containsKey(cacheId)
            && context.getTickMillis() >= attachmentDeadlineMillis);
  }

  public boolean isEligible(long cacheId) {
    return pool.findCacheOwner(cacheId) != null;
  }

  /** Returns whether the worker with {@code cacheId} has received no tasks for a while. */
  public boolean isStalled(long cacheId) {
    return context.getTickMillis()
            - lastEligibleMillis.getOrDefault(cacheId, context.getTickMillis())
        >= BRIEF_EXCLUSION_MILLIS;
  }

  /** Returns whether the owner {@code cacheId} has left, and its replacement has not arrived. */
  public boolean isVacant(long cacheId) {
    return areLayoutsStored && !keepsBuckets(cacheId);
  }

  /** Returns the layouts whose buckets a new owner downloads when a task opens them. */
  public Set<String> listStoredLayoutIds() {
    LoggedBuckets logged = context.state.getBuckets();
    String buildId = context.environment.buildId();
    return logged.listLayouts(buildId).stream()
        .filter(layout -> logged.isStored(layout, buildId))
        .map(BucketLayout::id)
        .collect(Collectors.toSet());
  }

  /** Returns the fraction of all caches without which the layouts would still fit. */
  public double getSpareDiskShare() {
    return ownersByBucketCount.isEmpty() ? 1 : spareDiskShare;
  }

  public boolean hasSpaceForCopies(long cacheId) {
    return filledSharesByCacheId.getOrDefault(cacheId, 0.0) <= MAX_FILLED_SHARE;
  }

  /** A replica is small and can be evicted, so it requires less than {@link #hasSpaceForCopies}. */
  public boolean hasSpaceForReplica(long cacheId) {
    return filledSharesByCacheId.getOrDefault(cacheId, 0.0) <= MAX_FILLED_SHARE_FOR_REPLICA;
  }

  public boolean isDraining(long cacheId) {
    WorkerState worker = findHolder(cacheId);
    return worker != null && worker.getHeartbeat().getIsDraining();
  }

  /**
   * Returns the other workers that hold a file group of {@code layouts} in {@code range}. A task
   * does not wait for a silent holder of a stored layout.
   */
  public List<WorkerState> listPeers(
      List<BucketLayout> layouts, BucketRange range, WorkerState worker) {
    List<WorkerState> peers = new ArrayList<>(0);
    for (BucketLayout layout : layouts) {
      boolean isStored = context.state.getBuckets().isStored(layout, context.environment.buildId());
      for (BucketHolders holders :
          context.state.getBuckets().getDistinctHolders(layout, context.environment.buildId())) {
        for (int index = range.start();
            index < range.end();
            index = holders.findRange(index).end()) {
          WorkerState peer = findHolder(holders.getCacheId(index));
          if (peer != null
              && peer != worker
              && !peers.contains(peer)
              && (!isStored
                  || (peer.isResponsive(context.getTickMillis())
                      && !workers.isInZoneOutage(peer)))) {
            peers.add(peer);
          }
        }
      }
    }
    return peers;
  }

  /** Returns the expected rate at which caches are lost or drained; see {@link CacheLosses}. */
  public double getCacheLossesPerSecond() {
    Duration lifetime = context.options.workerLifetime();
    return Math.max(
        lifetime == null ? 0 : 1000.0 * workersByCacheId.size() / (double) lifetime.toMillis(),
        cacheLosses.estimateEventsPerSecond(context.getTickMillis()));
  }

  public boolean hasEligibleWorker() {
    return pool.findLeastLoaded(null) != null;
  }

  public boolean hasEligibleCache() {
    return workersByCacheId.keySet().stream().anyMatch(this::isEligible);
  }

  /** Reads the workers' current statuses. */
  public void updateWorkers() {
    long nowMillis = context.getTickMillis();
    Map<Long, WorkerState> previousWorkers = workersByCacheId;
    workersByCacheId = new HashMap<>();
    workers.getWorkers().forEach(worker -> workersByCacheId.put(worker.getCacheId(), worker));
    workersByCacheId.remove(TaskLayout.NO_CACHE_ID);
    if (workersByCacheId.isEmpty()
        || workers.getWorkers().stream()
            .anyMatch(worker -> !worker.getRegistration().hasWorker())) {
      attachmentDeadlineMillis = nowMillis + RESTART_TIMEOUT_MILLIS;
    }
    Sets.difference(previousWorkers.keySet(), workersByCacheId.keySet())
        .forEach(cacheId -> lossDeadlinesMillis.put(cacheId, nowMillis + restartTimeoutMillis));
    Set<Long> lostIds =
        Maps.filterValues(lossDeadlinesMillis, deadline -> deadline <= nowMillis).keySet();
    Sets.union(lostIds, Sets.filter(workersByCacheId.keySet(), this::isDraining))
        .forEach(cacheId -> cacheLosses.recordLoss(cacheId, nowMillis));
    lostIds.clear();
    cacheLosses.forgetLosses(id -> findHolder(id) != null && !isDraining(id), nowMillis);
    lastEligibleMillis.keySet().retainAll(workersByCacheId.keySet());
    workersByCacheId.keySet().stream()
        .filter(cacheId -> isEligible(cacheId) || !lastEligibleMillis.containsKey(cacheId))
        .forEach(cacheId -> lastEligibleMillis.put(cacheId, nowMillis));
  }

  /**
   * Moves the buckets of {@code bucketCounts} that require a new owner, and forgets other counts.
   *
   * @param layoutBytes the final size of the layouts that queries read
   * @param areStored whether they are in the store, whose download is faster than a restart
   */
  public void updateOwners(Set<Integer> bucketCounts, long layoutBytes, boolean areStored) {
    if (!bucketCounts.isEmpty()) {
      readDisks(layoutBytes);
      areLayoutsStored = areStored;
      restartTimeoutMillis =
          areStored
              ? 0
              : Math.clamp(
                  layoutBytes
                      / workers.getClusterShape().slotCount()
                      / LAYOUT_BYTES_PER_SLOT_MILLISECOND,
                  RESTART_TIMEOUT_MILLIS,
                  MAX_RESTART_TIMEOUT_MILLIS);
    }
    ownersByBucketCount.keySet().retainAll(bucketCounts);
    vacanciesByBucketCount.keySet().retainAll(bucketCounts);
    ownersByBucketCount.replaceAll((_, owners) -> assignOwners(owners));
  }

  private BucketHolders findLatestHolders(int bucketCount) {
    LoggedBuckets logged = context.state.getBuckets();
    String buildId = context.environment.buildId();
    return logged.listLayouts(buildId).stream()
        .filter(layout -> layout.bucketCount() == bucketCount)
        .map(layout -> logged.getDistinctHolders(layout, buildId).getFirst())
        .findFirst()
        .orElseGet(() -> BucketHolders.createEmpty(bucketCount));
  }

  private BucketHolders assignOwners(BucketHolders owners) {
    Map<Long, Double> weights = computeWeights();
    if (weights.isEmpty()) {
      return owners;
    }
    long[] ownerIds =
        vacanciesByBucketCount
            .computeIfAbsent(owners.getBucketCount(), _ -> new BucketVacancies())
            .replaceOwners(
                owners,
                id -> !keepsBuckets(id),
                weights.keySet(),
                areLayoutsStored,
                context.getTickMillis());
    Arrays.setAll(
        ownerIds, index -> isLagging(ownerIds[index]) ? TaskLayout.NO_CACHE_ID : ownerIds[index]);
    BucketShares.assignBuckets(ownerIds, weights);
    BucketHolders newOwners = BucketHolders.of(ownerIds);
    return newOwners.equals(owners) ? owners : newOwners;
  }

  private void readDisks(long layoutBytes) {
    List<WorkerDisk> disks = WorkerDisk.listDisks(workers.getWorkers());
    filledSharesByCacheId.clear();
    disks.forEach(disk ->
        filledSharesByCacheId.put(
            disk.worker().getCacheId(),
            Math.max(
                (double) disk.status().getUnevictableBytes()
                    / (double) Math.max(1, disk.capacityBytes()),
                (double) disk.getPinnedBytes() / (double) Math.max(1, disk.cacheCapacityBytes()))));
    double totalBytes =
        disks.stream()
            .filter(disk -> isEligible(disk.worker().getCacheId()))
            .mapToDouble(WorkerDisk::cacheCapacityBytes)
            .sum();
    double maxLayoutBytes =
        MAX_FILLED_SHARE * disks.stream().mapToDouble(WorkerDisk::cacheCapacityBytes).sum();
    spareDiskShare = Math.max(0, 1 - (double) layoutBytes / Math.max(1, maxLayoutBytes));
    double sharePerByte =
        Math.max(
            MAX_FILLED_SHARE / (double) Math.max(1, layoutBytes),
            MIN_SHARE_RATIO / Math.max(1, totalBytes));
    maxSharesByCacheId.clear();
    disks.forEach(disk ->
        maxSharesByCacheId.put(
            disk.worker().getCacheId(),
            sharePerByte * (double) Math.max(1, disk.cacheCapacityBytes())));
  }

  private Map<Long, Double> computeWeights() {
    Map<Long, Double> capacities = new LinkedHashMap<>();
    pool.listCachingWorkers().stream()
        .filter(worker -> !worker.isLagging)
        .forEach(worker -> capacities.put(worker.getCacheId(), speeds.getCapacity(worker)));
    return BucketShares.limitShares(capacities, id -> maxSharesByCacheId.getOrDefault(id, 1.0));
  }

  private boolean isLagging(long cacheId) {
    WorkerState worker = findHolder(cacheId);
    return worker != null && worker.isLagging;
  }

  private boolean keepsBuckets(long cacheId) {
    long nowMillis = context.getTickMillis();
    return !isLost(cacheId)
        && !isDraining(cacheId)
        && nowMillis - lastEligibleMillis.getOrDefault(cacheId, nowMillis)
            < EXCLUDED_OWNER_TIMEOUT_MILLIS;
  }
}
