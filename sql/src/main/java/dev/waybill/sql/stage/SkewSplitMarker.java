package dev.waybill.sql.stage;

import dev.waybill.plan.node.Aggregate;
import dev.waybill.plan.node.Expand;
import dev.waybill.plan.node.Filter;
import dev.waybill.plan.node.GroupTopN;
import dev.waybill.plan.node.Join;
import dev.waybill.plan.node.JoinType;
import dev.waybill.plan.node.PlanNode;
import dev.waybill.plan.node.Project;
import dev.waybill.plan.node.RangeIndex;
import dev.waybill.plan.node.RuntimeFilter;
import dev.waybill.plan.node.Scan;
import dev.waybill.plan.node.ShuffleRead;
import dev.waybill.plan.node.Unnest;
import dev.waybill.plan.stage.Stage;
import dev.waybill.plan.stage.StageOutput;
import dev.waybill.sql.cost.CostModel;
import dev.waybill.sql.cost.Estimate;
import dev.waybill.sql.cost.Estimator;
import dev.waybill.sql.rewrite.Joins;
import dev.waybill.sql.rewrite.Lists;
import dev.waybill.sql.rewrite.PlanNodes;
import java.util.Comparator;
import java.util.List;

/** Marks the read of each stage whose skewed partitions the scheduler may divide between tasks. */
final class SkewSplitMarker {
  private SkewSplitMarker() {}

  static void markSplittableReads(StageGraph graph, Estimator estimator) {
    for (Stage stage : graph.listUnstartedStages()) {
      // Of equally skewed reads, max returns the first, which is probed.
      findSplittableReads(stage.root()).stream()
          .max(
              Comparator.comparingDouble(
                  read -> estimateLargestGroup(graph.getStage(read.stageId()), estimator)))
          .ifPresent(read -> {
            PlanNode splittable = ShuffleReads.replaceMode(read, ShuffleRead.Mode.SPLITTABLE);
            graph.replaceStage(
                stage.withRoot(PlanNodes.replaceNode(stage.root(), read, splittable)));
          });
    }
  }

  /** Returns the partitioned reads above which no operator relies on seeing a whole key. */
  static List<ShuffleRead> findSplittableReads(PlanNode root) {
    // A task that reads buckets runs where its bucket is cached.
    return Scan.findBucketSources(root).isEmpty() ? collectReads(root) : List.of();
  }

  /** Returns the rows of the most frequent key, or 0 if they are too few for a task. */
  private static double estimateLargestGroup(Stage source, Estimator estimator) {
    Estimate estimate = estimator.estimateNode(source.root());
    double rowCount =
        source.output() instanceof StageOutput.Hash hash
            ? estimate.rowCount()
                * estimate.getLargestGroupFraction(hash.keys(), /* assumesSkew= */ false)
            : 0;
    return rowCount > CostModel.SINGLE_TASK_ROW_COUNT ? rowCount : 0;
  }

  /** A union is excluded because every task would emit the whole partition of its other inputs. */
  private static List<ShuffleRead> collectReads(PlanNode node) {
    return switch (node) {
      case ShuffleRead read when read.mode() == ShuffleRead.Mode.PARTITIONED -> List.of(read);
      case Filter _, RuntimeFilter _, Project _, Expand _, Unnest _, GroupTopN _, RangeIndex _ ->
          collectReads(node.inputs().getFirst());
      case Aggregate aggregate when aggregate.step().producesState() ->
          collectReads(aggregate.input());
      case Join join when join.type() == JoinType.INNER ->
          Lists.union(collectReads(join.left()), collectReads(join.right()));
      case Join join when Joins.isProbeDriven(join.type()) -> collectReads(join.left());
      default -> List.of();
    };
  }
}
