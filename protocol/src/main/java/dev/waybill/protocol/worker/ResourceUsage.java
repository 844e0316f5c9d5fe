package dev.waybill.protocol.worker;

/**
 * A worker's current resource usage.
 *
 * @param isDiskLow asks the coordinator to release the shuffles that it retains only for recovery
 */
public record ResourceUsage(long reservedMemoryBytes, long diskBytes, boolean isDiskLow) {}
