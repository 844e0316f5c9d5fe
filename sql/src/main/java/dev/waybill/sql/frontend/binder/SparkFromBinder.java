package dev.waybill.sql.frontend.binder;

import static dev.waybill.sql.frontend.parser.SqlException.createInvalid;
import static dev.waybill.sql.frontend.parser.SqlException.createUnsupported;

import com.google.common.math.BigIntegerMath;
import dev.waybill.common.type.Type;
import dev.waybill.plan.expression.Literal;
import dev.waybill.sql.frontend.algebra.Decorrelator;
import dev.waybill.sql.frontend.nullability.Nullability;
import dev.waybill.sql.frontend.parser.SqlException;
import dev.waybill.sql.frontend.parser.SqlParser;
import dev.waybill.sql.frontend.parser.SqlParser.ExpressionContext;
import dev.waybill.sql.frontend.parser.SqlParser.FunctionTableContext;
import dev.waybill.sql.frontend.parser.SqlParser.JoinClauseContext;
import dev.waybill.sql.frontend.parser.SqlParser.JoinedTableContext;
import dev.waybill.sql.frontend.parser.SqlParser.LateralViewContext;
import dev.waybill.sql.frontend.parser.SqlParser.PivotTableContext;
import dev.waybill.sql.frontend.parser.SqlParser.TableContext;
import dev.waybill.sql.frontend.parser.SqlParser.UnpivotTableContext;
import dev.waybill.sql.frontend.parser.Syntax;
import dev.waybill.sql.rewrite.Lists;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * Translates Spark's FROM clause. A comma has the precedence of JOIN, and only a LATERAL item sees
 * the items to its left.
 */
final class SparkFromBinder {
  private final QueryBinder queries;
  private final Scope outerScope;
  private final FromBinder tables;

  SparkFromBinder(QueryBinder queries, Scope outerScope) {
    this.queries = queries;
    this.outerScope = outerScope;
    this.tables = new FromBinder(queries);
  }

  Relation bindFrom(List<JoinedTableContext> items) {
    Relation result = tables.bindTable(items.getFirst().table(), outerScope);
    for (JoinedTableContext item : items) {
      if (!item.equals(items.getFirst())) {
        Relation left = result;
        result =
            SqlException.attachPosition(
                item, () -> createJoinBinder(left, item.table()).bindCrossJoin());
      }
      for (JoinClauseContext clause : item.joinClause()) {
        result = bindJoin(result, clause);
      }
    }
    return result;
  }

  private Relation bindJoin(Relation left, JoinClauseContext clause) {
    return SqlException.attachPosition(
        clause,
        () ->
            clause.lateralView() != null
                ? bindLateralView(left, clause.lateralView())
                : createJoinBinder(left, clause.table()).bindJoin(clause));
  }

  Relation bindTableFunction(FunctionTableContext syntax) {
    String name = Syntax.getLowerCaseIdentifier(syntax.identifier());
    if (name.equals("range")) {
      return bindRange(syntax);
    } else if (!GeneratorBinder.isGenerator(name)) {
      throw createUnsupported(syntax, "The table function " + name);
    }
    return new GeneratorBinder(
            new ExpressionBinder(queries, Scope.createEmpty(outerScope)),
            name,
            syntax,
            /* isOuter= */ false)
        .bindTable(syntax.arguments(), "", List.of());
  }

  /** The fourth argument is a number of partitions. */
  private Relation bindRange(FunctionTableContext syntax) {
    var binder = new ExpressionBinder(queries, Scope.createEmpty(null));
    List<Literal> arguments = new ArrayList<>();
    for (ExpressionContext argument : Syntax.getPositionalArguments(syntax.arguments())) {
      arguments.add(
          Constants.evaluateConstant(
              binder.getState().getDialect(),
              queries
                  .getState()
                  .getDialect()
                  .createCast(binder.bindNumericOperand(argument), Type.BIGINT),
              Type.BIGINT,
              "An argument of range"));
    }
    if (arguments.isEmpty()
        || arguments.size() > 4
        || arguments.stream().anyMatch(Literal::isNull)) {
      throw createInvalid(
          syntax,
          "range requires the arguments ([start,] end [, step [, partitions]]), none of them NULL");
    }
    if (arguments.size() == 1) {
      arguments.addFirst(Literal.of(Type.BIGINT, 0L));
    }
    arguments.addAll(Collections.nCopies(2, Literal.of(Type.BIGINT, 1L)));
    long partitionCount = arguments.get(3).low();
    if (partitionCount < 1) {
      throw createInvalid(syntax, "The partitions of range must be positive: " + partitionCount);
    }
    Relation series =
        new ConstantTableBinder(queries, outerScope).bindConstantSeries(syntax, "range", arguments);
    BigInteger rowCount =
        BigIntegerMath.divide(
            BigInteger.valueOf(arguments.get(1).low())
                .subtract(BigInteger.valueOf(arguments.get(0).low())),
            BigInteger.valueOf(arguments.get(2).low()),
            RoundingMode.CEILING);
    queries
        .getState()
        .getLocalRandomValues()
        .addRange(series.plan(), rowCount.max(BigInteger.ZERO).longValueExact(), partitionCount);
    queries
        .getState()
        .getNullability()
        .recordValue(series.getValues().getFirst(), () -> Nullability.REQUIRED);
    return series.withNames("", List.of("id"));
  }

  private Relation bindLateralView(Relation left, LateralViewContext syntax) {
    return new GeneratorBinder(
            new ExpressionBinder(queries, new Scope(outerScope, left)),
            Syntax.getLowerCaseIdentifier(syntax.function),
            syntax,
            syntax.OUTER() != null)
        .bindTable(
            syntax.arguments(),
            syntax.alias == null ? "" : Syntax.getLowerCaseIdentifier(syntax.alias),
            Lists.map(syntax.columns, Syntax::getIdentifier));
  }

  private JoinBinder createJoinBinder(Relation left, TableContext right) {
    if (right instanceof PivotTableContext || right instanceof UnpivotTableContext) {
      throw createUnsupported(right, "PIVOT or UNPIVOT of a join without parentheses");
    }
    boolean isLateral = right.getStart().getType() == SqlParser.LATERAL;
    return new JoinBinder(
        queries,
        outerScope,
        left,
        scope -> isLateral ? bindLateralTable(right, scope) : tables.bindTable(right, outerScope));
  }

  /** Like Spark, rejects a random value that several left rows would share. */
  private Relation bindLateralTable(TableContext syntax, Scope leftScope) {
    int previousCount = queries.getState().getVolatileCallCount();
    Relation table = tables.bindTable(syntax, leftScope);
    if (queries.getState().getVolatileCallCount() > previousCount
        && !Decorrelator.hasAtMostOneRow(leftScope.getInput().plan())) {
      throw createInvalid(
          syntax,
          "A LATERAL subquery cannot call a nondeterministic function, such as rand, if the preceding tables can have several rows; call it in the outer select list");
    }
    return table;
  }
}
