package dev.waybill.function;

import dev.waybill.common.type.Type;
import dev.waybill.plan.expression.Expression;
import dev.waybill.plan.expression.Literal;
import java.util.List;
import java.util.Optional;

/** DuckDB's implicit casts and common supertypes. */
public final class TypeCoercion {
  /** The keyword NULL. */
  public static final Literal UNTYPED_NULL = Literal.of(Type.INTEGER, null);

  private TypeCoercion() {}

  /** Returns the type of a UNION column or of a comparison between columns of the given types. */
  public static Optional<Type> findCommonType(Type left, Type right) {
    throw new UnsupportedOperationException();
  }

  /** Returns the common type of {@code expressions}, in which literals are untyped. */
  public static Type resolveCommonType(List<Expression> expressions) {
    throw new UnsupportedOperationException();
  }

  /** Returns {@code expression} if it has {@code type}, and otherwise its cast to {@code type}. */
  public static Expression coerce(Expression expression, Type type) {
    throw new UnsupportedOperationException();
  }
}
