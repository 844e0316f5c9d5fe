package dev.waybill.protocol.worker;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.waybill.common.environment.EnvironmentFingerprint;
import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.error.WaybillException;
import dev.waybill.metadata.DirectoryUpdate;
import dev.waybill.metadata.FetchActivity;
import dev.waybill.metadata.MetadataCache;
import dev.waybill.metadata.StageId;
import dev.waybill.protocol.MetadataMessages;
import dev.waybill.protocol.message.CoordinatorMessage;
import dev.waybill.protocol.message.Heartbeat;
import dev.waybill.protocol.message.HeartbeatReply;
import dev.waybill.protocol.message.LeaderAnnouncement;
import dev.waybill.protocol.message.Registration;
import dev.waybill.protocol.message.RegistrationReply;
import dev.waybill.protocol.message.StoreOrigin;
import dev.waybill.protocol.message.StoreToken;
import dev.waybill.protocol.message.WorkerMessage;
import dev.waybill.protocol.transport.Connection;
import dev.waybill.protocol.transport.ConnectionListener;
import dev.waybill.protocol.transport.StreamDigest;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The worker's end of the control protocol: follows the leader with the highest epoch, registers
 * and sends heartbeats. It has no thread, clock or socket, so the simulation runs it unchanged. All
 * methods must be called on the control thread.
 */
public final class WorkerSession implements ConnectionListener {
  public static final long HEARTBEAT_INTERVAL_MILLIS = 500;

  private static final Logger LOGGER = LoggerFactory.getLogger(WorkerSession.class);

  /** How long a draining worker keeps its outputs for the next leader. */
  private static final long MAX_FAILOVER_MILLIS = 30_000;

  /** The state that ends with the connection to the leader. */
  private final class LeaderConnection {
    final Connection connection;
    final StreamDigest sentDigest = new StreamDigest();
    final StreamDigest receivedDigest = new StreamDigest();
    private boolean isFlushScheduled;

    LeaderConnection(Connection connection) {
      this.connection = connection;
    }

    /** The messages of the control thread's queued actions share one system call. */
    void send(WorkerMessage.Builder message) {
      byte[] frame = message.build().toByteArray();
      sentDigest.addFrame(frame);
      connection.send(frame);
      if (!isFlushScheduled) {
        isFlushScheduled = true;
        controlThread.execute(() -> {
          isFlushScheduled = false;
          connection.flush();
        });
      }
    }
  }

  /** What this worker's store held when a leader announced {@code token}. */
  private record StoreCheck(
      StoreToken token, boolean hasToken, String clusterId, StoreOrigin origin) {}

  private final WorkerProperties properties;
  private final WorkerBackend backend;
  private final Executor controlThread;
  private final Executor storeThread;
  private final Map<Connection, CompletableFuture<StoreCheck>> pendingChecks = new HashMap<>();
  private final MetadataCache metadata = new MetadataCache();
  private final Set<StageId> heldStageIds = new LinkedHashSet<>();
  private final CompletableFuture<Void> registration = new CompletableFuture<>();
  private final CompletableFuture<String> refusal = new CompletableFuture<>();
  private final CompletableFuture<Void> drainCompletion = new CompletableFuture<>();
  private @Nullable LeaderConnection leader;
  private @Nullable TaskCommandHandler taskCommands;
  private int coordinatorCount;
  private long highestEpoch;
  private int workerId;
  private @Nullable StoreCheck passedCheck;
  private boolean isDraining;
  private long millisWithoutLeader;

  /** Confined to {@link #storeThread}. */
  private String clusterId = "";

  /** Creates a session whose {@code backend} never blocks. */
  public WorkerSession(WorkerProperties properties, WorkerBackend backend, Executor controlThread) {
    this(properties, backend, controlThread, Runnable::run, 1);
  }

  WorkerSession(
      WorkerProperties properties,
      WorkerBackend backend,
      Executor controlThread,
      Executor storeThread,
      int coordinatorCount) {
    this.storeThread = storeThread;
    this.coordinatorCount = coordinatorCount;
    this.properties = properties;
    this.backend = backend;
    this.controlThread = controlThread;
    backend.followTables(shuffleId -> metadata.findTable(shuffleId, 0));
  }

  void addCoordinator() {
    coordinatorCount++;
  }

  public CompletableFuture<Void> getRegistration() {
    return registration;
  }

  public CompletableFuture<String> getRefusal() {
    return refusal;
  }

  /** Asks for no further tasks. The result completes when no query needs this worker. */
  public CompletableFuture<Void> startDraining() {
    isDraining = true;
    sendHeartbeat();
    return drainCompletion;
  }

  public void sendHeartbeat() {
    millisWithoutLeader = leader == null ? millisWithoutLeader + HEARTBEAT_INTERVAL_MILLIS : 0;
    if (isDraining
        && leader == null
        && (heldStageIds.isEmpty() || millisWithoutLeader >= MAX_FAILOVER_MILLIS)) {
      drainCompletion.complete(null);
    }
    if (leader != null) {
      ResourceUsage usage = backend.getResourceUsage();
      FetchActivity activity = backend.pollFetchActivity();
      leader.send(
          WorkerMessage.newBuilder()
              .setHeartbeat(
                  Heartbeat.newBuilder()
                      .setStreamDigest(leader.sentDigest.getValue())
                      .setDirectoryVersion(metadata.getDirectoryVersion())
                      .setIsDraining(isDraining)
                      .addAllCpuMillis(backend.measureCpuMillis())
                      .addAllRunningTasks(
                          taskCommands == null ? List.of() : taskCommands.reportRunningTasks())
                      .setReceivedBytes(activity.receivedBytes())
                      .addAllBusySourceIds(activity.busySourceIds())
                      .addAllBusySourceBytes(activity.busySourceBytes())
                      .setSlowestSourceId(activity.slowestSourceId())
                      .setSlowestExcessMillis(activity.slowestExcessMillis())
                      .addAllUnreachableSourceIds(activity.unreachableSourceIds())
                      .setReservedMemoryBytes(usage.reservedMemoryBytes())
                      .setDiskBytes(usage.diskBytes())
                      .putAllDiskShortage(
                          usage.diskShortage().entrySet().stream()
                              .collect(
                                  Collectors.toMap(
                                      entry -> entry.getKey().value(), Map.Entry::getValue)))
                      .setDiskStatus(backend.getDiskStatus())
                      .setIsDiskShared(usage.isDiskShared())
                      .setIsDiskLow(usage.isDiskLow())));
    }
  }

  @Override
  public void onConnected(Connection connection) {
    // The coordinator sends the first message, once it is the leader.
  }

  @Override
  public void onFrame(Connection connection, byte[] frame) {
    CoordinatorMessage message;
    try {
      message = CoordinatorMessage.parseFrom(frame);
    } catch (InvalidProtocolBufferException e) {
      throw new UncheckedIOException(e);
    }
    LeaderConnection current = leader;
    if (current != null && current.connection.equals(connection)) {
      handleMessage(current, message);
      current.receivedDigest.addFrame(frame);
    } else if (message.hasLeaderAnnouncement()) {
      checkAnnouncement(connection, message.getLeaderAnnouncement());
    } else {
      connection.close();
    }
  }

  @Override
  public void onClosed(Connection connection) {
    Optional.ofNullable(pendingChecks.remove(connection)).ifPresent(check -> check.cancel(false));
    if (leader != null && leader.connection.equals(connection)) {
      LOGGER.info(
          "Worker {} lost the connection to the leader of epoch {}", workerId, highestEpoch);
      disconnectLeader();
    }
  }

  /** Reads the store on another thread, because heartbeats must continue while it stalls. */
  private void checkAnnouncement(Connection connection, LeaderAnnouncement announcement) {
    StoreToken token = announcement.getStoreToken();
    CompletableFuture<StoreCheck> check =
        passedCheck != null && passedCheck.token().equals(token)
            ? CompletableFuture.completedFuture(passedCheck)
            : CompletableFuture.supplyAsync(() -> readStore(token), storeThread);
    pendingChecks.put(connection, check);
    var _ =
        check.whenCompleteAsync(
            (result, failure) -> {
              if (!pendingChecks.remove(connection, check)) {
                return;
              }
              if (failure == null) {
                handleAnnouncement(connection, announcement.getEpoch(), result);
              } else {
                LOGGER.warn(
                    "Reading the store token of epoch {} failed: {}",
                    announcement.getEpoch(),
                    WaybillException.from(failure).getMessage());
                connection.close();
              }
            },
            check.isDone() ? Runnable::run : controlThread);
  }

  private StoreCheck readStore(StoreToken token) {
    boolean hasToken = backend.hasStoreToken(token);
    if (clusterId.isEmpty()) {
      clusterId = backend.readClusterId();
    }
    return new StoreCheck(token, hasToken, clusterId, backend.readStoreOrigin());
  }

  private void handleAnnouncement(Connection connection, long epoch, StoreCheck check) {
    if (check.hasToken()) {
      if (epoch < highestEpoch) {
        connection.close();
        return;
      }
      passedCheck = check;
      highestEpoch = epoch;
    } else if (leader != null
        || (coordinatorCount > 1 && millisWithoutLeader < MAX_FAILOVER_MILLIS)) {
      LOGGER.warn("Ignoring a coordinator that leads on another store");
      // The registration tells that coordinator of this store. Its refusal is not read.
      connection.send(createRegistration(check).build().toByteArray());
      connection.close();
      return;
    }
    disconnectLeader();
    leader = new LeaderConnection(connection);
    leader.send(createRegistration(check));
  }

  private WorkerMessage.Builder createRegistration(StoreCheck check) {
    return WorkerMessage.newBuilder()
        .setRegistration(
            Registration.newBuilder()
                .setWorker(
                    MetadataMessages.describeWorker(
                        backend.getIncarnation(),
                        properties.host(),
                        properties.shufflePort(),
                        properties.slotCount()))
                .setWorkerId(workerId)
                .setBuildId(properties.buildId())
                .setEnvironment(EnvironmentFingerprint.getCurrent().getDescription())
                .setClusterId(check.clusterId())
                .setStoreOrigin(check.origin())
                .setCrashReportId(backend.getCrashReportId())
                .setLacksStoreToken(!check.hasToken())
                .setMemoryBytes(properties.memoryBytes())
                .setCacheId(properties.cacheId())
                .setCacheBytes(properties.cacheBytes())
                .setZone(properties.zone())
                .setDiskStatus(backend.getDiskStatus())
                .setProcessId(properties.processId())
                .setDataDirectory(properties.dataDirectory())
                .addAllHeldStageIds(heldStageIds.stream().map(StageId::value).toList()));
  }

  private void disconnectLeader() {
    // The next leader reuses the numbers of the table versions that this one did not log.
    metadata.removeAllTables();
    if (taskCommands != null) {
      taskCommands.close();
      taskCommands = null;
    }
    if (leader != null) {
      Connection connection = leader.connection;
      leader = null;
      connection.close();
    }
  }

  private void handleMessage(LeaderConnection current, CoordinatorMessage message) {
    if (taskCommands == null) {
      if (message.hasRegistrationReply()) {
        handleRegistrationReply(current, message.getRegistrationReply());
      } else {
        disconnectLeader();
      }
      return;
    }
    switch (message.getBodyCase()) {
      case HEARTBEAT_REPLY -> handleHeartbeatReply(current, message.getHeartbeatReply());
      case STAGE_DEFINITION -> taskCommands.defineStage(message.getStageDefinition());
      case TABLE_SNAPSHOT -> {
        heldStageIds.add(new StageId(message.getTableSnapshot().getShuffleId()));
        MetadataMessages.resolveTable(message.getTableSnapshot(), metadata)
            .ifPresent(metadata::putTable);
      }
      case DIRECTORY_ENTRIES ->
          message.getDirectoryEntries().getEntriesList().stream()
              .map(MetadataMessages::decodeEntry)
              .forEach(metadata::internEntry);
      case TABLE_DELTA ->
          metadata.applyDelta(
              MetadataMessages.decodeDelta(message.getTableDelta(), metadata::internEntry));
      case LAUNCH_TASKS -> {
        heldStageIds.add(new StageId(message.getLaunchTasks().getStageId()));
        taskCommands.launchTasks(message.getLaunchTasks());
      }
      case PINNED_LAYOUTS ->
          backend.pinLayouts(Set.copyOf(message.getPinnedLayouts().getLayoutIdsList()));
      case HELD_BUCKETS -> backend.pinHeldBuckets(message.getHeldBuckets());
      case CANCEL_TASK -> taskCommands.cancelTask(message.getCancelTask());
      case PROBE_REQUEST -> taskCommands.probePeers(message.getProbeRequest());
      case INDEX_REQUEST -> taskCommands.serveIndexRequest(message.getIndexRequest());
      case UPLOAD_REQUEST -> taskCommands.uploadOutputs(message.getUploadRequest());
      case SEAL_REQUEST -> taskCommands.sealShuffle(message.getSealRequest());
      case FINISHED_STAGE_ID -> taskCommands.finishStage(new StageId(message.getFinishedStageId()));
      case RELEASED_STAGE_ID -> {
        taskCommands.finishStage(new StageId(message.getReleasedStageId()));
        releaseShuffle(new StageId(message.getReleasedStageId()));
      }
      case LEADER_ANNOUNCEMENT, REGISTRATION_REPLY, BODY_NOT_SET -> disconnectLeader();
    }
  }

  private void handleRegistrationReply(LeaderConnection current, RegistrationReply reply) {
    switch (reply.getStatus()) {
      case ACCEPTED -> {
        workerId = reply.getWorkerId();
        taskCommands = new TaskCommandHandler(backend, metadata, controlThread, current::send);
        reply.getReleasedStageIdsList().stream().map(StageId::new).forEach(this::releaseShuffle);
        registration.complete(null);
        LOGGER.info("Registered as worker {} in epoch {}", workerId, highestEpoch);
      }
      case REMOVED -> {
        LOGGER.info("Worker {} was removed; starting a new incarnation", workerId);
        disconnectLeader();
        List.copyOf(heldStageIds).forEach(this::releaseShuffle);
        backend.restartIncarnation();
        workerId = 0;
      }
      case REFUSED, UNRECOGNIZED -> {
        disconnectLeader();
        // A thread that sees the end of the registration must also see the refusal.
        refusal.complete(reply.getRefusalReason());
        registration.completeExceptionally(
            new WaybillException(ErrorCode.INVALID_ARGUMENT, reply.getRefusalReason()));
      }
    }
  }

  private void handleHeartbeatReply(LeaderConnection current, HeartbeatReply reply) {
    if (reply.getStreamDigest() != current.receivedDigest.getValue()) {
      LOGGER.info("Worker {} reconnects because a control message was lost or repeated", workerId);
      disconnectLeader();
      return;
    }
    metadata
        .applyUpdate(
            new DirectoryUpdate(
                reply.getDirectoryVersion(),
                reply.getIsDirectorySnapshot(),
                reply.getWorkerIdsList()))
        .forEach(backend::disconnectWorker);
    if (reply.getIsDrained()) {
      drainCompletion.complete(null);
    }
  }

  private void releaseShuffle(StageId shuffleId) {
    heldStageIds.remove(shuffleId);
    metadata.removeTable(shuffleId);
    backend.releaseShuffle(shuffleId);
  }
}
