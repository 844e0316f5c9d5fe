package dev.waybill.sql.frontend.binder;

import dev.waybill.plan.expression.Expression;
import dev.waybill.sql.frontend.parser.SqlParser.ArgumentContext;
import dev.waybill.sql.frontend.parser.SqlParser.ArgumentsContext;
import dev.waybill.sql.frontend.parser.SqlParser.ExpressionContext;
import dev.waybill.sql.frontend.parser.Syntax;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Binds the arguments of a call of the Spark dialect, in which {@code *} and {@code table.*} stand
 * for columns.
 */
final class SparkArguments {
  private SparkArguments() {}

  static List<Expression> bindValues(
      ExpressionBinder binder, @Nullable ArgumentsContext arguments) {
    return bindFields(binder, arguments).stream().map(NamedColumn::getValue).toList();
  }

  /** Returns whether the only argument is {@code table.*}, as opposed to {@code struct.*}. */
  static boolean isTableStar(ExpressionBinder binder, @Nullable ArgumentsContext syntax) {
    List<ArgumentContext> arguments = Syntax.getArguments(syntax);
    return arguments.size() == 1
        && arguments.getFirst().ARGUMENT_STAR() != null
        && arguments.getFirst().name() != null
        && binder.findColumn(Syntax.getNameParts(arguments.getFirst().name())).isEmpty();
  }

  /** Returns the arguments with the names that they have as the fields of a struct. */
  static List<NamedColumn> bindFields(
      ExpressionBinder binder, @Nullable ArgumentsContext arguments) {
    List<NamedColumn> fields = new ArrayList<>();
    for (ArgumentContext argument : Syntax.getArguments(arguments)) {
      if (argument.ARGUMENT_STAR() != null) {
        List<NamedColumn> columns = StarColumns.listColumns(binder, argument.name(), argument);
        binder.getState().recordColumns(argument, columns);
        fields.addAll(columns);
      } else if (argument.field != null) {
        fields.add(
            NamedColumn.of(
                Syntax.getIdentifier(argument.field),
                binder.bindExpression(argument.expression())));
      } else {
        ExpressionContext value = Syntax.getPositionalArgument(argument);
        fields.add(
            NamedColumn.of(
                SparkCallBinder.getFieldName(value, "col" + (fields.size() + 1)),
                binder.bindExpression(value)));
      }
    }
    return fields;
  }
}
