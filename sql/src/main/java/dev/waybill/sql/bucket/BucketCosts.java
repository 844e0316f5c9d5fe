package dev.waybill.sql.bucket;

import dev.waybill.common.setting.QuerySettings;
import dev.waybill.plan.bucket.FileGroup;
import dev.waybill.plan.expression.Column;
import dev.waybill.plan.node.BucketSource;
import dev.waybill.plan.node.PlanNode;
import dev.waybill.plan.node.PlanStageId;
import dev.waybill.plan.node.Project;
import dev.waybill.plan.node.Scan;
import dev.waybill.plan.node.ShuffleRead;
import dev.waybill.plan.stage.Stage;
import dev.waybill.plan.stage.StageOutput;
import dev.waybill.sql.cost.ClusterShape;
import dev.waybill.sql.cost.CostModel;
import dev.waybill.sql.cost.Estimate;
import dev.waybill.sql.cost.Estimator;
import dev.waybill.sql.rewrite.Lists;
import dev.waybill.sql.rewrite.PlanNodes;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Prices the movement of rows with and without buckets, in the units of {@link CostModel}. */
public final class BucketCosts {
  /** The cost of launching a task, creating its operators and opening its files. */
  private static final double TASK_COST = 600_000;

  private static final double FETCH_REQUEST_COST = 30_000;

  /** With this many values per worker, the loads of the workers differ by about 6%. */
  private static final double MIN_KEY_VALUES_PER_WORKER = 256;

  /**
   * In a pass, the tasks of a large bucket run on all slots of its owner and its replica, while the
   * other workers run the stages on other keys.
   */
  private static final double MAX_WORKER_SHARES_PER_VALUE = 4;

  private static final double MAX_VALUE_FRACTION = 1.0 / 3;

  private final ClusterShape shape;
  private final CostModel costModel;
  private final boolean isForced;

  /** The largest share of a table's rows that one key value may have without leaving slots idle. */
  private final double maxValueFraction;

  BucketCosts(QuerySettings settings, ClusterShape shape) {
    this(settings, shape, /* isForPass= */ true);
  }

  public BucketCosts(QuerySettings settings, ClusterShape shape, boolean isForPass) {
    maxValueFraction =
        Math.max(
            1.0 / shape.slotCount(),
            isForPass
                ? Math.min(MAX_VALUE_FRACTION, MAX_WORKER_SHARES_PER_VALUE / shape.workerCount())
                : 0);
    this.shape = shape;
    costModel = new CostModel(settings, shape);
    isForced = settings.get(QuerySettings.REUSE_BUCKETS) == QuerySettings.Policy.ALWAYS;
  }

  /** Returns the typical size in pages of values that take {@code decodedBytes} in memory. */
  static double estimateEncodedBytes(double decodedBytes) {
    return decodedBytes / 4;
  }

  /** Returns the cost of the scans, operators and shuffle of {@code stage}. */
  public double estimateStageCost(
      Stage stage, Map<PlanStageId, Stage> stages, Estimator estimator) {
    Estimate output = estimator.estimateNode(stage.root());
    double cost = costModel.getExchangeCost(output.rowCount(), output.getRowWidth());
    for (PlanNode node : stage.findNodes(PlanNode.class)) {
      Estimate estimate = estimator.estimateNode(node);
      cost +=
          switch (node) {
            case Scan scan -> getScanCost(stage, scan, estimator);
            case ShuffleRead read when read.mode() == ShuffleRead.Mode.BROADCAST ->
                shape.workerCount()
                    * costModel.getExchangeCost(estimate.rowCount(), estimate.getRowWidth());
            case Project project when PlanNodes.isColumnMapping(project) -> 0;
            default -> CostModel.getProbeCost(estimate.rowCount(), estimate.getRowWidth());
          };
    }
    List<BucketSource> sources = Scan.findBucketSources(stage.root());
    return sources.isEmpty() || isForced
        ? cost
        : cost
            + getTaskOverhead(stage, sources.getFirst().layout().bucketCount(), stages, estimator);
  }

  /** Returns whether one bucket may hold all rows with a NULL key, which every task has to read. */
  boolean canKeepNullKeys(double nullFraction, double rowCount) {
    return nullFraction <= maxValueFraction && !costModel.exceedsAnyTask(nullFraction * rowCount);
  }

  /**
   * Returns whether {@code key} has many values, of which none is too frequent. A task reads all of
   * a value's rows among the {@code scannedRowCount} rows of the selected files, before any filter.
   */
  boolean isBalanced(Estimate table, List<Column> key, double scannedRowCount) {
    double topValueFraction =
        key.stream()
            .mapToDouble(column -> table.getColumn(column).topValueFraction())
            .min()
            .orElseThrow();
    double groupCount = table.getGroupCount(key);
    return isForced
        || (topValueFraction <= maxValueFraction
            && !costModel.exceedsAnyTask(topValueFraction * scannedRowCount)
            && groupCount >= MIN_KEY_VALUES_PER_WORKER * shape.workerCount());
  }

  /**
   * Returns what reading buckets saves if it replaces the shuffle of {@code stage}.
   *
   * @param addsTasks whether its reader would otherwise have no task per bucket
   */
  double estimateSaving(Stage stage, Scan scan, Estimator estimator, boolean addsTasks) {
    Estimate output = estimator.estimateNode(stage.root());
    // The state of an ineffective partial aggregate adds only constant columns.
    double width = Math.min(output.getRowWidth(), estimator.estimateNode(scan).getRowWidth());
    double saving = costModel.getExchangeCost(output.rowCount(), width);
    return isForced || !addsTasks
        ? saving
        : saving
            - TASK_COST * BucketGeometry.chooseBucketCount(shape, estimator.estimateRowCount(scan));
  }

  /** Returns the cost of scanning and shuffling rows, and of caching them as buckets. */
  double getBuildCost(double rowCount, double rowWidth) {
    return isForced
        ? 0
        : costModel.getExchangeCost(rowCount, rowWidth)
            + CostModel.getShuffleCost(rowCount, rowWidth);
  }

  private double getScanCost(Stage stage, Scan scan, Estimator estimator) {
    Estimate selected = estimator.estimateNode(PlanNodes.findFilteredScan(stage.root(), scan));
    double rowCount =
        scan.buckets() == null || isForced
            ? selected.maxRowCount()
            : Math.max(
                selected.maxRowCount(), (double) FileGroup.sumRowCounts(scan.buckets().groups()));
    return CostModel.getCachedScanCost(rowCount, selected.getRowWidth());
  }

  /**
   * The tasks of a stage that reads buckets are neither coalesced nor divided for a frequent key.
   */
  private double getTaskOverhead(
      Stage stage, int taskCount, Map<PlanStageId, Stage> stages, Estimator estimator) {
    double cost = TASK_COST * taskCount;
    for (ShuffleRead read : ShuffleRead.findPartitionedReads(stage.root())) {
      Stage source = Objects.requireNonNull(stages.get(read.stageId()));
      if (source.output() instanceof StageOutput.Hash hash) {
        Estimate input = estimator.estimateNode(source.root());
        // A worker fetches the partitions of its adjacent buckets together.
        cost +=
            FETCH_REQUEST_COST * Math.min(taskCount, shape.slotCount()) * shape.workerCount()
                + getIdleCost(input, hash.keys());
      }
    }
    for (Scan scan : stage.findNodes(Scan.class)) {
      if (scan.buckets() != null) {
        cost +=
            getIdleCost(
                estimator.estimateNode(PlanNodes.findFilteredScan(stage.root(), scan)),
                Lists.map(scan.buckets().layout().getKeys(), scan::getOutput));
      }
    }
    return cost;
  }

  /**
   * Returns the cost of the slots that wait for the task with the most frequent value of {@code
   * keys}.
   */
  private double getIdleCost(Estimate input, List<Column> keys) {
    double largestFraction =
        keys.stream()
            .mapToDouble(key -> input.getColumn(key).getLargestGroupFraction())
            .min()
            .orElse(1);
    return Math.max(0, largestFraction / maxValueFraction - 1)
        * CostModel.getProbeCost(input.rowCount(), input.getRowWidth());
  }
}
