package dev.waybill.coordinator.scheduler.execution;

import dev.waybill.coordinator.planning.RestoredPlans;
import dev.waybill.coordinator.record.LogRecord;
import dev.waybill.coordinator.record.SealRecord;
import dev.waybill.coordinator.record.WaveRecord;
import dev.waybill.coordinator.scheduler.context.SchedulerContext;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Logs the scan of a wave like a stage of a query, from its first checkpoint until the wave ends. A
 * new leader therefore recomputes only the outputs that were lost or not yet logged.
 */
record WaveLog(SchedulerContext context) {
  private static final Logger LOGGER = LoggerFactory.getLogger(WaveLog.class);

  void logScan(QueryExecution execution, SealRecord.Builder scan) {
    if (context.state.getWaves().containsWave(scan.getQueryId())) {
      context.appendRecord(LogRecord.newBuilder().setWaveScanSealed(scan));
    } else {
      WaveRecord.Builder wave =
          WaveRecord.newBuilder()
              .setPlan(execution.logInputs())
              .putAllSettings(execution.getPlan().settings().overrides())
              .setScan(scan);
      context.appendRecord(LogRecord.newBuilder().setWaveAdded(wave));
    }
  }

  void logEnd(Wave wave) {
    QueryExecution execution = wave.findExecution();
    if (execution != null && context.state.getWaves().containsWave(execution.queryId.value())) {
      logEnd(execution.queryId.value());
    }
  }

  /** Returns the logged waves that can continue, and ends the others. */
  List<Wave> resumeWaves(StageScheduler stages, RestoredPlans plans) {
    List<Wave> waves = new ArrayList<>();
    for (WaveRecord record : context.state.getWaves().listWaves()) {
      tryResumeWave(stages, record, plans)
          .ifPresentOrElse(waves::add, () -> logEnd(record.getPlan().getQueryId()));
    }
    return waves;
  }

  private static Optional<Wave> tryResumeWave(
      StageScheduler stages, WaveRecord record, RestoredPlans plans) {
    try {
      return plans.takePlan(record).map(plan -> Wave.resume(stages, record, plan));
    } catch (RuntimeException e) {
      LOGGER.warn("Wave {} cannot continue", record.getPlan().getQueryId(), e);
      return Optional.empty();
    }
  }

  private void logEnd(String waveId) {
    context.appendRecord(LogRecord.newBuilder().setEndedWaveId(waveId));
  }
}
