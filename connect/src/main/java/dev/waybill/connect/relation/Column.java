package dev.waybill.connect.relation;

/** A column of the generated SQL. No other column of the statement has its quoted name. */
record Column(String sql) {}
