package dev.waybill.coordinator;

import dev.waybill.common.type.PartitionField;
import java.util.List;

/**
 * The partitioning of a table in the built-in catalog.
 *
 * @param isSparkFileTable whether a partition column stores the empty string as NULL
 */
public record TablePartitioning(List<PartitionField> fields, boolean isSparkFileTable) {}
