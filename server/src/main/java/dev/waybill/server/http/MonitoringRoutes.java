package dev.waybill.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.waybill.coordinator.QueryService;
import dev.waybill.coordinator.cluster.ClusterStatus;
import dev.waybill.coordinator.cluster.Metric;
import dev.waybill.coordinator.cluster.WorkerInfo;
import dev.waybill.server.api.ClusterInfo;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.binder.jvm.JvmMemoryMetrics;
import io.micrometer.core.instrument.binder.jvm.JvmThreadMetrics;
import io.micrometer.core.instrument.binder.system.FileDescriptorMetrics;
import io.micrometer.core.instrument.binder.system.ProcessorMetrics;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.io.IOException;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The endpoints for cluster status, metrics, health and readiness. */
final class MonitoringRoutes {
  private final QueryService service;
  private final List<String> dataRoots;
  private final ScalingAdvisor advisor;
  private final Map<Metric, Long> metricValues = new EnumMap<>(Metric.class);
  private @Nullable PrometheusMeterRegistry registry;

  MonitoringRoutes(QueryService service, List<String> dataRoots, ScalingAdvisor advisor) {
    this.advisor = advisor;
    this.service = service;
    this.dataRoots = dataRoots;
  }

  List<Route> listRoutes() {
    return List.of(
        Route.ofProbe("/health", call -> call.sendJson(200, Map.of("is_healthy", true))),
        Route.ofProbe("/ready", this::sendReadiness),
        Route.of(
            "GET",
            "/v1/cluster",
            call -> call.sendJson(200, new ClusterInfo(service.getClusterStatus(), dataRoots))),
        Route.of("GET", "/v1/scaling", call -> call.sendJson(200, advisor.computeAdvice())),
        Route.of("GET", "/v1/events", this::sendEvents),
        Route.of("GET", "/v1/metrics", call -> call.sendJson(200, service.getMetrics())),
        Route.of(
            "GET",
            "/metrics",
            call ->
                call.sendBytes(200, "text/plain; version=0.0.4", scrapeMetrics().getBytes(UTF_8))));
  }

  private void sendEvents(HttpCall call) throws IOException {
    long startMillis = call.findQueryParameter("since").map(Long::parseLong).orElse(0L);
    call.sendJson(
        200,
        service.listClusterEvents().stream()
            .filter(event -> event.time().toEpochMilli() >= startMillis)
            .toList());
  }

  private void sendReadiness(HttpCall call) throws IOException {
    ClusterStatus status = service.getClusterStatus();
    boolean isReady =
        status.isLeader()
            && status.workers().stream()
                .anyMatch(worker -> worker.status() == WorkerInfo.Status.ACTIVE);
    call.sendJson(isReady ? 200 : 503, Map.of("is_ready", isReady));
  }

  private synchronized String scrapeMetrics() {
    metricValues.putAll(service.getMetrics());
    if (registry == null) {
      // Created by the first scrape, to keep Micrometer out of the coordinator's start-up time.
      registry = createRegistry();
    }
    return registry.scrape();
  }

  private PrometheusMeterRegistry createRegistry() {
    var meters = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
    for (Metric metric : Metric.values()) {
      String name = "waybill." + metric.name().toLowerCase(Locale.ROOT);
      if (metric.isCounter()) {
        FunctionCounter.builder(name, metricValues, values -> values.getOrDefault(metric, 0L))
            .description(metric.getDescription())
            .register(meters);
      } else {
        Gauge.builder(name, metricValues, values -> values.getOrDefault(metric, 0L))
            .description(metric.getDescription())
            .register(meters);
      }
    }
    Gauge.builder("waybill.desired_workers", () -> advisor.computeAdvice().desiredWorkers())
        .description("The worker count that an autoscaler should set")
        .register(meters);
    List.of(
            new JvmMemoryMetrics(),
            new JvmThreadMetrics(),
            new ProcessorMetrics(),
            new FileDescriptorMetrics())
        .forEach(binder -> binder.bindTo(meters));
    return meters;
  }
}
