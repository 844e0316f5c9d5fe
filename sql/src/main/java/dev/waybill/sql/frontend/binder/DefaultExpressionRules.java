package dev.waybill.sql.frontend.binder;

import dev.waybill.common.type.Type;
import dev.waybill.plan.expression.Expression;
import dev.waybill.plan.expression.Literal;
import dev.waybill.sql.frontend.parser.SqlParser.DataTypeContext;
import java.time.InstantSource;
import java.util.Optional;
import org.antlr.v4.runtime.ParserRuleContext;

/** The expressions of the default dialect. */
final class DefaultExpressionRules implements ExpressionRules {
  @Override
  public Expression bindNode(ExpressionBinder binder, ParserRuleContext node) {
    return binder.bindNode(node);
  }

  @Override
  public Type resolveDataType(DataTypeContext syntax) {
    return TypeNames.resolveDataType(syntax);
  }

  @Override
  public Optional<Expression> findCurrentTime(String name, InstantSource submissionTime) {
    return Constants.findCurrentTime(name, submissionTime);
  }

  @Override
  public Expression selectField(Expression value, String name) {
    return NestedValueBinder.selectField(value, name);
  }

  @Override
  public Literal parseNumber(String text) {
    return Constants.parseNumber(text);
  }
}
