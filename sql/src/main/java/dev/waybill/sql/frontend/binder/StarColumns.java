package dev.waybill.sql.frontend.binder;

import dev.waybill.common.type.StructType;
import dev.waybill.plan.expression.Expression;
import dev.waybill.sql.frontend.parser.SqlException;
import dev.waybill.sql.frontend.parser.SqlParser.NameContext;
import dev.waybill.sql.frontend.parser.Syntax;
import java.util.List;
import java.util.stream.Stream;
import org.antlr.v4.runtime.ParserRuleContext;
import org.jspecify.annotations.Nullable;

/** Expands {@code *} and {@code name.*}. */
final class StarColumns {
  private StarColumns() {}

  /**
   * {@code name} is a table of the block, a struct column or a table of an enclosing block, in that
   * order.
   */
  static List<NamedColumn> listColumns(
      ExpressionBinder binder, @Nullable NameContext name, ParserRuleContext syntax) {
    Scope scope = binder.getScope();
    List<String> parts = name == null ? List.of() : Syntax.getNameParts(name);
    List<NamedColumn> columns = scope.listInputColumns(parts);
    if (columns.isEmpty() && name != null) {
      columns =
          SqlException.attachPosition(name, () -> binder.findValue(parts))
              .filter(value -> value.type() instanceof StructType)
              .map(struct -> listFields(binder.getState(), struct))
              .orElseGet(() -> scope.listOuterColumns(parts));
    }
    if (columns.isEmpty()) {
      Stream<String> tables = scope.getInput().columns().stream().map(NamedColumn::qualifier);
      throw SqlException.createInvalid(
          syntax,
          name == null
              ? "SELECT * requires a FROM clause"
              : Suggestions.describeUnknownName("Table alias", name.getText(), tables));
    }
    return columns;
  }

  static List<NamedColumn> listFields(BindingState state, Expression struct) {
    List<NamedColumn> fields = NestedValueBinder.listFields(struct);
    fields.forEach(
        field -> state.getNullability().recordField(field.getValue(), struct, field.name()));
    return fields;
  }
}
