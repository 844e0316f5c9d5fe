package dev.waybill.sql.frontend.binder;

import static dev.waybill.sql.frontend.algebra.LogicalPlans.concatenate;
import static dev.waybill.sql.frontend.parser.SqlException.createInvalid;

import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.error.WaybillException;
import dev.waybill.common.type.ListType;
import dev.waybill.common.type.StructType;
import dev.waybill.common.type.Type;
import dev.waybill.function.TypeCoercion;
import dev.waybill.plan.expression.Column;
import dev.waybill.plan.expression.Expression;
import dev.waybill.plan.expression.Expressions;
import dev.waybill.plan.expression.Literal;
import dev.waybill.plan.node.PlanNode;
import dev.waybill.plan.node.Unnest;
import dev.waybill.sql.frontend.algebra.ColumnFactory;
import dev.waybill.sql.frontend.binder.DeferredValue.UnnestValue;
import dev.waybill.sql.frontend.parser.SqlParser.ArgumentContext;
import dev.waybill.sql.frontend.parser.SqlParser.FunctionCallContext;
import dev.waybill.sql.frontend.parser.Syntax;
import dev.waybill.sql.rewrite.Lists;
import dev.waybill.sql.rewrite.PlanNodes;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.antlr.v4.runtime.ParserRuleContext;

/** Translates UNNEST, in a select list and in FROM. */
final class UnnestBinder {
  private static final String NAME = "unnest";

  private final ExpressionBinder binder;
  private final ColumnFactory columnFactory;

  UnnestBinder(ExpressionBinder binder) {
    this.binder = binder;
    this.columnFactory = binder.getState().getColumnFactory();
  }

  static boolean isUnnest(ParserRuleContext functionName) {
    return Syntax.getLowerCaseIdentifier(functionName).equals(NAME);
  }

  static Expression requireList(Expression value, String consumer) {
    if (value.equals(TypeCoercion.UNTYPED_NULL)) {
      return Literal.of(new ListType(value.type()), null);
    } else if (!(value.type() instanceof ListType)) {
      throw new WaybillException(
          ErrorCode.INVALID_QUERY, "%s requires a list, not %s".formatted(consumer, value.type()));
    }
    return value;
  }

  /** Binds a call within an expression, where it must yield one value. */
  Expression bindValue(FunctionCallContext call) {
    List<NamedColumn> columns = bindColumns(call, NAME);
    if (columns.size() > 1) {
      throw createInvalid(call, "UNNEST of a struct must be a whole item of the select list");
    }
    return columns.getFirst().getValue();
  }

  /**
   * Binds a select item. A list yields its elements as the column {@code name}, and a struct its
   * fields.
   */
  List<NamedColumn> bindColumns(FunctionCallContext call, String name) {
    List<ArgumentContext> arguments = Syntax.getArguments(call.arguments());
    if (arguments.isEmpty()) {
      throw createInvalid(call, "UNNEST requires a list or a struct");
    }
    FunctionBinder.rejectAggregateClauses(call);
    long remainingDepth = bindMaxDepth(arguments.subList(1, arguments.size()));
    Expression value = binder.bindExpression(Syntax.getPositionalArgument(arguments.getFirst()));
    if (!(value.type() instanceof StructType)) {
      value = requireList(value, "UNNEST");
    }
    for (; remainingDepth > 0 && value.type() instanceof ListType; remainingDepth--) {
      value = deferElement(value, call);
    }
    return expandStructs(NamedColumn.of(name, value), remainingDepth).toList();
  }

  /** Returns the placeholder for an element of {@code list}. */
  Column deferElement(Expression list, ParserRuleContext syntax) {
    var value = new UnnestValue(list);
    return binder
        .getScope()
        .deferValue(
            value, value, columnFactory.createColumn(ListType.getElementType(list.type())), syntax);
  }

  /**
   * Adds the operators for the calls of the select list. Calls at one nesting level share an
   * operator, so their lists are read side by side. Returns the order of the elements of one input
   * row.
   */
  List<SortExpression> addOperators(PlanBuilder builder) {
    Map<Column, UnnestValue> remaining = binder.getScope().getDeferredValues(UnnestValue.class);
    Deque<Map<Column, UnnestValue>> levels = new ArrayDeque<>();
    while (!remaining.isEmpty()) {
      Map<Column, UnnestValue> outermost = new LinkedHashMap<>(remaining);
      outermost
          .keySet()
          .removeAll(
              Expressions.findColumns(
                  Lists.<UnnestValue, Expression>map(remaining.values(), UnnestValue::list)));
      remaining.keySet().removeAll(outermost.keySet());
      levels.addFirst(outermost);
    }
    List<SortExpression> order = new ArrayList<>();
    for (Map<Column, UnnestValue> level : levels) {
      Column ordinality =
          addOperator(
              builder, Lists.map(level.values(), UnnestValue::list), List.copyOf(level.keySet()));
      level.keySet().forEach(builder::markComputed);
      order.add(SortExpression.of(PlanNodes.createAscendingKey(ordinality)));
    }
    return order;
  }

  /** Returns a table with one column per list, each named {@code name}. */
  Relation bindTable(List<Expression> values, String name, boolean hasOrdinality) {
    List<Expression> lists = Lists.map(values, value -> requireList(value, "UNNEST in FROM"));
    List<Column> elements =
        Lists.map(lists, list -> columnFactory.createColumn(ListType.getElementType(list.type())));
    var builder = new PlanBuilder(binder.getState(), binder.getScope());
    Column ordinality = addOperator(builder, lists, elements);
    List<NamedColumn> columns = Lists.map(elements, element -> NamedColumn.of(name, element));
    return new Relation(
        builder.getPlan(),
        hasOrdinality
            ? concatenate(columns, List.of(NamedColumn.of("ordinality", ordinality)))
            : columns,
        List.of(PlanNodes.createAscendingKey(ordinality)));
  }

  /** Returns the ordinality column. */
  private Column addOperator(PlanBuilder builder, List<Expression> lists, List<Column> elements) {
    List<Column> listColumns = new ArrayList<>();
    List<Column> outputs = new ArrayList<>();
    Map<Column, Expression> seriesElements = new LinkedHashMap<>();
    for (int index = 0; index < lists.size(); index++) {
      Expression list = builder.resolveExpression(lists.get(index));
      ArithmeticSeries series = ArithmeticSeries.analyzeList(list).orElse(null);
      listColumns.add(builder.addColumn(series == null ? list : series.countElements()));
      outputs.add(series == null ? elements.get(index) : columnFactory.createColumn(Type.BIGINT));
      if (series != null) {
        seriesElements.put(elements.get(index), series.computeElement(outputs.getLast()));
      }
    }
    Column ordinality = columnFactory.createColumn(Type.BIGINT);
    PlanNode input = builder.getPlan();
    builder.setPlan(
        PlanNodes.appendColumns(
            new Unnest(
                input, input.outputs(), listColumns, outputs, ordinality, /* isOuter= */ false),
            seriesElements));
    return ordinality;
  }

  private long bindMaxDepth(List<ArgumentContext> options) {
    boolean isRecursive = false;
    long maxDepth = 0;
    for (ArgumentContext option : options) {
      String name = option.label() == null ? "" : Syntax.getLowerCaseIdentifier(option.label());
      if (!name.equals("recursive") && !name.equals("max_depth")) {
        throw createInvalid(
            option,
            "UNNEST accepts one value and the options recursive := true and max_depth := n");
      }
      long value =
          Constants.evaluateConstant(
                  binder.getState().getDialect(),
                  binder.bindExpression(option.expression()),
                  Type.BIGINT,
                  "The option " + name)
              .low();
      if (name.equals("recursive")) {
        isRecursive = value != 0;
      } else if (value < 1) {
        throw createInvalid(option, "max_depth must be positive: " + value);
      } else {
        maxDepth = value;
      }
    }
    return maxDepth > 0 ? maxDepth : isRecursive ? Long.MAX_VALUE : 1;
  }

  private static Stream<NamedColumn> expandStructs(NamedColumn column, long depth) {
    return depth > 0 && column.getValue().type() instanceof StructType
        ? NestedValueBinder.listFields(column.getValue()).stream()
            .flatMap(field -> expandStructs(field, depth - 1))
        : Stream.of(column);
  }
}
