package dev.waybill.storage.table;

import org.jspecify.annotations.Nullable;

/**
 * Estimates for costing. They come from a sample, so no result may depend on them; in particular
 * {@code minimum} and {@code maximum} are not bounds.
 *
 * @param distinctCount the number of distinct values other than NULL
 * @param minimum a boxed value of the column's type (see {@code Values}), or null if unknown
 * @param averageLength the mean size of a value in memory, in bytes
 * @param storedBytes the compressed size of the column in all files
 */
public record ColumnStatistics(
    double distinctCount,
    double nullFraction,
    @Nullable Object minimum,
    @Nullable Object maximum,
    double averageLength,
    long storedBytes) {}
