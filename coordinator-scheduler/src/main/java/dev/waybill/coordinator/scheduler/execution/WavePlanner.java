package dev.waybill.coordinator.scheduler.execution;

import dev.waybill.coordinator.planning.ExecutablePlan;
import dev.waybill.coordinator.planning.WavePlans;
import dev.waybill.coordinator.scheduler.context.SchedulerContext;
import dev.waybill.coordinator.scheduler.execution.BucketDemands.Demand;
import dev.waybill.coordinator.scheduler.execution.Wave.Source;
import dev.waybill.coordinator.scheduler.worker.BucketPlacement;
import dev.waybill.coordinator.state.BucketHolders;
import dev.waybill.plan.bucket.BucketLayout;
import dev.waybill.plan.bucket.FileGroup;
import dev.waybill.plan.bucket.PlacedRange;
import dev.waybill.plan.stage.StageOutput;
import dev.waybill.sql.cost.ClusterShape;
import dev.waybill.sql.rewrite.Lists;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the waves to start, at one moment. One wave at a time scans a file group, so the losses
 * during that scan share the next one. Downloads and copies exclude only their own buckets.
 */
final class WavePlanner {
  /**
   * The shuffle of such a wave stays in the workers' memory. A larger group is a wave by itself.
   */
  private static final double WAVE_ROWS_PER_SLOT = 2 << 20;

  /**
   * A task lists the objects of so many groups within a second, and the tasks on its buckets then
   * start.
   */
  private static final int MAX_LISTED_GROUP_COUNT = 128;

  /** The maps of later waves occupy the slots during the barriers of an earlier one. */
  private static final int OVERLAPPING_WAVE_COUNT = 5;

  /** For each {@link Source}. */
  private static final int MAX_WAVE_COUNT = 16;

  /** The share of the disks that the shuffles of several waves may fill. */
  private static final double MAX_DISK_SHARE = 0.1;

  private final SchedulerContext context;
  private final LayoutLog log;
  private final StageScheduler stages;
  private final BucketPlacement placement;
  private final BucketDemands demands;
  private final ClusterShape shape;
  private final List<Wave> waves;
  private final Set<String> scannedGroupKeys = new HashSet<>();
  private final Map<String, BitSet> busyBucketsByGroupKey = new HashMap<>();

  /** Appends the waves that it starts to {@code waves}. */
  WavePlanner(
      SchedulerContext context,
      StageScheduler stages,
      BucketPlacement placement,
      BucketDemands demands,
      ClusterShape shape,
      List<Wave> waves) {
    this.context = context;
    log = new LayoutLog(context);
    this.stages = stages;
    this.placement = placement;
    this.demands = demands;
    this.shape = shape;
    this.waves = waves;
    waves.forEach(this::markBusy);
  }

  /**
   * Downloads or builds the lost buckets, first for the queries with dependents and those that lack
   * the least.
   */
  void startFills() {
    Map<QueryExecution, Long> lostRowCounts = new HashMap<>();
    demands.demands.forEach(demand ->
        lostRowCounts.merge(
            demand.query(), FileGroup.sumRowCounts(demand.lostGroups()), Long::sum));
    List<Demand> orderedDemands =
        demands.demands.stream()
            .filter(demand -> !demand.lostGroups().isEmpty())
            .sorted(
                Comparator.comparing((Demand demand) -> !demand.query().hasDependents)
                    .thenComparing(demand -> lostRowCounts.get(demand.query())))
            .toList();
    startFills(Source.STORE, orderedDemands);
    startFills(Source.TABLE, orderedDemands);
  }

  /**
   * Copies buckets of {@code layout} to their owners: those of the groups that queries read, and
   * all that a draining worker holds.
   */
  void startCopies(BucketLayout layout) {
    BucketHolders owners = placement.getOwners(layout.bucketCount());
    Set<String> readIds = demands.readGroupIds.getOrDefault(layout, Set.of());
    Map<BucketHolders, BitSet> movedBuckets = new HashMap<>();
    Map<BitSet, List<FileGroup>> groupsByBuckets = new LinkedHashMap<>();
    log.getHolders(layout)
        .forEach((groupId, holders) -> {
          BitSet bucketIndexes =
              excludeBusyBuckets(
                  layout.getGroupKey(groupId),
                  movedBuckets.computeIfAbsent(holders, _ -> selectMovedBuckets(holders, owners)));
          if (!readIds.contains(groupId)) {
            bucketIndexes.and(holders.selectBuckets(placement::isDraining));
          }
          if (!bucketIndexes.isEmpty()) {
            groupsByBuckets
                .computeIfAbsent(bucketIndexes, _ -> new ArrayList<>())
                .add(FileGroup.ofId(groupId));
          }
        });
    groupsByBuckets.forEach((bucketIndexes, groups) -> {
      if (listWaves(Source.HOLDERS).size() < MAX_WAVE_COUNT) {
        startCopy(
            Source.HOLDERS,
            new StageOutput.Cache(layout, groups, owners.selectRanges(bucketIndexes)),
            null);
      }
    });
  }

  /** The buckets of draining workers move first, and also to full disks. */
  private BitSet selectMovedBuckets(BucketHolders holders, BucketHolders owners) {
    BitSet bucketIndexes = holders.findDifferences(owners);
    if (bucketIndexes.isEmpty()) {
      return bucketIndexes;
    }
    BitSet drainingIndexes = holders.selectBuckets(placement::isDraining);
    boolean isDrain = bucketIndexes.intersects(drainingIndexes);
    bucketIndexes.and(
        owners.selectBuckets(
            id -> placement.isEligible(id) && (isDrain || placement.hasSpaceForCopies(id))));
    bucketIndexes.and(
        isDrain
            ? drainingIndexes
            : holders.selectBuckets(
                id -> placement.findHolder(id) != null && !placement.isInZoneOutage(id)));
    return bucketIndexes;
  }

  private void startFills(Source source, List<Demand> orderedDemands) {
    Set<String> visitedGroupKeys = new HashSet<>();
    for (Demand demand : orderedDemands) {
      BucketLayout layout = demand.source().layout();
      for (FileGroup group : demand.lostGroups().reversed()) {
        if (visitedGroupKeys.add(layout.getGroupKey(group.id()))
            && !selectBuckets(source, layout, group).isEmpty()
            && (!allowsWave(source)
                || !tryStartFill(
                    source, demand, selectTarget(source, demand, group, orderedDemands)))) {
          return;
        }
      }
    }
  }

  private boolean allowsWave(Source source) {
    List<Wave> running = listWaves(source);
    return running.size() < OVERLAPPING_WAVE_COUNT
        || (running.size() < MAX_WAVE_COUNT
            && (source == Source.STORE
                || running.stream().mapToDouble(wave -> wave.target.estimateRowCount()).sum()
                    < OVERLAPPING_WAVE_COUNT * WAVE_ROWS_PER_SLOT * shape.slotCount()));
  }

  private boolean tryStartFill(Source source, Demand demand, StageOutput.Cache target) {
    if (source == Source.STORE) {
      startCopy(source, target, demand.query());
      return true;
    }
    double shuffleBytes = WavePlans.estimateShuffleBytes(target, demand.getTable());
    List<Wave> scans = listWaves(source);
    if (!scans.isEmpty()
        && scans.stream().mapToDouble(wave -> wave.shuffleBytes).sum() + shuffleBytes
            > MAX_DISK_SHARE * (double) shape.cacheBytes()) {
      return false;
    }
    ExecutablePlan reader = demand.query().getPlan();
    startWave(
        new Wave(source, target, demand.query(), shuffleBytes),
        () -> WavePlans.createFillPlan(reader, demand.scan(), target, shape.slotCount()));
    return true;
  }

  /** Adds groups of the same snapshot that have lost the same buckets, up to the size of a wave. */
  private StageOutput.Cache selectTarget(
      Source source, Demand demand, FileGroup firstGroup, List<Demand> orderedDemands) {
    BucketLayout layout = demand.source().layout();
    BitSet bucketIndexes = selectBuckets(source, layout, firstGroup);
    List<PlacedRange> ranges =
        placement.getOwners(layout.bucketCount()).selectRanges(bucketIndexes);
    double maxRowCount =
        source == Source.TABLE ? WAVE_ROWS_PER_SLOT * shape.slotCount() : Double.POSITIVE_INFINITY;
    double remainingRowCount =
        maxRowCount * layout.bucketCount() / bucketIndexes.cardinality()
            - (double) firstGroup.rowCount();
    Set<FileGroup> visitedGroups = new HashSet<>(Set.of(firstGroup));
    List<FileGroup> groups = new ArrayList<>(visitedGroups);
    for (Demand other : orderedDemands) {
      if (other.source().layout().equals(layout)
          && other.getTable().digest().equals(demand.getTable().digest())) {
        for (FileGroup group : other.lostGroups().reversed()) {
          if ((double) group.rowCount() <= remainingRowCount
              && (source == Source.TABLE || groups.size() < MAX_LISTED_GROUP_COUNT)
              && visitedGroups.add(group)
              && selectBuckets(source, layout, group).equals(bucketIndexes)) {
            groups.add(group);
            remainingRowCount -= (double) group.rowCount();
          }
        }
      }
    }
    groups.sort(Comparator.comparingInt(FileGroup::startFileIndex));
    return new StageOutput.Cache(layout, List.copyOf(groups), ranges);
  }

  /** Returns the lost buckets of {@code group} for which a wave from {@code source} may start. */
  private BitSet selectBuckets(Source source, BucketLayout layout, FileGroup group) {
    String groupKey = layout.getGroupKey(group.id());
    if (source == Source.STORE) {
      return excludeBusyBuckets(groupKey, demands.selectLostBuckets(layout, group, source));
    }
    return scannedGroupKeys.contains(groupKey)
        ? new BitSet()
        : demands.selectLostBuckets(layout, group, source);
  }

  private BitSet excludeBusyBuckets(String groupKey, BitSet bucketIndexes) {
    var freeIndexes = (BitSet) bucketIndexes.clone();
    freeIndexes.andNot(busyBucketsByGroupKey.getOrDefault(groupKey, new BitSet()));
    return freeIndexes;
  }

  private List<Wave> listWaves(Source source) {
    return Lists.filter(waves, wave -> wave.source == source);
  }

  private void startCopy(
      Source source, StageOutput.Cache target, @Nullable QueryExecution requester) {
    boolean isStored = log.isStored(target.layout());
    startWave(
        new Wave(source, target, requester, 0), () -> WavePlans.createCopyPlan(target, isStored));
  }

  private void startWave(Wave wave, Supplier<ExecutablePlan> planner) {
    waves.add(wave);
    markBusy(wave);
    wave.start(context, stages, planner);
  }

  private void markBusy(Wave wave) {
    BitSet bucketIndexes = wave.collectBuckets();
    for (FileGroup group : wave.target.groups()) {
      String groupKey = wave.target.layout().getGroupKey(group.id());
      busyBucketsByGroupKey.computeIfAbsent(groupKey, _ -> new BitSet()).or(bucketIndexes);
      if (wave.source == Source.TABLE) {
        scannedGroupKeys.add(groupKey);
      }
    }
  }
}
