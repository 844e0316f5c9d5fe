package dev.waybill.protocol.worker;

import dev.waybill.metadata.StageId;
import java.util.Map;

/**
 * A worker's current resource usage.
 *
 * @param isDiskLow asks the coordinator to release the shuffles that it retains only for recovery
 * @param isDiskShared whether other files limit the space, so that a shortage may be temporary
 * @param diskShortage while a task lacks disk space, the bytes of each stage that has or lacks any
 */
public record ResourceUsage(
    long reservedMemoryBytes,
    long diskBytes,
    boolean isDiskLow,
    boolean isDiskShared,
    Map<StageId, Long> diskShortage) {}
