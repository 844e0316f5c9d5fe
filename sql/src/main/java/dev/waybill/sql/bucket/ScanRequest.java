package dev.waybill.sql.bucket;

import dev.waybill.common.setting.QuerySettings;
import dev.waybill.common.type.Field;
import dev.waybill.function.FunctionRegistry;
import dev.waybill.plan.expression.Expression;
import dev.waybill.plan.expression.Expressions;
import dev.waybill.plan.node.Filter;
import dev.waybill.plan.node.Limit;
import dev.waybill.plan.node.PlanNode;
import dev.waybill.plan.node.Scan;
import dev.waybill.sql.cost.FilePruner;
import dev.waybill.sql.rewrite.ExpressionProperties;
import dev.waybill.sql.rewrite.Lists;
import dev.waybill.sql.rewrite.PlanNodes;
import dev.waybill.storage.table.FileSelection;
import dev.waybill.storage.table.TableSnapshot;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The rows and columns that one scan requires.
 *
 * @param nonNullColumns the columns in which the scan's filter rejects NULL
 */
public record ScanRequest(FileSelection files, List<Field> columns, List<Field> nonNullColumns) {
  /**
   * Returns the request of {@code scan}, or null if it depends on the order of the files or must
   * not read whole file groups.
   */
  public static @Nullable ScanRequest describeScan(
      PlanNode root, Scan scan, TableSnapshot table, QuerySettings settings) {
    boolean isLimited =
        root.findNodes(Limit.class).stream()
            .anyMatch(limit ->
                PlanNodes.isScanPipeline(limit.input())
                    && limit.findNodes(Scan.class).contains(scan));
    if (isLimited
        || table.isRestricted()
        || scan.columnNames().contains(Scan.ROW_POSITION_COLUMN)
        || table.schema().getPartitionFields().containsAll(scan.getFields())) {
      return null;
    }
    List<Expression> conjuncts =
        Expressions.splitConjuncts(
            PlanNodes.findFilteredScan(root, scan) instanceof Filter filter
                ? filter.condition()
                : null);
    return new ScanRequest(
        FilePruner.selectFiles(scan, conjuncts, table, settings.get(QuerySettings.SCAN_PRUNING)),
        scan.getFields(),
        Lists.filter(
            scan.getFields(),
            field ->
                conjuncts.stream()
                    .anyMatch(conjunct ->
                        !FunctionRegistry.canFail(conjunct)
                            && ExpressionProperties.rejectsNulls(
                                conjunct, List.of(scan.getOutput(field))))));
  }
}
