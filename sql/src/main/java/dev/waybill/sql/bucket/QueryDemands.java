package dev.waybill.sql.bucket;

import dev.waybill.common.setting.QuerySettings;
import dev.waybill.common.type.Field;
import dev.waybill.plan.expression.Column;
import dev.waybill.plan.node.PlanNode;
import dev.waybill.plan.node.Project;
import dev.waybill.plan.node.Scan;
import dev.waybill.plan.node.ShuffleRead;
import dev.waybill.plan.stage.QueryPlan;
import dev.waybill.plan.stage.Stage;
import dev.waybill.plan.stage.StageOutput;
import dev.waybill.sql.cost.ClusterShape;
import dev.waybill.sql.cost.CostModel;
import dev.waybill.sql.cost.Estimate;
import dev.waybill.sql.cost.Estimator;
import dev.waybill.sql.rewrite.ExpressionProperties;
import dev.waybill.sql.rewrite.Lists;
import dev.waybill.sql.rewrite.PlanNodes;
import dev.waybill.storage.table.TableSnapshot;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What the planning of a run needs to know about one query's plan.
 *
 * @param broadcastBytes the size of its broadcast hash tables on each worker
 */
public record QueryDemands(List<BucketDemand> demands, double broadcastBytes) {
  public static final QueryDemands NONE = new QueryDemands(List.of(), 0);

  public static QueryDemands analyzePlan(
      QueryPlan plan,
      Function<String, TableSnapshot> tableOfName,
      QuerySettings settings,
      ClusterShape shape) {
    var estimator =
        new Estimator(
            plan.tables(),
            new CostModel(settings, shape),
            Lists.zipToMap(Lists.map(plan.stages(), Stage::id), plan.stages()),
            Map.of());
    var costs = new BucketCosts(settings, shape);
    List<BucketDemand> demands = new ArrayList<>();
    double broadcastBytes = 0;

    for (Stage stage : plan.stages()) {
      for (ShuffleRead read : stage.findNodes(ShuffleRead.class)) {
        if (read.mode() == ShuffleRead.Mode.BROADCAST) {
          broadcastBytes +=
              CostModel.getTableBytes(CostModel.JoinInput.of(estimator.estimateNode(read), false));
        }
      }
      if (stage.output() instanceof StageOutput.Hash hash) {
        for (Scan scan : Scan.findFileScans(stage.root())) {
          List<List<Field>> keys = findCandidateKeys(stage, scan, hash.keys(), estimator, costs);
          if (keys.isEmpty()) {
            continue;
          }
          boolean addsTasks = !isJoinedWithLargerDemand(stage, plan, estimator, costs);
          double saving = costs.estimateSaving(stage, scan, estimator, addsTasks);
          ScanRequest request =
              saving > 0
                  ? ScanRequest.describeScan(
                      stage.root(), scan, tableOfName.apply(scan.tableName()), settings)
                  : null;
          if (request != null) {
            demands.add(
                new BucketDemand(
                    request,
                    keys,
                    Lists.zipToMap(
                        scan.getFields(),
                        Lists.map(scan.outputs(), estimator.estimateNode(scan)::getColumn)),
                    saving));
          }
        }
      }
    }
    return new QueryDemands(List.copyOf(demands), broadcastBytes);
  }

  /**
   * Returns whether a reader of {@code stage} also reads a larger shuffle that buckets can replace.
   */
  private static boolean isJoinedWithLargerDemand(
      Stage stage, QueryPlan plan, Estimator estimator, BucketCosts costs) {
    double byteCount = estimator.estimateNode(stage.root()).getByteCount();
    for (Stage other : plan.stages()) {
      if (other.output() instanceof StageOutput.Hash hash
          && estimator.estimateNode(other.root()).getByteCount() > byteCount
          && plan.stages().stream()
              .anyMatch(reader ->
                  Lists.map(ShuffleRead.findPartitionedReads(reader.root()), ShuffleRead::stageId)
                      .containsAll(List.of(stage.id(), other.id())))
          && Scan.findFileScans(other.root()).stream()
              .anyMatch(scan ->
                  costs.estimateSaving(other, scan, estimator, /* addsTasks= */ true) > 0
                      && !findCandidateKeys(other, scan, hash.keys(), estimator, costs)
                          .isEmpty())) {
        return true;
      }
    }
    return false;
  }

  /**
   * Returns each scanned column among {@code shuffleKeys}, and all of them, unless they are skewed.
   */
  private static List<List<Field>> findCandidateKeys(
      Stage stage, Scan scan, List<Column> shuffleKeys, Estimator estimator, BucketCosts costs) {
    Estimate table = estimator.estimateNode(scan);
    double scannedRowCount =
        estimator.estimateNode(PlanNodes.findFilteredScan(stage.root(), scan)).maxRowCount();
    List<Column> columns =
        shuffleKeys.stream()
            .map(key -> traceColumn(stage.root(), key))
            .filter(Objects::nonNull)
            .distinct()
            .toList();
    return Stream.concat(columns.stream().map(List::of), Stream.of(columns))
        .distinct()
        .filter(key -> !key.isEmpty() && costs.isBalanced(table, key, scannedRowCount))
        .map(key ->
            Lists.<Column, Field>map(
                key, column -> new Field(scan.getColumnName(column), column.type())))
        .toList();
  }

  /**
   * Returns the scanned column that has the hash of the output {@code column} of {@code node}, or
   * null.
   */
  private static @Nullable Column traceColumn(PlanNode node, Column column) {
    if (node.inputs().isEmpty()) {
      return node instanceof Scan && node.outputs().contains(column) ? column : null;
    }
    if (node instanceof Project project) {
      int index = project.outputs().indexOf(column);
      return index >= 0
              && ExpressionProperties.removeWideningCast(project.expressions().get(index))
                  instanceof Column source
          ? traceColumn(project.input(), source)
          : null;
    }
    return traceColumn(node.inputs().getFirst(), column);
  }
}
