package dev.waybill.coordinator.scheduler.stage;

import com.google.protobuf.UnsafeByteOperations;
import dev.waybill.coordinator.record.SealRecord;
import dev.waybill.coordinator.scheduler.worker.WorkerRegistry;
import dev.waybill.metadata.LocationTable;
import java.util.stream.IntStream;

/** Describes a stage's outputs in the log, and restores them under a new leader. */
public final class StageRecords {
  private StageRecords() {}

  /**
   * Returns the part of a consumer's record that describes the published stage or its checkpoint.
   */
  public static SealRecord.Builder createRecord(StageExecution stage) {
    SealRecord.Builder record =
        SealRecord.newBuilder()
            .setLayout(stage.layoutRecord)
            .setLayoutChecksum(stage.layoutChecksum)
            .setOutputSummary(stage.getOutputSummary())
            .setTaskNanos(stage.counters.getTaskNanos());
    // The frame never changes, so the record need not copy it.
    return stage.outputs.hasPublishedVersion()
        ? record.setLocationTable(
            UnsafeByteOperations.unsafeWrap(stage.outputs.getPublishedTable().snapshot().frame()))
        : record.setCheckpoint(
            stage.outputs.createCheckpoint().setCountedTasks(stage.counters.encodeCountedTasks()));
  }

  /**
   * Makes the tasks done whose outputs in a logged table are in the store or on registered workers.
   */
  public static void restoreTable(
      StageExecution stage, SealRecord record, LocationTable table, WorkerRegistry workers) {
    restoreSummaries(stage, record);
    stage.rowLimit = null;
    stage.outputs.truncateTasks(table.getMapCount());
    stage.outputs.restoreTable(table);
    IntStream.range(0, stage.layout.getTaskCount()).forEach(stage.tasks::removeTask);
    stage.removeHolders(holderId -> holderId > 0 && workers.findWorker(holderId) == null);
  }

  /** The same for the checkpoint in {@code record}. */
  public static void restoreCheckpoint(
      StageExecution stage, SealRecord record, WorkerRegistry workers) {
    restoreSummaries(stage, record);
    stage.outputs.restoreCheckpoint(record.getCheckpoint(), workers::findWorker);
    IntStream.range(0, stage.layout.getTaskCount())
        .filter(stage.outputs::hasOutput)
        .forEach(stage.tasks::removeTask);
  }

  private static void restoreSummaries(StageExecution stage, SealRecord record) {
    if (stage.layoutChecksum != record.getLayoutChecksum()) {
      throw new IllegalStateException(
          "The tasks of stage " + stage.id + " differ from the logged ones");
    }
    stage.markUnusedFiles();
    stage.outputSummary = record.getOutputSummary();
    stage.counters.restoreTotals(record);
  }
}
