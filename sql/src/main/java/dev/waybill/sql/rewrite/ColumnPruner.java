package dev.waybill.sql.rewrite;

import dev.waybill.plan.expression.Column;
import dev.waybill.plan.node.Aggregate;
import dev.waybill.plan.node.ConstantRows;
import dev.waybill.plan.node.DefinitionRead;
import dev.waybill.plan.node.Expand;
import dev.waybill.plan.node.Filter;
import dev.waybill.plan.node.GroupTopN;
import dev.waybill.plan.node.Join;
import dev.waybill.plan.node.Limit;
import dev.waybill.plan.node.PlanNode;
import dev.waybill.plan.node.Project;
import dev.waybill.plan.node.PythonCall;
import dev.waybill.plan.node.RangeIndex;
import dev.waybill.plan.node.RecursiveUnion;
import dev.waybill.plan.node.RuntimeFilter;
import dev.waybill.plan.node.Scan;
import dev.waybill.plan.node.ShuffleRead;
import dev.waybill.plan.node.Sort;
import dev.waybill.plan.node.Union;
import dev.waybill.plan.node.Unnest;
import dev.waybill.plan.node.Window;
import dev.waybill.plan.node.With;
import dev.waybill.plan.node.WorkingTable;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/** Removes the columns, calls and nodes whose values nothing reads. */
public final class ColumnPruner {
  private ColumnPruner() {}

  /**
   * Returns a plan whose outputs are exactly {@code outputs}, a subset of those of {@code root}.
   */
  public static PlanNode pruneColumns(PlanNode root, List<Column> outputs) {
    return PlanNodes.selectColumns(pruneNode(root, Set.copyOf(outputs)), outputs);
  }

  /**
   * Returns the columns that each input must provide for {@code node} to output {@code required}.
   */
  public static List<List<Column>> findRequiredInputColumns(PlanNode node, Set<Column> required) {
    if (node instanceof RecursiveUnion) {
      return Lists.map(node.inputs(), PlanNode::outputs);
    }
    if (node instanceof Union union) {
      return Lists.map(union.inputs(), input -> selectByOutput(input.outputs(), union, required));
    }
    Set<Column> referenced = PlanNodes.findReferencedColumns(removeOutputs(node, required));
    if (!(node instanceof Project || node instanceof Expand || node instanceof Aggregate)) {
      referenced.addAll(required);
    }
    if (node instanceof RangeIndex || node instanceof RuntimeFilter) {
      referenced.addAll(node.inputs().getLast().outputs());
    }
    return Lists.map(node.inputs(), input -> Lists.filter(input.outputs(), referenced::contains));
  }

  private static PlanNode pruneNode(PlanNode node, Set<Column> required) {
    PlanNode narrowed = removeOutputs(node, required);
    if (hasNoEffect(narrowed)
        || (node instanceof PythonCall call
            && call.function().isRowWise()
            && !required.contains(call.result()))) {
      return pruneNode(node.inputs().getFirst(), required);
    }
    List<List<Column>> inputColumns = findRequiredInputColumns(node, required);
    List<PlanNode> inputs = new ArrayList<>();
    for (PlanNode input : node.inputs()) {
      List<Column> columns = inputColumns.get(inputs.size());
      // A projection between a limit and its sort would hide the order from later rules.
      boolean allowsExtraColumns = node instanceof Project || input instanceof Sort;
      inputs.add(
          allowsExtraColumns
              ? pruneNode(input, Set.copyOf(columns))
              : pruneColumns(input, columns));
    }
    return PlanNodes.replaceInputs(narrowed, List.copyOf(inputs));
  }

  private static boolean hasNoEffect(PlanNode node) {
    return switch (node) {
      case Window window -> window.calls().isEmpty();
      case Join join -> join.mark() != null && !join.outputs().contains(join.mark().output());
      default -> false;
    };
  }

  /** Removes the outputs that {@code node} itself defines, and leaves its inputs unchanged. */
  public static PlanNode removeOutputs(PlanNode node, Set<Column> required) {
    List<Column> outputs = Lists.filter(node.outputs(), required::contains);
    return switch (node) {
      case Scan scan ->
          scan.withColumns(selectByOutput(scan.columnNames(), node, required), outputs);
      case ConstantRows constant ->
          new ConstantRows(
              Lists.map(constant.rows(), row -> selectByOutput(row, node, required)), outputs);
      case ShuffleRead read ->
          new ShuffleRead(
              read.stageId(),
              read.mode(),
              selectByOutput(read.columnIndexes(), node, required),
              outputs);
      case DefinitionRead read ->
          new DefinitionRead(
              read.definitionIndex(),
              selectByOutput(read.columnIndexes(), node, required),
              outputs);
      case Project project ->
          new Project(
              project.input(), selectByOutput(project.expressions(), node, required), outputs);
      case PythonCall call ->
          call.withInput(call.input(), Lists.filter(call.retained(), required::contains));
      case Unnest unnest -> removeUnnestOutputs(unnest, required);
      case Expand expand ->
          new Expand(
              expand.input(),
              Lists.map(expand.projections(), row -> selectByOutput(row, node, required)),
              outputs);
      case Join join -> Joins.replaceOutputs(join, outputs);
      case Union union -> new Union(union.inputs(), outputs);
      case Aggregate aggregate ->
          new Aggregate(
              aggregate.input(),
              aggregate.step(),
              aggregate.keys(),
              Lists.filter(
                  aggregate.calls(), call -> required.contains(call.outputs().getFirst())));
      case Window window ->
          new Window(
              window.input(),
              window.partitionBy(),
              window.orderBy(),
              window.tieBreakers(),
              Lists.filter(window.calls(), call -> required.contains(call.output())));
      case Filter _,
          RuntimeFilter _,
          Sort _,
          GroupTopN _,
          Limit _,
          RangeIndex _,
          RecursiveUnion _,
          WorkingTable _,
          With _ ->
          node;
    };
  }

  /** If no list is required, the last one provides the lengths. */
  private static Unnest removeUnnestOutputs(Unnest unnest, Set<Column> required) {
    List<Column> elements =
        Lists.filter(
            unnest.elements(), element -> !unnest.hasEqualLengths() || required.contains(element));
    if (elements.isEmpty()) {
      elements = List.of(unnest.elements().getLast());
    }
    Column ordinality = unnest.ordinality();
    return new Unnest(
        unnest.input(),
        Lists.filter(unnest.retained(), required::contains),
        Lists.map(elements, element -> unnest.lists().get(unnest.elements().indexOf(element))),
        elements,
        ordinality != null && required.contains(ordinality) ? ordinality : null,
        unnest.isOuter(),
        unnest.hasEqualLengths());
  }

  /** Selects from {@code elements}, which correspond to the outputs of {@code node} by index. */
  private static <T> List<T> selectByOutput(List<T> elements, PlanNode node, Set<Column> required) {
    List<Column> outputs = node.outputs();
    List<T> selected = new ArrayList<>();
    for (int index = 0; index < outputs.size(); index++) {
      if (required.contains(outputs.get(index))) {
        selected.add(elements.get(index));
      }
    }
    return List.copyOf(selected);
  }
}
