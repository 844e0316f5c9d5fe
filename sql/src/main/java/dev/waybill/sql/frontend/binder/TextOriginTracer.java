package dev.waybill.sql.frontend.binder;

import dev.waybill.common.type.ListType;
import dev.waybill.common.type.MapType;
import dev.waybill.common.type.Type;
import dev.waybill.plan.expression.AggregateHandle;
import dev.waybill.plan.expression.Call;
import dev.waybill.plan.expression.Closure;
import dev.waybill.plan.expression.Column;
import dev.waybill.plan.expression.CoreFunction;
import dev.waybill.plan.expression.Expression;
import dev.waybill.plan.expression.Literal;
import dev.waybill.plan.expression.SpecialForm;
import dev.waybill.plan.expression.WindowHandle;
import dev.waybill.plan.node.Aggregate;
import dev.waybill.plan.node.ConstantRows;
import dev.waybill.plan.node.Expand;
import dev.waybill.plan.node.PlanNode;
import dev.waybill.plan.node.Project;
import dev.waybill.plan.node.RecursiveUnion;
import dev.waybill.plan.node.Scan;
import dev.waybill.plan.node.Union;
import dev.waybill.plan.node.Unnest;
import dev.waybill.plan.node.Window;
import dev.waybill.plan.node.WorkingTable;
import dev.waybill.sql.rewrite.ExpressionProperties;
import dev.waybill.sql.rewrite.Lists;
import dev.waybill.storage.table.NumericTextColumn;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/**
 * Finds the {@link TextOrigin} of the columns of a plan or of a closure, and of their expressions.
 */
final class TextOriginTracer {
  private final Predicate<Literal> isParameter;
  private final Map<Column, TextOrigin> origins = new HashMap<>();
  private boolean hasRecursion;
  private boolean hasChanged;

  TextOriginTracer(Predicate<Literal> isParameter) {
    this.isParameter = isParameter;
  }

  /** Origins only grow, so those of a recursive query reach a fixed point. */
  void tracePlan(PlanNode root, Map<String, List<NumericTextColumn>> columnsByTable) {
    do {
      hasChanged = false;
      traceTree(root, List.of(), columnsByTable, new IdentityHashMap<>());
    } while (hasRecursion && hasChanged);
  }

  /** Returns a tracer for the body of {@code closure}, which is called with {@code arguments}. */
  TextOriginTracer enterClosure(Closure closure, List<Expression> arguments) {
    var tracer = new TextOriginTracer(isParameter);
    List<TextOrigin> values = new ArrayList<>(Lists.map(arguments, this::findOrigin));
    if (closure.kind() != Closure.Kind.TRY) {
      // The index of the element follows the element.
      values.add(1, TextOrigin.OTHER);
    }
    for (int index = 0; index < values.size(); index++) {
      tracer.addOrigin(closure.parameters().get(index), values.get(index));
    }
    if (closure.kind() == Closure.Kind.LIST_REDUCE) {
      tracer.addOrigin(closure.parameters().get(2), tracer.findOrigin(closure.body()));
    }
    return tracer;
  }

  TextOrigin findOrigin(Expression value) {
    if (!value.type().containsType(Type.VARCHAR::equals) || value.type() instanceof MapType) {
      return TextOrigin.OTHER;
    }
    return switch (value) {
      case Column column -> origins.getOrDefault(column, TextOrigin.OTHER);
      case Literal literal when literal.isNull() -> TextOrigin.NULL;
      case Literal literal when literal.type().isNested() -> TextOrigin.OTHER;
      case Literal literal when isParameter.test(literal) ->
          new TextOrigin(List.of(), List.of(), List.of(literal.text()), false);
      case Literal literal -> new TextOrigin(List.of(), List.of(literal.text()), List.of(), false);
      case SpecialForm special ->
          switch (special.form()) {
            case CASE -> findCommonOrigin(ExpressionProperties.getCaseResults(special));
            case COALESCE -> findCommonOrigin(special.arguments());
            default -> TextOrigin.OTHER;
          };
      case Call call -> findCallOrigin(call);
    };
  }

  private TextOrigin findCallOrigin(Call call) {
    List<Expression> arguments = call.arguments();
    return switch (call.function()) {
      case Closure closure when closure.kind() == Closure.Kind.LIST_FILTER ->
          findOrigin(arguments.getFirst());
      case Closure closure -> enterClosure(closure, arguments).findOrigin(closure.body());
      case CoreFunction.GREATEST, CoreFunction.LEAST, CoreFunction.LIST_VALUE ->
          findCommonOrigin(arguments);
      case CoreFunction.LIST_ELEMENT -> findOrigin(arguments.getFirst());
      case CoreFunction.ROW -> TextOrigin.ofFields(Lists.map(arguments, this::findOrigin));
      case CoreFunction.STRUCT_FIELD ->
          findOrigin(arguments.getFirst()).getField((int) ((Literal) arguments.getLast()).low());
      default -> {
        // A function from lists to a list of the same type selects or reorders their elements.
        List<Expression> lists =
            Lists.filter(arguments, argument -> argument.type().equals(call.type()));
        yield call.type() instanceof ListType
            ? TextOrigin.mergeOrigins(List.of(findCommonOrigin(lists), TextOrigin.OTHER))
            : TextOrigin.OTHER;
      }
    };
  }

  private void traceTree(
      PlanNode node,
      List<Column> recursionOutputs,
      Map<String, List<NumericTextColumn>> columnsByTable,
      IdentityHashMap<PlanNode, PlanNode> visitedNodes) {
    if (visitedNodes.put(node, node) != null) {
      return;
    }
    if (node instanceof RecursiveUnion recursion) {
      hasRecursion = true;
      traceTree(recursion.anchor(), recursionOutputs, columnsByTable, visitedNodes);
      traceRows(List.of(recursion.anchor().outputs()), node.outputs());
      traceTree(recursion.step(), node.outputs(), columnsByTable, visitedNodes);
    }
    node.inputs()
        .forEach(input -> traceTree(input, recursionOutputs, columnsByTable, visitedNodes));

    switch (node) {
      case Scan scan -> {
        for (NumericTextColumn column : columnsByTable.getOrDefault(scan.tableName(), List.of())) {
          addOrigin(
              scan.outputs().get(scan.columnNames().indexOf(column.name())),
              new TextOrigin(List.of(column), List.of(), List.of(), column.isCopy()));
        }
      }
      case Project project -> traceRows(List.of(project.expressions()), node.outputs());
      case Expand expand -> traceRows(expand.projections(), node.outputs());
      case ConstantRows constants -> traceRows(constants.rows(), node.outputs());
      case Union _, RecursiveUnion _ ->
          traceRows(Lists.map(node.inputs(), PlanNode::outputs), node.outputs());
      case WorkingTable _ -> traceRows(List.of(recursionOutputs), node.outputs());
      case Unnest unnest -> traceRows(List.of(unnest.lists()), unnest.elements());
      case Aggregate aggregate ->
          aggregate
              .calls()
              .forEach(
                  call -> traceCall(call.function(), call.inputs(), call.outputs().getFirst()));
      case Window window ->
          window
              .calls()
              .forEach(call -> traceCall(call.function(), call.arguments(), call.output()));
      default -> {}
    }
  }

  private void traceRows(List<? extends List<? extends Expression>> rows, List<Column> outputs) {
    for (int index = 0; index < outputs.size(); index++) {
      int columnIndex = index;
      addOrigin(outputs.get(index), findCommonOrigin(Lists.map(rows, row -> row.get(columnIndex))));
    }
  }

  /** Except for string_agg, the texts of a result are values of the first argument. */
  private void traceCall(
      WindowHandle function, List<? extends Expression> arguments, Column output) {
    if (function != AggregateHandle.STRING_AGG && !arguments.isEmpty()) {
      addOrigin(output, findOrigin(arguments.getFirst()));
    }
  }

  private void addOrigin(Column column, TextOrigin origin) {
    TextOrigin previous = origins.get(column);
    TextOrigin merged =
        previous == null ? origin : TextOrigin.mergeOrigins(List.of(previous, origin));
    origins.put(column, merged);
    hasChanged |= !merged.equals(previous);
  }

  private TextOrigin findCommonOrigin(List<? extends Expression> values) {
    return TextOrigin.mergeOrigins(Lists.map(values, this::findOrigin));
  }
}
