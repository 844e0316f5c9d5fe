package dev.waybill.coordinator.scheduler.execution;

import com.google.common.collect.Sets;
import dev.waybill.coordinator.cluster.Metric;
import dev.waybill.coordinator.planning.ExecutablePlan;
import dev.waybill.coordinator.scheduler.context.SchedulerContext;
import dev.waybill.coordinator.scheduler.stage.DiskGrant;
import dev.waybill.coordinator.scheduler.stage.StageExecution;
import dev.waybill.coordinator.scheduler.stage.TaskLauncher;
import dev.waybill.coordinator.scheduler.worker.WorkerDisk;
import dev.waybill.coordinator.scheduler.worker.WorkerRegistry;
import dev.waybill.coordinator.scheduler.worker.WorkerState;
import dev.waybill.plan.stage.StageOutput;
import dev.waybill.protocol.message.DiskStatus;
import dev.waybill.sql.rewrite.Lists;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;

/**
 * Reserves the workers' disk space before it is written. Work that cannot reserve waits, and keeps
 * its outputs.
 *
 * <p>A query starts when its layouts fit. A stage runs beyond a sample of its tasks when all of its
 * outputs fit, with room left for the largest next stage of the running queries. A task is launched
 * on a worker on which its output fits. All of this is derived from the plans, the outputs and the
 * heartbeats, so a new leader needs no record of it.
 *
 * <p>Waiting cannot deadlock: if no large query has a reservation, one waiting query receives it
 * regardless, and the first query with a reservation may use full workers. A worker that runs out
 * of space moves files to the store, so a wrong size costs time and never finished work.
 */
public final class DiskLedger {
  /** The rest is for spills, local copies and the differences between workers. */
  private static final double USABLE_SHARE = 0.85;

  /** The rest is for the shuffles of the queries that read the layouts. */
  private static final double MAX_LAYOUT_SHARE = 0.75;

  /** A query within this fraction of the space may overtake one that waits. */
  private static final int SMALL_QUERY_DIVISOR = 64;

  /** Small queries may together exceed the usable space by this many of their largest size. */
  private static final int SMALL_QUERY_ALLOWANCE = 4;

  /** An unmeasured stage reserves its input size, up to this fraction of the space. */
  private static final int UNMEASURED_STAGE_DIVISOR = 3;

  /** An unmeasured task reserves this multiple of its input, because several may be queued. */
  private static final int UNMEASURED_TASK_GROWTH = 4;

  /** It reserves at most this fraction of its slot's space. */
  private static final int UNMEASURED_TASK_DIVISOR = 16;

  /** The share of a worker's space that the outputs of tasks leave for their spills and errors. */
  private static final double WORKER_MARGIN_SHARE = 0.05;

  /** The tasks of a full owner of buckets wait this long for other workers to take them. */
  private static final long STEAL_TIMEOUT_MILLIS = 2000;

  private static final Map<Metric, ToLongFunction<DiskStatus>> WORKER_COUNTERS =
      Map.of(
          Metric.OFFLOADED_BYTES,
          DiskStatus::getOffloadedBytes,
          Metric.BUCKET_UPLOADED_BYTES,
          DiskStatus::getUploadedBytes,
          Metric.BUCKET_DOWNLOADED_BYTES,
          DiskStatus::getDownloadedBytes,
          Metric.CACHE_EVICTED_BYTES,
          DiskStatus::getEvictedBytes,
          Metric.CACHE_BYPASSED_BYTES,
          DiskStatus::getBypassedBytes);

  private final SchedulerContext context;
  private final WorkerRegistry workers;
  private final TaskLauncher launcher;
  private final StageScheduler stages;
  private final LayoutReservations layouts;
  private final Map<WorkerState, DiskStatus> lastStatuses = new WeakHashMap<>();

  /** The queries that are not small and have a reservation. */
  private Set<QueryExecution> largeQueries = Set.of();

  private Set<QueryExecution> waitingQueries = Set.of();
  private long refreshMillis = -1;
  private boolean isLayoutRefreshDue = true;
  private boolean isRefreshDue;
  private long capacityBytes;
  private long cacheCapacityBytes;
  private long heldBytes;
  private long reservedBytes;
  private long measuredShuffleBytes;
  private long smallAllowanceBytes;

  /**
   * The last tick at which a plan waited for the running queries to leave space for its layouts.
   */
  private long layoutWaitMillis = -1;

  DiskLedger(
      SchedulerContext context,
      WorkerRegistry workers,
      TaskLauncher launcher,
      StageScheduler stages) {
    this.context = context;
    this.workers = workers;
    this.launcher = launcher;
    this.stages = stages;
    layouts = new LayoutReservations(context, launcher.placement);
  }

  /** Returns the space of all workers that stay, as of the last tick. */
  public long getCapacityBytes() {
    return capacityBytes;
  }

  /** Returns the space of the reserved layouts, the needed outputs and the reserved outputs. */
  public long getReservedBytes() {
    return reservedBytes;
  }

  long getLayoutBytes() {
    return layouts.sumReservedBytes();
  }

  /**
   * Returns whether the reserved layouts do not fit on the workers that stay, because the cluster
   * has shrunk or an estimate was too low. An estimate counts once half of that space is filled.
   */
  boolean isOvercommitted() {
    long maxBytes = Math.min(cacheCapacityBytes, getUsableBytes());
    long layoutBytes = layouts.sumReservedBytes();
    return maxBytes > 0
        && layoutBytes > maxBytes
        && layoutBytes - layouts.sumMissingBytes() > maxBytes / 2;
  }

  /** Returns whether {@code query} has a stage that waits for space. */
  public boolean isWaiting(QueryExecution query) {
    return waitingQueries.contains(query);
  }

  /**
   * Reserves the layouts of a query that then starts. If it returns false, the caller tries again
   * after each tick.
   */
  public boolean tryReserveLayouts(ExecutablePlan plan) {
    long addedBytes = layouts.computeAddedBytes(plan);
    long layoutBytes = layouts.sumReservedBytes();
    if (addedBytes > 0) {
      long maxBytes =
          Math.min(
              workers.getClusterShape().cacheBytes(),
              (long) (MAX_LAYOUT_SHARE * (double) capacityBytes));
      if (layoutBytes > 0 && layoutBytes + addedBytes > maxBytes) {
        return false;
      }
      if (!largeQueries.isEmpty() && layoutBytes + addedBytes + heldBytes > getUsableBytes()) {
        layoutWaitMillis = context.getTickMillis();
        return false;
      }
    }
    layouts.reserveLayouts(plan);
    isLayoutRefreshDue |= addedBytes > 0;
    return true;
  }

  void requestRefresh() {
    isRefreshDue = true;
  }

  /** Records that a worker may have attached, or that a layout may have become reserved or idle. */
  void requestLayoutRefresh() {
    isRefreshDue = true;
    isLayoutRefreshDue = true;
  }

  /** Decides what may be launched. {@code queries} are in the order of their priority. */
  public void refreshReservations(List<QueryExecution> queries) {
    if (!isRefreshDue && refreshMillis == context.getTickMillis()) {
      return;
    }
    refreshMillis = context.getTickMillis();
    isRefreshDue = false;
    List<WorkerDisk> disks = WorkerDisk.listDisks(workers.getWorkers());
    if (isLayoutRefreshDue) {
      isLayoutRefreshDue = false;
      layouts.refreshReservations(
          stages.getQueries(), stages.getStages(), disks, measuredShuffleBytes);
    }
    int workerCount = workers.getWorkers().size();
    capacityBytes =
        WorkerDisk.sumBytes(
            disks,
            workerCount,
            disk -> disk.worker().getHeartbeat().getIsDraining() ? 0 : disk.capacityBytes());
    cacheCapacityBytes =
        WorkerDisk.sumBytes(
            disks,
            workerCount,
            disk -> disk.worker().getHeartbeat().getIsDraining() ? 0 : disk.cacheCapacityBytes());
    List<DiskDemand> demands = Lists.map(queries, DiskDemand::measureQuery);
    // The files also include spills, local copies and unused attempts, but lag and omit memory.
    long fileBytes =
        disks.stream().mapToLong(disk -> disk.worker().getHeartbeat().getDiskBytes()).sum()
            - stages.getStages().stream()
                .filter(stage -> !stage.getState().isNeeded())
                .mapToLong(DiskDemand::getHeldBytes)
                .sum();
    heldBytes = Math.max(fileBytes, demands.stream().mapToLong(DiskDemand::heldBytes).sum());
    Set<QueryExecution> selected = selectQueries(demands);
    measuredShuffleBytes = reservedBytes - layouts.sumReservedBytes();
    grantStages(demands, selected);

    reserveBucketSpace(queries);
    launcher.disks.removeEndedWorkers();
    disks.forEach(this::applyStatus);
  }

  /** Returns the queries whose measured stages may run to their end, and reserves their space. */
  private Set<QueryExecution> selectQueries(List<DiskDemand> demands) {
    reservedBytes = layouts.sumReservedBytes() + heldBytes;
    long smallBytes = getSmallBytes();
    smallAllowanceBytes = SMALL_QUERY_ALLOWANCE * smallBytes;
    long headroomBytes = 0;
    Set<QueryExecution> selected = new HashSet<>();
    Set<QueryExecution> large = new HashSet<>();
    List<DiskDemand> waiting = new ArrayList<>();
    for (DiskDemand demand : demands) {
      boolean isSmall = demand.getTotalBytes() <= smallBytes;
      boolean mayProceed =
          (waiting.isEmpty() && layoutWaitMillis != context.getTickMillis())
              || isSmall
              || largeQueries.contains(demand.query());
      long newHeadroomBytes = Math.max(headroomBytes, demand.nextStageBytes());
      // A fill bounds its own shuffles, and other queries wait for it.
      if (demand.remainingBytes() == 0
          || demand.query().isWave
          || (mayProceed
              && reservedBytes + demand.remainingBytes() + newHeadroomBytes <= getUsableBytes())
          || tryUseAllowance(demand.getTotalBytes())) {
        selected.add(demand.query());
        reservedBytes += demand.remainingBytes();
        headroomBytes = demand.query().isWave ? headroomBytes : newHeadroomBytes;
        if (!isSmall) {
          large.add(demand.query());
        }
      } else {
        waiting.add(demand);
      }
    }
    if (large.isEmpty() && !waiting.isEmpty()) {
      // A query that holds much space frees it sooner if it has less to write.
      DiskDemand forced =
          waiting.stream()
              .filter(demand -> demand.heldBytes() > smallBytes)
              .min(Comparator.comparingLong(DiskDemand::remainingBytes))
              .orElse(waiting.getFirst());
      waiting.remove(forced);
      selected.add(forced.query());
      large.add(forced.query());
      reservedBytes += forced.remainingBytes();
    }
    largeQueries = large;
    Set<QueryExecution> previous = waitingQueries;
    waitingQueries = waiting.stream().map(DiskDemand::query).collect(Collectors.toSet());
    context.addToCounter(Metric.DISK_WAITS, Sets.difference(waitingQueries, previous).size());
    return selected;
  }

  private void grantStages(List<DiskDemand> demands, Set<QueryExecution> selected) {
    long maxUnmeasuredBytes =
        Math.max(0, getUsableBytes() - layouts.sumReservedBytes()) / UNMEASURED_STAGE_DIVISOR;
    long maxUnmeasuredTaskBytes =
        capacityBytes
            / Math.max(1, workers.getClusterShape().slotCount())
            / UNMEASURED_TASK_DIVISOR;
    Set<StageExecution> reservedStages = new HashSet<>();
    Set<StageExecution> unrestrictedStages = new HashSet<>();
    boolean hasFirstQuery = false;
    for (DiskDemand demand : demands) {
      QueryExecution query = demand.query();
      if (!selected.contains(query)) {
        continue;
      }
      for (StageExecution stage : demand.runningStages()) {
        long assumedBytes = Math.min(stage.layout.getInputBytes(), maxUnmeasuredBytes);
        if (DiskDemand.isMeasured(stage) || query.isWave) {
          reservedStages.add(stage);
        } else if (!reservedStages.contains(stage)
            && (((waitingQueries.isEmpty() || largeQueries.contains(query))
                    && reservedBytes + assumedBytes <= getUsableBytes())
                || tryUseAllowance(stage.layout.getInputBytes()))) {
          reservedStages.add(stage);
          reservedBytes += assumedBytes;
        }
      }
      if (query.isWave || (!hasFirstQuery && hasPendingShuffleTask(demand))) {
        hasFirstQuery |= !query.isWave;
        unrestrictedStages.addAll(demand.runningStages());
      }
    }
    for (DiskDemand demand : demands) {
      for (StageExecution stage : demand.runningStages()) {
        DiskGrant grant = stage.diskGrant;
        boolean wasBlocked = !grant.allowsLaunch();
        grant.isReserved = reservedStages.contains(stage);
        if (grant.hasLaunchedWithSpace) {
          grant.hasLaunchedWithSpace = false;
          grant.lastLaunchWithSpaceMillis = context.getTickMillis();
        }
        grant.allowsFullWorker =
            unrestrictedStages.contains(stage)
                && (!stage.plan.readsBuckets()
                    || context.getTickMillis() - grant.lastLaunchWithSpaceMillis
                        >= STEAL_TIMEOUT_MILLIS);
        long inputBytes = stage.layout.getInputBytes() / stage.layout.getTaskCount();
        if (stage.plan.stage().output() instanceof StageOutput.Cache) {
          grant.taskBytes = inputBytes;
        } else if (DiskDemand.isMeasured(stage)) {
          grant.taskBytes = DiskDemand.getMeanTaskBytes(stage);
        } else {
          grant.taskBytes = Math.min(maxUnmeasuredTaskBytes, UNMEASURED_TASK_GROWTH * inputBytes);
        }
        if (wasBlocked && grant.allowsLaunch()) {
          stage.requestQueryUpdate();
        }
      }
    }
  }

  private void reserveBucketSpace(List<QueryExecution> queries) {
    long outputBytes =
        queries.stream()
            .flatMap(query -> query.getConsumers().stream())
            .map(consumer -> consumer.stage)
            .filter(StageExecution::isRequested)
            .filter(stage -> stage.plan.readsBuckets() && stage.diskGrant.isReserved)
            .mapToLong(DiskDemand::getRemainingBytes)
            .sum();
    // A query that runs without a reservation must not block the small ones.
    long maxOutputBytes = Math.max(0, getUsableBytes() - layouts.sumReservedBytes() - heldBytes);
    int slotCount = workers.getClusterShape().slotCount();
    // Neither must layouts that exceed the usable space, which would also stop all task stealing.
    long excessBytes = Math.max(0, layouts.sumReservedBytes() - getUsableBytes());
    launcher.disks.reserveBucketSpace(
        Math.max(0, layouts.sumMissingBytes() - excessBytes) / slotCount,
        Math.min(outputBytes, maxOutputBytes) / slotCount);
  }

  private static boolean hasPendingShuffleTask(DiskDemand demand) {
    return demand.runningStages().stream()
        .anyMatch(stage ->
            !stage.plan.writesResult() && stage.tasks.getPendingTasks().hasLaunchableTask());
  }

  @SuppressWarnings("ReferenceEquality") // Each heartbeat has a new instance.
  private void applyStatus(WorkerDisk disk) {
    DiskStatus previous = lastStatuses.put(disk.worker(), disk.status());
    if (previous != disk.status()) {
      launcher.disks.resetWorker(
          disk.worker(),
          disk.getAvailableBytes() - (long) (WORKER_MARGIN_SHARE * (double) disk.capacityBytes()),
          launcher.getAttempts(disk.worker()).values());
      if (previous != null) {
        WORKER_COUNTERS.forEach((metric, counter) ->
            context.addToCounter(
                metric, counter.applyAsLong(disk.status()) - counter.applyAsLong(previous)));
      }
    }
  }

  private boolean tryUseAllowance(long byteCount) {
    boolean fits = byteCount <= Math.min(getSmallBytes(), smallAllowanceBytes);
    smallAllowanceBytes -= fits ? byteCount : 0;
    return fits;
  }

  private long getSmallBytes() {
    return getUsableBytes() / SMALL_QUERY_DIVISOR;
  }

  private long getUsableBytes() {
    return (long) (USABLE_SHARE * (double) capacityBytes);
  }
}
