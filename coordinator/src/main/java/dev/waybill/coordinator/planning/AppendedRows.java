package dev.waybill.coordinator.planning;

import dev.waybill.function.ConstantFolder;
import dev.waybill.function.SpecialForms;
import dev.waybill.plan.expression.Expression;
import dev.waybill.plan.expression.Expressions;
import dev.waybill.plan.expression.Literal;
import dev.waybill.plan.node.Filter;
import dev.waybill.plan.node.PlanNode;
import dev.waybill.plan.node.Project;
import dev.waybill.plan.node.Sort;
import dev.waybill.plan.node.Union;
import dev.waybill.sql.frontend.AnalyzedStatement;
import dev.waybill.sql.rewrite.Comparison;
import dev.waybill.storage.table.TableSnapshot;
import java.util.Map;
import java.util.function.Predicate;

/**
 * The rows that {@code union} adds to {@code copiedRows} of the table that its statement replaces.
 */
record AppendedRows(Union union, CopiedRows copiedRows, Map<String, TableSnapshot> tables) {
  /**
   * Returns true only if a second execution of {@code query} would copy the rows that the first
   * adds to {@code tableName}, and add them again. {@code query} must not be optimized.
   */
  static boolean isAppend(AnalyzedStatement.Query query, String tableName) {
    PlanNode node = query.root();
    while (node instanceof Project || node instanceof Sort || node instanceof Filter) {
      node = node.inputs().getFirst();
    }
    return node instanceof Union union
        && CopiedRows.findRows(union, tableName)
            .filter(rows -> new AppendedRows(union, rows, query.tables()).satisfiesCopyFilters())
            .isPresent();
  }

  private boolean satisfiesCopyFilters() {
    return union.findNodes(Filter.class).stream()
        .allMatch(filter ->
            CopiedRows.findRows(filter.input(), copiedRows.scan().tableName()).stream()
                .filter(input -> input.scan().equals(copiedRows.scan()))
                .allMatch(input ->
                    Expressions.splitConjuncts(filter.condition()).stream()
                        .allMatch(conjunct -> satisfiesLowerBound(conjunct, input))));
  }

  /**
   * Returns false unless {@code condition} is a constant lower bound of a column of {@code input}.
   */
  private boolean satisfiesLowerBound(Expression condition, CopiedRows input) {
    Comparison bound = Comparison.match(ConstantFolder.foldConstants(condition));
    if (bound == null || !bound.operator().isLowerBound()) {
      return false;
    }
    int columnIndex = input.columns().indexOf(CopiedRows.removeLosslessCast(bound.value()));
    Predicate<Literal> isAccepted = value -> evaluateComparison(bound, value);
    return columnIndex >= 0
        && KeyValues.listOtherOrigins(union, copiedRows.columns().get(columnIndex), isAccepted)
            .stream()
            .filter(origin -> !origin.node().equals(copiedRows.scan()))
            .allMatch(origin -> origin.findMinimum(tables).filter(isAccepted).isPresent());
  }

  private static boolean evaluateComparison(Comparison comparison, Literal value) {
    Expression operand = SpecialForms.createCast(value, comparison.literal().type());
    return ConstantFolder.foldConstants(
            Expressions.createComparison(comparison.operator(), operand, comparison.literal()))
        .equals(Literal.TRUE);
  }
}
