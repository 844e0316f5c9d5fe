package dev.waybill.function;

import dev.waybill.common.type.Type;
import dev.waybill.plan.expression.Expression;
import java.util.List;

/** Creates type-checked {@link SpecialForm} expressions, with implicit casts. */
public final class SpecialForms {
  private SpecialForms() {}

  /** Returns an explicit cast. The result is never a literal, so its type is fixed. */
  public static Expression createCast(Expression value, Type type) {
    throw new UnsupportedOperationException();
  }

  public static Expression createTryCast(Expression value, Type type) {
    throw new UnsupportedOperationException();
  }

  /** {@code arguments} are pairs of condition and result, then the mandatory ELSE result. */
  public static Expression createCase(List<Expression> arguments) {
    throw new UnsupportedOperationException();
  }

  public static Expression createCoalesce(List<Expression> arguments) {
    throw new UnsupportedOperationException();
  }

  public static Expression createIn(Expression value, List<Expression> candidates) {
    throw new UnsupportedOperationException();
  }

  /** Returns the conjunction of any number of {@code conditions}. */
  public static Expression createAnd(List<Expression> conditions) {
    throw new UnsupportedOperationException();
  }

  /** Returns the disjunction of any number of {@code conditions}. */
  public static Expression createOr(List<Expression> conditions) {
    throw new UnsupportedOperationException();
  }
}
