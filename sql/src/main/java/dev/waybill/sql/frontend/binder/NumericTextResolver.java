package dev.waybill.sql.frontend.binder;

import dev.waybill.common.type.PaddedColumn;
import dev.waybill.common.type.Type;
import dev.waybill.function.SpecialForms;
import dev.waybill.plan.expression.Column;
import dev.waybill.plan.expression.Expression;
import dev.waybill.plan.expression.Literal;
import dev.waybill.plan.node.Filter;
import dev.waybill.plan.node.Join;
import dev.waybill.plan.node.PlanNode;
import dev.waybill.plan.node.Project;
import dev.waybill.plan.node.Scan;
import dev.waybill.sql.frontend.algebra.ColumnFactory;
import dev.waybill.sql.rewrite.Lists;
import dev.waybill.sql.rewrite.PlanNodes;
import dev.waybill.storage.table.NumericTextColumn;
import dev.waybill.storage.table.TableSnapshot;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Traces each {@link NumericTextColumn} through a bound plan, and applies {@link
 * NumericTextComparisons} to the comparisons that it reaches. Grouping, sorting and comparisons
 * with other text remain those of VARCHAR.
 */
final class NumericTextResolver {
  private final Map<String, List<NumericTextColumn>> columnsByTable = new HashMap<>();
  private final ColumnFactory columnFactory;
  private final TextOriginTracer tracer;
  private final NumericTextComparisons comparisons;
  private final IdentityHashMap<PlanNode, PlanNode> resolvedNodes = new IdentityHashMap<>();

  NumericTextResolver(
      Map<String, TableSnapshot> tables,
      ColumnFactory columnFactory,
      Predicate<Literal> isParameter) {
    tables.forEach((name, table) -> columnsByTable.put(name, NumericTextColumn.findColumns(table)));
    this.columnFactory = columnFactory;
    tracer = new TextOriginTracer(isParameter);
    comparisons = new NumericTextComparisons(tracer);
  }

  PlanNode resolvePlan(PlanNode root) {
    if (columnsByTable.values().stream().allMatch(List::isEmpty)) {
      return root;
    }
    tracer.tracePlan(root, columnsByTable);
    return resolveTree(root);
  }

  /** Describes a copy of {@code column} named {@code name}, if it has zero-padded numbers. */
  Optional<PaddedColumn> findPaddedColumn(String name, Column column) {
    return Optional.of(tracer.findOrigin(column))
        .filter(
            origin -> column.type().equals(Type.VARCHAR) && !origin.getPaddedColumns().isEmpty())
        .map(origin -> new PaddedColumn(name, origin.getNumericType(), origin.findDigitCount()));
  }

  private PlanNode resolveTree(PlanNode node) {
    PlanNode result = resolvedNodes.get(node);
    if (result == null) {
      result = PlanNodes.mapInputs(node, this::resolveTree);
      result = resolveNode(result);
      resolvedNodes.put(node, result);
    }
    return result;
  }

  private PlanNode resolveNode(PlanNode node) {
    return switch (node) {
      case Scan scan -> resolveScan(scan);
      case Filter filter ->
          new Filter(filter.input(), comparisons.resolveExpression(filter.condition()));
      case Project project ->
          new Project(
              project.input(),
              Lists.map(project.expressions(), comparisons::resolveExpression),
              project.outputs());
      case Join join ->
          new Join(
              join.type(),
              join.left(),
              join.right(),
              join.keys(),
              resolveCondition(join.residual()),
              join.mark() == null
                  ? null
                  : new Join.Mark(join.mark().output(), resolveCondition(join.mark().condition())),
              join.outputs());
      default -> node;
    };
  }

  private @Nullable Expression resolveCondition(@Nullable Expression condition) {
    return condition == null ? null : comparisons.resolveExpression(condition);
  }

  /** Replaces the texts for a missing value with NULL. */
  private PlanNode resolveScan(Scan scan) {
    List<Column> scanOutputs = new ArrayList<>(scan.outputs());
    List<Expression> values = new ArrayList<>(scan.outputs());
    for (NumericTextColumn column : Objects.requireNonNull(columnsByTable.get(scan.tableName()))) {
      int index = scan.columnNames().indexOf(column.name());
      if (!column.missingValueTexts().isEmpty()) {
        Column text = columnFactory.createColumn(Type.VARCHAR);
        Expression isMissing =
            SpecialForms.createIn(
                text,
                Lists.map(column.missingValueTexts(), value -> Literal.of(Type.VARCHAR, value)));
        scanOutputs.set(index, text);
        values.set(
            index,
            SpecialForms.createCase(List.of(isMissing, Literal.of(Type.VARCHAR, null), text)));
      }
    }
    return scanOutputs.equals(scan.outputs())
        ? scan
        : new Project(scan.withColumns(scan.columnNames(), scanOutputs), values, scan.outputs());
  }
}
