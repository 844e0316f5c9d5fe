package dev.waybill.sql.frontend.binder;

import dev.waybill.plan.node.PlanNode;
import dev.waybill.sql.frontend.AnalysisContext;
import dev.waybill.sql.frontend.algebra.ColumnFactory;
import dev.waybill.sql.frontend.parser.SqlLimits;
import dev.waybill.storage.table.TableSnapshot;
import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/** The state that the binders of one statement share. */
final class BindingState {
  private final AnalysisContext context;
  private final ColumnFactory columnFactory = new ColumnFactory();
  private final Map<String, TableSnapshot> scannedTables = new LinkedHashMap<>();
  private final Map<String, Optional<TableSnapshot>> tablesByName = new HashMap<>();
  private final StatementParameters parameters;
  private final IdentityHashMap<PlanNode, Integer> depthByNode = new IdentityHashMap<>();

  BindingState(AnalysisContext context, StatementParameters parameters) {
    this.context = context;
    this.parameters = parameters;
  }

  AnalysisContext getContext() {
    return context;
  }

  ColumnFactory getColumnFactory() {
    return columnFactory;
  }

  /** Returns the same snapshot for every reference to a table. */
  Optional<TableSnapshot> findTable(String name) {
    return tablesByName
        .computeIfAbsent(name, context.tables()::findTable)
        .map(table -> scannedTables.computeIfAbsent(table.name(), _ -> table));
  }

  Map<String, TableSnapshot> getScannedTables() {
    return Collections.unmodifiableMap(scannedTables);
  }

  /** Returns the sorted names of all tables and views. */
  List<String> listObjectNames() {
    return Stream.concat(
            context.tables().listTableNames().stream(), context.views().keySet().stream())
        .distinct()
        .sorted()
        .toList();
  }

  StatementParameters getParameters() {
    return parameters;
  }

  /** Returns {@code plan}, unless it is too deep for the recursion of the planner and executor. */
  PlanNode checkDepth(PlanNode plan) {
    SqlLimits.checkLimit(
        "number of nested joins, subqueries and other operators",
        computeDepth(plan),
        SqlLimits.MAX_PLAN_DEPTH);
    return plan;
  }

  private int computeDepth(PlanNode node) {
    Integer depth = depthByNode.get(node);
    if (depth == null) {
      depth = 1;
      for (PlanNode input : node.inputs()) {
        depth = Math.max(depth, computeDepth(input) + 1);
      }
      depthByNode.put(node, depth);
    }
    return depth;
  }
}
