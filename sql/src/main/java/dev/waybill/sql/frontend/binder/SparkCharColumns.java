package dev.waybill.sql.frontend.binder;

import static dev.waybill.function.FunctionRegistry.resolveCall;

import dev.waybill.common.type.Type;
import dev.waybill.function.ConstantFolder;
import dev.waybill.plan.expression.Column;
import dev.waybill.plan.expression.Expression;
import dev.waybill.plan.expression.Expressions;
import dev.waybill.plan.expression.Literal;
import dev.waybill.plan.node.Expand;
import dev.waybill.plan.node.PlanNode;
import dev.waybill.plan.node.Project;
import dev.waybill.plan.node.Scan;
import dev.waybill.plan.node.Union;
import dev.waybill.sql.rewrite.PlanNodes;
import dev.waybill.storage.table.TableSnapshot;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;

/**
 * Applies Spark's rules to the CHAR(n) columns of a bound plan. A value is padded with spaces when
 * it is read, and a comparison with a constant or another such column pads its operands to one
 * length.
 */
final class SparkCharColumns {
  private final BindingState state;
  private final Map<Expression, Integer> lengthsByColumn = new HashMap<>();

  private SparkCharColumns(BindingState state) {
    this.state = state;
  }

  static PlanNode padColumns(PlanNode root, BindingState state) {
    return state.getScannedTables().values().stream()
            .allMatch(table -> table.schema().charLengths().isEmpty())
        ? root
        : PlanNodes.rewriteBottomUp(root, new SparkCharColumns(state)::rewriteNode);
  }

  private PlanNode rewriteNode(PlanNode node) {
    List<? extends Expression> sources =
        switch (node) {
          case Project project -> project.expressions();
          case Union union -> union.inputs().getFirst().outputs();
          case Expand expand -> expand.projections().getFirst();
          default -> List.of();
        };
    for (int index = 0; index < sources.size(); index++) {
      Integer length = lengthsByColumn.get(sources.get(index));
      if (length != null) {
        lengthsByColumn.put(node.outputs().get(index), length);
      }
    }
    return node instanceof Scan scan
        ? padScan(scan)
        : PlanNodes.mapExpressions(node, this::padComparisons);
  }

  private PlanNode padScan(Scan scan) {
    TableSnapshot table = Objects.requireNonNull(state.getScannedTables().get(scan.tableName()));
    List<Column> storedColumns = new ArrayList<>(scan.outputs());
    Map<Column, Expression> paddedValues = new HashMap<>();
    for (Column output : scan.outputs()) {
      Integer length = table.schema().charLengths().get(scan.getColumnName(output));
      if (length != null) {
        Column stored = state.getColumnFactory().createColumn(output.type());
        storedColumns.set(storedColumns.indexOf(output), stored);
        paddedValues.put(output, padText(stored, length));
        lengthsByColumn.put(output, length);
      }
    }
    return PlanNodes.createProject(
        scan.withColumns(scan.columnNames(), storedColumns), scan.outputs(), paddedValues);
  }

  private Expression padComparisons(Expression expression) {
    if (Expressions.isComparison(expression)
        && expression.arguments().stream().anyMatch(lengthsByColumn::containsKey)) {
      List<Integer> lengths =
          expression.arguments().stream().flatMap(operand -> findLength(operand).stream()).toList();
      if (lengths.size() == expression.arguments().size()) {
        int length = Collections.max(lengths);
        return Expressions.mapArguments(expression, operand -> padText(operand, length));
      }
    }
    return Expressions.mapArguments(expression, this::padComparisons);
  }

  /** Returns the length of a CHAR column or a constant. */
  private Optional<Integer> findLength(Expression operand) {
    return ConstantFolder.foldConstants(operand) instanceof Literal constant
        ? Optional.of(constant.text().codePointCount(0, constant.text().length()))
        : Optional.ofNullable(lengthsByColumn.get(operand));
  }

  /** Unlike {@code rpad}, never truncates. */
  private static Expression padText(Expression text, int length) {
    Expression missingCount =
        resolveCall("-", Literal.of(Type.BIGINT, length), resolveCall("length", text));
    Expression spaces =
        resolveCall(
            "repeat", Literal.of(Type.VARCHAR, " "), SeriesPlanner.markInRange(missingCount));
    return ConstantFolder.foldConstants(resolveCall("||", text, spaces));
  }
}
