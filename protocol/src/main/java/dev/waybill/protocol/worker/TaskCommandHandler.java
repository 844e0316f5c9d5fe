package dev.waybill.protocol.worker;

import com.google.protobuf.ByteString;
import dev.waybill.common.error.WaybillException;
import dev.waybill.common.setting.QuerySettings;
import dev.waybill.common.type.TypeCodec;
import dev.waybill.metadata.LocationTable;
import dev.waybill.metadata.MetadataCache;
import dev.waybill.metadata.StageId;
import dev.waybill.plan.PlanCodec;
import dev.waybill.plan.bucket.MissingBucketException;
import dev.waybill.plan.expression.CastException;
import dev.waybill.plan.node.PlanStageId;
import dev.waybill.plan.stage.Subdivision;
import dev.waybill.protocol.AttemptId;
import dev.waybill.protocol.FetchRange;
import dev.waybill.protocol.MetadataMessages;
import dev.waybill.protocol.TaskInput;
import dev.waybill.protocol.TaskMessages;
import dev.waybill.protocol.message.CancelTask;
import dev.waybill.protocol.message.DirectoryEntry;
import dev.waybill.protocol.message.IndexMessage;
import dev.waybill.protocol.message.LaunchTasks;
import dev.waybill.protocol.message.OutputUpload;
import dev.waybill.protocol.message.ProbeReply;
import dev.waybill.protocol.message.ProbeRequest;
import dev.waybill.protocol.message.SealReply;
import dev.waybill.protocol.message.SealRequest;
import dev.waybill.protocol.message.StageDefinition;
import dev.waybill.protocol.message.TaskLaunch;
import dev.waybill.protocol.message.TaskReport;
import dev.waybill.protocol.message.WorkerMessage;
import dev.waybill.protocol.transport.Connection;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Executes the task commands of one connection and reports their outcomes on it. */
final class TaskCommandHandler implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(TaskCommandHandler.class);
  private static final int MAX_ERROR_LENGTH = 4096;

  /** A stage whose plan is decoded at its first launch, where a failure can be reported. */
  private static final class DefinedStage {
    final StageDefinition definition;
    private @Nullable StageContext context;

    DefinedStage(StageDefinition definition) {
      this.definition = definition;
    }

    StageContext getContext() {
      if (context == null) {
        context =
            new StageContext(
                new StageId(definition.getStageId()),
                definition.getQueryId(),
                PlanCodec.decodeStage(definition.getPlan().toByteArray()),
                new QuerySettings(definition.getSettingsMap()),
                definition.getInputsList().stream()
                    .collect(
                        Collectors.toMap(
                            input -> new PlanStageId(input.getPlanStageId()),
                            StageDefinition.Input::getTotalBytes)),
                decodeSubdivision(),
                definition.getTaskCount(),
                definition.getPageGroupEndsList());
      }
      return context;
    }

    private Subdivision decodeSubdivision() {
      Map<PlanStageId, List<Subdivision.Key>> keysByInput = new HashMap<>();
      for (StageDefinition.Input input : definition.getInputsList()) {
        keysByInput.put(
            new PlanStageId(input.getPlanStageId()),
            input.getKeysList().stream()
                .map(key ->
                    new Subdivision.Key(
                        key.getColumnIndex(), TypeCodec.decodeType(key.getType().toByteArray())))
                .toList());
      }
      return new Subdivision(definition.getSlicesPerPartition(), keysByInput);
    }
  }

  private final WorkerBackend backend;
  private final MetadataCache metadata;
  private final Executor controlThread;
  private final Consumer<WorkerMessage.Builder> sender;
  private final Map<StageId, DefinedStage> stages = new LinkedHashMap<>();
  private final Set<AttemptId> activeAttempts = new LinkedHashSet<>();
  private long lastLaunchSequence;
  private boolean isClosed;

  TaskCommandHandler(
      WorkerBackend backend,
      MetadataCache metadata,
      Executor controlThread,
      Consumer<WorkerMessage.Builder> sender) {
    this.backend = backend;
    this.metadata = metadata;
    this.controlThread = controlThread;
    this.sender = sender;
  }

  void defineStage(StageDefinition definition) {
    stages.putIfAbsent(new StageId(definition.getStageId()), new DefinedStage(definition));
  }

  void launchTasks(LaunchTasks launch) {
    if (launch.getSequence() <= lastLaunchSequence) {
      return;
    }
    lastLaunchSequence = launch.getSequence();
    DefinedStage stage = stages.get(new StageId(launch.getStageId()));
    Map<PlanStageId, LocationTable> tables =
        stage == null ? null : findTables(stage.definition, launch);
    if (stage == null || tables == null) {
      for (TaskLaunch task : launch.getTasksList()) {
        sendReport(getAttemptId(launch, task), TaskReport.newBuilder().setIsMetadataMissing(true));
      }
      return;
    }
    List<TaskAssignment> assignments = new ArrayList<>(launch.getTasksCount());
    for (TaskLaunch task : launch.getTasksList()) {
      AttemptId id = getAttemptId(launch, task);
      activeAttempts.add(id);
      TaskInput input = TaskMessages.decodeInput(task);
      assignments.add(
          new TaskAssignment(
              id,
              input,
              new FetchRange(launch.getFetchStart(), launch.getFetchEnd()),
              outcome ->
                  runOnControlThread(() -> reportOutcome(id, input, outcome, tables.values()))));
    }
    try {
      backend.launchTasks(stage.getContext(), tables, assignments);
    } catch (RuntimeException | StackOverflowError e) {
      // Closing the connection instead would abandon the tasks of every other query.
      assignments.forEach(
          task -> task.outcomeListener().accept(new TaskOutcome.Failed(WaybillException.from(e))));
    }
  }

  void cancelTask(CancelTask command) {
    cancelAttempt(
        new AttemptId(
            new StageId(command.getStageId()), command.getTaskIndex(), command.getAttempt()));
  }

  void sealShuffle(SealRequest request) {
    StageId shuffleId = new StageId(request.getShuffleId());
    var _ =
        backend
            .sealShuffle(
                shuffleId,
                MetadataMessages.toIntArray(request.getMapIndexesList()),
                MetadataMessages.toIntArray(request.getAttemptsList()))
            .whenComplete((totals, failure) -> {
              if (failure != null) {
                LOGGER.debug("Sealing shuffle {} failed", shuffleId, failure);
              }
              SealReply.Builder reply =
                  failure == null ? totals.encodeReply() : SealReply.newBuilder();
              runOnControlThread(() ->
                  sender.accept(
                      WorkerMessage.newBuilder()
                          .setSealReply(reply.setShuffleId(shuffleId.value()))));
            });
  }

  void uploadOutputs(OutputUpload request) {
    var _ =
        backend
            .uploadOutputs(
                new StageId(request.getShuffleId()),
                MetadataMessages.toIntArray(request.getMapIndexesList()),
                MetadataMessages.toIntArray(request.getAttemptsList()),
                request.getValue())
            .thenAccept(objectBytes ->
                runOnControlThread(() ->
                    sender.accept(
                        WorkerMessage.newBuilder()
                            .setUploadReply(request.toBuilder().setObjectBytes(objectBytes)))));
  }

  void probePeers(ProbeRequest request) {
    Map<Integer, CompletableFuture<Boolean>> probes = new LinkedHashMap<>();
    for (DirectoryEntry peer : request.getPeersList()) {
      probes.put(peer.getWorkerId(), backend.probePeer(MetadataMessages.decodeEntry(peer)));
    }
    var _ =
        CompletableFuture.allOf(probes.values().toArray(CompletableFuture<?>[]::new))
            .thenRun(() -> {
              var reply = ProbeReply.newBuilder().setRound(request.getRound());
              probes.values().removeIf(CompletableFuture::join);
              reply.addAllUnreachableWorkerIds(probes.keySet());
              runOnControlThread(
                  () -> sender.accept(WorkerMessage.newBuilder().setProbeReply(reply)));
            });
  }

  void serveIndexRequest(IndexMessage request) {
    var _ =
        backend
            .serveIndexRequest(request.getContent().toByteArray())
            .whenComplete((content, _) -> {
              boolean isUsable = content != null && content.length < Connection.MAX_FRAME_BYTES / 2;
              var reply =
                  request.toBuilder()
                      .setContent(isUsable ? ByteString.copyFrom(content) : ByteString.EMPTY);
              runOnControlThread(
                  () -> sender.accept(WorkerMessage.newBuilder().setIndexReply(reply)));
            });
  }

  void finishStage(StageId stageId) {
    if (stages.remove(stageId) != null) {
      activeAttempts.stream()
          .filter(id -> id.stageId().equals(stageId))
          .toList()
          .forEach(this::cancelAttempt);
      backend.finishStage(stageId);
    }
  }

  @Override
  public void close() {
    isClosed = true;
    List.copyOf(stages.keySet()).forEach(this::finishStage);
  }

  private void cancelAttempt(AttemptId id) {
    if (activeAttempts.remove(id)) {
      backend.cancelTask(id);
    }
  }

  /** Returns null unless every input has a table with the required version and map count. */
  private @Nullable Map<PlanStageId, LocationTable> findTables(
      StageDefinition definition, LaunchTasks launch) {
    Map<PlanStageId, LocationTable> tables = new LinkedHashMap<>();
    for (int inputIndex = 0; inputIndex < definition.getInputsCount(); inputIndex++) {
      StageDefinition.Input input = definition.getInputs(inputIndex);
      LocationTable table =
          metadata.findTable(
              new StageId(input.getShuffleId()), launch.getTableVersions(inputIndex));
      if (table == null || table.getMapCount() != input.getMapCount()) {
        metadata.removeTable(new StageId(input.getShuffleId()));
        return null;
      }
      tables.put(new PlanStageId(input.getPlanStageId()), table);
    }
    return tables;
  }

  private void runOnControlThread(Runnable action) {
    try {
      controlThread.execute(() -> {
        if (!isClosed) {
          action.run();
        }
      });
    } catch (RejectedExecutionException e) {
      LOGGER.debug("Dropped a report because the worker is shutting down", e);
    }
  }

  private void reportOutcome(
      AttemptId id, TaskInput input, TaskOutcome outcome, Collection<LocationTable> tables) {
    if (!activeAttempts.remove(id)) {
      return;
    }
    var report = TaskReport.newBuilder();
    switch (outcome) {
      case TaskOutcome.Succeeded success -> {
        FetchRange localRange =
            tables.isEmpty() ? FetchRange.EMPTY : backend.findLocalRange(id.stageId(), input);
        report.setSuccess(
            encodeCounters(success)
                .setLocalStart(localRange.start())
                .setLocalEnd(localRange.end()));
      }
      case TaskOutcome.FetchFailed failure ->
          report.setFetchFailure(
              TaskReport.FetchFailure.newBuilder()
                  .setShuffleId(failure.shuffleId().value())
                  .setTableVersion(getTableVersion(tables, failure.shuffleId()))
                  .setSourceWorkerId(failure.sourceWorkerId())
                  .setIsOutputLost(failure.isOutputLost())
                  .setMessage(truncateMessage(failure.message())));
      case TaskOutcome.Preempted _ -> report.setIsPreempted(true);
      case TaskOutcome.Failed(var error) -> report.setFailure(encodeFailure(error));
    }
    sendReport(id, report);
  }

  /** Returns the counters so far of the attempts that have run for a while. */
  List<TaskReport> reportRunningTasks() {
    return backend.measureRunningTasks().entrySet().stream()
        .map(entry ->
            identifyReport(
                entry.getKey(),
                TaskReport.newBuilder().setSuccess(encodeCounters(entry.getValue()))))
        .toList();
  }

  private void sendReport(AttemptId id, TaskReport.Builder report) {
    sender.accept(WorkerMessage.newBuilder().setTaskReport(identifyReport(id, report)));
  }

  private static TaskReport.Failure.Builder encodeFailure(WaybillException error) {
    var failure =
        TaskReport.Failure.newBuilder()
            .setErrorCode(error.getCode().name())
            .setMessage(truncateMessage(error.getMessage()));
    if (error instanceof MissingBucketException miss) {
      failure.addAllMissingGroupKeys(miss.getGroupKeys());
    }
    if (error instanceof CastException cast) {
      cast.findColumn()
          .ifPresent(column ->
              failure
                  .getCastBuilder()
                  .setColumnId(column.id())
                  .setTargetType(cast.getTargetType().toString())
                  .setFileUri(cast.getFileUri()));
    }
    return failure;
  }

  private static TaskReport identifyReport(AttemptId id, TaskReport.Builder report) {
    return report
        .setStageId(id.stageId().value())
        .setTaskIndex(id.taskIndex())
        .setAttempt(id.attempt())
        .build();
  }

  private static TaskReport.Success.Builder encodeCounters(TaskOutcome.Succeeded success) {
    return TaskReport.Success.newBuilder()
        .setOutputRowCount(success.outputRowCount())
        .setOutputBytes(success.outputBytes())
        .setShuffleReadBytes(success.shuffleReadBytes())
        .setSpilledBytes(success.spilledBytes())
        .setScannedBytes(success.scannedBytes())
        .setDownloadedBytes(success.downloadedBytes())
        .setElapsedNanos(success.elapsedNanos())
        .setCpuNanos(success.cpuNanos())
        .setOutputSummary(success.outputSummary())
        .addAllOperatorCounters(success.operatorCounters())
        .addAllThreadMicros(success.times().threadMicros())
        .addAllSlotMicros(success.times().slotMicros())
        .setHasResultFile(success.hasResultFile());
  }

  private static AttemptId getAttemptId(LaunchTasks launch, TaskLaunch task) {
    return new AttemptId(new StageId(launch.getStageId()), task.getTaskIndex(), task.getAttempt());
  }

  private static int getTableVersion(Collection<LocationTable> tables, StageId shuffleId) {
    return tables.stream()
        .filter(table -> table.getShuffleId().equals(shuffleId))
        .mapToInt(LocationTable::getVersion)
        .findFirst()
        .orElse(0);
  }

  private static String truncateMessage(String message) {
    return message.length() <= MAX_ERROR_LENGTH
        ? message
        : message.substring(0, MAX_ERROR_LENGTH) + "...";
  }
}
