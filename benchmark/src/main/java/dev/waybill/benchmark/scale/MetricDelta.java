package dev.waybill.benchmark.scale;

import dev.waybill.coordinator.cluster.Metric;
import java.util.Map;

/** The change of the coordinator's counters between two samples. */
record MetricDelta(Map<Metric, Long> startValues, Map<Metric, Long> endValues) {
  long getIncrease(Metric metric) {
    return endValues.getOrDefault(metric, 0L) - startValues.getOrDefault(metric, 0L);
  }

  String formatTraffic() {
    return "attempts %d failed_attempts %d removed_workers %d reduce_launch_bytes %.1f table_mb %.1f egress_mb %.1f ingress_mb %.1f"
        .formatted(
            getIncrease(Metric.TASKS_LAUNCHED),
            getIncrease(Metric.TASKS_FAILED),
            getIncrease(Metric.WORKERS_REMOVED),
            (double) getIncrease(Metric.REDUCE_LAUNCH_BYTES)
                / getIncrease(Metric.REDUCE_TASKS_LAUNCHED),
            getIncrease(Metric.TABLE_SENT_BYTES) / 1e6,
            getIncrease(Metric.CONTROL_SENT_BYTES) / 1e6,
            getIncrease(Metric.CONTROL_RECEIVED_BYTES) / 1e6);
  }
}
