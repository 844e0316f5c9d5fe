package dev.waybill.sql.optimizer;

import static dev.waybill.function.FunctionRegistry.resolveCall;

import dev.waybill.common.type.Type;
import dev.waybill.plan.expression.Column;
import dev.waybill.plan.expression.ComparisonOperator;
import dev.waybill.plan.expression.CoreFunction;
import dev.waybill.plan.expression.Expression;
import dev.waybill.plan.expression.Expressions;
import dev.waybill.plan.expression.Literal;
import dev.waybill.plan.node.Aggregate;
import dev.waybill.plan.node.Filter;
import dev.waybill.plan.node.Join;
import dev.waybill.plan.node.JoinType;
import dev.waybill.plan.node.PlanNode;
import dev.waybill.plan.node.Scan;
import dev.waybill.sql.rewrite.ColumnAllocator;
import dev.waybill.sql.rewrite.ColumnPruner;
import dev.waybill.sql.rewrite.Joins;
import dev.waybill.sql.rewrite.Lists;
import dev.waybill.sql.rewrite.PlanNodes;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the file path of a changed table's rows out of the shuffles of its joins. The row position
 * includes the index of the file, by which the path is looked up after the last join.
 */
final class FilePathDeferrer {
  private FilePathDeferrer() {}

  static PlanNode deferPaths(PlanNode node, OptimizerContext context) {
    if (node instanceof Join join) {
      for (Scan scan : join.findNodes(Scan.class)) {
        Column path = findOutput(scan, Scan.FILE_PATH_COLUMN, join);
        Column position = findOutput(scan, Scan.ROW_POSITION_COLUMN, join);
        if (path != null && position != null && isShuffled(join, path, context)) {
          return lookUpPaths(
              join, findScanPipeline(join, scan), path, position, context.allocator());
        }
      }
    }
    return PlanNodes.mapInputs(node, input -> deferPaths(input, context));
  }

  private static @Nullable Column findOutput(Scan scan, String name, Join join) {
    int index = scan.columnNames().indexOf(name);
    return index >= 0 && join.outputs().contains(scan.outputs().get(index))
        ? scan.outputs().get(index)
        : null;
  }

  private static boolean isShuffled(Join root, Column path, OptimizerContext context) {
    return root.findNodes(Join.class).stream()
        .anyMatch(join -> join.outputs().contains(path) && context.isShuffleJoin(join));
  }

  /** Returns {@code scan} with its filter, which selects the files. */
  private static PlanNode findScanPipeline(Join root, Scan scan) {
    return root.findNodes(Filter.class).stream()
        .filter(filter -> filter.input().equals(scan))
        .<PlanNode>map(filter -> filter)
        .findFirst()
        .orElse(scan);
  }

  private static PlanNode lookUpPaths(
      Join join, PlanNode source, Column path, Column position, ColumnAllocator allocator) {
    Column fileIndex = allocator.createColumn(Type.BIGINT);
    Expression quotient =
        resolveCall(
            CoreFunction.INTEGER_DIVIDE,
            position,
            Literal.of(Type.BIGINT, 1L << Scan.ROW_INDEX_BITS));
    Map<Column, Expression> assignments = Map.of(fileIndex, quotient);
    PlanNode files =
        allocator.copyPlan(
            new Aggregate(
                PlanNodes.appendColumns(source, assignments),
                Aggregate.Step.SINGLE,
                List.of(fileIndex, path),
                List.of()));
    PlanNode rows =
        PlanNodes.appendColumns(
            ColumnPruner.pruneColumns(
                join, Lists.filter(join.outputs(), column -> !column.equals(path))),
            assignments);
    Join lookup =
        Joins.createJoin(
            JoinType.LEFT,
            rows,
            files,
            List.of(
                Expressions.createComparison(
                    ComparisonOperator.EQUAL, fileIndex, files.outputs().getFirst())),
            null);
    return PlanNodes.createProject(lookup, join.outputs(), Map.of(path, files.outputs().getLast()));
  }
}
