package dev.waybill.coordinator.planning;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.waybill.common.type.Type;
import dev.waybill.function.ConstantFolder;
import dev.waybill.plan.expression.Call;
import dev.waybill.plan.expression.Column;
import dev.waybill.plan.expression.ComparisonOperator;
import dev.waybill.plan.expression.CoreFunction;
import dev.waybill.plan.expression.Expression;
import dev.waybill.plan.expression.Expressions;
import dev.waybill.plan.expression.Literal;
import dev.waybill.plan.node.Aggregate;
import dev.waybill.plan.node.Filter;
import dev.waybill.plan.node.GroupTopN;
import dev.waybill.plan.node.Join;
import dev.waybill.plan.node.JoinType;
import dev.waybill.plan.node.Limit;
import dev.waybill.plan.node.PlanNode;
import dev.waybill.plan.node.Project;
import dev.waybill.plan.node.Scan;
import dev.waybill.plan.node.Sort;
import dev.waybill.plan.node.Union;
import dev.waybill.plan.node.Window;
import dev.waybill.sql.rewrite.Comparison;
import dev.waybill.storage.table.ColumnBounds;
import dev.waybill.storage.table.FileFilter;
import dev.waybill.storage.table.TableSnapshot;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** Finds the constants that a plan gives to a column, or compares with it. */
final class KeyValues {
  /** The types, besides integers, whose values are equal exactly if their texts are. */
  private static final Set<Type> KEY_TYPES =
      Set.of(Type.VARCHAR, Type.DATE, Type.TIMESTAMP, Type.TIMESTAMPTZ);

  /** The joins that never replace the columns of their left input by NULL. */
  private static final Set<JoinType> LEFT_PRESERVING_TYPES =
      Set.of(JoinType.INNER, JoinType.LEFT, JoinType.LEFT_SEMI, JoinType.LEFT_ANTI, JoinType.MARK);

  private KeyValues() {}

  /** A node that produces rows, and its output that has their key. */
  record Origin(PlanNode node, Column column) {
    /** Returns whether the bounds of a scanned table prove that every key is {@code value}. */
    boolean hasOnlyValue(String value, Map<String, TableSnapshot> tables) {
      if (!(node instanceof Scan scan)) {
        return false;
      }
      TableSnapshot table = Objects.requireNonNull(tables.get(scan.tableName()));
      ColumnBounds bounds =
          table
              .selectFiles(FileFilter.ALL_FILES)
              .computeBounds(table.schema().findFieldIndex(scan.getColumnName(column)));
      return !bounds.mayHaveNull()
          && (!bounds.mayHaveValues()
              || Stream.of(
                      Optional.ofNullable(bounds.minimum()), Optional.ofNullable(bounds.maximum()))
                  .allMatch(bound -> bound.map(Origin::formatBound).equals(Optional.of(value))));
    }

    private static String formatBound(Object bound) {
      return bound instanceof byte[] bytes ? new String(bytes, UTF_8) : bound.toString();
    }
  }

  /** Returns the only value, besides NULL, of {@code column} that {@code condition} rejects. */
  static Optional<String> findExcludedValue(Expression condition, Column column) {
    return condition instanceof Call call && call.function() == CoreFunction.NOT
        ? matchComparison(call.arguments().getFirst(), column, ComparisonOperator.EQUAL)
        : matchComparison(condition, column, ComparisonOperator.NOT_EQUAL);
  }

  /** Returns the text of the constant if {@code condition} is {@code column operator constant}. */
  private static Optional<String> matchComparison(
      Expression condition, Column column, ComparisonOperator operator) {
    Expression comparison =
        condition instanceof Call call && call.function() == CoreFunction.IS_NOT_DISTINCT_FROM
            ? new Call(ComparisonOperator.EQUAL, call.arguments(), call.type())
            : condition;
    return Optional.ofNullable(Comparison.match(ConstantFolder.foldConstants(comparison)))
        .filter(match -> match.operator() == operator && removeCast(match.value()).equals(column))
        .flatMap(match -> formatValue(match.literal()));
  }

  /**
   * Returns the origins of the rows of {@code node} whose {@code column} may not be {@code value}.
   */
  static List<Origin> listOtherOrigins(PlanNode node, Column column, String value) {
    return switch (node) {
      case Filter filter ->
          Expressions.splitConjuncts(filter.condition()).stream()
                  .flatMap(term -> matchComparison(term, column, ComparisonOperator.EQUAL).stream())
                  .anyMatch(value::equals)
              ? List.of()
              : listOtherOrigins(filter.input(), column, value);
      case Project project -> {
        Expression source = project.expressions().get(project.outputs().indexOf(column));
        yield switch (removeCast(ConstantFolder.foldConstants(source))) {
          case Column input -> listOtherOrigins(project.input(), input, value);
          case Literal literal when formatValue(literal).equals(Optional.of(value)) -> List.of();
          default -> List.of(new Origin(node, column));
        };
      }
      case Sort _, Limit _, GroupTopN _, Window _
          when node.inputs().getFirst().outputs().contains(column) ->
          listOtherOrigins(node.inputs().getFirst(), column, value);
      case Aggregate aggregate when aggregate.keys().contains(column) ->
          listOtherOrigins(aggregate.input(), column, value);
      case Join join
          when LEFT_PRESERVING_TYPES.contains(join.type())
              && join.left().outputs().contains(column) ->
          listOtherOrigins(join.left(), column, value);
      case Join join when join.type() == JoinType.INNER ->
          listOtherOrigins(join.right(), column, value);
      case Union union -> {
        int index = union.outputs().indexOf(column);
        yield union.inputs().stream()
            .flatMap(input -> listOtherOrigins(input, input.outputs().get(index), value).stream())
            .toList();
      }
      default -> List.of(new Origin(node, column));
    };
  }

  private static Expression removeCast(Expression expression) {
    return expression.type().isInteger() ? CopiedRows.removeLosslessCast(expression) : expression;
  }

  private static Optional<String> formatValue(Literal literal) {
    return literal.type().isInteger() || KEY_TYPES.contains(literal.type())
        ? Optional.ofNullable(literal.getValue()).map(Object::toString)
        : Optional.empty();
  }
}
