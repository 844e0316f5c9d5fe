package dev.waybill.sql.optimizer;

import dev.waybill.plan.node.Aggregate;
import dev.waybill.plan.node.ConstantRows;
import dev.waybill.plan.node.DefinitionRead;
import dev.waybill.plan.node.Filter;
import dev.waybill.plan.node.Limit;
import dev.waybill.plan.node.PlanNode;
import dev.waybill.plan.node.Project;
import dev.waybill.plan.node.PythonCall;
import dev.waybill.plan.node.With;
import dev.waybill.sql.rewrite.Lists;
import dev.waybill.sql.rewrite.PlanNodes;
import java.util.ArrayList;
import java.util.List;

/**
 * Hides each {@link PythonCall} from the optional rules as a definition. They can copy its reads,
 * which share one evaluation, and they cannot change its input rows.
 */
final class PythonCallIsolator {
  private final With plan;
  private final List<PlanNode> definitions;

  private PythonCallIsolator(With plan) {
    this.plan = plan;
    definitions = new ArrayList<>(plan.definitions());
  }

  static PlanNode defineCalls(PlanNode root, Definitions definitions) {
    return PlanNodes.rewriteBottomUp(
        root, node -> node instanceof PythonCall ? definitions.definePlan(node, List.of()) : node);
  }

  /** Saves the shuffle of each call that has one reader, if stage planning never copies that. */
  static PlanNode inlineCalls(PlanNode root) {
    if (!(root instanceof With with) || root.findNodes(PythonCall.class).isEmpty()) {
      return root;
    }
    var isolator = new PythonCallIsolator(with);
    PlanNode body = isolator.inlineReads(with.body());
    for (int index = isolator.definitions.size() - 1; index >= 0; index--) {
      isolator.definitions.set(index, isolator.inlineReads(isolator.definitions.get(index)));
    }
    return new With(List.copyOf(isolator.definitions), with.keys(), body);
  }

  private PlanNode inlineReads(PlanNode node) {
    return switch (node) {
      case Project _, Filter _, Aggregate _, Limit _, PythonCall _ ->
          PlanNodes.mapInputs(node, this::inlineReads);
      case DefinitionRead read when isOnlyReadOfCall(read) -> {
        PlanNode call = definitions.get(read.definitionIndex());
        definitions.set(read.definitionIndex(), new ConstantRows(List.of(), List.of()));
        yield new Project(
            inlineReads(call),
            Lists.map(read.columnIndexes(), call.outputs()::get),
            read.outputs());
      }
      default -> node;
    };
  }

  private boolean isOnlyReadOfCall(DefinitionRead read) {
    return !plan.definitions().get(read.definitionIndex()).findNodes(PythonCall.class).isEmpty()
        && plan.findNodes(DefinitionRead.class).stream()
                .filter(other -> other.definitionIndex() == read.definitionIndex())
                .count()
            == 1;
  }
}
