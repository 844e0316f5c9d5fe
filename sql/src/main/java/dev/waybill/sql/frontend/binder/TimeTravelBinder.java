package dev.waybill.sql.frontend.binder;

import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.error.WaybillException;
import dev.waybill.common.type.Type;
import dev.waybill.function.dialect.Dialect;
import dev.waybill.plan.expression.Expression;
import dev.waybill.sql.frontend.parser.SqlParser.AtClauseContext;
import dev.waybill.sql.frontend.parser.Syntax;
import dev.waybill.storage.table.TimeTravel;
import java.time.Instant;

/**
 * Evaluates {@code AT (VERSION => n)} and {@code AT (TIMESTAMP => ts)}, and their forms with {@code
 * AS OF}.
 */
final class TimeTravelBinder {
  private static final String DESCRIPTION = "The value of AT";

  private TimeTravelBinder() {}

  static TimeTravel bindTarget(QueryBinder queries, AtClauseContext syntax) {
    Expression value =
        new ExpressionBinder(queries, Scope.createEmpty(null))
            .bindExpression(syntax.value() == null ? syntax.expression() : syntax.value());
    Dialect dialect = queries.getState().getDialect();
    return switch (Syntax.getLowerCaseIdentifier(syntax.identifier())) {
      case "timestamp", "system_time" ->
          new TimeTravel.Timestamp((Instant) evaluateValue(dialect, value, Type.TIMESTAMPTZ));
      case "version", "system_version" ->
          value.type().equals(Type.VARCHAR)
                  && evaluateValue(dialect, value, Type.VARCHAR) instanceof String name
                  && !Constants.isNumber(name)
              ? new TimeTravel.Reference(name)
              : new TimeTravel.Version((Long) evaluateValue(dialect, value, Type.BIGINT));
      default ->
          throw new WaybillException(
              ErrorCode.INVALID_QUERY,
              "AT requires VERSION or TIMESTAMP, but found " + syntax.identifier().getText());
    };
  }

  static Object evaluateValue(Dialect dialect, Expression expression, Type type) {
    Object value = Constants.evaluateConstant(dialect, expression, type, DESCRIPTION).getValue();
    if (value == null) {
      throw new WaybillException(ErrorCode.INVALID_QUERY, DESCRIPTION + " must not be NULL");
    }
    return value;
  }
}
