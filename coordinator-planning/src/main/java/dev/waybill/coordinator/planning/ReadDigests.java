package dev.waybill.coordinator.planning;

import dev.waybill.common.math.ContentDigest;
import dev.waybill.common.setting.QuerySettings;
import dev.waybill.plan.expression.Expression;
import dev.waybill.plan.expression.Expressions;
import dev.waybill.plan.node.Filter;
import dev.waybill.plan.node.PlanNode;
import dev.waybill.plan.node.Scan;
import dev.waybill.sql.cost.FilePruner;
import dev.waybill.sql.frontend.AnalyzedStatement;
import dev.waybill.sql.optimizer.LogicalOptimizer;
import dev.waybill.sql.rewrite.PlanningBudget;
import dev.waybill.storage.store.ObjectStores;
import dev.waybill.storage.table.DataFile;
import dev.waybill.storage.table.TableSnapshot;
import java.util.HashSet;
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
    Set<String> digests = new TreeSet<>();
    visitScans(
        normalizePlan(query, plan.settings()),
        List.of(),
        (scan, conjuncts) -> {
          if (scan.tableName().equals(tableName)) {
            digests.add(FilePruner.selectFiles(scan, conjuncts, table, true).computeDigest());
          }
        });
    return ContentDigest.computeId(table.describeColumns(), digests.toString());
  }

  /**
   * Returns the URIs of the files in which a DELETE, UPDATE or MERGE may change rows, whatever rows
   * its other inputs have.
   */
  static Set<String> listChangeableUris(
      AnalyzedStatement.Query query, String tableName, QuerySettings settings) {
    TableSnapshot table = Objects.requireNonNull(query.tables().get(tableName));
    Set<String> uris = new HashSet<>();
    visitScans(
        normalizePlan(query, settings),
        List.of(),
        (scan, conjuncts) -> {
          if (scan.tableName().equals(tableName)
              && scan.columnNames().contains(Scan.FILE_PATH_COLUMN)) {
            FilePruner.selectFiles(scan, conjuncts, table, true)
                .visitFiles((file, _) ->
                    uris.add(
                        ObjectStores.open(DataFile.resolveUri(table.uri(), file.path())).getUri()));
          }
        });
    return uris;
  }

  static PlanNode normalizePlan(AnalyzedStatement.Query query, QuerySettings settings) {
    return PlanningBudget.runWithBudget(
        () -> LogicalOptimizer.createNormalizedPlan(query.root(), query.tables(), settings));
  }

  /** Visits each scan with the conditions of the filters directly above it. */
  static void visitScans(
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
