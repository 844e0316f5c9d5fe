package dev.waybill.coordinator.scheduler.execution;

import dev.waybill.coordinator.planning.ExecutablePlan;
import dev.waybill.coordinator.planning.WavePlans;
import dev.waybill.coordinator.scheduler.context.SchedulerContext;
import dev.waybill.coordinator.scheduler.execution.BucketDemands.Demand;
import dev.waybill.coordinator.scheduler.worker.BucketPlacement;
import dev.waybill.coordinator.state.BucketHolders;
import dev.waybill.coordinator.state.LoggedBuckets;
import dev.waybill.plan.bucket.BucketLayout;
import dev.waybill.plan.bucket.FileGroup;
import dev.waybill.plan.stage.StageOutput;
import dev.waybill.sql.cost.ClusterShape;
import dev.waybill.storage.table.FileList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Supplier;

/** Chooses the waves to start, at one moment. A file group is in at most one wave at a time. */
final class WavePlanner {
  /**
   * The shuffle of such a wave stays in the workers' memory. A larger group is a wave by itself.
   */
  private static final double WAVE_ROWS_PER_SLOT = 2 << 20;

  /** The maps of later waves occupy the slots during the barriers of an earlier one. */
  private static final int OVERLAPPING_WAVE_COUNT = 5;

  private static final int MAX_WAVE_COUNT = 16;

  /** The share of the disks that the shuffles of several waves may fill. */
  private static final double MAX_DISK_SHARE = 0.1;

  private final SchedulerContext context;
  private final StageScheduler stages;
  private final BucketPlacement placement;
  private final BucketDemands demands;
  private final ClusterShape shape;
  private final List<Wave> waves;
  private final Set<String> busyGroupKeys = new HashSet<>();

  /** Appends the waves that it starts to {@code waves}. */
  WavePlanner(
      SchedulerContext context,
      StageScheduler stages,
      BucketPlacement placement,
      BucketDemands demands,
      ClusterShape shape,
      List<Wave> waves) {
    this.context = context;
    this.stages = stages;
    this.placement = placement;
    this.demands = demands;
    this.shape = shape;
    this.waves = waves;
    waves.forEach(wave -> wave.streamGroupKeys().forEach(busyGroupKeys::add));
  }

  /**
   * Fills the lost buckets, first for the queries with dependents and those that lack the least.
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
    for (Demand demand : orderedDemands) {
      for (FileGroup group : demand.lostGroups().reversed()) {
        if (!isBusy(demand.source().layout(), group)
            && !tryStartFill(demand, group, orderedDemands)) {
          return;
        }
      }
    }
  }

  /**
   * Copies buckets of {@code layout} to their owners: those of the groups that queries read, and
   * all that a draining worker holds.
   */
  void startCopies(BucketLayout layout) {
    LoggedBuckets logged = context.state.getBuckets();
    String buildId = context.environment.buildId();
    BucketHolders owners = placement.getOwners(layout.bucketCount());
    Set<String> readIds = demands.readGroupIds.getOrDefault(layout, Set.of());
    for (BucketHolders holders : logged.getDistinctHolders(layout, buildId)) {
      BitSet bucketIndexes = holders.findDifferences(owners);
      if (bucketIndexes.isEmpty() || waves.size() >= MAX_WAVE_COUNT) {
        continue;
      }

      BitSet drainingIndexes = holders.selectBuckets(placement::isDraining);
      boolean isDrain = bucketIndexes.intersects(drainingIndexes);
      bucketIndexes.and(
          owners.selectBuckets(
              id -> placement.isEligible(id) && (isDrain || placement.hasSpaceForCopies(id))));
      bucketIndexes.and(
          isDrain
              ? drainingIndexes
              : holders.selectBuckets(id -> placement.findHolder(id) != null));
      List<FileGroup> groups =
          logged.getHolders(layout, buildId).entrySet().stream()
              .filter(entry ->
                  entry.getValue().equals(holders) && (isDrain || readIds.contains(entry.getKey())))
              .map(entry -> FileGroup.ofId(entry.getKey()))
              .filter(group -> !isBusy(layout, group))
              .toList();
      if (!bucketIndexes.isEmpty() && !groups.isEmpty()) {
        var target = new StageOutput.Cache(layout, groups, owners.selectRanges(bucketIndexes));
        startWave(new Wave(target, null, 0), () -> WavePlans.createCopyPlan(target));
      }
    }
  }

  private boolean tryStartFill(Demand demand, FileGroup firstGroup, List<Demand> orderedDemands) {
    List<Wave> fills = waves.stream().filter(wave -> !wave.isCopy()).toList();
    double waveRowCount = WAVE_ROWS_PER_SLOT * shape.slotCount();
    if (fills.size() >= MAX_WAVE_COUNT
        || (fills.size() >= OVERLAPPING_WAVE_COUNT
            && fills.stream().mapToDouble(wave -> wave.target.estimateRowCount()).sum()
                >= OVERLAPPING_WAVE_COUNT * waveRowCount)) {
      return false;
    }
    StageOutput.Cache target = selectTarget(demand, firstGroup, orderedDemands, waveRowCount);
    FileList files = demand.getTable().snapshot().files();
    double shuffleBytes =
        target.estimateRowCount()
            * (double) files.getSizeBytes()
            / (double) Math.max(1, files.getRowCount());
    if (!fills.isEmpty()
        && fills.stream().mapToDouble(wave -> wave.shuffleBytes).sum() + shuffleBytes
            > MAX_DISK_SHARE * (double) shape.cacheBytes()) {
      return false;
    }
    ExecutablePlan reader = demand.query().getPlan();
    startWave(
        new Wave(target, demand.query(), shuffleBytes),
        () -> WavePlans.createFillPlan(reader, demand.scan(), target, shape.slotCount()));
    return true;
  }

  /**
   * Adds groups of the same snapshot that have lost the same buckets, up to {@code maxRowCount}.
   */
  private StageOutput.Cache selectTarget(
      Demand demand, FileGroup firstGroup, List<Demand> orderedDemands, double maxRowCount) {
    BucketLayout layout = demand.source().layout();
    BitSet bucketIndexes = demands.getLostBuckets(layout, firstGroup);
    double remainingRowCount =
        maxRowCount * layout.bucketCount() / bucketIndexes.cardinality()
            - (double) firstGroup.rowCount();
    Set<FileGroup> groups = new TreeSet<>(Comparator.comparingInt(FileGroup::startFileIndex));
    groups.add(firstGroup);
    for (Demand other : orderedDemands) {
      if (other.source().layout().equals(layout)
          && other.getTable().digest().equals(demand.getTable().digest())) {
        for (FileGroup group : other.lostGroups().reversed()) {
          if ((double) group.rowCount() <= remainingRowCount
              && !isBusy(layout, group)
              && demands.getLostBuckets(layout, group).equals(bucketIndexes)
              && groups.add(group)) {
            remainingRowCount -= (double) group.rowCount();
          }
        }
      }
    }
    return new StageOutput.Cache(
        layout,
        List.copyOf(groups),
        placement.getOwners(layout.bucketCount()).selectRanges(bucketIndexes));
  }

  private boolean isBusy(BucketLayout layout, FileGroup group) {
    return busyGroupKeys.contains(layout.getGroupKey(group.id()));
  }

  private void startWave(Wave wave, Supplier<ExecutablePlan> planner) {
    waves.add(wave);
    wave.streamGroupKeys().forEach(busyGroupKeys::add);
    wave.start(context, stages, planner);
  }
}
