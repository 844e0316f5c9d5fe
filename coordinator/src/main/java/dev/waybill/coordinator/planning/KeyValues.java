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
import java.util.function.Predicate;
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
      ColumnBounds bounds = computeBounds(tables);
      return !bounds.mayHaveNull()
          && (!bounds.mayHaveValues()
              || Stream.of(
                      Optional.ofNullable(bounds.minimum()), Optional.ofNullable(bounds.maximum()))
                  .allMatch(bound -> bound.map(Origin::formatBound).equals(Optional.of(value))));
    }

    /** Returns the key of all rows, if the bounds of a scanned table prove that they have one. */
    Optional<Literal> findOnlyValue(Map<String, TableSnapshot> tables) {
      return Optional.ofNullable(computeBounds(tables).minimum())
          .filter(bound -> isKeyType(column.type()) && hasOnlyValue(formatBound(bound), tables))
          .map(bound ->
              Literal.of(column.type(), bound instanceof byte[] ? formatBound(bound) : bound));
    }

    ColumnBounds computeBounds(Map<String, TableSnapshot> tables) {
      if (!(node instanceof Scan scan)) {
        return ColumnBounds.UNKNOWN;
      }
      TableSnapshot table = Objects.requireNonNull(tables.get(scan.tableName()));
      int fieldIndex = table.schema().findFieldIndex(scan.getColumnName(column));
      return fieldIndex < 0
          ? ColumnBounds.UNKNOWN
          : table.selectFiles(FileFilter.ALL_FILES).computeBounds(fieldIndex);
    }

    private static String formatBound(Object bound) {
      return bound instanceof byte[] bytes ? new String(bytes, UTF_8) : bound.toString();
    }
  }

  /** Returns the only value, besides NULL, of {@code column} that {@code condition} rejects. */
  static Optional<String> findExcludedValue(Expression condition, Column column) {
    Optional<Literal> value =
        condition instanceof Call call && call.function() == CoreFunction.NOT
            ? matchComparison(call.arguments().getFirst(), column, ComparisonOperator.EQUAL)
            : matchComparison(condition, column, ComparisonOperator.NOT_EQUAL);
    return value.flatMap(KeyValues::formatValue);
  }

  /** Returns the constant if {@code condition} is {@code column operator constant}. */
  private static Optional<Literal> matchComparison(
      Expression condition, Column column, ComparisonOperator operator) {
    Expression comparison =
        condition instanceof Call call && call.function() == CoreFunction.IS_NOT_DISTINCT_FROM
            ? new Call(ComparisonOperator.EQUAL, call.arguments(), call.type())
            : condition;
    return Optional.ofNullable(Comparison.match(ConstantFolder.foldConstants(comparison)))
        .filter(match -> match.operator() == operator && removeCast(match.value()).equals(column))
        .map(Comparison::literal);
  }

  /**
   * Returns the origins of the rows of {@code node} whose {@code column} may not be a constant that
   * satisfies {@code isExpected}.
   */
  static List<Origin> listOtherOrigins(
      PlanNode node, Column column, Predicate<Literal> isExpected) {
    return switch (node) {
      case Filter filter ->
          Expressions.splitConjuncts(filter.condition()).stream()
                  .flatMap(term -> matchComparison(term, column, ComparisonOperator.EQUAL).stream())
                  .anyMatch(isExpected)
              ? List.of()
              : listOtherOrigins(filter.input(), column, isExpected);
      case Project project -> {
        Expression source = project.expressions().get(project.outputs().indexOf(column));
        yield switch (removeCast(ConstantFolder.foldConstants(source))) {
          case Column input -> listOtherOrigins(project.input(), input, isExpected);
          case Literal literal when isExpected.test(literal) -> List.of();
          default -> List.of(new Origin(node, column));
        };
      }
      case Sort _, Limit _, GroupTopN _, Window _
          when node.inputs().getFirst().outputs().contains(column) ->
          listOtherOrigins(node.inputs().getFirst(), column, isExpected);
      case Aggregate aggregate when aggregate.keys().contains(column) ->
          listOtherOrigins(aggregate.input(), column, isExpected);
      case Join join
          when LEFT_PRESERVING_TYPES.contains(join.type())
              && join.left().outputs().contains(column) ->
          listOtherOrigins(join.left(), column, isExpected);
      case Join join when join.type() == JoinType.INNER ->
          listOtherOrigins(join.right(), column, isExpected);
      case Union union -> {
        int index = union.outputs().indexOf(column);
        yield union.inputs().stream()
            .flatMap(
                input -> listOtherOrigins(input, input.outputs().get(index), isExpected).stream())
            .toList();
      }
      default -> List.of(new Origin(node, column));
    };
  }

  private static boolean isKeyType(Type type) {
    return type.isInteger() || KEY_TYPES.contains(type);
  }

  private static Expression removeCast(Expression expression) {
    return expression.type().isInteger() ? CopiedRows.removeLosslessCast(expression) : expression;
  }

  static Optional<String> formatValue(Literal literal) {
    return isKeyType(literal.type())
        ? Optional.ofNullable(literal.getValue()).map(Object::toString)
        : Optional.empty();
  }
}
