package dev.waybill.coordinator.planning;

import com.google.common.primitives.Doubles;
import com.google.protobuf.ByteString;
import dev.waybill.common.setting.QuerySettings;
import dev.waybill.common.type.Field;
import dev.waybill.plan.bucket.BucketLayout;
import dev.waybill.plan.bucket.BucketRange;
import dev.waybill.plan.bucket.FileGroup;
import dev.waybill.plan.bucket.PlacedRange;
import dev.waybill.plan.node.Scan;
import dev.waybill.plan.stage.QueryPlan;
import dev.waybill.plan.stage.StageOutput;
import dev.waybill.sql.bucket.FileGroups;
import dev.waybill.sql.bucket.FillStages;
import dev.waybill.storage.table.FileList;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;

/** Creates the plans that bring some buckets of some file groups into their owners' caches. */
public final class WavePlans {
  /** A smaller task would mostly cost its launch and its requests. */
  private static final double MIN_TASK_ROW_COUNT = 64 << 10;

  private static final double PREFERRED_TASK_ROW_COUNT = 512 << 10;

  /** With more ranges, the blocks of a map's run have fewer than 512 rows. */
  private static final int PREFERRED_MAX_TASK_COUNT = 512;

  /** A task orders its rows in memory. */
  private static final double MAX_TASK_ROW_COUNT = 3 << 20;

  private WavePlans() {}

  /**
   * Returns a plan that shuffles the rows of {@code target} and caches them.
   *
   * @param scan a scan of the layout in {@code reader}, whose snapshot has the groups
   */
  public static ExecutablePlan createFillPlan(
      ExecutablePlan reader, Scan scan, StageOutput.Cache target, int slotCount) {
    InputTable table = Objects.requireNonNull(reader.tables().get(scan.tableName()));
    List<FileGroup> groups =
        FileGroups.divideFiles(table.snapshot(), target.layout().groupRowCount()).stream()
            .filter(group -> target.groups().contains(group.withoutSource()))
            .toList();
    if (groups.size() != target.groups().size()) {
      throw new IllegalStateException(
          "The snapshot of %s has %d of the %d file groups of a wave"
              .formatted(scan.tableName(), groups.size(), target.groups().size()));
    }
    var output = new StageOutput.Cache(target.layout(), groups, divideRanges(target, slotCount));
    return ExecutablePlan.create(
        new QueryPlan(FillStages.createStages(scan, output)),
        Map.of(scan.tableName(), table),
        reader.settings(),
        slotCount);
  }

  /**
   * Returns a plan that copies the entries of {@code target} from their holders, and otherwise from
   * the store if {@code isStored}.
   */
  public static ExecutablePlan createCopyPlan(StageOutput.Cache target, boolean isStored) {
    return ExecutablePlan.create(
        new QueryPlan(List.of(FillStages.createCopyStage(target))),
        Map.of(),
        new QuerySettings(
            Map.of(QuerySettings.REUSE_STORE_BUCKETS.key(), Boolean.toString(isStored))),
        1);
  }

  /** Returns the buckets and groups that the fill plan {@code plan} caches. */
  public static StageOutput.Cache getTarget(ExecutablePlan plan) {
    var output = (StageOutput.Cache) plan.stages().getLast().stage().output();
    return new StageOutput.Cache(
        output.layout(),
        output.groups().stream().map(FileGroup::withoutSource).toList(),
        output.ranges());
  }

  /** Estimates the size of the shuffle that builds {@code target} from {@code table}. */
  public static double estimateShuffleBytes(StageOutput.Cache target, InputTable table) {
    FileList files = table.snapshot().files();
    return target.estimateRowCount()
        * (double) files.getSizeBytes()
        / (double) Math.max(1, files.getRowCount());
  }

  /** Passes the {@code sketches} of the first stage of a fill plan to the table's statistics. */
  public static void addSketches(ExecutablePlan plan, ByteString sketches) {
    if (plan.stages().getFirst().stage().output() instanceof StageOutput.Buckets(var target)
        && target.countBuckets() == target.layout().bucketCount()) {
      plan.tables()
          .values()
          .forEach(table ->
              table
                  .snapshot()
                  .statistics()
                  .addSketches(
                      target.layout().columns().stream().map(Field::name).toList(),
                      FileGroup.collectFileIndexes(target.groups()),
                      sketches.toByteArray()));
    }
  }

  /** Returns the ids of all file groups of the table that {@code plan} scans. */
  public static Set<String> collectGroupIds(ExecutablePlan plan, BucketLayout layout) {
    return plan.tables().values().stream()
        .flatMap(table -> FileGroups.divideFiles(table.snapshot(), layout.groupRowCount()).stream())
        .map(FileGroup::id)
        .collect(Collectors.toSet());
  }

  private static List<PlacedRange> divideRanges(StageOutput.Cache target, int slotCount) {
    double rowCount = target.estimateRowCount();
    double taskCount =
        Doubles.max(
            1,
            Math.min(slotCount, rowCount / MIN_TASK_ROW_COUNT),
            Math.min(PREFERRED_MAX_TASK_COUNT, rowCount / PREFERRED_TASK_ROW_COUNT),
            rowCount / MAX_TASK_ROW_COUNT);
    double bucketsPerTask = target.countBuckets() / taskCount;
    List<PlacedRange> parts = new ArrayList<>();
    for (PlacedRange placed : target.ranges()) {
      int start = placed.range().start();
      int length = placed.range().getBucketCount();
      int partCount = Math.clamp(Math.round(length / bucketsPerTask), 1, length);
      for (long index = 0; index < partCount; index++) {
        var part =
            new BucketRange(
                start + (int) (index * length / partCount),
                start + (int) ((index + 1) * length / partCount));
        parts.add(new PlacedRange(part, placed.cacheId()));
      }
    }
    return parts;
  }
}
