package dev.waybill.coordinator.planning;

import com.google.common.collect.Iterables;
import com.google.common.graph.Traverser;
import dev.waybill.common.thread.Cancellation;
import dev.waybill.plan.expression.Column;
import dev.waybill.plan.expression.Expression;
import dev.waybill.plan.expression.Expressions;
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
import dev.waybill.sql.rewrite.Joins;
import dev.waybill.sql.rewrite.Lists;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Divides the rows of a plan by the inputs of its unions, and describes each part symbolically. */
final class PlanBranches {
  /** A larger expression stays a column, because nested projections can double its size. */
  private static final int MAX_EXPRESSION_NODE_COUNT = 64;

  /**
   * Rows that each combine one row of every element of {@code scans}.
   *
   * @param values the definitions of columns, in terms of those that have none
   * @param conditions what every row satisfies, in the same terms
   */
  record Branch(
      List<Scan> scans,
      Map<Column, Expression> values,
      List<Expression> conditions,
      List<JoinedInput> joins) {
    Expression resolveColumns(Expression expression) {
      return Expressions.mapColumns(expression, column -> values.getOrDefault(column, column));
    }

    private Branch defineColumns(List<Column> columns, List<? extends Expression> expressions) {
      Map<Column, Expression> definitions = new HashMap<>();
      for (int index = 0; index < columns.size(); index++) {
        Expression value = resolveColumns(expressions.get(index));
        Iterable<Expression> nodes = Traverser.forTree(Expression::arguments).breadthFirst(value);
        if (Iterables.isEmpty(Iterables.skip(nodes, MAX_EXPRESSION_NODE_COUNT))) {
          definitions.put(columns.get(index), value);
        }
      }
      return new Branch(scans, definitions, conditions, joins);
    }

    private Branch addConditions(List<Expression> added) {
      return new Branch(
          scans, values, concatLists(conditions, Lists.map(added, this::resolveColumns)), joins);
    }

    private Branch addJoin(Join join, List<Branch> rightBranches) {
      List<Expression> joinConditions =
          Lists.map(Joins.getAllConditions(join), this::resolveColumns);
      List<JoinedInput> allJoins =
          concatLists(joins, List.of(new JoinedInput(join, joinConditions, rightBranches)));
      if (join.type() != JoinType.INNER || rightBranches.size() != 1) {
        return new Branch(scans, values, conditions, allJoins);
      }
      Branch right = rightBranches.getFirst();
      Map<Column, Expression> definitions = new HashMap<>(values);
      definitions.putAll(right.values);
      return new Branch(
              concatLists(scans, right.scans),
              definitions,
              concatLists(conditions, right.conditions),
              allJoins)
          .addConditions(joinConditions);
    }
  }

  /** The right input of {@code join}. Only the left columns of {@code conditions} are resolved. */
  record JoinedInput(Join join, List<Expression> conditions, List<Branch> branches) {}

  /** The branches that the plan reads but does not return, such as those of subqueries. */
  final List<Branch> innerBranches = new ArrayList<>();

  final List<Branch> outputBranches;

  PlanBranches(PlanNode root) {
    outputBranches = listBranches(root);
  }

  private List<Branch> listBranches(PlanNode node) {
    Cancellation.checkCurrent();
    return switch (node) {
      case Scan scan -> List.of(new Branch(List.of(scan), Map.of(), List.of(), List.of()));
      case Sort _, Limit _, Window _, GroupTopN _ -> listBranches(node.inputs().getFirst());
      case Aggregate aggregate when !aggregate.keys().isEmpty() -> listBranches(aggregate.input());
      case Filter filter ->
          Lists.map(
              listBranches(filter.input()),
              branch -> branch.addConditions(Expressions.splitConjuncts(filter.condition())));
      case Project project ->
          Lists.map(
              listBranches(project.input()),
              branch -> branch.defineColumns(project.outputs(), project.expressions()));
      case Union union ->
          union.inputs().stream()
              .flatMap(input ->
                  listBranches(input).stream()
                      .map(branch -> branch.defineColumns(union.outputs(), input.outputs())))
              .toList();
      case Join join when Joins.isProbeDriven(join.type()) -> {
        List<Branch> rightBranches = listBranches(join.right());
        if (join.type() != JoinType.INNER || rightBranches.size() != 1) {
          innerBranches.addAll(rightBranches);
        }
        yield Lists.map(listBranches(join.left()), branch -> branch.addJoin(join, rightBranches));
      }
      default -> {
        node.inputs().forEach(input -> innerBranches.addAll(listBranches(input)));
        yield List.of(new Branch(List.of(), Map.of(), List.of(), List.of()));
      }
    };
  }

  private static <T> List<T> concatLists(List<T> first, List<T> second) {
    return Stream.concat(first.stream(), second.stream()).toList();
  }
}
