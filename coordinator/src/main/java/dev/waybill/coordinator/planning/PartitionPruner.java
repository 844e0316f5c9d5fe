package dev.waybill.coordinator.planning;

import dev.waybill.common.error.WaybillException;
import dev.waybill.common.type.Field;
import dev.waybill.common.vector.Batch;
import dev.waybill.common.vector.Values;
import dev.waybill.common.vector.Vector;
import dev.waybill.function.ExpressionCompiler;
import dev.waybill.function.RowFilter;
import dev.waybill.plan.expression.Column;
import dev.waybill.plan.expression.Expressions;
import dev.waybill.plan.node.Filter;
import dev.waybill.plan.node.PlanNode;
import dev.waybill.plan.node.RuntimeFilter;
import dev.waybill.plan.node.Scan;
import dev.waybill.plan.stage.Stage;
import dev.waybill.storage.table.TableSnapshot;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Evaluates the filters above a scan on the partition values of each directory of its table. */
final class PartitionPruner {
  private PartitionPruner() {}

  /** Returns a predicate that is false only for partition values that no row can match. */
  static Predicate<List<@Nullable Object>> createFilter(Stage stage, TableSnapshot table) {
    List<Field> partitionFields = table.schema().getPartitionFields();
    Scan scan = stage.findNodes(Scan.class).getFirst();
    List<Integer> fieldIndexes =
        IntStream.range(0, partitionFields.size())
            .filter(index -> scan.columnNames().contains(partitionFields.get(index).name()))
            .boxed()
            .toList();
    if (fieldIndexes.isEmpty()) {
      return _ -> true;
    }
    List<Column> columns =
        fieldIndexes.stream()
            .map(index ->
                scan.outputs().get(scan.columnNames().indexOf(partitionFields.get(index).name())))
            .toList();
    List<RowFilter> filters =
        stage.findNodes(Filter.class).stream()
            .filter(PartitionPruner::isDirectlyAboveScan)
            .flatMap(filter -> Expressions.splitConjuncts(filter.condition()).stream())
            .filter(conjunct -> columns.containsAll(Expressions.findColumns(conjunct)))
            .map(conjunct -> ExpressionCompiler.compileFilter(conjunct, columns))
            .toList();
    return values -> {
      var batch =
          new Batch(
              1,
              fieldIndexes.stream()
                  .map(index ->
                      Values.createVector(
                          partitionFields.get(index).type(), values.subList(index, index + 1)))
                  .toArray(Vector[]::new));
      return filters.stream().allMatch(filter -> mayMatch(filter, batch));
    };
  }

  private static boolean mayMatch(RowFilter filter, Batch batch) {
    try {
      return filter.selectRows(batch, new int[1]) == 1;
    } catch (WaybillException e) {
      // The scan reports the error if a row reaches this condition.
      return true;
    }
  }

  private static boolean isDirectlyAboveScan(PlanNode node) {
    PlanNode input = node.inputs().getFirst();
    return input instanceof Scan
        || ((input instanceof Filter || input instanceof RuntimeFilter)
            && isDirectlyAboveScan(input));
  }
}
