package dev.waybill.sql.optimizer;

import dev.waybill.common.type.Interval;
import dev.waybill.common.type.Type;
import dev.waybill.function.ConstantFolder;
import dev.waybill.function.FunctionRegistry;
import dev.waybill.plan.expression.Column;
import dev.waybill.plan.expression.ComparisonOperator;
import dev.waybill.plan.expression.CoreFunction;
import dev.waybill.plan.expression.Expression;
import dev.waybill.plan.expression.Expressions;
import dev.waybill.plan.expression.Literal;
import dev.waybill.plan.expression.SpecialForm.Form;
import dev.waybill.plan.node.Filter;
import dev.waybill.plan.node.Join;
import dev.waybill.plan.node.PlanNode;
import dev.waybill.sql.cost.FilePruner;
import dev.waybill.sql.rewrite.Joins;
import dev.waybill.sql.rewrite.PlanNodes;
import dev.waybill.sql.rewrite.ScanColumn;
import dev.waybill.storage.table.ColumnBounds;
import dev.waybill.storage.table.FileFilter;
import dev.waybill.storage.table.FileSelection;
import dev.waybill.storage.table.TableSnapshot;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Restricts a column to the range of the values that a join compares it with, if that skips files.
 *
 * <p>A date filter on orders selects files with a narrow range of order ids. The files of the order
 * lines outside that range cannot match, although the query has no filter on them. The ranges come
 * from the file index, so unlike a runtime filter they cost nothing per key, delay no stage and
 * improve the estimates.
 */
final class JoinRangeDeriver {
  /** A condition that skips fewer rows does not repay its evaluation on the others. */
  private static final double MAX_SELECTED_FRACTION = 0.85;

  private final Map<String, TableSnapshot> snapshots;
  private final FilterPushdown pushdown;
  private final IdentityHashMap<PlanNode, FileSelection> filesByNode = new IdentityHashMap<>();

  /** A field of the files that a scan reads. */
  private record Source(FileSelection files, int fieldIndex) {}

  private JoinRangeDeriver(Map<String, TableSnapshot> snapshots, FilterPushdown pushdown) {
    this.snapshots = snapshots;
    this.pushdown = pushdown;
  }

  static PlanNode deriveRanges(
      PlanNode root, Map<String, TableSnapshot> snapshots, FilterPushdown pushdown) {
    var deriver = new JoinRangeDeriver(snapshots, pushdown);
    return PlanNodes.rewriteBottomUp(
        root, node -> node instanceof Join join ? deriver.rewriteJoin(join) : node);
  }

  private Join rewriteJoin(Join original) {
    Join join = Joins.dropsUnmatchedLeft(original.type()) ? restrictInput(original, 0) : original;
    return Joins.dropsUnmatchedRight(join.type()) ? restrictInput(join, 1) : join;
  }

  private Join restrictInput(Join join, int inputIndex) {
    PlanNode input = join.inputs().get(inputIndex);
    PlanNode other = join.inputs().get(1 - inputIndex);
    List<Expression> conjuncts = new ArrayList<>();
    for (Expression condition : Joins.getConditions(join)) {
      ComparisonOperator written = ComparisonOperator.findOperator(condition);
      if (written == null || FunctionRegistry.canFail(condition)) {
        continue;
      }
      boolean isReversed = Joins.readsOnly(condition.arguments().getLast(), input.outputs());
      List<Expression> operands =
          isReversed ? condition.arguments().reversed() : condition.arguments();
      ComparisonOperator operator = isReversed ? written.getCommutator() : written;
      if (operands.getFirst() instanceof Column column
          && input.outputs().contains(column)
          && Joins.readsOnly(operands.getLast(), other.outputs())) {
        for (boolean isUpper : List.of(false, true)) {
          if (operator == ComparisonOperator.EQUAL
              || (isUpper ? operator.isUpperBound() : operator.isLowerBound())) {
            deriveCondition(input, column, other, operands.getLast(), isUpper)
                .ifPresent(conjuncts::add);
          }
        }
      }
    }
    return conjuncts.isEmpty()
        ? join
        : Joins.replaceInput(join, inputIndex, pushdown.pushFilters(input, conjuncts));
  }

  /** Compares {@code column} of {@code input} with one bound of {@code value} in {@code other}. */
  private Optional<Expression> deriveCondition(
      PlanNode input, Column column, PlanNode other, Expression value, boolean isUpper) {
    Source target = findSource(input, column);
    if (target == null
        || target.files().getFileCount() < 2
        || !(computeBound(other, value, isUpper) instanceof Literal bound)
        || bound.isNull()) {
      return Optional.empty();
    }
    Object limit = bound.getValue();
    var overlap =
        new FileFilter.BoundsCondition(
            target.fieldIndex(),
            bounds -> isUpper ? bounds.mayOverlap(null, limit) : bounds.mayOverlap(limit, null));
    long rowCount =
        target.files().selectFiles(new FileFilter(List.of(), List.of(overlap))).getRowCount();
    return rowCount > MAX_SELECTED_FRACTION * target.files().getRowCount()
        ? Optional.empty()
        : Optional.of(
            Expressions.createComparison(
                isUpper ? ComparisonOperator.LESS_OR_EQUAL : ComparisonOperator.GREATER_OR_EQUAL,
                column,
                bound));
  }

  /** Returns a constant that bounds {@code value} in all rows of {@code node}, or null. */
  private @Nullable Expression computeBound(PlanNode node, Expression value, boolean isUpper) {
    if (value instanceof Column column) {
      Source source = findSource(node, column);
      ColumnBounds bounds =
          source == null ? ColumnBounds.UNKNOWN : source.files().computeBounds(source.fieldIndex());
      return bounds.minimum() == null
          ? null
          : Literal.of(column.type(), isUpper ? bounds.maximum() : bounds.minimum());
    }
    Expression bound =
        isMonotonic(value) ? computeBound(node, value.arguments().getFirst(), isUpper) : null;
    return bound == null
        ? null
        : ConstantFolder.foldConstants(
            Expressions.substitute(value, Map.of(value.arguments().getFirst(), bound)));
  }

  /** Returns whether {@code value} never decreases when its first argument increases. */
  private static boolean isMonotonic(Expression value) {
    if (Expressions.isForm(value, Form.CAST) || Expressions.isForm(value, Form.IN_RANGE)) {
      return hasExactOrder(value.type());
    }
    // Adding a month maps January 30, 23:00 to a later time than January 31, 01:00.
    return (Expressions.isCall(value, CoreFunction.ADD)
            || Expressions.isCall(value, CoreFunction.SUBTRACT))
        && hasExactOrder(value.type())
        && value.arguments().getLast() instanceof Literal offset
        && !(offset.getValue() instanceof Interval interval && interval.months() != 0);
  }

  private static boolean hasExactOrder(Type type) {
    return type.isInteger()
        || type.equals(Type.DATE)
        || type.equals(Type.TIMESTAMP)
        || type.equals(Type.TIMESTAMPTZ);
  }

  /** Returns the field that contains all values of {@code column} other than NULL, or null. */
  private @Nullable Source findSource(PlanNode node, Column column) {
    ScanColumn source = hasExactOrder(column.type()) ? ScanColumn.traceColumn(node, column) : null;
    if (source == null) {
      return null;
    }
    TableSnapshot snapshot = Objects.requireNonNull(snapshots.get(source.scan().tableName()));
    Expression condition =
        source.filteredScan() instanceof Filter filter ? filter.condition() : null;
    FileSelection files =
        filesByNode.computeIfAbsent(
            source.filteredScan(),
            _ ->
                FilePruner.selectFiles(
                    source.scan(),
                    Expressions.splitConjuncts(condition),
                    snapshot,
                    /* usesBounds= */ true));
    return new Source(files, snapshot.schema().findFieldIndex(source.getName()));
  }
}
