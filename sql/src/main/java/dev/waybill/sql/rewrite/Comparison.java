package dev.waybill.sql.rewrite;

import dev.waybill.plan.expression.Call;
import dev.waybill.plan.expression.Expression;
import dev.waybill.plan.expression.Expressions;
import dev.waybill.plan.expression.Literal;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A comparison {@code value operator literal}, in which {@code literal} is not NULL. */
public record Comparison(String operator, Expression value, Literal literal) {
  private static final Map<String, String> MIRRORED_OPERATORS =
      Map.of("=", "=", "<>", "<>", "<", ">", "<=", ">=", ">", "<", ">=", "<=");
  private static final Map<String, String> NEGATED_OPERATORS =
      Map.of("=", "<>", "<>", "=", "<", ">=", "<=", ">", ">", "<=", ">=", "<");

  /** Matches a comparison with a literal on either side, or returns null. */
  public static @Nullable Comparison match(Expression expression) {
    if (!(expression instanceof Call call)) {
      return null;
    }
    String mirroredOperator = MIRRORED_OPERATORS.get(call.name());
    if (mirroredOperator == null) {
      return null;
    } else if (call.arguments().getLast() instanceof Literal literal && !literal.isNull()) {
      return new Comparison(call.name(), call.arguments().getFirst(), literal);
    } else if (call.arguments().getFirst() instanceof Literal literal && !literal.isNull()) {
      return new Comparison(mirroredOperator, call.arguments().getLast(), literal);
    }
    return null;
  }

  /** Returns the operator with the opposite result, or null if {@code name} is no comparison. */
  public static @Nullable String negateOperator(String name) {
    return NEGATED_OPERATORS.get(name);
  }

  public Expression toExpression() {
    return Expressions.createComparison(operator, value, literal);
  }
}
