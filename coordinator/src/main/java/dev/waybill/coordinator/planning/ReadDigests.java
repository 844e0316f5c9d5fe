package dev.waybill.coordinator.planning;

import dev.waybill.common.math.ContentDigest;
import dev.waybill.plan.expression.Expression;
import dev.waybill.plan.expression.Expressions;
import dev.waybill.plan.node.Filter;
import dev.waybill.plan.node.PlanNode;
import dev.waybill.plan.node.Scan;
import dev.waybill.sql.cost.FilePruner;
import dev.waybill.sql.frontend.AnalyzedStatement;
import dev.waybill.sql.optimizer.LogicalOptimizer;
import dev.waybill.sql.rewrite.PlanningBudget;
import dev.waybill.storage.table.TableSnapshot;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.stream.Stream;

/** Identifies the files of a write's own table on which its rows depend. */
final class ReadDigests {
  private ReadDigests() {}

  /**
   * With several scans of the table, the optimizer may restrict one by the statistics of another,
   * so only the statement's own conditions select the files.
   */
  static String computeDigest(
      ExecutablePlan plan, AnalyzedStatement.Query query, String tableName) {
    TableSnapshot table = Objects.requireNonNull(query.tables().get(tableName));
    long scanCount =
        query.root().findNodes(Scan.class).stream()
            .filter(scan -> scan.tableName().equals(tableName))
            .count();
    if (scanCount <= 1) {
      return plan.computeInputDigest(tableName);
    }
    PlanNode root =
        PlanningBudget.runWithBudget(() ->
            LogicalOptimizer.createNormalizedPlan(query.root(), query.tables(), plan.settings()));
    Set<String> digests = new TreeSet<>();
    visitScans(
        root,
        List.of(),
        (scan, conjuncts) -> {
          if (scan.tableName().equals(tableName)) {
            digests.add(FilePruner.selectFiles(scan, conjuncts, table, true).computeDigest());
          }
        });
    return ContentDigest.computeId(table.describeColumns(), digests.toString());
  }

  /** Visits each scan with the conditions of the filters directly above it. */
  private static void visitScans(
      PlanNode node, List<Expression> conjuncts, BiConsumer<Scan, List<Expression>> visitor) {
    if (node instanceof Scan scan) {
      visitor.accept(scan, conjuncts);
    }
    List<Expression> inputConjuncts =
        node instanceof Filter filter
            ? Stream.concat(
                    conjuncts.stream(), Expressions.splitConjuncts(filter.condition()).stream())
                .toList()
            : List.of();
    node.inputs().forEach(input -> visitScans(input, inputConjuncts, visitor));
  }
}
