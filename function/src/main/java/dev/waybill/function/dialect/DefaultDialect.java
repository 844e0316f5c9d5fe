package dev.waybill.function.dialect;

import dev.waybill.common.setting.DialectOptions;
import dev.waybill.common.type.Type;
import dev.waybill.function.FunctionRegistry;
import dev.waybill.function.SpecialForms;
import dev.waybill.function.TypeCoercion;
import dev.waybill.plan.expression.Expression;
import java.util.List;

/** DuckDB's coercion rules and functions. */
public record DefaultDialect(DialectOptions options) implements Dialect {
  @Override
  public boolean isFunction(String name) {
    return FunctionRegistry.isFunction(name);
  }

  @Override
  public Expression resolveCall(String name, List<Expression> arguments) {
    return FunctionRegistry.resolveCall(name, arguments);
  }

  @Override
  public Expression createCast(Expression value, Type type) {
    return value.type().equals(type) ? value : SpecialForms.createCast(value, type);
  }

  @Override
  public Expression createTryCast(Expression value, Type type) {
    return SpecialForms.createTryCast(value, type);
  }

  @Override
  public Expression coerce(Expression value, Type type) {
    return TypeCoercion.coerce(value, type);
  }

  @Override
  public Expression coerceForAssignment(Expression value, Type type, FieldMatching matching) {
    return coerce(value, type);
  }

  @Override
  public Type resolveCommonType(List<Expression> values) {
    return TypeCoercion.resolveCommonType(values);
  }
}
