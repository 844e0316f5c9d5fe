package dev.waybill.coordinator.scheduler.execution;

import dev.waybill.coordinator.scheduler.stage.Attempt;
import dev.waybill.coordinator.scheduler.stage.ConsumingQuery;
import dev.waybill.coordinator.scheduler.stage.StageExecution;
import dev.waybill.metadata.StageId;
import dev.waybill.protocol.message.Heartbeat;
import java.util.Map;
import java.util.Optional;

/** Tells whether a task lacked disk space because of its own query's files. */
public final class DiskArbiter {
  private final StageScheduler stages;

  public DiskArbiter(StageScheduler stages) {
    this.stages = stages;
  }

  /** Returns whether the disk of the worker of {@code attempt} is full of its own query's files. */
  public boolean isDiskFilledByQuery(Attempt attempt) {
    Heartbeat heartbeat = attempt.worker().getHeartbeat();
    long byteCount =
        heartbeat.getDiskShortageMap().entrySet().stream()
            .filter(entry -> isNeededBy(new StageId(entry.getKey()), attempt.consumer().query))
            .mapToLong(Map.Entry::getValue)
            .sum();
    return byteCount > 0 && byteCount >= heartbeat.getDiskBytes();
  }

  private boolean isNeededBy(StageId stageId, ConsumingQuery query) {
    StageExecution stage = stages.findStage(stageId);
    return stage != null && stage.isRequested() && stage.findQuery().equals(Optional.of(query));
  }
}
