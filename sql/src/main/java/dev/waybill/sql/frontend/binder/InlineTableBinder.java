package dev.waybill.sql.frontend.binder;

import static dev.waybill.sql.frontend.algebra.LogicalPlans.concatenate;

import dev.waybill.common.type.Type;
import dev.waybill.plan.expression.Expression;
import dev.waybill.plan.expression.Literal;
import dev.waybill.plan.node.PlanNode;
import dev.waybill.sql.frontend.nullability.NullabilityTracker;
import dev.waybill.sql.frontend.parser.SqlParser.ExpressionContext;
import dev.waybill.sql.frontend.parser.SqlParser.FunctionCallContext;
import dev.waybill.sql.frontend.parser.SqlParser.InlineRowsContext;
import dev.waybill.sql.frontend.parser.Syntax;
import dev.waybill.sql.rewrite.Lists;
import dev.waybill.sql.rewrite.PlanNodes;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Translates Spark's VALUES. Its rows keep their order, which {@code first}, {@code collect_list}
 * and LIMIT observe.
 */
final class InlineTableBinder {
  private InlineTableBinder() {}

  static Relation bindRows(QueryBinder queries, InlineRowsContext syntax, Scope outerScope) {
    var tables = new ConstantTableBinder(queries, outerScope);
    List<List<Expression>> rows = new ArrayList<>();
    List<String> names = new ArrayList<>();
    for (ExpressionContext row : syntax.expression()) {
      List<NamedColumn> fields = bindFields(tables.getBinder(), row);
      if (rows.isEmpty()) {
        fields.forEach(field -> names.add(field.name()));
      }
      rows.add(
          concatenate(
              Lists.map(fields, NamedColumn::getValue),
              List.of(Literal.of(Type.INTEGER, (long) rows.size()))));
    }
    Relation table = tables.planRows(rows);
    PlanNode plan = table.plan();
    List<NamedColumn> columns =
        IntStream.range(0, names.size())
            .mapToObj(
                index -> NamedColumn.of(names.get(index), table.columns().get(index).getValue()))
            .toList();
    NullabilityTracker tracker = queries.getState().getNullability();
    for (int index = 0; index < columns.size(); index++) {
      int columnIndex = index;
      Expression column = columns.get(index).getValue();
      tracker.recordValue(
          column, () -> tracker.mergeFields(syntax.expression(), columnIndex, column.type()));
    }
    return new Relation(
        plan,
        columns,
        rows.size() == 1
            ? List.of()
            : List.of(PlanNodes.createAscendingKey(plan.outputs().getLast())));
  }

  private static List<NamedColumn> bindFields(ExpressionBinder binder, ExpressionContext row) {
    if (Syntax.unwrapExpression(row) instanceof FunctionCallContext call
        && Syntax.getLowerCaseIdentifier(call.functionName()).equals("struct")) {
      return numberFields(SparkArguments.bindValues(binder, call.arguments()));
    }
    return numberFields(Lists.map(Syntax.getRowFields(row), binder::bindExpression));
  }

  private static List<NamedColumn> numberFields(List<Expression> values) {
    return IntStream.range(0, values.size())
        .mapToObj(index -> NamedColumn.of("col" + (index + 1), values.get(index)))
        .toList();
  }
}
