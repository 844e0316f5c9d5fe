package dev.waybill.plan.expression;

import dev.waybill.common.type.Type;
import java.util.List;

/** A typed scalar expression with structural equality. All casts are explicit. */
public sealed interface Expression permits Column, Literal, Call, SpecialForm {
  Type type();

  default List<Expression> arguments() {
    return List.of();
  }
}
