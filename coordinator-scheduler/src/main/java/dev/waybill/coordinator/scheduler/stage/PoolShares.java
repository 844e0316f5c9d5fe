package dev.waybill.coordinator.scheduler.stage;

import dev.waybill.coordinator.record.PoolRecord;
import dev.waybill.coordinator.scheduler.context.SchedulerContext;
import dev.waybill.coordinator.scheduler.worker.WorkerPool;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Divides the workers' CPU time between the pools that have runnable tasks, by their weights.
 *
 * <p>A pool's virtual time is its CPU time divided by its weight. The next launch belongs to the
 * pool with the least virtual time, counting the expected time of a launch for each slot that it
 * holds. That term divides the slots by weight at once, and the measured time corrects for tasks
 * that block.
 */
public final class PoolShares {
  private static final double INITIAL_LAUNCH_NANOS = 2e9;

  /** Longer launches report their CPU time while they run. */
  private static final double MAX_LAUNCH_NANOS = 4e9;

  private static final double SMOOTHING_FACTOR = 0.2;

  /** A pool that cannot use its share saves at most this much CPU time per slot for later. */
  private static final double MAX_LAG_NANOS = 10e9;

  /** A pool keeps its virtual time across shorter gaps between its queries. */
  private static final long IDLE_TIMEOUT_MILLIS = 3000;

  /** The usage of a pool that has a running attempt, or has recently had a running query. */
  private final class Share {
    double virtualNanos;
    double launchNanos = INITIAL_LAUNCH_NANOS;
    long load;
    long lastActiveMillis;
    double weight = 1;
    long maxLoad = Long.MAX_VALUE;

    double getPriority() {
      return virtualNanos
          + launchNanos
              * (1 + Math.min(slotCount, (double) load / WorkerPool.SLOT_WEIGHT))
              / weight;
    }
  }

  private final SchedulerContext context;
  private final Map<String, Share> sharesByPool = new TreeMap<>();

  /** During {@link #dispatchInTurns}, the pools that may still have a task to launch. */
  private final List<Share> contenders = new ArrayList<>();

  private long launchedCount;
  private int slotCount;

  PoolShares(SchedulerContext context) {
    this.context = context;
  }

  /** Applies the configuration of the pools of the running {@code queries}. */
  public void updatePools(Collection<? extends ConsumingQuery> queries, int slotCount) {
    this.slotCount = slotCount;
    Set<String> names =
        queries.stream().map(ConsumingQuery::getPoolName).collect(Collectors.toSet());
    sharesByPool
        .entrySet()
        .removeIf(entry ->
            entry.getValue().load == 0
                && context.getTickMillis() - entry.getValue().lastActiveMillis
                    > IDLE_TIMEOUT_MILLIS);
    double latestNanos =
        sharesByPool.values().stream().mapToDouble(share -> share.virtualNanos).max().orElse(0);
    for (String name : names) {
      PoolRecord pool = context.state.getAccessPolicy().getPool(name);
      boolean isNew = !sharesByPool.containsKey(name);
      Share share = getShare(name);
      share.lastActiveMillis = context.getTickMillis();
      share.weight = pool.getWeight();
      share.maxLoad =
          pool.getMaxSlotPercent() == 0
              ? Long.MAX_VALUE
              : Math.max(1L, slotCount * (long) pool.getMaxSlotPercent() / 100)
                  * WorkerPool.SLOT_WEIGHT;
      share.virtualNanos =
          Math.max(
              share.virtualNanos,
              latestNanos - (isNew ? 0 : MAX_LAG_NANOS * slotCount / share.weight));
    }
  }

  /** Repeats {@code dispatcher} until no pool launches a task in its turn. */
  public void dispatchInTurns(Runnable dispatcher) {
    contenders.addAll(sharesByPool.values());
    while (contenders.size() > 1) {
      long previousCount = launchedCount;
      dispatcher.run();
      if (launchedCount == previousCount) {
        contenders.remove(selectContender());
      }
    }
    contenders.clear();
    dispatcher.run();
  }

  /**
   * Returns whether {@code query}'s pool has had more than its share, beyond the usual variation.
   */
  public boolean exceedsShare(ConsumingQuery query) {
    double virtualNanos = getShare(query.getPoolName()).virtualNanos;
    return sharesByPool.values().stream().anyMatch(other -> other.getPriority() < virtualNanos);
  }

  /**
   * Returns whether {@code query} may launch beyond a worker's full queue, where pools take no
   * turns.
   */
  public boolean allowsAdditionalLaunch(ConsumingQuery query) {
    Share share = getShare(query.getPoolName());
    return !isContended()
        || (share.load < 2 * WorkerPool.SLOT_WEIGHT * slotCount
            && sharesByPool.values().stream()
                .allMatch(other -> other.getPriority() >= share.getPriority()))
        || (share.load == 0 && !exceedsShare(query));
  }

  boolean isContended() {
    return sharesByPool.size() > 1;
  }

  public boolean allowsLaunch(StageExecution stage) {
    Share share = getShare(stage.getConsumer().query.getPoolName());
    return share.load < share.maxLoad && (contenders.isEmpty() || share.equals(selectContender()));
  }

  /** {@code sign} is 1 when the attempt is launched, and -1 when it ends. */
  void addLoad(Attempt attempt, int sign) {
    Share share = getShare(attempt.consumer().query.getPoolName());
    long weight = Math.min(attempt.weight(), WorkerPool.SLOT_WEIGHT);
    share.load += sign * weight;
    attempt
        .stage()
        .counters
        .getMeanTaskNanos()
        .ifPresent(taskNanos ->
            share.launchNanos +=
                SMOOTHING_FACTOR
                    * (Math.min(
                            MAX_LAUNCH_NANOS, (double) taskNanos * WorkerPool.SLOT_WEIGHT / weight)
                        - share.launchNanos));
    launchedCount += Math.max(0, sign);
  }

  void addCpuTime(Attempt attempt, long cpuNanos) {
    Share share = getShare(attempt.consumer().query.getPoolName());
    share.virtualNanos += cpuNanos / share.weight;
  }

  private Share selectContender() {
    return Collections.min(contenders, Comparator.comparingDouble(Share::getPriority));
  }

  private Share getShare(String poolName) {
    return sharesByPool.computeIfAbsent(poolName, _ -> new Share());
  }
}
