package dev.waybill.sql.bucket;

import dev.waybill.common.math.ContentDigest;
import dev.waybill.common.setting.QuerySettings;
import dev.waybill.common.type.Field;
import dev.waybill.plan.bucket.BucketLayout;
import dev.waybill.plan.bucket.FileGroup;
import dev.waybill.sql.cost.ClusterShape;
import dev.waybill.sql.rewrite.Lists;
import dev.waybill.storage.table.TableSnapshot;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;

/** Chooses the shared shuffles that save the most for the queries of a run. */
public final class LayoutSelector {
  /**
   * The largest ratio of a layout's bucket count to the preferred one. {@code shuffle.partitions}
   * can request, and a larger cluster can leave, a layout whose tasks cost more than a shuffle.
   */
  private static final int MAX_BUCKET_COUNT_RATIO = 16;

  /**
   * The limit of one layout. Layouts that do not fit together take turns; see {@link PassPlanner}.
   */
  private static final double MAX_DISK_SHARE = 2.0 / 3;

  private static final double MAX_MISSING_SHARE = 0.25;

  private record TableKey(String snapshotId, List<Field> key) {}

  private final QuerySettings settings;
  private final ClusterShape shape;
  private final BucketCosts costs;
  private final List<BucketOffer> cachedOffers;
  private final int bucketCount;
  private final int sliceCount;

  /** Each bucket costs a launch, a fetch and cache files, which private shuffles combine. */
  private final boolean isBucketCountExcessive;

  private LayoutSelector(
      List<BucketDemand> demands,
      List<BucketOffer> cachedOffers,
      QuerySettings settings,
      ClusterShape shape) {
    this.settings = settings;
    this.shape = shape;
    costs = new BucketCosts(settings, shape);
    double rowCount =
        demands.stream()
            .mapToDouble(demand -> (double) demand.request().files().getRowCount())
            .max()
            .orElse(0);
    int preferredCount = BucketGeometry.chooseBucketCount(shape, rowCount);
    int forcedCount = settings.get(QuerySettings.SHUFFLE_PARTITIONS);
    // Only layouts with equal counts can be joined, so a tolerable count is kept.
    Optional<BucketLayout> existing =
        cachedOffers.stream()
            .map(BucketOffer::layout)
            .filter(
                layout -> layout.bucketCount() >= preferredCount / 2 && isUsable(layout, settings))
            .filter(layout -> !isExcessive(layout.bucketCount(), shape, rowCount))
            .findFirst();
    bucketCount =
        existing
            .map(BucketLayout::bucketCount)
            .orElse(forcedCount > 0 ? forcedCount : preferredCount);
    isBucketCountExcessive = isExcessive(bucketCount, shape, rowCount);
    sliceCount =
        existing
            .map(BucketLayout::sliceCount)
            .orElse(forcedCount > 0 ? 1 : BucketGeometry.chooseSliceCount(bucketCount, rowCount));
    this.cachedOffers =
        Lists.filter(
            cachedOffers,
            offer ->
                !isBucketCountExcessive
                    && offer.layout().bucketCount() == bucketCount
                    && isUsable(offer.layout(), settings));
  }

  /**
   * Extends {@code current} for the {@code demands} that are worth serving.
   *
   * @param cachedOffers the existing layouts, most recently used first
   */
  public static LayoutSelection selectLayouts(
      LayoutSelection current,
      List<BucketDemand> demands,
      List<BucketOffer> cachedOffers,
      QuerySettings settings,
      ClusterShape shape) {
    var selector = new LayoutSelector(demands, cachedOffers, settings, shape);
    return selector.isBucketCountExcessive ? current : selector.selectGreedily(current, demands);
  }

  /**
   * Returns the nearly complete cached layouts that serve some of {@code demands}, with shuffles of
   * all their missing groups. This choice does not depend on other queries.
   */
  public static LayoutSelection selectCachedLayouts(
      List<BucketDemand> demands,
      List<BucketOffer> cachedOffers,
      QuerySettings settings,
      ClusterShape shape) {
    var selector = new LayoutSelector(demands, cachedOffers, settings, shape);
    LayoutSelection selection = LayoutSelection.EMPTY;
    for (BucketDemand demand : demands) {
      TableSnapshot table = demand.request().files().getSnapshot();
      for (BucketOffer cached : selector.cachedOffers) {
        BucketLayout layout = cached.layout();
        if (layout.tableUri().equals(table.uri()) && hasColumns(table, layout, demands)) {
          List<FileGroup> missingGroups =
              Lists.filter(
                  FileGroups.divideFiles(table, layout.groupRowCount()),
                  group -> !cached.hasGroup(group));
          LayoutSelection.Choice choice =
              selector.createChoice(
                  new LayoutCandidate(
                      layout.getKeys(),
                      cached,
                      layout.groupRowCount(),
                      layout.dropsNullKeys(),
                      List.of(new LayoutCandidate.Consumer(demand, Set.copyOf(missingGroups)))));
          if ((double) FileGroup.sumRowCounts(missingGroups)
                  <= MAX_MISSING_SHARE * (double) table.files().getRowCount()
              && demand.isServedBy(choice.offer())) {
            selection = selection.withChoices(List.of(choice));
            break;
          }
        }
      }
    }
    return selection;
  }

  /**
   * Returns whether a query with {@code settings} would itself read the rows that {@code layout}
   * has.
   */
  public static boolean isUsable(BucketLayout layout, QuerySettings settings) {
    int forcedCount = settings.get(QuerySettings.SHUFFLE_PARTITIONS);
    return layout.equals(withId(layout, settings))
        && (forcedCount == 0
            || (forcedCount % layout.bucketCount() == 0
                && layout.getMaxPartitionCount() % forcedCount == 0));
  }

  /**
   * Returns whether {@code bucketCount} tasks are far more than queries on tables of at most {@code
   * rowCount} rows would run by default.
   */
  public static boolean isExcessive(int bucketCount, ClusterShape shape, double rowCount) {
    return bucketCount > MAX_BUCKET_COUNT_RATIO * BucketGeometry.chooseBucketCount(shape, rowCount);
  }

  /**
   * Returns {@code offers} for a member of a pass. The planner accepts any bucket count for a pass,
   * so a large count that the member's run has not selected is offered without one.
   */
  public static List<BucketOffer> restrictPassOffers(
      List<BucketOffer> offers, LayoutSelection selection, ClusterShape shape) {
    int selectedCount =
        selection.listOffers().stream()
            .mapToInt(offer -> offer.layout().bucketCount())
            .max()
            .orElse(0);
    return Lists.map(
        offers,
        offer ->
            offer.layout().bucketCount() > selectedCount
                    && isExcessive(offer.layout().bucketCount(), shape, /* rowCount= */ 0)
                ? offer.withoutPass()
                : offer);
  }

  private LayoutSelection selectGreedily(LayoutSelection current, List<BucketDemand> allDemands) {
    Map<TableKey, List<BucketDemand>> demandsByKey = new LinkedHashMap<>();
    for (BucketDemand demand : allDemands) {
      for (List<Field> key : demand.candidateKeys()) {
        TableKey tableKey =
            new TableKey(demand.request().files().getSnapshot().getContentId(), key);
        demandsByKey.computeIfAbsent(tableKey, _ -> new ArrayList<>()).add(demand);
      }
    }
    LayoutSelection selection = current;
    Map<TableKey, LayoutCandidate> candidates = new LinkedHashMap<>();
    while (!demandsByKey.isEmpty()) {
      demandsByKey.forEach((tableKey, demands) ->
          candidates.computeIfAbsent(tableKey, _ -> createCandidate(tableKey.key(), demands)));
      Map.Entry<TableKey, LayoutCandidate> best =
          Collections.max(
              candidates.entrySet(),
              Comparator.comparingDouble(entry -> entry.getValue().computeGain(costs)));
      LayoutCandidate candidate = best.getValue();
      demandsByKey.remove(best.getKey());
      candidates.remove(best.getKey());
      List<LayoutSelection.Choice> choices =
          candidate.computeGain(costs) > 0 ? List.of(createChoice(candidate)) : List.of();
      if (!choices.isEmpty()
          && choices.getFirst().bucketBytes() <= MAX_DISK_SHARE * (double) shape.cacheBytes()) {
        selection = selection.withChoices(choices);
        BucketOffer offer = choices.getFirst().offer();
        demandsByKey.forEach((tableKey, demands) -> {
          if (demands.removeIf(demand -> demand.isServedBy(offer))) {
            candidates.remove(tableKey);
          }
        });
        demandsByKey.values().removeIf(List::isEmpty);
      }
    }
    return selection;
  }

  private LayoutSelection.Choice createChoice(LayoutCandidate candidate) {
    BucketOffer offer = createOffer(candidate);
    TableSnapshot table = candidate.getTable();
    List<FileGroup> groups =
        Lists.filter(FileGroups.divideFiles(table, candidate.groupRowCount()), offer::hasGroup);
    return new LayoutSelection.Choice(
        offer, candidate.estimateEncodedRowBytes() * (double) FileGroup.sumRowCounts(groups));
  }

  /** Returns the best of a new layout and the cached ones for {@code demands} on one snapshot. */
  private LayoutCandidate createCandidate(List<Field> key, List<BucketDemand> demands) {
    BucketDemand first = demands.getFirst();
    TableSnapshot table = first.request().files().getSnapshot();
    List<LayoutCandidate> candidates = new ArrayList<>();
    for (BucketOffer cached : cachedOffers) {
      BucketLayout layout = cached.layout();
      if (layout.tableUri().equals(table.uri())
          && layout.getKeys().equals(key)
          && hasColumns(table, layout, demands)) {
        candidates.add(
            LayoutCandidate.selectDemands(
                key, cached, layout.groupRowCount(), layout.dropsNullKeys(), demands, costs));
      }
    }
    long groupRowCount =
        BucketGeometry.chooseGroupRowCount(
            bucketCount, sliceCount, (double) table.files().getRowCount());
    // The rows with a NULL key share one bucket.
    double nullFraction =
        key.stream()
            .mapToDouble(
                field -> Objects.requireNonNull(first.estimates().get(field)).nullFraction())
            .min()
            .orElseThrow();
    boolean canKeepNullKeys =
        costs.canKeepNullKeys(nullFraction, (double) table.files().getRowCount());
    if (nullFraction * shape.slotCount() > 1 || !canKeepNullKeys) {
      candidates.add(
          LayoutCandidate.selectDemands(
              key, null, groupRowCount, /* dropsNullKeys= */ true, demands, costs));
    }
    if (canKeepNullKeys) {
      candidates.add(
          LayoutCandidate.selectDemands(
              key, null, groupRowCount, /* dropsNullKeys= */ false, demands, costs));
    }
    return Collections.max(
        candidates, Comparator.comparingDouble(candidate -> candidate.computeGain(costs)));
  }

  /**
   * Returns whether no column of {@code layout} was dropped from {@code table} or changed its type.
   */
  private static boolean hasColumns(
      TableSnapshot table, BucketLayout layout, List<BucketDemand> demands) {
    List<Field> tableColumns = table.schema().listFieldsAndPaths();
    return layout.columns().stream()
        .allMatch(column ->
            tableColumns.contains(column)
                || demands.stream().anyMatch(demand -> demand.estimates().containsKey(column)));
  }

  private BucketOffer createOffer(LayoutCandidate candidate) {
    BucketOffer cached = candidate.cached();
    if (cached != null) {
      return new BucketOffer(
          cached.layout(),
          cached.cachedGroupIds(),
          Lists.union(cached.shuffledGroups(), candidate.getMissingGroups()));
    }
    String tableUri =
        candidate.consumers().getFirst().demand().request().files().getSnapshot().uri();
    var layout =
        new BucketLayout(
            "",
            tableUri,
            candidate.getColumns(),
            candidate.key().size(),
            bucketCount,
            sliceCount,
            candidate.groupRowCount(),
            candidate.dropsNullKeys());
    return new BucketOffer(withId(layout, settings), Set.of(), candidate.getMissingGroups());
  }

  static BucketLayout withId(BucketLayout layout, QuerySettings settings) {
    return layout.withId(
        ContentDigest.computeId(
            layout.withId("").toString(),
            settings.get(QuerySettings.SCAN_TRUNCATE_NANOSECONDS).toString()));
  }
}
