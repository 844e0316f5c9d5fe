package dev.waybill.plan.expression;

import dev.waybill.common.type.Type;
import java.util.List;

/**
 * A call of a registered scalar function, whose {@code name} is in lower case. Operators are named
 * {@code + - * / // % = <> < <= > >= ||}, {@code negate}, {@code not}, {@code like}, {@code
 * is_null} and {@code is_not_distinct_from}. Both arguments of a comparison have the same type.
 */
public record Call(String name, List<Expression> arguments, Type type) implements Expression {}
