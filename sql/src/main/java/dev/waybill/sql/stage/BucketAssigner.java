package dev.waybill.sql.stage;

import dev.waybill.common.setting.QuerySettings;
import dev.waybill.common.type.PhysicalType;
import dev.waybill.plan.bucket.FileGroup;
import dev.waybill.plan.expression.Column;
import dev.waybill.plan.node.BucketSource;
import dev.waybill.plan.node.PlanNode;
import dev.waybill.plan.node.Scan;
import dev.waybill.sql.bucket.BucketOffer;
import dev.waybill.sql.bucket.LayoutSelector;
import dev.waybill.sql.bucket.ScanRequest;
import dev.waybill.sql.cost.ClusterShape;
import dev.waybill.sql.rewrite.Lists;
import dev.waybill.sql.rewrite.PlanNodes;
import dev.waybill.sql.rewrite.PlanningBudget;
import dev.waybill.storage.table.TableSnapshot;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.ToDoubleFunction;

/** Searches for the cheapest assignment of the scans of one query to offered buckets. */
public final class BucketAssigner {
  /** Bounds the planning time of a query with many scans. */
  private static final int MAX_EVALUATION_COUNT = 40;

  private final Map<String, TableSnapshot> tables;
  private final QuerySettings settings;
  private final List<BucketOffer> offers;

  /** One of the buckets that can serve the scan with the preorder index {@code scanIndex}. */
  private record Option(int scanIndex, BucketSource source) {}

  public BucketAssigner(
      Map<String, TableSnapshot> tables,
      QuerySettings settings,
      ClusterShape shape,
      List<BucketOffer> offers) {
    this.tables = tables;
    this.settings = settings;
    double maxRowCount =
        offers.isEmpty()
            ? 0
            : tables.values().stream()
                .mapToDouble(table -> (double) table.files().getRowCount())
                .max()
                .orElse(0);
    // The bucket count of a pass was chosen for the largest table of all its queries.
    this.offers =
        Lists.filter(
            offers,
            offer ->
                LayoutSelector.isUsable(offer.layout(), settings)
                    && (offer.isForPass()
                        || !LayoutSelector.isExcessive(
                            offer.layout().bucketCount(), shape, maxRowCount)));
  }

  /**
   * Returns {@code root} with buckets in the scans where they lower the result of {@code
   * costOfPlan}. A join may gain only if both of its inputs use buckets, so the search also changes
   * pairs of scans.
   */
  PlanNode assignBuckets(PlanNode root, ToDoubleFunction<PlanNode> costOfPlan) {
    List<Option> options = findOptions(root);
    if (options.isEmpty()) {
      return root;
    }
    List<List<Option>> changes = new ArrayList<>(Lists.map(options, List::of));
    for (Option first : options) {
      for (Option second : options) {
        if (first.scanIndex() < second.scanIndex()
            && getKeyTypes(first).equals(getKeyTypes(second))) {
          changes.add(List.of(first, second));
        }
      }
    }
    Map<Integer, BucketSource> best = Map.of();
    double bestCost = PlanningBudget.runWithBudget(() -> costOfPlan.applyAsDouble(root));
    Set<Map<Integer, BucketSource>> evaluated = new HashSet<>();
    for (List<Option> change : changes) {
      Map<Integer, BucketSource> assignment = new HashMap<>(best);
      change.forEach(option -> assignment.put(option.scanIndex(), option.source()));
      if (evaluated.size() < MAX_EVALUATION_COUNT && evaluated.add(assignment)) {
        double cost =
            PlanningBudget.runWithBudget(
                () -> costOfPlan.applyAsDouble(applyAssignment(root, assignment)));
        if (cost < bestCost) {
          best = assignment;
          bestCost = cost;
        }
      }
    }
    return applyAssignment(root, best);
  }

  /** Returns the keys of the buckets that can serve {@code node}, if it is a scan pipeline. */
  public List<List<Column>> findOfferedKeys(PlanNode node) {
    if (!PlanNodes.isScanPipeline(node)) {
      return List.of();
    }
    Scan scan = node.findNodes(Scan.class).getFirst();
    return Lists.map(
        findOptions(node),
        option -> Lists.map(option.source().layout().getKeys(), scan::getOutput));
  }

  private static List<PhysicalType> getKeyTypes(Option option) {
    return Lists.map(option.source().layout().getKeys(), key -> key.type().getPhysicalType());
  }

  /** Returns options with one bucket count, those of the largest scans first. */
  private List<Option> findOptions(PlanNode root) {
    List<Option> options = new ArrayList<>();
    List<Scan> scans = root.findNodes(Scan.class);
    for (int scanIndex = 0; scanIndex < scans.size(); scanIndex++) {
      Scan scan = scans.get(scanIndex);
      List<BucketOffer> tableOffers =
          Lists.filter(offers, offer -> offer.layout().tableUri().equals(scan.table().uri()));
      ScanRequest request =
          tableOffers.isEmpty()
              ? null
              : ScanRequest.describeScan(
                  root, scan, Objects.requireNonNull(tables.get(scan.tableName())), settings);
      for (BucketOffer offer : tableOffers) {
        if (request != null
            && offer.canServe(request)
            && (options.isEmpty()
                || options.getFirst().source().layout().bucketCount()
                    == offer.layout().bucketCount())) {
          options.add(new Option(scanIndex, offer.createSource(request)));
        }
      }
    }
    options.sort(
        Comparator.comparingLong(option -> -FileGroup.sumRowCounts(option.source().groups())));
    return options;
  }

  private static PlanNode applyAssignment(PlanNode root, Map<Integer, BucketSource> assignment) {
    List<Scan> scans = root.findNodes(Scan.class);
    var replacements = new IdentityHashMap<PlanNode, PlanNode>();
    assignment.forEach((index, source) ->
        replacements.put(scans.get(index), scans.get(index).withBuckets(source)));
    return PlanNodes.rewriteBottomUp(root, node -> replacements.getOrDefault(node, node));
  }
}
