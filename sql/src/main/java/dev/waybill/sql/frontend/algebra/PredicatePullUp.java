package dev.waybill.sql.frontend.algebra;

import static dev.waybill.sql.frontend.algebra.LogicalPlans.concatenate;

import dev.waybill.plan.expression.Column;
import dev.waybill.plan.expression.Expression;
import dev.waybill.plan.expression.Expressions;
import dev.waybill.plan.node.Aggregate;
import dev.waybill.plan.node.Filter;
import dev.waybill.plan.node.Join;
import dev.waybill.plan.node.JoinType;
import dev.waybill.plan.node.Limit;
import dev.waybill.plan.node.PlanNode;
import dev.waybill.plan.node.Project;
import dev.waybill.plan.node.Sort;
import dev.waybill.plan.node.SortKey;
import dev.waybill.plan.node.Window;
import dev.waybill.sql.rewrite.Joins;
import dev.waybill.sql.rewrite.Lists;
import dev.waybill.sql.rewrite.PlanNodes;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/**
 * Decorrelates a subquery by moving its correlated predicates to its root, where they become the
 * join condition. It does not copy the outer plan, but applies only to some subqueries.
 */
final class PredicatePullUp {
  private final Correlation correlation;
  private final ColumnFactory columnFactory;

  PredicatePullUp(Correlation correlation, ColumnFactory columnFactory) {
    this.correlation = correlation;
    this.columnFactory = columnFactory;
  }

  /** Returns empty if an outer reference cannot move above {@code node}. */
  Optional<JoinInput> pullPredicates(PlanNode node) {
    if (!correlation.isCorrelated(node)) {
      return Optional.of(new JoinInput(node, List.of()));
    }
    return switch (node) {
      case Filter filter ->
          pullPredicates(filter.input())
              .map(input -> addConjuncts(input, Expressions.splitConjuncts(filter.condition())));
      case Project project when !correlation.hasCorrelatedExpression(project) ->
          pullPredicates(project.input()).map(input -> pullThroughProject(project, input));
      case Join join when join.type() == JoinType.INNER -> pullThroughInnerJoin(join);
      case Join join when isCorrelatedOnlyInPreservedInput(join) ->
          pullPredicates(join.left()).map(left -> pullThroughLeftInput(join, left));
      case Aggregate aggregate when !aggregate.keys().isEmpty() ->
          applyToGroups(
              aggregate.input(),
              input ->
                  new Aggregate(
                      input.plan(),
                      aggregate.step(),
                      Lists.union(aggregate.keys(), input.keys()),
                      aggregate.calls()));
      case Window window ->
          applyToGroups(
              window.input(),
              input ->
                  new Window(
                      input.plan(),
                      Lists.union(window.partitionBy(), input.keys()),
                      window.orderBy(),
                      window.tieBreakers(),
                      window.calls()));
      case Sort sort -> pullPredicates(sort.input());
      case Limit limit -> {
        List<SortKey> orderBy = limit.input() instanceof Sort sort ? sort.keys() : List.of();
        yield applyToGroups(
            limit.input(),
            input ->
                LogicalPlans.limitGroups(
                    input.plan(),
                    input.keys(),
                    orderBy,
                    limit.offset(),
                    limit.count(),
                    columnFactory));
      }
      default -> Optional.empty();
    };
  }

  private JoinInput addConjuncts(JoinInput input, List<Expression> conjuncts) {
    List<Expression> localConjuncts = new ArrayList<>();
    List<Expression> pulledConjuncts = new ArrayList<>(input.conjuncts());
    for (Expression conjunct : conjuncts) {
      (correlation.isCorrelated(conjunct) ? pulledConjuncts : localConjuncts).add(conjunct);
    }
    if (!pulledConjuncts.isEmpty()) {
      List<Expression> guardedConjuncts =
          Lists.filter(localConjuncts, conjunct -> Guards.requiresGuard(conjunct, input.plan()));
      localConjuncts.removeAll(guardedConjuncts);
      pulledConjuncts.addAll(guardedConjuncts);
    }
    return new JoinInput(PlanNodes.createFilter(input.plan(), localConjuncts), pulledConjuncts);
  }

  private static JoinInput pullThroughProject(Project project, JoinInput input) {
    List<Column> outputs = Lists.union(project.outputs(), findConjunctColumns(input));
    List<Expression> expressions =
        concatenate(
            project.expressions(), outputs.subList(project.outputs().size(), outputs.size()));
    return new JoinInput(new Project(input.plan(), expressions, outputs), input.conjuncts());
  }

  private Optional<JoinInput> pullThroughInnerJoin(Join join) {
    Optional<JoinInput> left = pullPredicates(join.left());
    Optional<JoinInput> right = pullPredicates(join.right());
    if (left.isEmpty() || right.isEmpty()) {
      return Optional.empty();
    }
    PlanNode product =
        LogicalPlans.createJoin(JoinType.INNER, left.get().plan(), right.get().plan(), List.of());
    var input =
        new JoinInput(product, concatenate(left.get().conjuncts(), right.get().conjuncts()));
    return Optional.of(addConjuncts(input, Joins.getConditions(join)));
  }

  private boolean isCorrelatedOnlyInPreservedInput(Join join) {
    return join.type() != JoinType.RIGHT
        && join.type() != JoinType.FULL
        && !correlation.hasCorrelatedExpression(join)
        && !correlation.isCorrelated(join.right());
  }

  private static JoinInput pullThroughLeftInput(Join join, JoinInput left) {
    List<Column> outputs = Lists.union(join.outputs(), findConjunctColumns(left));
    return new JoinInput(
        new Join(
            join.type(),
            left.plan(),
            join.right(),
            join.keys(),
            join.residual(),
            join.mark(),
            outputs),
        left.conjuncts());
  }

  private Optional<JoinInput> applyToGroups(
      PlanNode input, Function<JoinInput.Grouped, PlanNode> operatorFactory) {
    return pullPredicates(input)
        .flatMap(pulled -> pulled.findGroups(columnFactory))
        .map(grouped -> new JoinInput(operatorFactory.apply(grouped), grouped.conjuncts()));
  }

  private static List<Column> findConjunctColumns(JoinInput input) {
    return Lists.filter(
        Expressions.findColumns(input.conjuncts()), input.plan().outputs()::contains);
  }
}
