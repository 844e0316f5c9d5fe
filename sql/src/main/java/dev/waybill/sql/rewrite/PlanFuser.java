package dev.waybill.sql.rewrite;

import dev.waybill.plan.expression.Column;
import dev.waybill.plan.expression.Expression;
import dev.waybill.plan.expression.Expressions;
import dev.waybill.plan.node.Aggregate;
import dev.waybill.plan.node.AggregateCall;
import dev.waybill.plan.node.ConstantRows;
import dev.waybill.plan.node.Filter;
import dev.waybill.plan.node.Join;
import dev.waybill.plan.node.PlanNode;
import dev.waybill.plan.node.Project;
import dev.waybill.plan.node.Scan;
import dev.waybill.plan.node.ShuffleRead;
import dev.waybill.plan.node.Union;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Combines two plans that produce the same rows, possibly with different columns, into one plan
 * that outputs the columns of both. Copies of a CTE differ in this way after column pruning.
 */
public final class PlanFuser {
  private static final PlanNode PLACEHOLDER = new ConstantRows(List.of(), List.of());

  private final ColumnAllocator allocator;

  /**
   * A plan with all outputs of the first plan, under their original ids.
   *
   * @param columns the output of {@code root} that equals each output of the second plan
   */
  public record Fusion(PlanNode root, Map<Column, Column> columns) {
    public List<Column> translateColumns(List<Column> secondColumns) {
      return Lists.map(secondColumns, columns::get);
    }
  }

  public PlanFuser(ColumnAllocator allocator) {
    this.allocator = allocator;
  }

  /** Returns a value that is equal for any two plans that can be fused. */
  public static List<Object> computeSignature(PlanNode root) {
    List<Object> signature = new ArrayList<>();
    for (PlanNode node : root.findNodes(PlanNode.class)) {
      switch (node) {
        case Scan scan -> signature.add(scan.tableName());
        case ShuffleRead read -> signature.add(read.stageId());
        case Filter filter ->
            signature.add(
                Expressions.mapColumns(filter.condition(), column -> new Column(0, column.type())));
        default -> {}
      }
    }
    return signature;
  }

  /** Returns the fusion of {@code first} and {@code second}, or null if their rows may differ. */
  public @Nullable Fusion fusePlans(PlanNode first, PlanNode second) {
    if (first instanceof Project != second instanceof Project) {
      return fusePlans(PlanNodes.ensureProject(first), PlanNodes.ensureProject(second));
    }
    if (first.getClass() != second.getClass() || first.inputs().size() != second.inputs().size()) {
      return null;
    }
    List<Fusion> inputs = new ArrayList<>();
    for (PlanNode firstInput : first.inputs()) {
      Fusion input = fusePlans(firstInput, second.inputs().get(inputs.size()));
      if (input == null) {
        return null;
      }
      inputs.add(input);
    }
    return first instanceof Union
        ? fuseUnions(first, second, inputs)
        : fuseOperators(first, second, inputs);
  }

  private @Nullable Fusion fuseOperators(PlanNode first, PlanNode second, List<Fusion> inputs) {
    Map<Column, Column> renamedColumns = new HashMap<>();
    inputs.forEach(input -> renamedColumns.putAll(input.columns()));
    PlanNode renamed =
        ColumnRenamer.renameColumns(
            detachInputs(second),
            column ->
                renamedColumns.computeIfAbsent(column, _ -> allocator.createColumn(column.type())));
    Map<Column, Column> duplicates = new HashMap<>();
    PlanNode merged = mergeOperators(detachInputs(first), renamed, duplicates);
    if (merged == null) {
      return null;
    }
    renamedColumns.keySet().retainAll(second.outputs());
    renamedColumns.replaceAll((_, column) -> duplicates.getOrDefault(column, column));
    return new Fusion(
        PlanNodes.replaceInputs(merged, Lists.map(inputs, Fusion::root)), renamedColumns);
  }

  private static PlanNode detachInputs(PlanNode node) {
    return PlanNodes.mapInputs(node, _ -> PLACEHOLDER);
  }

  /** Also maps each output of {@code second} that {@code first} has too in {@code duplicates}. */
  private static @Nullable PlanNode mergeOperators(
      PlanNode first, PlanNode second, Map<Column, Column> duplicates) {
    if (!ColumnPruner.removeOutputs(first, Set.of())
        .equals(ColumnPruner.removeOutputs(second, Set.of()))) {
      return null;
    }
    return switch (first) {
      case Scan scan -> {
        Map<Column, String> names =
            mergeColumns(first, second, node -> ((Scan) node).columnNames(), duplicates);
        yield scan.withColumns(List.copyOf(names.values()), List.copyOf(names.keySet()));
      }
      case ShuffleRead read -> {
        Map<Column, Integer> indexes =
            mergeColumns(first, second, node -> ((ShuffleRead) node).columnIndexes(), duplicates);
        yield new ShuffleRead(
            read.stageId(),
            read.mode(),
            List.copyOf(indexes.values()),
            List.copyOf(indexes.keySet()));
      }
      case Project _ -> {
        Map<Column, Expression> expressions =
            mergeColumns(first, second, node -> ((Project) node).expressions(), duplicates);
        yield new Project(
            PLACEHOLDER, List.copyOf(expressions.values()), List.copyOf(expressions.keySet()));
      }
      case Join join -> Joins.replaceOutputs(join, Lists.union(first.outputs(), second.outputs()));
      case Aggregate aggregate ->
          new Aggregate(
              PLACEHOLDER,
              aggregate.step(),
              aggregate.keys(),
              mergeCalls(aggregate.calls(), ((Aggregate) second).calls(), duplicates));
      default -> matchOperators(first, second, duplicates) ? first : null;
    };
  }

  /** Returns whether the operators are equal apart from the ids of the columns that they define. */
  private static boolean matchOperators(
      PlanNode first, PlanNode second, Map<Column, Column> duplicates) {
    if (first.outputs().size() != second.outputs().size()) {
      return false;
    }
    duplicates.putAll(Lists.zipToMap(second.outputs(), first.outputs()));
    duplicates.keySet().removeAll(PlanNodes.findReferencedColumns(second));
    return first.equals(
        ColumnRenamer.renameColumns(second, column -> duplicates.getOrDefault(column, column)));
  }

  /** Merges the outputs of two nodes, whose definitions {@code definitionGetter} lists in order. */
  private static <T> Map<Column, T> mergeColumns(
      PlanNode first,
      PlanNode second,
      Function<PlanNode, List<T>> definitionGetter,
      Map<Column, Column> duplicates) {
    List<T> firstDefinitions = definitionGetter.apply(first);
    Map<Column, T> merged = new LinkedHashMap<>(Lists.zipToMap(first.outputs(), firstDefinitions));
    Lists.<Column, T>zipToMap(second.outputs(), definitionGetter.apply(second))
        .forEach((output, definition) -> {
          int index = firstDefinitions.indexOf(definition);
          if (index < 0) {
            merged.put(output, definition);
          } else {
            duplicates.put(output, first.outputs().get(index));
          }
        });
    return merged;
  }

  private static List<AggregateCall> mergeCalls(
      List<AggregateCall> first, List<AggregateCall> second, Map<Column, Column> duplicates) {
    List<AggregateCall> merged = new ArrayList<>(first);
    for (AggregateCall call : second) {
      first.stream()
          .filter(existing -> existing.equals(Aggregates.replaceOutputs(call, existing.outputs())))
          .findFirst()
          .ifPresentOrElse(
              existing -> duplicates.putAll(Lists.zipToMap(call.outputs(), existing.outputs())),
              () -> merged.add(call));
    }
    return merged;
  }

  /** Fuses unions only if {@code first} already has every column of {@code second}. */
  private static @Nullable Fusion fuseUnions(PlanNode first, PlanNode second, List<Fusion> inputs) {
    Set<List<Integer>> indexLists = new HashSet<>();
    for (int index = 0; index < inputs.size(); index++) {
      List<Column> columns =
          inputs.get(index).translateColumns(second.inputs().get(index).outputs());
      indexLists.add(Lists.map(columns, first.inputs().get(index).outputs()::indexOf));
    }
    List<Integer> indexes = indexLists.iterator().next();
    return indexLists.size() > 1 || indexes.contains(-1)
        ? null
        : new Fusion(
            first, Lists.zipToMap(second.outputs(), Lists.map(indexes, first.outputs()::get)));
  }
}
