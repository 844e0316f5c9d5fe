package dev.waybill.sql.stage;

import dev.waybill.plan.expression.Column;
import dev.waybill.plan.node.PlanNode;
import dev.waybill.plan.node.Union;
import dev.waybill.sql.rewrite.Lists;
import java.util.List;

/**
 * The union of {@code branches}, which have the same outputs. A stage can have only one scan, so
 * the inputs of a UNION stay in separate pipelines until the next shuffle.
 */
record Fragment(List<Pipeline> branches) {
  static Fragment of(PlanNode root, Distribution distribution) {
    return new Fragment(List.of(new Pipeline(root, distribution)));
  }

  /** Appends {@code operator} to every branch. */
  Fragment append(PlanNode operator) {
    return new Fragment(Lists.map(branches, branch -> branch.append(operator)));
  }

  Distribution getDistribution() {
    return branches.size() == 1 ? branches.getFirst().distribution() : Distribution.Basic.ARBITRARY;
  }

  List<Column> getOutputs() {
    return branches.getFirst().root().outputs();
  }

  /** Returns all branches as one plan. */
  PlanNode getRoot() {
    return branches.size() == 1
        ? branches.getFirst().root()
        : new Union(Lists.map(branches, Pipeline::root), getOutputs());
  }

  boolean hasScan() {
    return branches.stream().anyMatch(Pipeline::hasScan);
  }

  boolean isSingleTask() {
    return getDistribution() == Distribution.Basic.SINGLE;
  }

  /** Returns whether this only reads shuffles, so that reading it again computes nothing twice. */
  boolean isMaterialized() {
    return ShuffleReads.isMaterialized(getRoot());
  }
}
