package dev.waybill.coordinator.scheduler.execution;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Sets;
import dev.waybill.common.setting.QuerySettings;
import dev.waybill.common.setting.QuerySettings.Policy;
import dev.waybill.coordinator.scheduler.context.SchedulerContext;
import dev.waybill.coordinator.scheduler.worker.BucketPlacement;
import dev.waybill.plan.bucket.BucketLayout;
import dev.waybill.plan.node.BucketSource;
import dev.waybill.storage.store.ObjectStores;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Decides which layouts their holders copy to the store. A layout that is stored stays so. */
final class LayoutStorage {
  private static final Logger LOGGER = LoggerFactory.getLogger(LayoutStorage.class);

  /** How long queries are assumed to go on reading a layout, until one of them has ended. */
  private static final double MAX_LIFETIME_SECONDS = 1800;

  /** The buckets of a smaller drain are copied to their new owners, which moves far fewer bytes. */
  private static final double MIN_DRAINING_SHARE = 0.25;

  private static final long READ_TIME_PRECISION_MILLIS = TimeUnit.HOURS.toMillis(1);

  /** The readers of a layout since {@code startMillis}. */
  private static final class Usage {
    final long startMillis;
    Set<QueryExecution> readers = Set.of();
    int endedCount;

    Usage(long startMillis) {
      this.startMillis = startMillis;
    }
  }

  private final Map<BucketLayout, Usage> usagesByLayout = new HashMap<>();
  private final SchedulerContext context;
  private final BucketPlacement placement;
  private final LayoutLog log;

  LayoutStorage(SchedulerContext context, BucketPlacement placement) {
    this.context = context;
    this.placement = placement;
    log = new LayoutLog(context);
  }

  /** Returns the layouts of {@code readers}, with their values of {@code reuse.store_buckets}. */
  static SetMultimap<BucketLayout, Policy> collectPolicies(List<QueryExecution> readers) {
    SetMultimap<BucketLayout, Policy> policies = LinkedHashMultimap.create();
    for (QueryExecution query : readers) {
      Policy policy = query.getPlan().settings().get(QuerySettings.REUSE_STORE_BUCKETS);
      listLayouts(query).forEach(layout -> policies.put(layout, policy));
    }
    return policies;
  }

  /**
   * Records that queries with {@code policies} read {@code layout}, and returns whether it has now
   * become stored.
   *
   * @param isOvercommitted see {@link DiskLedger#isOvercommitted}
   */
  boolean recordRead(BucketLayout layout, Set<Policy> policies, boolean isOvercommitted) {
    if (log.getHolders(layout).isEmpty()) {
      return false;
    }
    boolean becomesStored =
        !log.isStored(layout)
            && (policies.contains(Policy.ALWAYS)
                || (policies.contains(Policy.AUTO) && (isOvercommitted || isWorthStoring(layout))));
    if (becomesStored) {
      LOGGER.info("Copying the buckets of {} to the store", layout.tableUri());
    }
    if (becomesStored
        || context.getWallClockMillis() - log.getReadTimeMillis(layout)
            > READ_TIME_PRECISION_MILLIS) {
      log.recordRead(layout, becomesStored || log.isStored(layout));
    }
    return becomesStored;
  }

  /** Records the running {@code readers}, from whose ends the lifetime of a layout is estimated. */
  void updateReaders(List<QueryExecution> readers) {
    SetMultimap<BucketLayout, QueryExecution> readersByLayout = LinkedHashMultimap.create();
    for (QueryExecution query : readers) {
      listLayouts(query).forEach(layout -> readersByLayout.put(layout, query));
    }
    usagesByLayout.keySet().retainAll(readersByLayout.keySet());
    for (BucketLayout layout : readersByLayout.keySet()) {
      Usage usage = usagesByLayout.computeIfAbsent(layout, _ -> new Usage(context.getTickMillis()));
      usage.endedCount += Sets.difference(usage.readers, readersByLayout.get(layout)).size();
      usage.readers = readersByLayout.get(layout);
    }
  }

  private static List<BucketLayout> listLayouts(QueryExecution query) {
    return query.getPlan().stages().stream()
        .flatMap(stage -> stage.bucketSources().stream())
        .map(BucketSource::layout)
        .toList();
  }

  /**
   * An upload costs about as much as the scan after one loss (journal/stored-buckets.md), so it
   * requires one expected loss while the layout is read. A directory is often on the workers' own
   * disks, and ends with them.
   */
  private boolean isWorthStoring(BucketLayout layout) {
    return ObjectStores.isRemote(context.environment.store().getUri())
        && (placement.getCacheLossesPerSecond() * estimateRemainingSeconds(layout) >= 1
            || log.getDistinctHolders(layout).stream()
                .anyMatch(holders ->
                    holders.selectBuckets(placement::isDraining).cardinality()
                        >= MIN_DRAINING_SHARE * layout.bucketCount()));
  }

  /** Assumes that the running readers end at the mean rate of the earlier ones. */
  private double estimateRemainingSeconds(BucketLayout layout) {
    Usage usage = usagesByLayout.get(layout);
    return usage == null || usage.endedCount == 0
        ? MAX_LIFETIME_SECONDS
        : Math.min(
            MAX_LIFETIME_SECONDS,
            (double) (context.getTickMillis() - usage.startMillis)
                / 1000
                * usage.readers.size()
                / usage.endedCount);
  }
}
