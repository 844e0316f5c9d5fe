package dev.waybill.sql.stage;

import dev.waybill.plan.expression.Column;
import dev.waybill.plan.node.DefinitionRead;
import dev.waybill.plan.node.PlanNode;
import dev.waybill.plan.node.ShuffleRead;
import dev.waybill.plan.node.Union;
import dev.waybill.plan.node.With;
import dev.waybill.sql.rewrite.Lists;
import dev.waybill.sql.rewrite.PlanNodes;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;

/** Writes the definitions of a {@link With} to shuffles, which all their readers then share. */
final class DefinitionPlanner {
  private final Exchanges exchanges;
  private final BiFunction<PlanNode, List<Column>, Fragment> planner;

  /** The shuffle reads that return each planned definition. */
  private final Map<Integer, PlanNode> readsByIndex = new HashMap<>();

  /** {@code planner} distributes a node for a consumer that groups by the given columns. */
  DefinitionPlanner(Exchanges exchanges, BiFunction<PlanNode, List<Column>, Fragment> planner) {
    this.exchanges = exchanges;
    this.planner = planner;
  }

  /** Plans the definitions that {@code root} reads, and returns its body over shuffle reads. */
  PlanNode planDefinitions(PlanNode root) {
    return root instanceof With with ? resolveReads(with.body(), with) : root;
  }

  private PlanNode resolveReads(PlanNode node, With with) {
    PlanNode resolved =
        node instanceof DefinitionRead read
            ? selectColumns(planDefinition(read.definitionIndex(), with), read)
            : PlanNodes.mapInputs(node, input -> resolveReads(input, with));
    exchanges.addAlias(resolved, node);
    return resolved;
  }

  private PlanNode planDefinition(int index, With with) {
    PlanNode reads = readsByIndex.get(index);
    if (reads == null) {
      List<Column> keys = with.keys().get(index);
      reads =
          writeRows(planner.apply(resolveReads(with.definitions().get(index), with), keys), keys)
              .getRoot();
      readsByIndex.put(index, reads);
    }
    return reads;
  }

  private Fragment writeRows(Fragment rows, List<Column> keys) {
    if (rows.isMaterialized() && rows.branches().size() == 1) {
      return rows;
    } else if (!keys.isEmpty() || exchanges.fitsSingleTask(rows.getRoot())) {
      return exchanges.shuffle(rows, keys);
    }
    List<Column> outputs = rows.getOutputs();
    List<Column> currentKeys =
        Lists.map(rows.getDistribution().findKeyIndexes(outputs), outputs::get);
    return exchanges.isBalanced(rows, currentKeys)
        ? exchanges.shuffle(rows, currentKeys)
        : exchanges.spread(rows, outputs);
  }

  private static PlanNode selectColumns(PlanNode reads, DefinitionRead read) {
    return reads instanceof ShuffleRead source
        ? new ShuffleRead(
            source.stageId(),
            source.mode(),
            Lists.map(read.columnIndexes(), source.columnIndexes()::get),
            read.outputs())
        : new Union(Lists.map(reads.inputs(), input -> selectColumns(input, read)), read.outputs());
  }
}
