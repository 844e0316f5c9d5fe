package dev.waybill.metadata;

import java.util.List;

/**
 * Brings a cached directory to {@code version}.
 *
 * @param workerIds all live ids if {@code isSnapshot}, otherwise the removed ids
 */
public record DirectoryUpdate(long version, boolean isSnapshot, List<Integer> workerIds) {}
