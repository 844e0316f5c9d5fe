package dev.waybill.sql.frontend.binder;

import static dev.waybill.function.FunctionRegistry.resolveCall;
import static dev.waybill.sql.frontend.parser.SqlException.createInvalid;
import static dev.waybill.sql.frontend.parser.SqlException.createUnsupported;

import dev.waybill.common.type.ListType;
import dev.waybill.common.type.Type;
import dev.waybill.function.ConstantFolder;
import dev.waybill.function.SpecialForms;
import dev.waybill.function.dialect.Dialect;
import dev.waybill.plan.expression.Column;
import dev.waybill.plan.expression.Expression;
import dev.waybill.plan.expression.Literal;
import dev.waybill.plan.node.ConstantRows;
import dev.waybill.plan.node.PlanNode;
import dev.waybill.plan.node.SortKey;
import dev.waybill.plan.node.Union;
import dev.waybill.sql.frontend.algebra.ColumnFactory;
import dev.waybill.sql.frontend.parser.SqlLimits;
import dev.waybill.sql.frontend.parser.SqlParser.FunctionTableContext;
import dev.waybill.sql.frontend.parser.SqlParser.ValuesQueryContext;
import dev.waybill.sql.frontend.parser.Syntax;
import dev.waybill.sql.rewrite.Lists;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/** Translates VALUES and the table functions {@code generate_series} and {@code range}. */
final class ConstantTableBinder {
  static final Set<String> SERIES_FUNCTIONS = Set.of("generate_series", "range");

  private final ExpressionBinder binder;
  private final ColumnFactory columnFactory;

  ConstantTableBinder(QueryBinder queries, Scope outerScope) {
    this.binder = new ExpressionBinder(queries, Scope.createEmpty(outerScope));
    this.columnFactory = queries.getState().getColumnFactory();
  }

  Relation bindValues(ValuesQueryContext syntax) {
    return bindValues(syntax, UnaryOperator.identity());
  }

  /** Applies {@code converter} to the rows before they receive common types. */
  Relation bindValues(ValuesQueryContext syntax, UnaryOperator<List<List<Expression>>> converter) {
    return planRows(converter.apply(Lists.map(syntax.expressions(), binder::bindExpressions)));
  }

  ExpressionBinder getBinder() {
    return binder;
  }

  Relation planRows(List<List<Expression>> untypedRows) {
    Dialect dialect = binder.getState().getDialect();
    List<List<Expression>> coercedRows =
        SetOperationBinder.coerceRows(
            untypedRows, "The rows of VALUES", dialect::resolveCommonType, dialect);
    NanosecondColumns choices = NanosecondColumns.findColumns(untypedRows, coercedRows);
    List<List<Expression>> rows = Lists.map(coercedRows, choices::encodeRow);
    List<List<Literal>> literalRows = new ArrayList<>();
    List<PlanNode> inputs = new ArrayList<>();
    for (List<Expression> row : rows) {
      List<Expression> foldedRow = row.stream().map(ConstantFolder::foldConstants).toList();
      if (foldedRow.stream().allMatch(Literal.class::isInstance)) {
        literalRows.add(foldedRow.stream().map(Literal.class::cast).toList());
      } else {
        inputs.add(new PlanBuilder(binder.getState(), binder.getScope()).projectExpressions(row));
      }
    }
    if (!literalRows.isEmpty()) {
      inputs.addFirst(new ConstantRows(literalRows, columnFactory.createColumns(rows.getFirst())));
    }
    PlanNode plan =
        inputs.size() == 1
            ? inputs.getFirst()
            : new Union(inputs, columnFactory.createColumns(rows.getFirst()));
    binder.getState().traceParameters(plan.outputs(), rows);
    List<String> names =
        IntStream.range(0, plan.outputs().size()).mapToObj(index -> "col" + index).toList();
    return choices.decodeRelation(Relation.of(plan, names), 0);
  }

  Relation bindTableFunction(FunctionTableContext syntax) {
    String name = Syntax.getLowerCaseIdentifier(syntax.identifier());
    if (name.equals("json_each")) {
      return bindJsonChildren(syntax);
    }
    boolean isUnnest = UnnestBinder.isUnnest(syntax.identifier());
    if (!isUnnest && !SERIES_FUNCTIONS.contains(name)) {
      throw createUnsupported(syntax, "The table function " + name);
    }
    List<Expression> arguments =
        Lists.map(Syntax.getPositionalArguments(syntax.arguments()), binder::bindNumericOperand);
    boolean hasOrdinality = syntax.ORDINALITY() != null;
    if (isUnnest && arguments.isEmpty()) {
      throw createInvalid(syntax, "UNNEST requires a list");
    }
    if (isUnnest || hasOrdinality || !arguments.stream().allMatch(Constants::isConstant)) {
      return new UnnestBinder(binder)
          .bindTable(
              isUnnest ? arguments : List.of(resolveCall(name, arguments)), name, hasOrdinality);
    }
    return bindConstantSeries(syntax, name, bindSeriesArguments(syntax, name));
  }

  /** Returns the key, value and type of each member of an object or element of an array. */
  private Relation bindJsonChildren(FunctionTableContext syntax) {
    List<Expression> arguments =
        Lists.map(Syntax.getPositionalArguments(syntax.arguments()), binder::bindExpression);
    Expression json =
        arguments.size() == 1 ? arguments.getFirst() : resolveCall("json_extract", arguments);
    Expression indexes =
        SpecialForms.createCast(
            resolveCall("range", resolveCall("json_array_length", json)),
            new ListType(Type.VARCHAR));
    List<Expression> lists =
        new ArrayList<>(
            List.of(resolveCall("list_concat", resolveCall("json_keys", json), indexes)));
    for (String function : List.of("json_extract", "json_type")) {
      lists.add(
          resolveCall(
              "list_concat",
              Lists.map(
                  List.of("$.*", "$[*]"),
                  path -> resolveCall(function, json, Literal.of(Type.VARCHAR, path)))));
    }
    return new UnnestBinder(binder)
        .bindTable(lists, "", syntax.ORDINALITY() != null)
        .withNames("", List.of("key", "value", "type"));
  }

  /** {@code generate_series} includes its stop value and {@code range} excludes it. */
  Relation bindConstantSeries(FunctionTableContext syntax, String name, List<Literal> arguments) {
    Literal start = arguments.get(0);
    Literal step = arguments.get(2);
    Column output = columnFactory.createColumn(start.type());
    List<List<Literal>> rows = new ArrayList<>();
    if (arguments.stream().anyMatch(Literal::isNull)) {
      return Relation.of(new ConstantRows(rows, List.of(output)), List.of(name));
    }
    int direction = Long.compare(addStep(start, step).low(), start.low());
    if (direction == 0) {
      throw createInvalid(syntax, "The step of %s must not be zero".formatted(name));
    }
    long stop = arguments.get(1).low();
    boolean includesStop = !name.equals("range");
    List<NamedColumn> columns = List.of(NamedColumn.of(name, output));
    List<SortKey> order = List.of(new SortKey(output, direction < 0, false));
    PlanNode series =
        binder
            .getState()
            .getSeriesPlanner()
            .planLongSeries(start, stop, step, includesStop, output);
    if (series != null) {
      return new Relation(series, columns, order);
    }
    for (Literal value = start;
        value.low() == stop ? includesStop : (value.low() < stop) == (direction > 0);
        value = addStep(value, step)) {
      rows.add(List.of(value));
      SqlLimits.checkLimit(
          "number of rows of " + name + " with a step of months",
          rows.size(),
          SqlLimits.MAX_MONTH_SERIES_ROW_COUNT);
    }
    return new Relation(new ConstantRows(rows, List.of(output)), columns, order);
  }

  /** Returns the start, stop and step. */
  private List<Literal> bindSeriesArguments(FunctionTableContext syntax, String name) {
    List<Expression> arguments = new ArrayList<>();
    Syntax.getPositionalArguments(syntax.arguments())
        .forEach(argument -> arguments.add(binder.bindNumericOperand(argument)));
    if (arguments.size() == 1) {
      arguments.addFirst(Literal.of(Type.BIGINT, 0L));
    }
    if (arguments.size() == 2) {
      arguments.add(Literal.of(Type.BIGINT, 1L));
    }
    if (arguments.size() != 3) {
      throw createInvalid(syntax, name + " requires the arguments ([start,] stop [, step])");
    }
    boolean isNumeric = arguments.getLast().type().isNumeric();
    for (Expression argument : arguments) {
      if (argument.type().isNumeric()
          && Constants.evaluateConstant(
                  binder.getState().getDialect(),
                  resolveCall("=", argument, resolveCall("trunc", argument)),
                  Type.BOOLEAN,
                  "An argument of " + name)
              .equals(Literal.FALSE)) {
        throw createUnsupported(syntax, "A fractional argument of " + name);
      }
    }
    Type timeType =
        arguments.getFirst().type().equals(Type.TIMESTAMPTZ) ? Type.TIMESTAMPTZ : Type.TIMESTAMP;
    List<Type> types =
        isNumeric
            ? Collections.nCopies(3, Type.BIGINT)
            : List.of(timeType, timeType, Type.INTERVAL);
    return IntStream.range(0, types.size())
        .mapToObj(index ->
            Constants.evaluateConstant(
                binder.getState().getDialect(),
                arguments.get(index),
                types.get(index),
                "An argument of " + name))
        .toList();
  }

  private Literal addStep(Literal value, Literal step) {
    return Constants.evaluateConstant(
        binder.getState().getDialect(),
        resolveCall("+", SpecialForms.createCast(value, value.type()), step),
        value.type(),
        "The step");
  }
}
