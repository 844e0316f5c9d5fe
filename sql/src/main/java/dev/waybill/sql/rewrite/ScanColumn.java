package dev.waybill.sql.rewrite;

import dev.waybill.plan.expression.Column;
import dev.waybill.plan.node.Aggregate;
import dev.waybill.plan.node.Filter;
import dev.waybill.plan.node.GroupTopN;
import dev.waybill.plan.node.Join;
import dev.waybill.plan.node.PlanNode;
import dev.waybill.plan.node.Project;
import dev.waybill.plan.node.Scan;
import dev.waybill.plan.node.Window;
import org.jspecify.annotations.Nullable;

/**
 * The output {@code column} of {@code scan}.
 *
 * @param filteredScan the filter directly above {@code scan}, or else {@code scan}
 */
public record ScanColumn(PlanNode filteredScan, Scan scan, Column column) {
  /**
   * Returns the scanned column that contains all values of {@code column} of {@code node} other
   * than NULL, or null.
   */
  public static @Nullable ScanColumn traceColumn(PlanNode node, Column column) {
    return switch (node) {
      case Scan scan -> new ScanColumn(node, scan, column);
      case Filter(Scan scan, _) -> new ScanColumn(node, scan, column);
      case Project project ->
          PlanNodes.getAssignments(project).get(column) instanceof Column source
              ? traceColumn(project.input(), source)
              : null;
      case Filter _, Join _, Aggregate _, Window _, GroupTopN _ ->
          node.inputs().stream()
              .filter(input -> input.outputs().contains(column))
              .findFirst()
              .map(input -> traceColumn(input, column))
              .orElse(null);
      default -> null;
    };
  }

  public String getName() {
    return scan.getColumnName(column);
  }
}
