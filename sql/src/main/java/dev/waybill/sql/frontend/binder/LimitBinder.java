package dev.waybill.sql.frontend.binder;

import static dev.waybill.function.FunctionRegistry.resolveCall;
import static dev.waybill.sql.frontend.parser.SqlException.attachPosition;
import static dev.waybill.sql.frontend.parser.SqlException.createInvalid;
import static dev.waybill.sql.frontend.parser.SqlException.createUnsupported;

import dev.waybill.common.type.Type;
import dev.waybill.function.ConstantFolder;
import dev.waybill.function.SpecialForms;
import dev.waybill.function.TypeCoercion;
import dev.waybill.plan.expression.Column;
import dev.waybill.plan.expression.Expression;
import dev.waybill.plan.expression.Literal;
import dev.waybill.plan.node.Limit;
import dev.waybill.plan.node.PlanNode;
import dev.waybill.sql.frontend.algebra.LogicalPlans;
import dev.waybill.sql.frontend.parser.SqlParser.ExpressionContext;
import dev.waybill.sql.frontend.parser.SqlParser.LimitContext;
import dev.waybill.sql.frontend.parser.SqlParser.OffsetContext;
import dev.waybill.sql.frontend.parser.Syntax;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Translates LIMIT, FETCH and OFFSET. In the default dialect, a NULL value is equivalent to an
 * absent clause.
 */
final class LimitBinder {
  private final BindingState state;
  private final Scope scope = Scope.createEmpty(null);
  private final ExpressionBinder binder;

  LimitBinder(QueryBinder queries) {
    this.state = queries.getState();
    this.binder = new ExpressionBinder(queries, scope);
  }

  Relation applyLimit(
      Relation input, @Nullable LimitContext limit, @Nullable OffsetContext offsetClause) {
    if (limit != null && limit.TIES() != null) {
      throw createUnsupported(limit, "FETCH WITH TIES");
    }
    Expression count =
        bindRowCount(
            limit == null ? null : limit.expression(),
            limit != null && limit.FETCH() != null ? 1 : Limit.UNLIMITED);
    Expression offset = bindRowCount(offsetClause == null ? null : offsetClause.expression(), 0);
    if (!(count instanceof Literal constantCount && offset instanceof Literal constantOffset)) {
      return input.withPlan(filterByRowNumber(input, offset, count));
    }
    return constantCount.low() == Limit.UNLIMITED && constantOffset.low() == 0
        ? input
        : input.withPlan(createLimit(input, constantOffset.low(), constantCount.low()));
  }

  private Limit createLimit(Relation input, long offset, long count) {
    PlanNode rows =
        input.ordering().isEmpty() || count > Long.MAX_VALUE - offset
            ? input.plan()
            : state
                .getSeriesPlanner()
                .truncateSeries(input.plan(), input.ordering().getFirst(), offset + count);
    return new Limit(input.withPlan(rows).createSortedPlan(), offset, count);
  }

  /** Returns a BIGINT literal, unless {@code syntax} contains a subquery. */
  private Expression bindRowCount(@Nullable ExpressionContext syntax, long defaultCount) {
    Literal defaultValue = Literal.of(Type.BIGINT, defaultCount);
    if (syntax == null) {
      return defaultValue;
    }
    state.getParameters().requireType(syntax, Type.BIGINT);
    Expression written = binder.bindNumericOperand(syntax);
    if (state.getQueryRules().rejectsAmbiguity()
        && state.getParameters().hasValues()
        && (!written.type().isInteger()
            || (ConstantFolder.foldConstants(written) instanceof Literal literal
                && literal.isNull()))) {
      throw createInvalid(
          syntax,
          "LIMIT or OFFSET must be an integer other than NULL: " + Syntax.getSourceText(syntax));
    }
    Expression value =
        SpecialForms.createCoalesce(
            List.of(TypeCoercion.coerce(written, Type.BIGINT), defaultValue));
    if (!Constants.isConstant(value)) {
      return value;
    }
    Literal count =
        attachPosition(
            syntax,
            () ->
                Constants.evaluateConstant(
                    state.getDialect(), value, Type.BIGINT, "LIMIT or OFFSET"));
    if (count.low() < 0) {
      throw createInvalid(syntax, "LIMIT or OFFSET must not be negative: " + count.low());
    }
    return count;
  }

  private PlanNode filterByRowNumber(Relation input, Expression offset, Expression count) {
    Column rowNumber = state.getColumnFactory().createColumn(Type.BIGINT);
    var builder =
        new PlanBuilder(
            state,
            scope,
            LogicalPlans.appendRowNumber(input.plan(), List.of(), input.ordering(), rowNumber));
    builder.addFilter(
        resolveCall(
            "between", resolveCall("-", rowNumber, offset), Literal.of(Type.BIGINT, 1L), count));
    return builder.getPlan();
  }
}
