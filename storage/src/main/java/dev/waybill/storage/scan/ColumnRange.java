package dev.waybill.storage.scan;

import org.jspecify.annotations.Nullable;

/**
 * States that the query discards every row whose value in a column is NULL or outside {@code
 * [minimum, maximum]}. A scan may use it to skip row groups; it does not filter rows.
 *
 * @param columnIndex an index into the fields of the scan
 * @param minimum a boxed value of the column's type (see {@code Values}), or null if unbounded
 * @param maximum likewise. NaN is greater than every other floating-point value
 */
public record ColumnRange(int columnIndex, @Nullable Object minimum, @Nullable Object maximum) {}
