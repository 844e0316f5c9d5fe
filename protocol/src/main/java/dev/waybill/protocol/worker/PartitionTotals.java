package dev.waybill.protocol.worker;

/** The rows and encoded bytes in each partition of a set of map outputs. */
public record PartitionTotals(long[] rowCounts, long[] byteCounts) {}
