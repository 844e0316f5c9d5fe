package dev.waybill.sql.frontend.binder;

import static dev.waybill.function.FunctionRegistry.resolveCall;
import static dev.waybill.sql.frontend.parser.SqlException.createInvalid;
import static dev.waybill.sql.frontend.parser.SqlException.createUnsupported;

import dev.waybill.common.type.Type;
import dev.waybill.function.NanosecondRange;
import dev.waybill.function.NumericParameters;
import dev.waybill.function.SpecialForms;
import dev.waybill.function.aggregate.AggregateFunction;
import dev.waybill.function.aggregate.AggregateFunctions;
import dev.waybill.plan.expression.AggregateHandle;
import dev.waybill.plan.expression.Column;
import dev.waybill.plan.expression.Expression;
import dev.waybill.plan.node.Aggregate;
import dev.waybill.plan.node.AggregateCall;
import dev.waybill.plan.node.PlanNode;
import dev.waybill.plan.node.Project;
import dev.waybill.sql.frontend.algebra.ColumnFactory;
import dev.waybill.sql.frontend.algebra.Correlation;
import dev.waybill.sql.frontend.algebra.ProjectionBuilder;
import dev.waybill.sql.frontend.binder.DeferredValue.MarkSubquery;
import dev.waybill.sql.frontend.binder.DeferredValue.ScalarSubquery;
import dev.waybill.sql.frontend.parser.SqlParser.ExistsContext;
import dev.waybill.sql.frontend.parser.SqlParser.QueryContext;
import dev.waybill.sql.rewrite.Lists;
import dev.waybill.sql.rewrite.PlanNodes;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BinaryOperator;
import java.util.function.UnaryOperator;

/** Translates the subqueries in expressions to deferred values. */
final class SubqueryBinder {
  private final QueryBinder queries;
  private final Scope scope;
  private final ColumnFactory columnFactory;
  private List<Expression> outerValues = List.of();

  SubqueryBinder(QueryBinder queries, Scope scope) {
    this.queries = queries;
    this.scope = scope;
    this.columnFactory = queries.getState().getColumnFactory();
  }

  Expression bindScalar(QueryContext query) {
    Relation rows = bindRows(query);
    checkColumnCount(query, rows, 1);
    PlanNode plan = projectEncodedValues(rows, rows.getValues());
    Column output =
        deferSubquery(query, List.of(), new ScalarSubquery(plan), plan.outputs().getFirst().type());
    queries.getState().traceParameters(List.of(output), List.of(rows.getValues()));
    return decodeOutput(rows.getValues().getFirst(), output);
  }

  private PlanNode projectEncodedValues(Relation rows, List<Expression> values) {
    List<Expression> encodedValues = Lists.map(values, NanosecondRange::encodeChoice);
    return new Project(rows.plan(), encodedValues, columnFactory.createColumns(encodedValues));
  }

  private static Expression decodeOutput(Expression value, Column output) {
    return NanosecondRange.dropsNanoseconds(value) ? NanosecondRange.decodeChoice(output) : output;
  }

  /** Binds {@code ARRAY(query)}, whose elements have the order of the query. */
  Expression bindList(QueryContext query) {
    Relation rows = bindRows(query);
    checkColumnCount(query, rows, 1);
    var projection = new ProjectionBuilder(rows.plan(), columnFactory);
    List<Column> inputs = projection.addColumns(rows.getValues());
    AggregateFunction function = AggregateFunctions.resolve("list", Column.getTypes(inputs));
    var call =
        new AggregateCall(
            function.handle(),
            function.argumentTypes(),
            inputs,
            false,
            null,
            rows.ordering(),
            List.of(columnFactory.createColumn(function.resultType())));
    var plan = new Aggregate(projection.build(), Aggregate.Step.SINGLE, List.of(), List.of(call));
    return resolveCall(
        "coalesce",
        deferSubquery(query, List.of(), new ScalarSubquery(plan), function.resultType()),
        resolveCall("list_value"));
  }

  Expression bindExists(ExistsContext syntax) {
    return deferSubquery(
        syntax.query(),
        List.of(),
        new MarkSubquery(bindRows(syntax.query()).plan(), null),
        Type.BOOLEAN);
  }

  /** Binds {@code (fields) operator ANY (query)}. */
  Expression bindAny(String operator, List<Expression> fields, QueryContext query) {
    return bindAny(
        operator, fields, query, (field, column) -> resolveCall(operator, field, column));
  }

  /** {@code comparison} applies {@code operator} to a field and a column of the query. */
  Expression bindAny(
      String operator,
      List<Expression> fields,
      QueryContext query,
      BinaryOperator<Expression> comparison) {
    Relation rows = bindRows(query);
    checkColumnCount(query, rows, fields.size());
    List<Expression> values = new ArrayList<>();
    for (Expression value : rows.getValues()) {
      values.add(
          NumericParameters.convertBesideNumber(List.of(fields.get(values.size()), value))
              .getLast());
    }
    PlanNode plan = projectEncodedValues(rows, values);
    List<Expression> comparisons = new ArrayList<>();
    for (Column output : plan.outputs()) {
      int index = comparisons.size();
      comparisons.add(comparison.apply(fields.get(index), decodeOutput(values.get(index), output)));
    }
    if (!operator.equals("=") && !operator.equals("<>")) {
      if (fields.size() > 1) {
        throw createUnsupported(query, "An ordering comparison of a row with ANY or ALL");
      }
      if (Correlation.findFreeColumns(plan).isEmpty()) {
        // The extreme is that of the converted values, whose order can differ from that of a text.
        List<Expression> operands = comparisons.getFirst().arguments();
        plan =
            retainExtremeAndNull(
                plan,
                operands.getLast(),
                operator.startsWith(">") ? AggregateHandle.MIN : AggregateHandle.MAX);
        comparisons.set(0, comparison.apply(operands.getFirst(), plan.outputs().getFirst()));
      }
    }
    Expression condition =
        operator.equals("=")
            ? SpecialForms.createAnd(comparisons)
            : SpecialForms.createOr(comparisons);
    return queries
        .getState()
        .convertInResult(
            deferSubquery(query, fields, new MarkSubquery(plan, condition), Type.BOOLEAN), query);
  }

  /** An ordering comparison needs a nested-loop join, but at most two rows decide its result. */
  private PlanNode retainExtremeAndNull(
      PlanNode plan, Expression operand, AggregateHandle function) {
    var projection = new ProjectionBuilder(plan, columnFactory);
    Column value = projection.addColumn(operand);
    Column isNull = projection.addColumn(resolveCall("is_null", operand));
    List<Column> outputs = columnFactory.createColumns(List.of(value));
    var call =
        new AggregateCall(
            function, List.of(value.type()), List.of(value), false, null, List.of(), outputs);
    return PlanNodes.selectColumns(
        new Aggregate(projection.build(), Aggregate.Step.SINGLE, List.of(isNull), List.of(call)),
        outputs);
  }

  private Relation bindRows(QueryContext query) {
    int startIndex = scope.getResolvedValues().size();
    Relation rows = queries.bindQuery(query, scope);
    outerValues =
        List.copyOf(
            scope.getResolvedValues().subList(startIndex, scope.getResolvedValues().size()));
    return rows;
  }

  private static void checkColumnCount(QueryContext query, Relation rows, int expectedCount) {
    if (rows.columns().size() != expectedCount) {
      throw createInvalid(
          query,
          "The subquery returns %d columns; expected %d"
              .formatted(rows.columns().size(), expectedCount));
    }
  }

  /**
   * Subqueries with equal tokens, parameter values and outer references share one placeholder, so
   * that one can be a group key.
   */
  private Column deferSubquery(
      QueryContext query, List<Expression> operands, DeferredValue value, Type type) {
    return scope.deferValue(
        List.of(
            queries
                .getState()
                .getParameters()
                .createSyntaxKey(query.getParent(), UnaryOperator.identity()),
            outerValues,
            operands,
            type),
        value,
        columnFactory.createColumn(type),
        query);
  }
}
