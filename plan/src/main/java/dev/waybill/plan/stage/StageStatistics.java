package dev.waybill.plan.stage;

/** The output totals of a sealed stage. {@code byteCount} counts encoded shuffle bytes. */
public record StageStatistics(long rowCount, long byteCount) {}
