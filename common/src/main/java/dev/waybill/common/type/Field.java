package dev.waybill.common.type;

/** A named column of a table or a result. */
public record Field(String name, Type type) {}
