package dev.waybill.sql.frontend.binder;

import dev.waybill.common.type.Type;
import dev.waybill.plan.expression.Expression;
import dev.waybill.plan.expression.Literal;
import dev.waybill.sql.frontend.parser.SqlParser.DataTypeContext;
import java.time.InstantSource;
import java.util.Optional;
import org.antlr.v4.runtime.ParserRuleContext;

/** The points at which dialects differ in the syntax of expressions. */
interface ExpressionRules {
  /** Translates one node that is not just parentheses. */
  Expression bindNode(ExpressionBinder binder, ParserRuleContext node);

  Type resolveDataType(DataTypeContext syntax);

  /** Returns the value of a function or keyword such as {@code current_date}. */
  Optional<Expression> findCurrentTime(String name, InstantSource submissionTime);

  /** Binds {@code value.name}. */
  Expression selectField(Expression value, String name);

  /** Returns the value of the numeric literal {@code text}, which may have a minus sign. */
  Literal parseNumber(String text);
}
