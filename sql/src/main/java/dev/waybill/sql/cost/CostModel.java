package dev.waybill.sql.cost;

import dev.waybill.common.setting.QuerySettings;
import dev.waybill.plan.expression.Column;
import dev.waybill.plan.node.JoinType;
import dev.waybill.sql.rewrite.Joins;
import dev.waybill.sql.rewrite.Lists;
import java.util.Collection;

/** Prices operators in approximate nanoseconds of processor time, summed over the cluster. */
public final class CostModel {
  /** The most rows that one task processes faster than an additional stage starts. */
  public static final double SINGLE_TASK_ROW_COUNT = 100_000;

  private static final double STAGE_COST = 500_000;
  private static final double SHUFFLE_ROW_COST = 6;
  private static final double SHUFFLE_BYTE_COST = 0.6;
  private static final double COPY_BYTE_COST = 0.15;

  /** Per byte in memory. Sending, serving and receiving took 9 ns per encoded byte. */
  private static final double NETWORK_BYTE_COST = 3;

  private static final double BUILD_ROW_COST = 10;
  private static final double PROBE_ROW_COST = 4;
  private static final double NESTED_LOOP_PAIR_COST = 3;
  private static final double KEY_BYTE_COST = 0.3;
  private static final double ACCUMULATOR_COST = 1.5;
  private static final double CACHE_MISS_COST = 16;
  private static final double FILTER_PROBE_COST = 2;

  /** A filter loads the words of a batch in one loop, so that its cache misses overlap. */
  private static final double OVERLAPPING_FILTER_MISS_COUNT = 3;

  /** Includes fetching the key, which shares its shuffle pages with all other columns. */
  private static final double FILTER_BUILD_COST = 70;

  /** How long the slots would wait for an additional shuffle stage instead of a broadcast. */
  private static final double STAGE_LATENCY = 3_000_000;

  private static final double WAITING_SLOT_FRACTION = 0.5;
  private static final double HASH_ENTRY_BYTES = 16;
  private static final double FILTER_ENTRY_BYTES = 2;
  private static final double CACHE_BYTES = 1 << 20;

  /** The ratio of a table's size to {@link #CACHE_BYTES} from which every access misses. */
  private static final double UNCACHED_SIZE_RATIO = 64;

  private static final double MAX_PARTIAL_GROUP_COUNT = 1 << 18;
  private static final int TASKS_PER_SLOT = 2;

  /** The inverse of the share of a worker's operator memory that one broadcast may occupy. */
  private static final int BROADCAST_MEMORY_DIVISOR = 12;

  private static final long MIN_BROADCAST_LIMIT_BYTES = 4 << 20;
  private static final double PARTITION_BYTES = 2 << 20;
  private static final int MAX_SMALL_CLUSTER_PARTITION_COUNT = 1024;
  private static final int MAX_PARTITIONS_PER_SLOT = 8;
  private static final int MAX_WINDOW_PARTITION_COUNT = 4096;

  /** A window also holds sort keys and row indexes, and its arrays grow by doubling. */
  private static final double WINDOW_MEMORY_FACTOR = 4;

  /** Hashing n segments to n partitions puts 98% of them in partitions with at most this many. */
  private static final double COLLIDING_SEGMENT_COUNT = 4;

  private static final int MIN_KEY_VALUES_PER_PARTITION = 32;

  /** Dividing a group costs about twice the work, which pays from this many shares of a slot. */
  private static final double OVERSIZED_SLOT_SHARES = 3;

  /** A sample cannot tell a smaller fraction of the rows from a uniform distribution. */
  private static final double MIN_OVERSIZED_FRACTION = 0.01;

  /** A group of this many times the limit is divided whatever its fraction of the rows. */
  private static final double UNCONDITIONAL_OVERSIZE_FACTOR = 32;

  /** A group of this many times the limit is divided if the other groups need not be. */
  private static final double SLOW_GROUP_FACTOR = 8;

  private final ClusterShape shape;
  private final boolean allowsBroadcast;
  private final long broadcastLimitBytes;
  private final double maxGroupRowCount;

  /** The fraction of the shuffled rows that cross a network. */
  private final double remoteFraction;

  public CostModel(QuerySettings settings, ClusterShape shape) {
    this.shape = shape;
    remoteFraction =
        switch (settings.get(QuerySettings.SHUFFLE_REMOTE)) {
          case NEVER -> 0;
          case AUTO -> 1 - 1.0 / shape.hostCount();
          case ALWAYS -> shape.hostCount() > 1 ? 1 - 1.0 / shape.hostCount() : 1;
        };
    maxGroupRowCount = settings.get(QuerySettings.MAX_GROUP_ROWS);
    allowsBroadcast = settings.get(QuerySettings.JOIN_BROADCAST);
    long configuredLimit = settings.get(QuerySettings.JOIN_BROADCAST_LIMIT);
    broadcastLimitBytes =
        configuredLimit >= 0
            ? configuredLimit
            : Math.max(
                MIN_BROADCAST_LIMIT_BYTES, shape.workerMemoryBytes() / BROADCAST_MEMORY_DIVISOR);
  }

  /** One input of a join. {@code isPartitioned} means that a shuffle join need not shuffle it. */
  public record JoinInput(double rowCount, double rowWidth, boolean isPartitioned) {
    public static JoinInput of(Estimate estimate, boolean isPartitioned) {
      return new JoinInput(estimate.rowCount(), estimate.getRowWidth(), isPartitioned);
    }
  }

  /** How to run a join. {@code swapsInputs} means that the left input is built. */
  public record JoinStrategy(boolean isBroadcast, boolean swapsInputs, double cost) {}

  /** Returns the cheapest strategy that is valid for {@code type}. */
  public JoinStrategy chooseJoinStrategy(
      JoinType type, boolean hasKeys, JoinInput left, JoinInput right) {
    JoinStrategy unswapped = chooseDistribution(type, hasKeys, left, right, false);
    if (type == JoinType.MARK) {
      return unswapped;
    }
    JoinStrategy swapped = chooseDistribution(Joins.swapType(type), hasKeys, right, left, true);
    return swapped.cost() < unswapped.cost() ? swapped : unswapped;
  }

  /**
   * Returns whether partitioning by {@code keys} gives no task more than half of a slot's share of
   * the rows.
   */
  public boolean isEvenlySpread(Estimate estimate, Collection<Column> keys) {
    return estimate.isEvenlySpread(keys, 1.0 / (TASKS_PER_SLOT * shape.slotCount()))
        && estimate.getGroupCount(keys)
            >= (double) MIN_KEY_VALUES_PER_PARTITION
                * choosePartitionCount(estimate.getByteCount());
  }

  /** Returns whether the largest group of {@code keys} is worth dividing between tasks. */
  public boolean hasOversizedGroup(Estimate estimate, Collection<Column> keys) {
    double fraction = estimate.getLargestGroupFraction(keys, /* assumesSkew= */ false);
    return (fraction * estimate.rowCount() > maxGroupRowCount
            && fraction
                >= Math.max(MIN_OVERSIZED_FRACTION, OVERSIZED_SLOT_SHARES / shape.slotCount()))
        || exceedsAnyTask(
            estimate.getLargestGroupFraction(keys, /* assumesSkew= */ true) * estimate.rowCount());
  }

  /** Returns whether a task with a group of {@code rowCount} rows runs far longer than others. */
  public boolean delaysStage(double rowCount) {
    return rowCount > SLOW_GROUP_FACTOR * maxGroupRowCount;
  }

  /** Returns whether {@code rowCount} rows are too many for one task in a cluster of any size. */
  public boolean exceedsAnyTask(double rowCount) {
    return rowCount > UNCONDITIONAL_OVERSIZE_FACTOR * maxGroupRowCount;
  }

  /** Returns whether every group of {@code keys} has a small part of the rows, and fits a task. */
  public boolean hasOnlySmallGroups(Estimate estimate, Collection<Column> keys) {
    return estimate.getLargestGroupFraction(keys, /* assumesSkew= */ true) < MIN_OVERSIZED_FRACTION
        && !hasOversizedGroup(estimate, keys);
  }

  /** Returns whether a partial aggregate by {@code keys} removes most rows of {@code input}. */
  public boolean reducesLocally(Estimate input, Collection<Column> keys) {
    return estimatePartialRowCount(input.rowCount(), input.getGroupCount(keys))
        < input.rowCount() / 2;
  }

  /**
   * Returns whether tasks should try to reduce rows before a shuffle although the estimates predict
   * little gain. Those ignore frequent and adjacent values, and an ineffective operator bypasses
   * itself.
   */
  public boolean triesLocalReduction() {
    return remoteFraction > 0;
  }

  public boolean allowsBroadcast() {
    return allowsBroadcast;
  }

  /** Returns whether an equi-join may build {@code build} on every worker. */
  public boolean canBroadcast(JoinInput build) {
    return allowsBroadcast && !exceedsBroadcastLimit(build);
  }

  public boolean exceedsBroadcastLimit(JoinInput build) {
    return getTableBytes(build) > broadcastLimitBytes;
  }

  /** Returns whether one task should not enumerate the pairs of two groups of these sizes. */
  public boolean isOversizedProduct(double leftRowCount, double rightRowCount) {
    return Math.min(leftRowCount, rightRowCount)
            > UNCONDITIONAL_OVERSIZE_FACTOR + Math.sqrt(maxGroupRowCount)
        && exceedsAnyTask(leftRowCount * rightRowCount);
  }

  /**
   * Returns whether one task should not gather the first {@code count} of {@code rowCount} rows.
   */
  public boolean isOversizedLimit(double count, double rowCount) {
    return Math.min(count, rowCount) > maxGroupRowCount
        || exceedsAnyTask(Math.min(count * estimateTaskCount(rowCount), rowCount));
  }

  public static double getShuffleCost(double rowCount, double rowWidth) {
    return rowCount * (SHUFFLE_ROW_COST + SHUFFLE_BYTE_COST * rowWidth);
  }

  /** Returns the cost of scanning rows whose column chunks are cached. */
  public static double getCachedScanCost(double rowCount, double rowWidth) {
    return 0.15 * getShuffleCost(rowCount, rowWidth);
  }

  /** Returns the cost of a shuffle, including that of the network between the hosts. */
  public double getExchangeCost(double rowCount, double rowWidth) {
    return getShuffleCost(rowCount, rowWidth) + getNetworkCost(rowCount * rowWidth);
  }

  /** Returns the cost of sending rows that have {@code byteCount} bytes in memory to any worker. */
  private double getNetworkCost(double byteCount) {
    return NETWORK_BYTE_COST * byteCount * remoteFraction;
  }

  /** Returns the cost of copying or decoding rows. */
  public static double getCopyCost(double rowCount, double rowWidth) {
    return rowCount * (1 + COPY_BYTE_COST * rowWidth);
  }

  /** Returns the cost of probing a cache-resident hash table and copying the rows. */
  public static double getProbeCost(double rowCount, double rowWidth) {
    return rowCount * PROBE_ROW_COST + getCopyCost(rowCount, rowWidth);
  }

  public static double getAggregationCost(double rowCount, double keyWidth, int callCount) {
    return rowCount * (PROBE_ROW_COST + KEY_BYTE_COST * keyWidth + ACCUMULATOR_COST * callCount);
  }

  /** Returns what an aggregation costs in addition per row if its table exceeds the cache. */
  public static double getAggregationMissCost(double groupCount, double keyWidth, int callCount) {
    double tableBytes =
        groupCount * (keyWidth + HASH_ENTRY_BYTES + (double) Long.BYTES * callCount);
    // The keys and each accumulator are separate arrays, whose misses partly overlap.
    return getCacheMissCost(tableBytes) * (1 + callCount / 2.0);
  }

  /** Returns the cost of building and applying a runtime filter, or infinity if it is too large. */
  public double getRuntimeFilterCost(
      double sourceRowCount, double sourceWidth, double targetRowCount) {
    if (sourceRowCount * Long.BYTES > broadcastLimitBytes) {
      return Double.POSITIVE_INFINITY;
    }
    double accessCost =
        FILTER_PROBE_COST
            + getCacheMissCost(sourceRowCount * FILTER_ENTRY_BYTES) / OVERLAPPING_FILTER_MISS_COUNT;
    return shape.workerCount()
            * sourceRowCount
            * (FILTER_BUILD_COST + getNetworkCost(sourceWidth) + accessCost)
        + targetRowCount * accessCost;
  }

  /** Returns the cost of building and applying filters whose keys are those of one slice. */
  public static double getSliceFilterCost(double sourceRowCount, double targetRowCount) {
    return PROBE_ROW_COST * sourceRowCount + FILTER_PROBE_COST * targetRowCount;
  }

  /** Returns the rows that remain when each task groups its own rows in a bounded table. */
  public double estimatePartialRowCount(double inputRowCount, double groupCount) {
    if (groupCount > MAX_PARTIAL_GROUP_COUNT) {
      return inputRowCount;
    }
    return Math.min(inputRowCount, groupCount * estimateTaskCount(inputRowCount));
  }

  /** Like the other overload, but the table also absorbs the groups of one frequent value. */
  public double estimatePartialRowCount(Estimate input, Collection<Column> keys) {
    double rowCount = estimatePartialRowCount(input.rowCount(), input.getGroupCount(keys));
    for (Column key : keys) {
      double fraction = input.getColumn(key).topValueFraction();
      if (fraction > 0 && fraction != ExpressionEstimator.UNKNOWN_TOP_VALUE_FRACTION) {
        double frequentRowCount = fraction * input.rowCount();
        double groupCount = input.getGroupCount(Lists.filter(keys, other -> !other.equals(key)));
        rowCount =
            Math.min(
                rowCount,
                input.rowCount()
                    - frequentRowCount
                    + estimatePartialRowCount(frequentRowCount, groupCount));
      }
    }
    return rowCount;
  }

  double estimateTaskCount(double rowCount) {
    return Math.clamp(
        rowCount / SINGLE_TASK_ROW_COUNT, 1, (double) shape.slotCount() * TASKS_PER_SLOT);
  }

  /** Returns a power of two that divides a shuffle of {@code byteCount} into cache-sized parts. */
  public int choosePartitionCount(double byteCount) {
    int minimum = shape.slotCount() * TASKS_PER_SLOT;
    int maximum =
        Math.max(MAX_SMALL_CLUSTER_PARTITION_COUNT, shape.slotCount() * MAX_PARTITIONS_PER_SLOT);
    int count = Math.clamp((long) (byteCount / PARTITION_BYTES), minimum, maximum);
    return Integer.highestOneBit(2 * count - 1);
  }

  /**
   * Returns a power of two that divides a window's input of {@code byteCount} into parts that one
   * slot sorts without spilling. The scheduler sees only the encoded rows, before any join.
   */
  public int chooseWindowPartitionCount(double byteCount) {
    double slotBytes = (double) shape.workerMemoryBytes() * shape.workerCount() / shape.slotCount();
    int count =
        Math.clamp(
            (long) Math.ceil(WINDOW_MEMORY_FACTOR * byteCount / Math.max(1, slotBytes)),
            1,
            MAX_WINDOW_PARTITION_COUNT);
    return Integer.highestOneBit(2 * count - 1);
  }

  /** Like {@link #chooseWindowPartitionCount}, for as many segments as partitions. */
  public int chooseSegmentPartitionCount(double byteCount) {
    return chooseWindowPartitionCount(COLLIDING_SEGMENT_COUNT * byteCount);
  }

  /**
   * Like {@link #chooseWindowPartitionCount}, for a join with an inequality. It holds the hash
   * table of its smaller input, and sorts as many bytes again for its index.
   */
  public int chooseInequalityPartitionCount(Estimate left, Estimate right) {
    return chooseWindowPartitionCount(
        2
            * Math.min(
                getTableBytes(JoinInput.of(left, false)),
                getTableBytes(JoinInput.of(right, false))));
  }

  private JoinStrategy chooseDistribution(
      JoinType type, boolean hasKeys, JoinInput probe, JoinInput build, boolean swapsInputs) {
    double buildCost =
        build.rowCount() * BUILD_ROW_COST + getCopyCost(build.rowCount(), build.rowWidth());
    double probeCost =
        probe.rowCount() * (hasKeys ? PROBE_ROW_COST : build.rowCount() * NESTED_LOOP_PAIR_COST);
    // Without keys, a partitioned join runs as one task while the other slots are idle.
    double partitionedCost =
        getRepartitioningCost(probe)
            + getRepartitioningCost(build)
            + (buildCost + probeCost) * (hasKeys ? 1 : shape.slotCount());
    if (!Joins.isProbeDriven(type) || (hasKeys && !canBroadcast(build))) {
      return new JoinStrategy(false, swapsInputs, partitionedCost);
    }
    double missCost = getCacheMissCost(getTableBytes(build));
    double workerCost =
        buildCost
            + build.rowCount() * missCost
            + getShuffleCost(build.rowCount(), build.rowWidth()) / 2
            + getNetworkCost(build.rowCount() * build.rowWidth());
    double broadcastCost =
        getRepartitioningCost(build)
            + shape.workerCount() * workerCost
            + getWaitingCost(workerCost)
            + probeCost
            + probe.rowCount() * missCost;
    boolean isBroadcast = !hasKeys || broadcastCost <= partitionedCost;
    return new JoinStrategy(
        isBroadcast, swapsInputs, isBroadcast ? broadcastCost : partitionedCost);
  }

  /**
   * One task per worker builds a broadcast table, while the worker's other tasks of the stage wait.
   */
  private double getWaitingCost(double buildCost) {
    return WAITING_SLOT_FRACTION
        * (shape.slotCount() - shape.workerCount())
        * Math.max(0, buildCost - STAGE_LATENCY);
  }

  public double getRepartitioningCost(JoinInput input) {
    return input.isPartitioned()
        ? 0
        : STAGE_COST + getExchangeCost(input.rowCount(), input.rowWidth());
  }

  /** Returns the size of the hash table of {@code build}. */
  public static double getTableBytes(JoinInput build) {
    return build.rowCount() * (build.rowWidth() + HASH_ENTRY_BYTES);
  }

  private static double getCacheMissCost(double tableBytes) {
    return tableBytes <= CACHE_BYTES
        ? 0
        : CACHE_MISS_COST
            * Math.min(1, Math.log(tableBytes / CACHE_BYTES) / Math.log(UNCACHED_SIZE_RATIO));
  }
}
