package dev.waybill.coordinator.scheduler;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.waybill.coordinator.cluster.ClusterEvent;
import dev.waybill.coordinator.cluster.ClusterStatus;
import dev.waybill.coordinator.cluster.Metric;
import dev.waybill.coordinator.planning.RestoredPlans;
import dev.waybill.coordinator.run.RunRequests;
import dev.waybill.coordinator.scheduler.context.SchedulerContext;
import dev.waybill.coordinator.scheduler.context.SchedulerEnvironment;
import dev.waybill.coordinator.scheduler.context.SchedulerOptions;
import dev.waybill.coordinator.scheduler.dispatch.ShortQueryDispatcher;
import dev.waybill.coordinator.scheduler.dispatch.SuspectSources;
import dev.waybill.coordinator.scheduler.dispatch.TaskBalancer;
import dev.waybill.coordinator.scheduler.dispatch.TaskDispatcher;
import dev.waybill.coordinator.scheduler.dispatch.TaskOutcomeHandler;
import dev.waybill.coordinator.scheduler.execution.DiskArbiter;
import dev.waybill.coordinator.scheduler.execution.QueryExecution;
import dev.waybill.coordinator.scheduler.execution.StageScheduler;
import dev.waybill.coordinator.scheduler.health.ConnectivityMonitor;
import dev.waybill.coordinator.scheduler.health.SlowSourceDetector;
import dev.waybill.coordinator.scheduler.lifecycle.AuditRecorder;
import dev.waybill.coordinator.scheduler.lifecycle.ClientRequests;
import dev.waybill.coordinator.scheduler.lifecycle.QueryHistory;
import dev.waybill.coordinator.scheduler.lifecycle.QueryManager;
import dev.waybill.coordinator.scheduler.lifecycle.QueryWaits;
import dev.waybill.coordinator.scheduler.lifecycle.ResultCleaner;
import dev.waybill.coordinator.scheduler.profile.RunProfiler;
import dev.waybill.coordinator.scheduler.stage.StageExecution;
import dev.waybill.coordinator.scheduler.stage.TaskLauncher;
import dev.waybill.coordinator.scheduler.worker.BucketPlacement;
import dev.waybill.coordinator.scheduler.worker.IndexRequests;
import dev.waybill.coordinator.scheduler.worker.OffloadCleaner;
import dev.waybill.coordinator.scheduler.worker.WorkerChannel;
import dev.waybill.coordinator.scheduler.worker.WorkerPool;
import dev.waybill.coordinator.scheduler.worker.WorkerRegistry;
import dev.waybill.coordinator.scheduler.worker.WorkerState;
import dev.waybill.coordinator.scheduler.worker.WorkerState.Membership;
import dev.waybill.coordinator.state.DurableState;
import dev.waybill.metadata.StageId;
import dev.waybill.protocol.message.CoordinatorMessage;
import dev.waybill.protocol.message.Heartbeat;
import dev.waybill.protocol.message.LeaderAnnouncement;
import dev.waybill.protocol.message.SealReply;
import dev.waybill.protocol.message.WorkerMessage;
import dev.waybill.protocol.transport.Connection;
import dev.waybill.protocol.transport.ConnectionListener;
import dev.waybill.sql.cost.ClusterShape;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The leader's state machine for one epoch: events in, messages and log records out.
 *
 * <p>One thread calls every method. It delivers connection events, ticks, client requests and
 * callbacks, and calls {@link #finishEvents} after each group of them, which batches the resulting
 * launches. Nothing here blocks, reads a system clock or starts a thread, so a seeded simulation
 * runs it unchanged.
 */
public final class Scheduler implements ConnectionListener {
  /** The interval between calls of {@link #onTick}. */
  public static final long TICK_MILLIS = 100;

  private static final long MAINTENANCE_INTERVAL_MILLIS = 500;

  final WorkerRegistry workers;
  final TaskLauncher launcher;
  final StageScheduler stages;
  final QueryManager queries;
  final SchedulerContext context;

  private final WorkerPool pool = new WorkerPool();

  private final ShortQueryDispatcher shortQueries;
  private final TaskBalancer balancer;
  private final TaskDispatcher dispatcher;
  private final ConnectivityMonitor connectivity;
  private final SlowSourceDetector slowSources;
  private final IndexRequests indexRequests;
  private final OffloadCleaner offloadCleaner;
  private final TaskOutcomeHandler outcomes;
  private final SuspectSources suspectSources;
  private final QueryHistory history;
  private final ResultCleaner cleaner;

  private final ClientRequests clientRequests;
  private final AuditRecorder audit;
  private final RunProfiler profiler;
  private final Map<Connection, WorkerChannel> channels = new HashMap<>();
  private final Set<Connection> unflushedConnections = new LinkedHashSet<>();

  /** Resumes the workers and queries of {@code state}, of which it takes ownership. */
  public Scheduler(
      SchedulerOptions options,
      SchedulerEnvironment environment,
      DurableState state,
      RestoredPlans plans) {
    context = new SchedulerContext(options, environment, state);
    workers = new WorkerRegistry(context, new MembershipListener());
    launcher = new TaskLauncher(context, pool, new BucketPlacement(context, workers, pool));
    stages = new StageScheduler(context, workers, launcher);
    shortQueries = new ShortQueryDispatcher(context, workers, pool, launcher);
    balancer = new TaskBalancer(context, pool, launcher);
    dispatcher = new TaskDispatcher(context, workers, pool, launcher, balancer);
    connectivity = new ConnectivityMonitor(context, workers);
    indexRequests = new IndexRequests(context, workers);
    slowSources = new SlowSourceDetector(context, workers);

    suspectSources = new SuspectSources(context, workers, launcher, stages);

    offloadCleaner = new OffloadCleaner(context, workers);
    var diskArbiter = new DiskArbiter(stages);
    outcomes =
        new TaskOutcomeHandler(
            context,
            workers,
            launcher,
            dispatcher,
            connectivity,
            suspectSources,
            diskArbiter,
            stages.fills);
    history = new QueryHistory(context);
    cleaner = new ResultCleaner(context, history);
    queries =
        new QueryManager(
            context,
            workers,
            stages,
            history,
            summary -> {
              history.addSummary(summary);
              cleaner.onQueryFinished(
                  summary, launcher.removeResultAttemptCount(summary.getSubmission().getQueryId()));
            });
    clientRequests = new ClientRequests(context, queries, history, cleaner);

    audit = new AuditRecorder(context);
    profiler = new RunProfiler(context, workers, new QueryWaits(queries, stages));
    launcher.workListener = profiler;
    stages.fills.resumeWaves(plans);
    queries.restoreQueries(plans);
  }

  public ClientRequests getClientRequests() {
    return clientRequests;
  }

  public RunProfiler getProfiler() {
    return profiler;
  }

  public AuditRecorder getAuditRecorder() {
    return audit;
  }

  public List<ClusterEvent> listClusterEvents() {
    return context.state.listClusterEvents();
  }

  public void recordElection(String leaderUrl) {
    context.recordEvent(
        ClusterEvent.Kind.LEADER_ELECTED,
        "%s became the leader of epoch %d".formatted(leaderUrl, context.environment.epoch()),
        () -> {});
  }

  public RunRequests getRunRequests() {
    return queries.runRequests;
  }

  public IndexRequests getIndexRequests() {
    return indexRequests;
  }

  @Override
  public void onConnected(Connection connection) {
    channels.put(connection, new WorkerChannel(connection, context, unflushedConnections));
    // The stream digests start after the announcement.
    connection.send(
        CoordinatorMessage.newBuilder()
            .setLeaderAnnouncement(
                LeaderAnnouncement.newBuilder()
                    .setEpoch(context.environment.epoch())
                    .setStoreToken(context.environment.storeToken()))
            .build()
            .toByteArray());
    unflushedConnections.add(connection);
  }

  @Override
  public void onFrame(Connection connection, byte[] frame) {
    WorkerChannel channel = channels.get(connection);
    if (channel == null || channel.isClosed()) {
      return;
    }
    context.addToCounter(Metric.CONTROL_RECEIVED_BYTES, Integer.BYTES + (long) frame.length);
    try {
      handleMessage(channel, WorkerMessage.parseFrom(frame));
      channel.receivedDigest.addFrame(frame);
    } catch (InvalidProtocolBufferException e) {
      workers.closeChannel(channel);
    }
  }

  @Override
  public void onClosed(Connection connection) {
    WorkerChannel channel = channels.remove(connection);
    if (channel != null) {
      workers.closeChannel(channel, Membership.CLOSED_BY_WORKER);
    }
  }

  public void onTick() {
    context.advanceTime(TICK_MILLIS);
    workers.removeExpiredWorkers();
    connectivity.onTick();
    slowSources.onTick();
    dispatcher.onTick();
    suspectSources.onTick();
    launcher.updateStalledAttempts(stages.getStages());
    outcomes.onTick();
    offloadCleaner.onTick();
    stages.uploads.onTick();
    shortQueries.onTick();
    indexRequests.onTick();
    workers.forEachChannel(WorkerChannel::flushLazyFrames);
    queries.enforceTimeouts();
    if (context.getTickMillis() % MAINTENANCE_INTERVAL_MILLIS == 0) {

      history.archiveSummaries(cleaner::isDeleting);
      audit.archiveFullPage();
      // The last measurements of a finished run must precede its archival.
      profiler.updateRuns();
      queries.runs.runMaintenance();
      cleaner.startDueCleanups(queries::mayReadResult);
      stages.requestMaintenance();
      balancer.preemptQueuedTasks();
      finishEvents();
      balancer.speculateTasks(queries.getExecutions());
    }
  }

  /** Advances the queries, assigns tasks and flushes the messages of the preceding events. */
  public void finishEvents() {
    if (workers.pollStatusChange()) {
      pool.refreshEligibility(workers.getWorkers(), context.getTickMillis());
    }
    queries.updateQueries();
    stages.retireStages();
    List<QueryExecution> executions = queries.getExecutions();
    launcher.shares.updatePools(executions, workers.getClusterShape().slotCount());
    stages.disks.refreshReservations(executions);
    dispatcher.dispatchTasks(executions);
    shortQueries.dispatchTasks(executions);
    unflushedConnections.forEach(Connection::flush);
    unflushedConnections.clear();
    profiler.updateRuns();
  }

  /** Returns the host of a worker that shows this coordinator's store not to be the cluster's. */
  public Optional<String> findConflictingHost() {
    return workers.findConflictingHost();
  }

  public boolean hasAcceptedWorker() {
    return workers.hasAcceptedWorker();
  }

  public int getRunningQueryCount() {
    return queries.getAdmittedCount();
  }

  public ClusterShape getClusterShape() {
    return workers.getClusterShape();
  }

  public ClusterStatus getClusterStatus(String leaderUrl) {
    return new ClusterStatus(
        true,
        leaderUrl,
        context.environment.epoch(),
        workers.getWorkers().stream()
            .filter(worker -> worker.getMembership() != Membership.REGISTERING)
            .map(worker -> worker.describeWorker(context.getTickMillis()))
            .toList(),
        queries.getAdmittedCount(),
        queries.getQueuedCount() + queries.runs.getUnadmittedCount(),
        List.of());
  }

  public Map<Metric, Long> getMetrics() {
    Map<Metric, Long> metrics = new EnumMap<>(Metric.class);
    for (Metric metric : Metric.values()) {
      metrics.put(metric, context.getCounter(metric));
    }
    metrics.putAll(queries.runs.getMetrics());
    metrics.put(Metric.RESERVED_METADATA_BYTES, queries.sumMetadataBytes());
    metrics.put(Metric.RESERVED_DISK_BYTES, stages.disks.getReservedBytes());
    metrics.put(Metric.DISK_CAPACITY_BYTES, stages.disks.getCapacityBytes());
    metrics.put(Metric.WORKERS, (long) workers.getWorkers().size());
    metrics.put(Metric.RUNNING_QUERIES, (long) queries.getAdmittedCount());
    metrics.put(
        Metric.QUEUED_QUERIES, (long) queries.getQueuedCount() + queries.runs.getUnadmittedCount());
    streamStages()
        .filter(stage -> !stage.plan.writesResult())
        .forEach(stage -> {
          long partitionCount = stage.plan.stage().output().partitionCount();
          metrics.merge(
              Metric.SHUFFLE_LOCATIONS, partitionCount * stage.layout.getTaskCount(), Long::sum);
          metrics.merge(
              Metric.SHUFFLE_METADATA_BYTES,
              stage.outputs.getRetainedBytes()
                  + (stage.findTotals() == null ? 0 : 2L * Long.BYTES * partitionCount),
              Long::sum);
          if (stage.outputs.getOutputCount() > 0) {
            metrics.merge(Metric.LIVE_SHUFFLES, 1L, Long::sum);
            metrics.merge(
                Metric.LIVE_SHUFFLE_BYTES, stage.counters.getStatistics().byteCount(), Long::sum);
          }
        });
    return metrics;
  }

  private void handleMessage(WorkerChannel channel, WorkerMessage message) {
    WorkerState worker = channel.findWorker();
    if (worker == null) {
      if (message.hasRegistration()) {
        workers.handleRegistration(channel, message.getRegistration());
      } else {
        workers.closeChannel(channel);
      }
      return;
    }
    worker.onMessage(context.getTickMillis());
    switch (message.getBodyCase()) {
      case TASK_REPORT -> outcomes.handleReport(worker, message.getTaskReport());
      case SEAL_REPLY -> handleSealReply(worker, message.getSealReply());
      case UPLOAD_REPLY -> stages.uploads.handleReply(worker, message.getUploadReply());
      case PROBE_REPLY -> connectivity.handleReply(worker, message.getProbeReply());
      case INDEX_REPLY -> indexRequests.handleReply(message.getIndexReply());
      case HEARTBEAT -> {
        Heartbeat heartbeat = message.getHeartbeat();
        profiler.onHeartbeat(worker, heartbeat);
        slowSources.recordHeartbeat(worker, heartbeat);
        heartbeat.getRunningTasksList().forEach(report -> outcomes.handleProgress(worker, report));
        boolean startsDraining =
            heartbeat.getIsDraining() && !worker.getHeartbeat().getIsDraining();
        workers.handleHeartbeat(
            channel, worker, heartbeat, heartbeat.getIsDraining() && isUnused(worker));
        if (startsDraining) {
          balancer.withdrawQueuedTasks(worker);
        }
        outcomes.handleWaits(worker, heartbeat);
      }
      case REGISTRATION, BODY_NOT_SET -> workers.closeChannel(channel);
    }
  }

  private void handleSealReply(WorkerState worker, SealReply reply) {
    StageExecution stage = stages.findStage(new StageId(reply.getShuffleId()));
    if (stage != null) {
      stage.addSealReply(worker.getId(), reply);
    }
  }

  /** Returns whether {@code worker} can leave without causing recomputation. */
  private boolean isUnused(WorkerState worker) {
    return worker.getAttemptCount() == 0
        && stages.uploads.isDrained(worker)
        && !stages.fills.holdsMovableBuckets(worker);
  }

  private Stream<StageExecution> streamStages() {
    return stages.getStages().stream();
  }

  /** Reconciles attempts and outputs with the workers that attach and leave. */
  private final class MembershipListener implements WorkerRegistry.Listener {
    @Override
    public Set<StageId> onWorkerAttached(WorkerState worker, Set<StageId> heldStageIds) {
      outcomes.abandonAttempts(worker, /* hasCrashed= */ false);

      stages.requestMaintenance();
      Set<StageId> retainedStageIds = new HashSet<>();
      streamStages()
          .forEach(stage -> {
            stage.outputs.forgetUploadRequests(worker.getId());
            if (!heldStageIds.contains(stage.id)) {
              // An earlier leader released the stage after it logged the seal.
              stage.removeHolders(id -> id == worker.getId());
            } else if (stage.outputs.getOutputCount() > 0) {
              retainedStageIds.add(stage.id);
            }
          });
      return retainedStageIds;
    }

    @Override
    public void onWorkerRemoved(WorkerState worker, boolean hasCrashed) {
      outcomes.abandonAttempts(worker, hasCrashed);
      streamStages()
          .forEach(stage ->
              context.addToCounter(
                  Metric.OUTPUTS_LOST, stage.removeHolders(id -> id == worker.getId())));
    }
  }
}
