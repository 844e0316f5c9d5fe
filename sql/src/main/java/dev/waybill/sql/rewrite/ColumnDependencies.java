package dev.waybill.sql.rewrite;

import dev.waybill.plan.expression.Column;
import dev.waybill.plan.expression.Expression;
import dev.waybill.plan.expression.Expressions;
import dev.waybill.plan.expression.SpecialForm;
import dev.waybill.plan.node.Aggregate;
import dev.waybill.plan.node.Expand;
import dev.waybill.plan.node.PlanNode;
import dev.waybill.plan.node.Project;
import dev.waybill.plan.node.Scan;
import dev.waybill.plan.node.Union;
import dev.waybill.plan.node.Unnest;
import dev.waybill.plan.node.Window;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Tracks how the columns of an unoptimized plan derive from some origin columns. The conditions of
 * filters and joins are not dependencies.
 */
public final class ColumnDependencies {
  /** Unless {@code isComputed}, each value is a copy of an origin or independent of all origins. */
  private record Dependency(Set<String> originNames, boolean isComputed) {}

  private static final Dependency UNKNOWN = new Dependency(Set.of(""), true);

  private final Map<Column, Dependency> dependencies = new HashMap<>();

  private ColumnDependencies(PlanNode plan, Map<Column, String> namesByOrigin) {
    namesByOrigin.forEach(
        (origin, name) -> dependencies.put(origin, new Dependency(Set.of(name), false)));
    addOutputs(plan);
  }

  /**
   * Returns whether the new values of the columns of {@code tableName} read no assigned column,
   * except to retain its value, as in {@code x = coalesce(y, x)}. A column that {@code plan} does
   * not define counts as assigned.
   */
  public static boolean areIdempotentAssignments(
      PlanNode plan, String tableName, Map<String, Expression> valuesByColumnName) {
    Map<Column, String> namesByOrigin = new HashMap<>();
    for (Scan scan : plan.findNodes(Scan.class)) {
      if (scan.tableName().equals(tableName)) {
        namesByOrigin.putAll(Lists.zipToMap(scan.outputs(), scan.columnNames()));
      }
    }
    namesByOrigin.values().retainAll(valuesByColumnName.keySet());
    var columns = new ColumnDependencies(plan, namesByOrigin);
    return valuesByColumnName.entrySet().stream()
        .allMatch(assignment -> {
          Dependency dependency = columns.findDependency(assignment.getValue());
          return !dependency.isComputed()
              && Set.of(assignment.getKey()).containsAll(dependency.originNames());
        });
  }

  /**
   * Returns whether {@code plan} derives a column of {@code values} from one of {@code origins}.
   */
  public static boolean readsAnyOrigin(
      PlanNode plan, Collection<Expression> values, Collection<Column> origins) {
    Map<Column, String> namesByOrigin = new HashMap<>();
    origins.forEach(origin -> namesByOrigin.put(origin, origin.toString()));
    Map<Column, Dependency> dependencies = new ColumnDependencies(plan, namesByOrigin).dependencies;
    return Expressions.findColumns(values).stream()
        .map(dependencies::get)
        .anyMatch(dependency -> dependency != null && !dependency.originNames().isEmpty());
  }

  private void addOutputs(PlanNode node) {
    node.inputs().forEach(this::addOutputs);
    List<Column> outputs = node.outputs();
    for (int index = 0; index < outputs.size(); index++) {
      if (!dependencies.containsKey(outputs.get(index))) {
        Dependency dependency =
            combineDependencies(Lists.map(listOperands(node, index), this::findDependency));
        boolean isCopy = node instanceof Project || node instanceof Union || node instanceof Expand;
        dependencies.put(outputs.get(index), isCopy ? dependency : markComputed(dependency));
      }
    }
  }

  /** Returns what {@code node} reads to define its output at {@code index}. */
  private static List<Expression> listOperands(PlanNode node, int index) {
    Column output = node.outputs().get(index);
    return switch (node) {
      case Scan _ -> List.of();
      case Project project -> List.of(project.expressions().get(index));
      case Union union -> Lists.map(union.inputs(), input -> input.outputs().get(index));
      case Expand expand -> Lists.map(expand.projections(), values -> values.get(index));
      case Unnest unnest -> List.copyOf(unnest.lists());
      case Aggregate aggregate ->
          aggregate.calls().stream()
              .filter(call -> call.outputs().contains(output))
              .<Expression>flatMap(call -> call.inputs().stream())
              .toList();
      case Window window ->
          window.calls().stream()
              .filter(call -> call.output().equals(output))
              .flatMap(call -> call.arguments().stream())
              .toList();
      default -> List.copyOf(PlanNodes.findReferencedColumns(node));
    };
  }

  private Dependency findDependency(Expression value) {
    if (value instanceof Column column) {
      return dependencies.getOrDefault(column, UNKNOWN);
    } else if (value instanceof SpecialForm form) {
      return combineDependencies(
          IntStream.range(0, form.arguments().size())
              .mapToObj(index -> {
                Dependency argument = findDependency(form.arguments().get(index));
                return mayReturnArgument(form, index) ? argument : markComputed(argument);
              })
              .toList());
    }
    return markComputed(
        combineDependencies(
            Expressions.findColumns(value).stream().map(this::findDependency).toList()));
  }

  private static boolean mayReturnArgument(SpecialForm form, int index) {
    return switch (form.form()) {
      case AND, OR, COALESCE, CAST -> true;
      case CASE -> index % 2 == 1 || index == form.arguments().size() - 1;
      default -> false;
    };
  }

  private static Dependency markComputed(Dependency dependency) {
    return new Dependency(dependency.originNames(), !dependency.originNames().isEmpty());
  }

  private static Dependency combineDependencies(List<Dependency> parts) {
    Set<String> originNames = new HashSet<>();
    parts.forEach(part -> originNames.addAll(part.originNames()));
    return new Dependency(originNames, parts.stream().anyMatch(Dependency::isComputed));
  }
}
