package dev.waybill.sql.frontend.binder;

import dev.waybill.plan.expression.Call;
import dev.waybill.plan.expression.Expression;
import dev.waybill.plan.expression.Literal;
import dev.waybill.plan.expression.PythonFunction;
import dev.waybill.sql.frontend.parser.SqlException;
import dev.waybill.sql.frontend.parser.SqlParser.FunctionCallContext;
import dev.waybill.sql.frontend.parser.Syntax;
import dev.waybill.sql.rewrite.Lists;
import java.util.List;

/**
 * Binds the calls that Spark Connect generates for a Python function. Their arguments are the key
 * of its definition, its name, a value of its result type, and then its own arguments.
 */
public final class PythonCallBinder {
  public static final String ROW_WISE_NAME = "waybill_python";

  /** Returns any number of rows, so it is the only item of its select list. */
  public static final String STREAM_NAME = "waybill_python_stream";

  private static final int HEADER_COUNT = 3;

  private PythonCallBinder() {}

  static Expression bindCall(ExpressionBinder binder, FunctionCallContext call, String name) {
    FunctionBinder.rejectAggregateClauses(call);
    List<Expression> values =
        Lists.map(Syntax.getPositionalArguments(call.arguments()), binder::bindExpression);
    if (values.size() < HEADER_COUNT
        || !(values.get(0) instanceof Literal key)
        || !(values.get(1) instanceof Literal label)) {
      throw SqlException.createInvalid(
          call, name + " requires a constant key and name, and a result type");
    }
    binder.getState().authorizePythonFunction(key.text());
    return new Call(
        new PythonFunction(key.text(), label.text(), name.equals(ROW_WISE_NAME)),
        values.subList(HEADER_COUNT, values.size()),
        values.get(2).type());
  }
}
