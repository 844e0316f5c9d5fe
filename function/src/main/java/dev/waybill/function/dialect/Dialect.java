package dev.waybill.function.dialect;

import dev.waybill.common.setting.DialectOptions;
import dev.waybill.common.type.Type;
import dev.waybill.plan.expression.Expression;
import java.time.ZoneId;
import java.util.List;

/**
 * The meaning of SQL text: its syntax options, coercion rules and function namespace.
 *
 * <p>A dialect exists only during binding. It lowers every expression to calls whose handles and
 * arguments state all of their semantics, including the ANSI mode and the time zone. The optimizer,
 * the workers and the content keys of plans therefore need no dialect.
 */
public interface Dialect {
  /** Returns the options that select this dialect and its syntax. */
  DialectOptions options();

  default boolean isAnsi() {
    return options().isAnsi();
  }

  default ZoneId getZone() {
    return options().zone();
  }

  /** Returns whether {@link #resolveCall} knows the lower-case {@code name}. */
  boolean isFunction(String name);

  /** Binds a scalar function or an operator, with implicit casts. */
  Expression resolveCall(String name, List<Expression> arguments);

  default Expression resolveCall(String name, Expression... arguments) {
    return resolveCall(name, List.of(arguments));
  }

  /** Returns {@code CAST(value AS type)}. */
  Expression createCast(Expression value, Type type);

  Expression createTryCast(Expression value, Type type);

  /** Returns the implicit cast of {@code value}, or {@code value} itself if it has {@code type}. */
  Expression coerce(Expression value, Type type);

  default List<Expression> coerceAll(List<Expression> values, Type type) {
    return values.stream().map(value -> coerce(value, type)).toList();
  }

  /** Converts {@code value} for a table column of {@code type}. */
  Expression coerceForAssignment(Expression value, Type type, FieldMatching matching);

  /** Returns the type of a choice among {@code values}, such as CASE or UNION. */
  Type resolveCommonType(List<Expression> values);

  /** Returns the name of the type of {@code value}, as a column definition has it. */
  default String formatType(Expression value) {
    return value.type().toString();
  }

  /** Returns a value whose order in the engine is the order of {@code value} in this dialect. */
  default Expression createSortKey(Expression value) {
    return value;
  }
}
