package dev.waybill.coordinator.scheduler.execution;

import com.google.common.collect.HashBasedTable;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Table;
import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.error.WaybillException;
import dev.waybill.common.setting.QuerySettings.Policy;
import dev.waybill.coordinator.cluster.Metric;
import dev.waybill.coordinator.planning.PlannedStage;
import dev.waybill.coordinator.planning.RestoredPlans;
import dev.waybill.coordinator.planning.TaskLayout;
import dev.waybill.coordinator.scheduler.context.SchedulerContext;
import dev.waybill.coordinator.scheduler.execution.BucketDemands.Demand;
import dev.waybill.coordinator.scheduler.execution.Wave.Source;
import dev.waybill.coordinator.scheduler.stage.Attempt;
import dev.waybill.coordinator.scheduler.stage.StageExecution;
import dev.waybill.coordinator.scheduler.worker.BucketPlacement;
import dev.waybill.coordinator.scheduler.worker.WorkerRegistry;
import dev.waybill.coordinator.scheduler.worker.WorkerState;
import dev.waybill.coordinator.state.BucketHolders;
import dev.waybill.plan.bucket.BucketLayout;
import dev.waybill.plan.bucket.BucketRange;
import dev.waybill.plan.bucket.FileGroup;
import dev.waybill.plan.bucket.PlacedRange;
import dev.waybill.plan.node.BucketSource;
import dev.waybill.plan.stage.StageOutput;
import dev.waybill.sql.rewrite.Lists;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.LongConsumer;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Brings the buckets that running queries read into their owners' caches.
 *
 * <p>The log names the holder of each bucket of each file group. A {@link Wave} supplies the
 * buckets that have no live holder: from the store if their layout is stored, and from the table's
 * files if it is not, if they were never built, or if a download has missed them. Other waves copy
 * buckets from their holders to their owners. Tasks wait for their own buckets, and a query starts
 * again only if a wave that it waits for fails.
 */
public final class BucketFills {
  private static final Logger LOGGER = LoggerFactory.getLogger(BucketFills.class);

  /** A cache that loses a group more often than this does not keep its entries. */
  private static final int MAX_LOSS_COUNT = 2;

  /**
   * A holder from which this many attempts of one task could not copy counts as lacking the entry.
   * With the delays between them, they outlast an overload of 20 s.
   */
  private static final int CONCLUSIVE_ATTEMPT_COUNT = 8;

  private static final long FIRST_MISS_DELAY_MILLIS = 300;
  private static final long MAX_MISS_DELAY_MILLIS = 6000;

  /** The entries stay on their holders while copies fail, for example on full disks. */
  private static final long COPY_RETRY_DELAY_MILLIS = 10_000;

  /** What happened to one file group of a layout while queries read it. */
  private static final class GroupHistory {
    final Multiset<Long> losingCacheIds = HashMultiset.create();
    long lastWaveMillis = -1;
  }

  private final SchedulerContext context;
  private final WorkerRegistry workers;
  private final BucketPlacement placement;
  private final StageScheduler stages;
  private final List<Wave> waves = new ArrayList<>();
  private final Table<BucketLayout, String, GroupHistory> histories = HashBasedTable.create();

  private final LayoutLog log;
  private final BucketPins pins;
  private final LayoutStorage storage;
  private final LayoutSweeper sweeper;

  private BucketDemands demands;
  private boolean isPlanningDue;

  /** As of the last planning, which has told the workers to upload if so. */
  private boolean isOvercommitted;

  private long nextCopyMillis;

  BucketFills(
      SchedulerContext context,
      WorkerRegistry workers,
      BucketPlacement placement,
      StageScheduler stages) {
    this.context = context;
    this.workers = workers;
    this.placement = placement;
    this.stages = stages;
    log = new LayoutLog(context);
    pins = new BucketPins(log, workers);
    storage = new LayoutStorage(context, placement);
    sweeper = new LayoutSweeper(context);
    demands = new BucketDemands(log, placement);
  }

  public void resumeWaves(RestoredPlans plans) {
    waves.addAll(new WaveLog(context).resumeWaves(stages, plans));
  }

  /** Advances the waves, and starts further ones if queries, workers or holders have changed. */
  public void updateWaves() {
    for (Wave wave : List.copyOf(waves)) {
      if (wave.update()) {
        finishWave(wave);
      }
    }
    if (isPlanningDue) {
      isPlanningDue = false;
      planWaves();
    }
  }

  /** Returns the executions whose tasks must be dispatched, the oldest first. */
  public List<QueryExecution> listExecutions() {
    return waves.stream().map(Wave::findExecution).filter(Objects::nonNull).toList();
  }

  /** Returns the ids of the groups in the plans of the running queries. */
  public Map<BucketLayout, Set<String>> getReadGroupIds() {
    return demands.readGroupIds;
  }

  /** Returns whether {@code worker} holds buckets that another worker can take. */
  public boolean holdsMovableBuckets(WorkerState worker) {
    return worker.getCacheId() != TaskLayout.NO_CACHE_ID
        && !isOvercommitted
        && placement.hasEligibleCache()
        && !listLayoutsHeldBy(cacheId -> cacheId == worker.getCacheId()).isEmpty();
  }

  /**
   * Handles an attempt that could neither open nor copy the entries of {@code groupKeys}. Their
   * holders count as having lost those groups if the attempt ran on them, or if copies keep
   * failing.
   *
   * @param retry runs the task again after the given milliseconds
   */
  public void handleMiss(Attempt attempt, Set<String> groupKeys, LongConsumer retry) {
    isPlanningDue = true;
    StageExecution stage = attempt.stage();
    int taskIndex = attempt.getTaskIndex();
    boolean hasFailedRepeatedly =
        stage.tasks.getAttemptCount(taskIndex) >= CONCLUSIVE_ATTEMPT_COUNT;
    for (Wave wave : waves) {
      if (attempt.consumer().query.equals(wave.findExecution())
          && tryStopCopy(wave, taskIndex, groupKeys, hasFailedRepeatedly)) {
        return;
      }
    }
    for (BucketSource source : stage.plan.bucketSources()) {
      BucketLayout layout = source.layout();
      List<FileGroup> groups =
          selectGroups(layout, source.groups(), groupKeys).stream()
              .filter(group -> getHistory(layout, group).lastWaveMillis < attempt.launchMillis())
              .filter(group -> hasFailedRepeatedly || isHolder(attempt, layout, group))
              .toList();
      if (removeHolders(layout, groups, new BucketRange(taskIndex, taskIndex + 1))
          > MAX_LOSS_COUNT) {
        stage.failQuery(
            new WaybillException(
                ErrorCode.BUCKET_LOST,
                "A cache has lost buckets of %s more than %d times"
                    .formatted(layout.tableUri(), MAX_LOSS_COUNT)));
        return;
      }
    }
    blockTasks(stage);
    if (stage.tasks.getPendingTasks().containsTask(taskIndex)) {
      int doublingCount =
          Math.min(CONCLUSIVE_ATTEMPT_COUNT, stage.tasks.getAttemptCount(taskIndex) - 1);
      retry.accept(Math.min(MAX_MISS_DELAY_MILLIS, FIRST_MISS_DELAY_MILLIS << doublingCount));
    }
  }

  void requestPlanning() {
    isPlanningDue = true;
  }

  /** Returns whether a wave has built each group that {@code stage} reads. */
  boolean isFilled(PlannedStage stage) {
    return stage.bucketSources().stream()
        .allMatch(source ->
            source.groups().stream()
                .allMatch(group -> log.getHolders(source.layout()).containsKey(group.id())));
  }

  void blockTasks(StageExecution stage) {
    new BucketDemands(log, placement).blockTasks(stage);
  }

  /**
   * Stops a download or copy of which a task has missed {@code groupKeys}, unless their holders may
   * yet supply them. The lost buckets of those groups are then known not to be in the store.
   */
  private boolean tryStopCopy(
      Wave wave, int taskIndex, Set<String> groupKeys, boolean hasFailedRepeatedly) {
    BucketLayout layout = wave.target.layout();
    BucketRange range = wave.target.ranges().get(taskIndex).range();
    List<FileGroup> groups = selectGroups(layout, wave.target.groups(), groupKeys);
    List<FileGroup> lostGroups =
        Lists.filter(
            groups,
            group ->
                demands
                    .getHolders(layout, group)
                    .streamCacheIds(range)
                    .anyMatch(placement::isLost));
    if (!lostGroups.isEmpty()) {
      BitSet bucketIndexes = wave.collectBuckets();
      logHolders(
          layout,
          Lists.filter(lostGroups, group -> log.getHolders(layout).containsKey(group.id())),
          holders -> {
            BitSet lostIndexes = holders.selectBuckets(placement::isLost);
            lostIndexes.and(bucketIndexes);
            return holders.withCacheId(lostIndexes, TaskLayout.NO_CACHE_ID);
          },
          _ -> true);
    } else if (hasFailedRepeatedly) {
      removeHolders(layout, groups, range);
    } else {
      return false;
    }
    stopWave(wave);
    return true;
  }

  private void planWaves() {
    List<QueryExecution> readers = stages.listBucketReaders();
    SetMultimap<BucketLayout, Policy> policies = LayoutStorage.collectPolicies(readers);
    Set<BucketLayout> layouts = new LinkedHashSet<>(policies.keySet());
    placement.updateWorkers();
    storage.updateReaders(readers);
    isOvercommitted = stages.disks.isOvercommitted();
    layouts.stream()
        .filter(layout -> storage.recordRead(layout, policies.get(layout), isOvercommitted))
        .forEach(pins::markChanged);
    if (workers.getWorkers().stream()
        .anyMatch(worker -> placement.isDraining(worker.getCacheId()))) {
      layouts.addAll(listLayoutsHeldBy(placement::isDraining));
    }
    placement.updateOwners(
        layouts.stream().map(BucketLayout::bucketCount).collect(Collectors.toSet()),
        stages.disks.getLayoutBytes(),
        layouts.stream().anyMatch(log::isStored)
            && layouts.stream()
                .allMatch(layout -> log.isStored(layout) || log.getHolders(layout).isEmpty()));
    histories.rowKeySet().retainAll(layouts);
    demands = new BucketDemands(log, placement);
    readers.forEach(demands::addQuery);
    sweeper.sweepLayouts(demands.readGroupIds);
    stages.getStages().stream()
        .filter(stage -> stage.plan.readsBuckets())
        .forEach(demands::blockTasks);
    List.copyOf(waves).stream()
        .filter(wave -> wave.source != Source.HOLDERS && listWaitingQueries(wave).isEmpty())
        .filter(wave -> !wave.isResumedFor(demands.readGroupIds))
        .forEach(this::stopWave);
    failOvercommittedQueries();
    if (placement.hasEligibleCache()) {
      var planner =
          new WavePlanner(context, stages, placement, demands, workers.getClusterShape(), waves);
      planner.startFills();
      if (context.getTickMillis() >= nextCopyMillis) {
        layouts.forEach(planner::startCopies);
      }
    } else if (placement.hasEligibleWorker()) {
      var error =
          new WaybillException(
              ErrorCode.SHARED_SHUFFLE_FAILED, "No worker has a cache for buckets");
      demands.demands.forEach(demand -> demand.query().fail(error));
    }
    pins.sendHeldBuckets(waves);
  }

  /** Lost buckets that may not be stored and have no room are not built again. */
  private void failOvercommittedQueries() {
    for (Demand demand : isOvercommitted ? demands.demands : List.<Demand>of()) {
      BucketLayout layout = demand.source().layout();
      if (!log.isStored(layout)
          && demand.lostGroups().stream()
              .anyMatch(group -> log.getHolders(layout).containsKey(group.id()))) {
        demand
            .query()
            .fail(
                new WaybillException(
                    ErrorCode.SHARED_SHUFFLE_FAILED,
                    "The remaining caches cannot hold the buckets of " + layout.tableUri()));
      }
    }
  }

  private void finishWave(Wave wave) {
    StageOutput.Cache target = wave.target;
    WaybillException failure = wave.findFailure();
    if (failure == null) {
      if (wave.source == Source.TABLE
          && log.getHolders(target.layout()).containsKey(target.groups().getFirst().id())) {
        LOGGER.info(
            "Recomputed {} buckets of {} file groups of {}",
            target.countBuckets(),
            target.groups().size(),
            target.layout().tableUri());
        context.addToCounter(Metric.BUCKETS_RECOMPUTED, target.countBuckets());
      }
      List<PlacedRange> ranges = wave.listHolders(workers);
      logHolders(
          target.layout(),
          target.groups(),
          holders -> holders.withRanges(ranges),
          wave::isInSnapshot);
      target
          .groups()
          .forEach(
              group -> getHistory(target.layout(), group).lastWaveMillis = context.getTickMillis());
      listWaitingQueries(wave).forEach(QueryExecution::requestUpdate);
    } else {
      LOGGER.warn(
          "Cannot cache buckets of {}: {}", target.layout().tableUri(), failure.getMessage());
      if (wave.source == Source.HOLDERS) {
        nextCopyMillis = context.getTickMillis() + COPY_RETRY_DELAY_MILLIS;
      } else {
        // The wave also reads files and columns that a query may not select.
        var error =
            new WaybillException(ErrorCode.SHARED_SHUFFLE_FAILED, failure.getMessage(), failure);
        listWaitingQueries(wave).forEach(query -> query.fail(error));
      }
    }
    stopWave(wave);
  }

  private void stopWave(Wave wave) {
    waves.remove(wave);
    new WaveLog(context).logEnd(wave);
    isPlanningDue = true;
    Stream<QueryExecution> readers =
        demands.demands.stream()
            .filter(demand -> demand.source().layout().equals(wave.target.layout()))
            .map(Demand::query);
    wave.stop(
        Stream.concat(Stream.ofNullable(wave.requester), readers)
            .filter(query -> !query.hasEnded())
            .findFirst()
            .orElse(null));
  }

  private List<QueryExecution> listWaitingQueries(Wave wave) {
    Set<String> groupIds =
        wave.target.groups().stream().map(FileGroup::id).collect(Collectors.toSet());
    return demands.demands.stream()
        .filter(demand ->
            !demand.query().hasEnded()
                && demand.source().layout().equals(wave.target.layout())
                && demand.lostGroups().stream().anyMatch(group -> groupIds.contains(group.id())))
        .map(Demand::query)
        .toList();
  }

  private static List<FileGroup> selectGroups(
      BucketLayout layout, List<FileGroup> groups, Set<String> groupKeys) {
    return groups.stream()
        .filter(group -> groupKeys.contains(layout.getGroupKey(group.id())))
        .toList();
  }

  /**
   * Removes the holders of {@code range} from all buckets of {@code groups}, because one scan of a
   * group builds any number of them. Returns how often one of those holders has lost a group.
   */
  private int removeHolders(BucketLayout layout, List<FileGroup> groups, BucketRange range) {
    int maxLossCount = 0;
    List<FileGroup> heldGroups = new ArrayList<>();
    for (FileGroup group : groups) {
      BucketHolders holders = log.getHolders(layout).get(group.id());
      for (long cacheId : holders == null ? Set.<Long>of() : findLiveHolders(holders, range)) {
        maxLossCount =
            Math.max(maxLossCount, getHistory(layout, group).losingCacheIds.add(cacheId, 1) + 1);
        heldGroups.add(group);
      }
    }
    // An object that is listed may have a damaged entry, which only a second loss shows.
    long holderId =
        log.isStored(layout) && maxLossCount < MAX_LOSS_COUNT
            ? BucketHolders.STORE_ID
            : TaskLayout.NO_CACHE_ID;
    if (!heldGroups.isEmpty()) {
      logHolders(
          layout,
          heldGroups,
          holders ->
              holders.withCacheId(
                  holders.selectBuckets(findLiveHolders(holders, range)::contains), holderId),
          _ -> true);
    }
    return maxLossCount;
  }

  private boolean isHolder(Attempt attempt, BucketLayout layout, FileGroup group) {
    BucketHolders holders = log.getHolders(layout).get(group.id());
    return holders != null
        && holders.getCacheId(attempt.getTaskIndex()) == attempt.worker().getCacheId();
  }

  private Set<Long> findLiveHolders(BucketHolders holders, BucketRange range) {
    return holders
        .streamCacheIds(range)
        .filter(
            cacheId -> placement.findHolder(cacheId) != null && !placement.isInZoneOutage(cacheId))
        .boxed()
        .collect(Collectors.toSet());
  }

  /** Also removes the groups that are neither current nor read by a query. */
  private void logHolders(
      BucketLayout layout,
      List<FileGroup> groups,
      UnaryOperator<BucketHolders> change,
      Predicate<String> isCurrentGroup) {
    pins.markChanged(layout);
    Map<String, BucketHolders> previous = log.getHolders(layout);
    BucketHolders noHolders = BucketHolders.createEmpty(layout.bucketCount());
    Map<BucketHolders, BucketHolders> changedHolders = new HashMap<>();
    Map<String, BucketHolders> holdersByGroupId = new LinkedHashMap<>();
    for (FileGroup group : groups) {
      holdersByGroupId.put(
          group.id(),
          changedHolders.computeIfAbsent(previous.getOrDefault(group.id(), noHolders), change));
    }
    Set<String> readIds = demands.readGroupIds.getOrDefault(layout, Set.of());
    previous.forEach((groupId, holders) -> {
      if (readIds.contains(groupId) || isCurrentGroup.test(groupId)) {
        holdersByGroupId.putIfAbsent(groupId, holders);
      }
    });
    log.replaceHolders(layout, holdersByGroupId);
  }

  /** The uploads of a stored layout that no query reads replace the copies. */
  private List<BucketLayout> listLayoutsHeldBy(LongPredicate isSelectedCache) {
    return Lists.filter(
        log.listLayouts(),
        layout ->
            (!log.isStored(layout) || demands.readGroupIds.containsKey(layout))
                && log.isHeldBy(layout, isSelectedCache));
  }

  private GroupHistory getHistory(BucketLayout layout, FileGroup group) {
    return histories.row(layout).computeIfAbsent(group.id(), _ -> new GroupHistory());
  }
}
