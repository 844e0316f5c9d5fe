package dev.waybill.sql.frontend.binder;

import static dev.waybill.function.FunctionRegistry.resolveCall;
import static dev.waybill.sql.frontend.algebra.LogicalPlans.concatenate;
import static dev.waybill.sql.frontend.parser.SqlException.createInvalid;
import static dev.waybill.sql.frontend.parser.SqlException.createUnsupported;

import dev.waybill.common.type.ListType;
import dev.waybill.common.type.MapType;
import dev.waybill.common.type.StructType;
import dev.waybill.common.type.Type;
import dev.waybill.function.NanosecondRange;
import dev.waybill.function.TypeCoercion;
import dev.waybill.function.dialect.Dialect;
import dev.waybill.function.spark.library.TypeAmbiguity;
import dev.waybill.plan.expression.Column;
import dev.waybill.plan.expression.Expression;
import dev.waybill.plan.expression.Literal;
import dev.waybill.plan.node.PlanNode;
import dev.waybill.plan.node.SortKey;
import dev.waybill.plan.node.Unnest;
import dev.waybill.sql.frontend.algebra.ColumnFactory;
import dev.waybill.sql.frontend.algebra.Decorrelator;
import dev.waybill.sql.frontend.binder.DeferredValue.GeneratorValue;
import dev.waybill.sql.frontend.nullability.NullabilityTracker;
import dev.waybill.sql.frontend.parser.SqlLimits;
import dev.waybill.sql.frontend.parser.SqlParser.ArgumentsContext;
import dev.waybill.sql.frontend.parser.Syntax;
import dev.waybill.sql.rewrite.Lists;
import dev.waybill.sql.rewrite.PlanNodes;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.antlr.v4.runtime.ParserRuleContext;
import org.jspecify.annotations.Nullable;

/**
 * Translates one call of a generator of Spark, such as {@code explode}, in a select list, LATERAL
 * VIEW or FROM.
 */
final class GeneratorBinder {
  private static final Pattern NAME =
      Pattern.compile("((pos)?explode|inline)(_outer)?|stack|json_tuple");
  private static final String OUTER_SUFFIX = "_outer";
  private static final int MAX_STACK_ROW_COUNT = 10_000;

  private final ExpressionBinder binder;
  private final String name;
  private final ParserRuleContext syntax;
  private final boolean isOuter;

  GeneratorBinder(ExpressionBinder binder, String name, ParserRuleContext syntax, boolean isOuter) {
    this.binder = binder;
    this.name = name;
    this.syntax = syntax;
    this.isOuter = isOuter || name.endsWith(OUTER_SUFFIX);
  }

  static boolean isGenerator(String name) {
    return NAME.matcher(name).matches();
  }

  /**
   * Adds one operator for each generator of {@code scope}. Returns the order of the rows that one
   * input row generates.
   */
  static List<SortKey> addOperators(Scope scope, PlanBuilder builder) {
    List<SortKey> order = new ArrayList<>();
    for (GeneratorValue value :
        new LinkedHashSet<>(scope.getDeferredValues(GeneratorValue.class).values())) {
      Column list = builder.computeColumn(value.list());
      PlanNode input = builder.getPlan();
      builder.setPlan(
          new Unnest(
              input,
              input.outputs(),
              List.of(list),
              List.of(value.element()),
              value.ordinality(),
              value.isOuter()));
      builder.markComputed(value.element());
      builder.markComputed(value.ordinality());
      order.add(PlanNodes.createAscendingKey(value.ordinality()));
    }
    return order;
  }

  /** Returns the input of the scope, followed by the generated columns. */
  Relation bindTable(@Nullable ArgumentsContext arguments, String qualifier, List<String> aliases) {
    List<NamedColumn> columns = bindColumns(arguments, aliases);
    Relation input = binder.getScope().getInput();
    var builder = new PlanBuilder(binder.getState(), binder.getScope());
    List<SortKey> order = concatenate(input.ordering(), addOperators(binder.getScope(), builder));
    List<NamedColumn> computedColumns =
        Lists.map(
            columns,
            column ->
                NamedColumn.of(column.name(), computeValue(builder, column.getValue()))
                    .withName(qualifier, column.name()));
    boolean isOrdered = !input.ordering().isEmpty() || Decorrelator.hasAtMostOneRow(input.plan());
    return new Relation(
        builder.getPlan(),
        concatenate(input.columns(), computedColumns),
        isOrdered ? order : List.of());
  }

  private Expression computeValue(PlanBuilder builder, Expression value) {
    Column column = builder.computeColumn(NanosecondRange.encodeChoice(value));
    Expression result =
        NanosecondRange.dropsNanoseconds(value) ? NanosecondRange.decodeChoice(column) : column;
    NullabilityTracker tracker = binder.getState().getNullability();
    tracker.recordValue(result, () -> tracker.getValue(value));
    return result;
  }

  /** Returns the generated columns, with their default names if there are no {@code aliases}. */
  List<NamedColumn> bindColumns(@Nullable ArgumentsContext argumentSyntax, List<String> aliases) {
    if (!isGenerator(name)) {
      throw createUnsupported(syntax, "The generator " + name);
    }
    List<Expression> arguments =
        Lists.map(Syntax.getPositionalArguments(argumentSyntax), binder::bindExpression);
    List<NamedColumn> columns =
        switch (name) {
          case "stack" -> bindStack(arguments);
          case "json_tuple" -> bindJsonTuple(arguments);
          default -> bindCollection(arguments);
        };
    binder
        .getState()
        .getNullability()
        .recordGenerator(
            name,
            Syntax.getPositionalArguments(argumentSyntax),
            Lists.map(columns, NamedColumn::getValue),
            isOuter);
    if (aliases.isEmpty()) {
      return columns;
    } else if (aliases.size() != columns.size()) {
      throw createInvalid(
          syntax,
          "%s generates %d columns, but has %d aliases"
              .formatted(name, columns.size(), aliases.size()));
    }
    return IntStream.range(0, columns.size())
        .mapToObj(index -> columns.get(index).withName("", aliases.get(index)))
        .toList();
  }

  private List<NamedColumn> bindCollection(List<Expression> arguments) {
    Type type = arguments.size() == 1 ? arguments.getFirst().type() : null;
    if (name.startsWith("inline")) {
      if (!(type instanceof ListType && ListType.getElementType(type) instanceof StructType)) {
        throw createInvalid(syntax, name + " requires one array of structs");
      }
      return NestedValueBinder.listFields(deferRows(arguments.getFirst()).element());
    } else if (!(type instanceof ListType || type instanceof MapType)) {
      throw createInvalid(syntax, name + " requires one array or map");
    }
    GeneratorValue rows =
        deferRows(
            type instanceof MapType ? resolveCall("map_entries", arguments) : arguments.getFirst());
    List<NamedColumn> columns =
        type instanceof MapType
            ? NestedValueBinder.listFields(rows.element())
            : List.of(NamedColumn.of("col", rows.element()));
    Expression position =
        NarrowedValues.narrowValue(
            SeriesPlanner.markInRange(
                resolveCall("-", rows.ordinality(), Literal.of(Type.BIGINT, 1L))),
            Type.INTEGER);
    return name.startsWith("pos")
        ? concatenate(List.of(NamedColumn.of("pos", position)), columns)
        : columns;
  }

  private List<NamedColumn> bindStack(List<Expression> arguments) {
    long rowCount =
        arguments.size() < 2 || !arguments.getFirst().type().isInteger()
            ? 0
            : Constants.evaluateConstant(
                    binder.getState().getDialect(),
                    arguments.getFirst(),
                    Type.INTEGER,
                    "The row count of stack")
                .low();
    if (rowCount < 1) {
      throw createInvalid(syntax, "stack requires a positive row count and at least one value");
    }
    SqlLimits.checkLimit("row count of stack", rowCount, MAX_STACK_ROW_COUNT);
    List<Expression> values = new ArrayList<>(arguments.subList(1, arguments.size()));
    int columnCount = Math.ceilDiv(values.size(), (int) rowCount);
    values.addAll(
        Collections.nCopies((int) rowCount * columnCount - values.size(), TypeCoercion.VOID_NULL));
    Dialect dialect = binder.getState().getDialect();
    List<List<Expression>> rows =
        values.stream().gather(Gatherers.windowFixed(columnCount)).toList();
    List<List<Expression>> coercedRows =
        SetOperationBinder.coerceRows(rows, "The rows of stack", this::resolveStackType, dialect);
    NanosecondColumns choices = NanosecondColumns.findColumns(rows, coercedRows);
    List<Expression> structs =
        Lists.map(
            coercedRows,
            row -> NestedValueBinder.createStruct(numberColumns("col", choices.encodeRow(row))));
    return choices.decodeColumns(
        NestedValueBinder.listFields(deferRows(resolveCall("list_value", structs)).element()), 0);
  }

  private Type resolveStackType(List<Expression> values) {
    if (TypeAmbiguity.mixesStrings(values)) {
      throw createInvalid(
          syntax, "A column of stack has both strings and other values; cast them to one type");
    }
    return binder.getState().getDialect().resolveCommonType(values);
  }

  private List<NamedColumn> bindJsonTuple(List<Expression> arguments) {
    if (arguments.size() < 2) {
      throw createInvalid(syntax, "json_tuple requires a JSON text and at least one key");
    }
    return numberColumns(
        "c",
        Lists.map(
            arguments.subList(1, arguments.size()),
            key ->
                binder
                    .getState()
                    .getDialect()
                    .resolveCall("json_tuple_field", List.of(arguments.getFirst(), key))));
  }

  private GeneratorValue deferRows(Expression list) {
    ColumnFactory columnFactory = binder.getState().getColumnFactory();
    var value =
        new GeneratorValue(
            list,
            columnFactory.createColumn(ListType.getElementType(list.type())),
            columnFactory.createColumn(Type.BIGINT),
            isOuter);
    for (Column placeholder : List.of(value.element(), value.ordinality())) {
      binder.getScope().deferValue(placeholder, value, placeholder, syntax);
    }
    return value;
  }

  private static List<NamedColumn> numberColumns(String prefix, List<Expression> values) {
    return IntStream.range(0, values.size())
        .mapToObj(index -> NamedColumn.of(prefix + index, values.get(index)))
        .toList();
  }
}
