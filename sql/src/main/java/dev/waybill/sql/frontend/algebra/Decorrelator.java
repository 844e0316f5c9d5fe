package dev.waybill.sql.frontend.algebra;

import static dev.waybill.sql.frontend.algebra.LogicalPlans.concatenate;

import dev.waybill.common.type.Type;
import dev.waybill.function.FunctionRegistry;
import dev.waybill.plan.expression.AggregateHandle;
import dev.waybill.plan.expression.Column;
import dev.waybill.plan.expression.CoreFunction;
import dev.waybill.plan.expression.Expression;
import dev.waybill.plan.expression.Literal;
import dev.waybill.plan.expression.SpecialForm;
import dev.waybill.plan.node.Aggregate;
import dev.waybill.plan.node.AggregateCall;
import dev.waybill.plan.node.ConstantRows;
import dev.waybill.plan.node.Filter;
import dev.waybill.plan.node.Join;
import dev.waybill.plan.node.JoinType;
import dev.waybill.plan.node.Limit;
import dev.waybill.plan.node.PlanNode;
import dev.waybill.plan.node.Project;
import dev.waybill.plan.node.Sort;
import dev.waybill.plan.node.Unnest;
import dev.waybill.plan.node.Window;
import dev.waybill.sql.rewrite.Aggregates;
import dev.waybill.sql.rewrite.Joins;
import dev.waybill.sql.rewrite.PlanNodes;
import java.util.List;
import java.util.Optional;

/**
 * Joins an outer plan with a subquery whose expressions may reference its columns. The result has
 * at least the columns of the outer plan, and no reference from one join input to the other.
 */
public final class Decorrelator {
  private final PlanNode outer;
  private final PlanNode subquery;
  private final ColumnFactory columnFactory;
  private final Correlation correlation;

  public Decorrelator(PlanNode outer, PlanNode subquery, ColumnFactory columnFactory) {
    this.outer = outer;
    this.subquery = subquery;
    this.columnFactory = columnFactory;
    this.correlation = new Correlation(outer, subquery);
  }

  /** Joins a FROM item. If it is correlated, {@code type} must be neither RIGHT nor FULL. */
  public PlanNode joinRows(JoinType type, List<Expression> conjuncts) {
    boolean returnsOnlyMatches =
        type == JoinType.INNER || (type == JoinType.LEFT && conjuncts.isEmpty());
    if (correlation.isCorrelated(subquery) && returnsOnlyMatches && hasExactlyOneRow(subquery)) {
      return PlanNodes.createFilter(joinSingleRow(subquery), conjuncts);
    }
    Optional<PlanNode> unnested =
        switch (type) {
          case INNER ->
              correlation.isCorrelated(subquery) && !subquery.findNodes(Unnest.class).isEmpty()
                  ? ListSubquery.applyOperators(outer, subquery)
                      .map(plan -> PlanNodes.createFilter(plan, conjuncts))
                  : Optional.empty();
          case LEFT ->
              findListSubquery(subquery)
                  .map(rows -> rows.addConditions(conjuncts).joinLeft(outer, columnFactory));
          default -> Optional.empty();
        };
    if (unnested.isPresent()) {
      return unnested.get();
    }
    JoinInput input = removeCorrelation(subquery);
    return LogicalPlans.createJoin(
        type, outer, input.plan(), concatenate(input.conjuncts(), conjuncts));
  }

  /** Appends the result of EXISTS, IN or ANY. */
  public PlanNode joinMark(Join.Mark mark) {
    Optional<Expression> test =
        findListSubquery(subquery).map(elements -> elements.testRows(mark.condition()));
    if (test.isPresent()) {
      return LogicalPlans.appendColumns(outer, List.of(test.get()), List.of(mark.output()));
    }
    PlanNode rows = mark.condition() == null ? simplifyExistenceTest(subquery) : subquery;
    if (mark.condition() == null && Correlation.findFreeColumns(rows).isEmpty()) {
      rows = new Limit(PlanNodes.selectColumns(rows, List.of()), 0, 1);
    }
    JoinInput input = removeCorrelation(rows);
    return Joins.createJoin(JoinType.MARK, outer, input.plan(), input.conjuncts(), mark);
  }

  /**
   * Appends {@code value} of the subquery's only row, or NULL if it has none, as {@code output}.
   * Several rows are an error only for the outer rows where {@code guard} is true.
   */
  public PlanNode joinScalar(Column value, Column output, Expression guard) {
    if (hasAtMostOneRow(subquery)) {
      PlanNode joined =
          joinRows(hasExactlyOneRow(subquery) ? JoinType.INNER : JoinType.LEFT, List.of());
      return LogicalPlans.appendColumns(joined, List.of(value), List.of(output));
    }
    Column anyValue = columnFactory.createColumn(value.type());
    Column rowCount = columnFactory.createColumn(Type.BIGINT);
    List<AggregateCall> calls =
        List.of(
            Aggregates.createCall(AggregateHandle.MIN, List.of(value), null, anyValue),
            Aggregates.createCall(AggregateHandle.COUNT, List.of(), null, rowCount));
    var aggregate = new Aggregate(subquery, Aggregate.Step.SINGLE, List.of(), calls);
    Expression checkedValue =
        applyGuard(
            guard,
            applyGuard(
                FunctionRegistry.resolveCall(CoreFunction.REQUIRE_SINGLE_ROW, rowCount), anyValue));
    // A correlated check follows the join, so a group that no outer row uses cannot fail the query.
    // Any other check precedes it, where it does not prevent filter pushdown or join reordering.
    return correlation.isCorrelated(subquery) || !guard.equals(Literal.TRUE)
        ? LogicalPlans.appendColumns(
            joinSingleRow(aggregate), List.of(checkedValue), List.of(output))
        : joinSingleRow(new Project(aggregate, List.of(checkedValue), List.of(output)));
  }

  /** Returns {@code CASE WHEN guard THEN value END}. */
  public static Expression applyGuard(Expression guard, Expression value) {
    return guard.equals(Literal.TRUE)
        ? value
        : new SpecialForm(
            SpecialForm.Form.CASE,
            List.of(guard, value, Literal.of(value.type(), null)),
            value.type());
  }

  private Optional<ListSubquery> findListSubquery(PlanNode node) {
    return correlation.isCorrelated(node) ? ListSubquery.analyzePlan(node) : Optional.empty();
  }

  private JoinInput removeCorrelation(PlanNode node) {
    return new PredicatePullUp(correlation, columnFactory)
        .pullPredicates(node)
        .orElseGet(() -> {
          JoinInput.Grouped groups = pushDomain(node);
          return new JoinInput(groups.plan(), groups.conjuncts());
        });
  }

  private JoinInput.Grouped pushDomain(PlanNode node) {
    return new DomainPushDown(
            outer,
            correlation,
            Correlation.containsExpression(node, Guards::canFail),
            columnFactory)
        .rewriteSubquery(node);
  }

  /**
   * Evaluates the projections of a one-row plan above the join, where outer columns are visible.
   */
  private PlanNode joinSingleRow(PlanNode node) {
    if (!correlation.isCorrelated(node)) {
      return node.outputs().isEmpty()
          ? outer
          : LogicalPlans.createJoin(JoinType.INNER, outer, node, List.of());
    }
    if (node instanceof Project project) {
      return new Project(
          joinSingleRow(project.input()),
          concatenate(outer.outputs(), project.expressions()),
          concatenate(outer.outputs(), project.outputs()));
    }
    var aggregate = (Aggregate) node;
    Optional<List<Expression>> results =
        findListSubquery(aggregate.input()).flatMap(rows -> rows.aggregateRows(aggregate.calls()));
    if (results.isPresent()) {
      return LogicalPlans.appendColumns(outer, results.get(), aggregate.outputs());
    }
    JoinInput.Grouped groups =
        new PredicatePullUp(correlation, columnFactory)
            .pullPredicates(aggregate.input())
            .flatMap(input -> input.findGroups(columnFactory))
            .orElseGet(() -> pushDomain(aggregate.input()));
    return joinAggregates(outer, groups, aggregate.calls(), columnFactory);
  }

  /** Appends to each row of {@code left} the results of {@code calls} over its group. */
  static PlanNode joinAggregates(
      PlanNode left,
      JoinInput.Grouped groups,
      List<AggregateCall> calls,
      ColumnFactory columnFactory) {
    return LogicalPlans.completeEmptyGroups(
        calls,
        copiedCalls -> {
          var aggregate =
              new Aggregate(groups.plan(), Aggregate.Step.SINGLE, groups.keys(), copiedCalls);
          return LogicalPlans.createJoin(JoinType.LEFT, left, aggregate, groups.conjuncts());
        },
        columnFactory);
  }

  /** Removes the operators that do not affect whether a row exists. */
  private static PlanNode simplifyExistenceTest(PlanNode node) {
    boolean isRedundant =
        switch (node) {
          case Project _, Sort _, Window _ -> true;
          case Aggregate aggregate -> !aggregate.keys().isEmpty();
          case Limit limit -> limit.offset() == 0 && limit.count() > 0;
          default -> false;
        };
    return isRedundant ? simplifyExistenceTest(node.inputs().getFirst()) : node;
  }

  static boolean hasExactlyOneRow(PlanNode node) {
    return switch (node) {
      case Project project -> hasExactlyOneRow(project.input());
      case Aggregate aggregate -> aggregate.keys().isEmpty();
      case ConstantRows constant -> constant.rows().size() == 1;
      default -> false;
    };
  }

  public static boolean hasAtMostOneRow(PlanNode node) {
    return switch (node) {
      case Project _, Filter _ -> hasAtMostOneRow(node.inputs().getFirst());
      case Limit limit -> limit.count() <= 1;
      default -> hasExactlyOneRow(node);
    };
  }
}
