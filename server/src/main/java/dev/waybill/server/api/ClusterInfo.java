package dev.waybill.server.api;

import dev.waybill.coordinator.cluster.ClusterStatus;
import java.util.List;

/** The response of {@code GET /v1/cluster}. */
public record ClusterInfo(ClusterStatus status, List<String> dataRoots) {}
