package dev.waybill.server.http;

import dev.waybill.coordinator.QueryService;
import dev.waybill.coordinator.cluster.ClusterStatus;
import dev.waybill.coordinator.cluster.Metric;
import dev.waybill.coordinator.cluster.WorkerInfo;
import dev.waybill.coordinator.query.RunInfo;
import dev.waybill.coordinator.query.UnfinishedRun;
import dev.waybill.server.api.RemainingWork;
import dev.waybill.server.api.RunSummary;
import dev.waybill.server.api.ScalingAdvice;
import dev.waybill.server.api.SlotDemand;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;

/**
 * Derives the worker count for an autoscaler from the unfinished runs of all users. Thread-safe.
 */
final class ScalingAdvisor {
  private static final int ASSUMED_SLOTS_PER_WORKER = 8;

  /** Below the share of the disks at which queries wait, so that a removal makes none wait. */
  private static final double MAX_DISK_SHARE = 0.75;

  /** The baseline of a shorter run is not worth a search of the history. */
  private static final int MIN_BASELINE_STATEMENT_COUNT = 2;

  private final QueryService service;
  private final RunSummaries summaries;
  private double slotsPerWorker = ASSUMED_SLOTS_PER_WORKER;

  ScalingAdvisor(QueryService service, RunSummaries summaries) {
    this.service = service;
    this.summaries = summaries;
  }

  synchronized ScalingAdvice computeAdvice() {
    ClusterStatus status = service.getClusterStatus();
    List<WorkerInfo> workers =
        status.workers().stream()
            .filter(worker -> worker.status() != WorkerInfo.Status.DRAINING)
            .sorted(
                Comparator.comparing(
                        (WorkerInfo worker) -> worker.status() == WorkerInfo.Status.ACTIVE)
                    .thenComparingLong(WorkerInfo::retainedBytes)
                    .thenComparingInt(WorkerInfo::assignedTaskCount))
            .toList();
    int slotCount = workers.stream().mapToInt(WorkerInfo::slotCount).sum();
    if (slotCount > 0) {
      slotsPerWorker = (double) slotCount / workers.size();
    }
    List<UnfinishedRun> runs = service.listUnfinishedRuns();
    List<SlotDemand> demands = runs.stream().map(this::estimateDemand).toList();
    // Runs need their own slots, but can keep the same ones.
    double desiredSlotCount =
        Math.max(
            demands.stream().mapToDouble(demand -> demand.computeSlotCount(0)).sum(),
            demands.stream()
                .mapToDouble(demand -> demand.computeSlotCount(slotCount))
                .max()
                .orElse(0));
    double workerCount =
        Math.max(desiredSlotCount / slotsPerWorker, countWorkersForDisks(workers.size()));
    return new ScalingAdvice(
        status.isLeader(),
        runs.isEmpty() ? 0 : Math.max(1, (int) Math.ceil(workerCount - 1e-6)),
        workers);
  }

  /** Reservations fill any disks, so they only prevent removals. */
  private double countWorkersForDisks(int workerCount) {
    Map<Metric, Long> metrics = service.getMetrics();
    double reservedShare =
        (double) metrics.getOrDefault(Metric.RESERVED_DISK_BYTES, 0L)
            / Math.max(1, metrics.getOrDefault(Metric.DISK_CAPACITY_BYTES, 0L));
    return workerCount * Math.min(1, reservedShare / MAX_DISK_SHARE);
  }

  private SlotDemand estimateDemand(UnfinishedRun entry) {
    RunInfo run = entry.run();
    RunSummary summary = RunSummary.of(run);
    RunSummary baseline =
        run.statementCount() < MIN_BASELINE_STATEMENT_COUNT
            ? null
            : summaries.findBaseline(service, summary).orElse(null);
    return new SlotDemand(
        run.statementCount() - run.finishedCount(),
        summary.statements().stream().mapToDouble(RunSummary.Statement::slotSeconds).sum(),
        RemainingWork.estimateSlotSeconds(run, baseline).orElse(null),
        entry.deadline() == null
            ? null
            : Duration.between(run.submissionTime().plus(run.elapsedTime()), entry.deadline()));
  }
}
