package dev.waybill.sql.frontend.binder;

import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.error.WaybillException;
import dev.waybill.function.NestedCoercion;
import dev.waybill.plan.expression.Column;
import dev.waybill.plan.expression.Expression;
import dev.waybill.plan.node.Limit;
import dev.waybill.plan.node.PlanNode;
import dev.waybill.plan.node.Project;
import dev.waybill.plan.node.Sort;
import dev.waybill.plan.node.SortKey;
import dev.waybill.sql.frontend.algebra.ColumnFactory;
import dev.waybill.sql.frontend.parser.Syntax;
import dev.waybill.sql.rewrite.Lists;
import dev.waybill.sql.rewrite.PlanNodes;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;

/**
 * A bound query or FROM item.
 *
 * @param columns expressions over the outputs of {@code plan}
 * @param ordering the requested row order, which becomes a sort only under a limit or at the root
 */
record Relation(PlanNode plan, List<NamedColumn> columns, List<SortKey> ordering) {
  /** Names the outputs of {@code plan} by position. */
  static Relation of(PlanNode plan, List<String> names) {
    List<Column> outputs = plan.outputs();
    return new Relation(
        plan,
        IntStream.range(0, names.size())
            .mapToObj(index -> NamedColumn.of(names.get(index), outputs.get(index)))
            .toList(),
        List.of());
  }

  List<String> getNames() {
    return columns.stream().map(NamedColumn::name).toList();
  }

  List<Expression> getValues() {
    return columns.stream().map(NamedColumn::getValue).toList();
  }

  /** Returns the values, with constants such as {@code []} instead of their columns. */
  List<Expression> getUntypedValues() {
    Map<Column, Expression> assignments =
        plan instanceof Project project ? PlanNodes.getAssignments(project) : Map.of();
    return Lists.map(
        getValues(),
        value -> {
          Expression item =
              value instanceof Column column ? assignments.getOrDefault(column, value) : value;
          return NestedCoercion.hasUntypedPart(item) && Constants.isConstant(item) ? item : value;
        });
  }

  /** Returns a plan whose outputs are exactly the columns, in order. */
  PlanNode projectValues(ColumnFactory columnFactory) {
    List<Expression> values = getValues();
    return new Project(plan, values, columnFactory.createColumns(values));
  }

  PlanNode createSortedPlan() {
    boolean isSorted =
        plan instanceof Limit limit
            && limit.input() instanceof Sort sort
            && sort.keys().equals(ordering);
    return ordering.isEmpty() || isSorted ? plan : new Sort(plan, ordering, List.of());
  }

  /** Returns the columns with {@code names}, in that order, as far as they exist. */
  Relation selectColumns(List<String> names) {
    Map<String, NamedColumn> columnsByName = new HashMap<>();
    columns.forEach(column -> columnsByName.put(Syntax.foldCase(column.name()), column));
    return new Relation(
        plan,
        names.stream()
            .map(name -> columnsByName.get(Syntax.foldCase(name)))
            .filter(Objects::nonNull)
            .toList(),
        ordering);
  }

  Relation withPlan(PlanNode newPlan) {
    return new Relation(newPlan, columns, ordering);
  }

  /** Renames the table and its first columns. A repeated name receives a numeric suffix. */
  Relation withNames(String qualifier, List<String> columnAliases) {
    List<NamedColumn> visibleColumns =
        columns.stream()
            .filter(column -> !column.requiresQualifier())
            .sorted(
                Comparator.comparing(
                    column -> !columnAliases.isEmpty() && AddedColumns.isAdded(column)))
            .toList();
    if (columnAliases.size() > visibleColumns.size()) {
      throw new WaybillException(
          ErrorCode.INVALID_QUERY,
          "\"%s\" has %d columns, but %d column names"
              .formatted(qualifier, visibleColumns.size(), columnAliases.size()));
    }
    Map<String, Integer> lastSuffixByName = new HashMap<>();
    List<NamedColumn> renamedColumns = new ArrayList<>();
    for (NamedColumn column : visibleColumns) {
      int index = renamedColumns.size();
      String baseName = index < columnAliases.size() ? columnAliases.get(index) : column.name();
      String name = baseName;
      while (lastSuffixByName.putIfAbsent(Syntax.foldCase(name), 0) != null) {
        name = baseName + "_" + lastSuffixByName.merge(Syntax.foldCase(baseName), 1, Integer::sum);
      }
      renamedColumns.add(
          name.equals(baseName)
              ? column
                  .withName(qualifier, name)
                  .withDuplication(
                      index < columnAliases.size()
                          ? NamedColumn.Duplication.NONE
                          : column.duplication())
              : column.withSuffixedName(qualifier, name));
    }
    return new Relation(plan, renamedColumns, ordering);
  }

  /**
   * Makes a name ambiguous if columns with different values have it. The later ones receive
   * suffixes that no other column has.
   */
  Relation markAmbiguousNames() {
    List<NamedColumn> results =
        new ArrayList<>(Lists.filter(columns, column -> !column.requiresQualifier()));
    Map<String, Integer> firstIndexByName = new HashMap<>();
    List<Integer> renamedIndexes = new ArrayList<>();
    for (int index = 0; index < results.size(); index++) {
      NamedColumn column = results.get(index);
      if (column.duplication() == NamedColumn.Duplication.SUFFIXED) {
        renamedIndexes.add(index);
        continue;
      }
      Integer firstIndex = firstIndexByName.putIfAbsent(Syntax.foldCase(column.name()), index);
      if (firstIndex != null) {
        renamedIndexes.add(index);
        NamedColumn first = results.get(firstIndex);
        if (!first.isReadable()
            || !column.isReadable()
            || !first.getValue().equals(column.getValue())) {
          results.set(firstIndex, first.withDuplication(NamedColumn.Duplication.AMBIGUOUS));
        }
      }
    }
    Map<String, Integer> lastSuffixByName = new HashMap<>();
    for (int index : renamedIndexes) {
      NamedColumn column = results.get(index);
      String name = column.name();
      while (firstIndexByName.putIfAbsent(Syntax.foldCase(name), index) != null) {
        name =
            column.name()
                + "_"
                + lastSuffixByName.merge(Syntax.foldCase(column.name()), 1, Integer::sum);
      }
      results.set(index, column.withSuffixedName(column.qualifier(), name));
    }
    return new Relation(plan, results, ordering);
  }
}
