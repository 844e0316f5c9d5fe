package dev.waybill.plan.node;

import dev.waybill.plan.expression.Column;

/** One ORDER BY item. NaN is the largest floating-point value, and -0.0 equals 0.0. */
public record SortKey(Column column, boolean isDescending, boolean isNullsFirst) {}
