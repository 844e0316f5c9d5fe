package dev.waybill.server.api;

import dev.waybill.coordinator.cluster.WorkerInfo;
import java.util.List;

/**
 * The response of {@code GET /v1/scaling}. A standby desires no workers.
 *
 * @param removalOrder the workers that are not draining, the cheapest to remove first
 */
public record ScalingAdvice(boolean isLeader, int desiredWorkers, List<WorkerInfo> removalOrder) {}
