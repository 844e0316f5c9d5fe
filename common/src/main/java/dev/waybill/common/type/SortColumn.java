package dev.waybill.common.type;

/** One column of the order in which a table's rows are written. */
public record SortColumn(String name, boolean isDescending, boolean isNullsFirst) {}
