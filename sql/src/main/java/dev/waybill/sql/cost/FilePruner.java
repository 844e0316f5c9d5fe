package dev.waybill.sql.cost;

import dev.waybill.common.error.WaybillException;
import dev.waybill.common.setting.QuerySettings;
import dev.waybill.common.vector.Batch;
import dev.waybill.common.vector.Values;
import dev.waybill.common.vector.Vector;
import dev.waybill.function.ExpressionCompiler;
import dev.waybill.function.FunctionRegistry;
import dev.waybill.function.PlanFailures;
import dev.waybill.function.RowFilter;
import dev.waybill.function.kernel.EvaluationBudget;
import dev.waybill.plan.bucket.FileGroup;
import dev.waybill.plan.expression.Column;
import dev.waybill.plan.expression.Expression;
import dev.waybill.plan.expression.Expressions;
import dev.waybill.plan.expression.PruningRanges;
import dev.waybill.plan.node.Filter;
import dev.waybill.plan.node.PlanNode;
import dev.waybill.plan.node.RuntimeFilter;
import dev.waybill.plan.node.Scan;
import dev.waybill.plan.stage.Stage;
import dev.waybill.plan.stage.StageOutput;
import dev.waybill.sql.rewrite.Lists;
import dev.waybill.storage.table.FileFilter;
import dev.waybill.storage.table.FileFilter.PartitionCondition;
import dev.waybill.storage.table.FileSelection;
import dev.waybill.storage.table.TableSnapshot;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Selects the files of a scan by their partition values and column bounds. */
public final class FilePruner {
  private FilePruner() {}

  /** Returns the files in which the filters directly above the scan of {@code stage} may match. */
  public static FileSelection selectFiles(
      Stage stage, TableSnapshot table, QuerySettings settings) {
    if (stage.output() instanceof StageOutput.Buckets buckets) {
      return table
          .selectFiles(FileFilter.ALL_FILES)
          .retainFileIndexes(FileGroup.collectFileIndexes(buckets.target().groups()));
    }
    List<Expression> conjuncts =
        stage.findNodes(Filter.class).stream()
            .filter(FilePruner::isDirectlyAboveScan)
            .flatMap(filter -> Expressions.splitConjuncts(filter.condition()).stream())
            .toList();
    boolean usesBounds = settings.get(QuerySettings.SCAN_PRUNING);
    FileSelection files =
        selectFiles(stage.findNodes(Scan.class).getFirst(), conjuncts, table, usesBounds);
    return usesBounds ? RepresentativeFiles.selectFiles(stage, files) : files;
  }

  /** Returns the files that may have a row that satisfies all {@code conjuncts}. */
  public static FileSelection selectFiles(
      Scan scan, List<Expression> conjuncts, TableSnapshot table, boolean usesBounds) {
    Function<Column, Integer> fieldIndexOfColumn = column -> findFieldIndex(scan, column, table);
    List<PartitionCondition> partitionConditions = new ArrayList<>();
    List<Expression> storedConjuncts = new ArrayList<>();
    for (Expression conjunct : conjuncts) {
      List<Column> columns = List.copyOf(Expressions.findColumns(conjunct));
      List<Integer> fieldIndexes = Lists.map(columns, fieldIndexOfColumn);
      if (fieldIndexes.stream().allMatch(table.schema()::isPartitionField)) {
        List<RangeCondition> impliedRanges = deriveRanges(List.of(conjunct));
        partitionConditions.add(
            new PartitionCondition(
                fieldIndexes,
                compileCondition(conjunct, columns),
                bounds ->
                    FunctionRegistry.canFail(conjunct)
                        || impliedRanges.stream().allMatch(range -> range.mayMatch(bounds))));
      } else {
        storedConjuncts.add(conjunct);
      }
    }
    List<RangeCondition> ranges = usesBounds ? deriveRanges(storedConjuncts) : List.of();
    return table.selectFiles(
        new FileFilter(
            partitionConditions, RangeCondition.toBoundsConditions(ranges, scan, table)));
  }

  /** Returns whether {@code conjunct} can exclude files of {@code table}. */
  public static boolean selectsFiles(Scan scan, Expression conjunct, TableSnapshot table) {
    return !deriveRanges(List.of(conjunct)).isEmpty()
        || Expressions.findColumns(conjunct).stream()
            .allMatch(
                column -> table.schema().isPartitionField(findFieldIndex(scan, column, table)));
  }

  private static List<RangeCondition> deriveRanges(List<Expression> conjuncts) {
    List<RangeCondition> conditions = new ArrayList<>();
    PruningRanges.deriveConjunctionBounds(conjuncts)
        .forEach((column, bounds) ->
            conditions.add(
                new RangeCondition(
                    column,
                    List.of(
                        new RangeCondition.Range(
                            bounds.getMinimumValue(), bounds.getMaximumValue())))));
    conjuncts.forEach(conjunct -> RangeCondition.ofConjunct(conjunct).ifPresent(conditions::add));
    return conditions;
  }

  /**
   * Returns the index of a scan's {@code column} among the table's fields, or -1 if it is virtual.
   */
  static int findFieldIndex(Scan scan, Column column, TableSnapshot table) {
    return table.schema().findFieldIndex(scan.getColumnName(column));
  }

  private static Predicate<List<@Nullable Object>> compileCondition(
      Expression condition, List<Column> columns) {
    RowFilter filter = ExpressionCompiler.compileFilter(condition, columns);
    // A condition that cannot fail counts as proven for the selected files, so it must be decided.
    boolean canFail = FunctionRegistry.canFail(condition);
    long unitCount =
        canFail ? EvaluationBudget.computeRowBudget(condition) : EvaluationBudget.MAX_UNIT_COUNT;
    return values -> {
      var vectors = new Vector[columns.size()];
      Arrays.setAll(
          vectors,
          index ->
              Values.createVector(columns.get(index).type(), values.subList(index, index + 1)));
      try {
        return EvaluationBudget.evaluateWithin(
            unitCount, () -> filter.selectRows(new Batch(1, vectors), new int[1]) == 1);
      } catch (WaybillException e) {
        if (!canFail) {
          throw e;
        }
        // The scan reports the error if a row reaches this condition.
        return true;
      }
    };
  }

  private static boolean isDirectlyAboveScan(PlanNode node) {
    PlanNode input = node.inputs().getFirst();
    return input instanceof Scan
        || ((input instanceof Filter || input instanceof RuntimeFilter)
            && !PlanFailures.canFail(input)
            && isDirectlyAboveScan(input));
  }
}
