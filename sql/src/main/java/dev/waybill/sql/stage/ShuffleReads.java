package dev.waybill.sql.stage;

import dev.waybill.plan.node.Aggregate;
import dev.waybill.plan.node.PlanNode;
import dev.waybill.plan.node.Scan;
import dev.waybill.plan.node.ShuffleRead;
import dev.waybill.plan.node.Union;
import dev.waybill.sql.rewrite.PlanNodes;

/** Inspects and changes the shuffle reads of plans. */
final class ShuffleReads {
  private ShuffleReads() {}

  /** Returns whether {@code node} is a shuffle read or a union of them. */
  static boolean isMaterialized(PlanNode node) {
    return node instanceof ShuffleRead
        || (node instanceof Union && node.inputs().stream().allMatch(ShuffleReads::isMaterialized));
  }

  /** Returns whether {@code node} only condenses the rows of a shuffle into aggregate state. */
  static boolean isPostShuffleAggregate(PlanNode node) {
    return node instanceof Aggregate aggregate
        && aggregate.step().producesState()
        && isMaterialized(aggregate.input());
  }

  /** Sets the mode of every read in {@code root}. */
  static PlanNode replaceMode(PlanNode root, ShuffleRead.Mode mode) {
    return PlanNodes.rewriteBottomUp(
        root,
        node ->
            node instanceof ShuffleRead read
                ? new ShuffleRead(read.stageId(), mode, read.columnIndexes(), read.outputs())
                : node);
  }

  /** Returns whether the rows of {@code node} differ between the slices of a stage. */
  static boolean readsSlices(PlanNode node) {
    return !ShuffleRead.findPartitionedReads(node).isEmpty()
        || !Scan.findBucketSources(node).isEmpty();
  }
}
