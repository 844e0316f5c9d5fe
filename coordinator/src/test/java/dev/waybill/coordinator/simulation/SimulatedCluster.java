package dev.waybill.coordinator.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import dev.waybill.common.io.FileSplit;
import dev.waybill.coordinator.cluster.ClusterStatus;
import dev.waybill.coordinator.cluster.Metric;
import dev.waybill.coordinator.cluster.WorkerInfo;
import dev.waybill.coordinator.planning.Planner;
import dev.waybill.coordinator.query.QueryInfo;
import dev.waybill.coordinator.scheduler.SchedulerInvariants;
import dev.waybill.coordinator.scheduler.context.SchedulerOptions;
import dev.waybill.metadata.LocationTable;
import dev.waybill.metadata.StageId;
import dev.waybill.metadata.WorkerEntry;
import dev.waybill.plan.stage.Stage;
import dev.waybill.protocol.AttemptId;
import dev.waybill.protocol.StoreKeys;
import dev.waybill.protocol.worker.TaskOutcome;
import dev.waybill.protocol.worker.WorkerSession;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.function.UnaryOperator;

/**
 * Coordinators, workers, clients, a network and a store on one thread and one seed. A fault test
 * either scripts its faults through the hooks here or uses {@link RandomFaults}.
 */
final class SimulatedCluster {
  static final String CLUSTER_ID = "simulated";
  static final long MAX_METADATA_BYTES = 4 << 20;

  /** As in production. Readers then outlast each random fault. */
  static final long DEFAULT_FETCH_TIMEOUT_MILLIS = 20_000;

  /** The readers of a silent source then fail before its removal. */
  static final long SHORT_FETCH_TIMEOUT_MILLIS = 2000;

  private static final long TIMEOUT_MILLIS = 600_000;
  private static final long CLEANUP_TIMEOUT_MILLIS = 60_000;

  final EventQueue events;
  final SimulatedNetwork network;
  final SimulatedStore store;
  final SchedulerOptions options;
  final SyntheticPlanner planner;
  final List<SimulatedCoordinator> coordinators = new ArrayList<>();
  final List<SimulatedClient> clients = new ArrayList<>();
  final Map<StageId, Stage> stagesByShuffleId = new HashMap<>();

  /** The attempts that succeeded on a worker, whether or not the scheduler accepted them. */
  final List<SimulatedWorker.Task> completedTasks = new ArrayList<>();

  String buildId = "build-1";
  long maxMetadataBytes = MAX_METADATA_BYTES;

  /** Replaces {@link #planner} for the leaders that start from now on. */
  Planner plannerOverride;

  boolean checksSchedulerState = true;

  /** Whether workers that start from now on have a cache id. */
  boolean hasTableCaches;

  /** The zones of the workers that start from now on. */
  UnaryOperator<String> zoneOfHost = _ -> "";

  /** The indexes of the buckets in the store, by the key of their file group. */
  final SetMultimap<String, Integer> storedBuckets = HashMultimap.create();

  long uploadDelayMillis = 300;

  ToLongFunction<SimulatedWorker.Task> taskDurationMillis = _ -> 100;

  /** The running time that tasks report, which decides whether consumed shuffles are retained. */
  long reportedTaskMillis = 100;

  /** Whether tasks report their simulated durations instead. */
  boolean reportsSimulatedTimes;

  /** The time after which a task that waits for a silent source fails. */
  long fetchTimeoutMillis = DEFAULT_FETCH_TIMEOUT_MILLIS;

  boolean hasReachedFetchTimeout;

  /** Runs before a task computes its output, and may return an outcome that replaces it. */
  Function<SimulatedWorker.Task, TaskOutcome> taskInterceptor = _ -> null;

  BiConsumer<SimulatedWorker.Task, TaskOutcome> outcomeReporter = SimulatedCluster::reportOutcome;

  private final Map<String, SimulatedWorker> workersByHost = new LinkedHashMap<>();
  private final Map<Integer, UUID> incarnationsByWorkerId = new HashMap<>();
  private final Set<AttemptId> launchedIds = new HashSet<>();

  SimulatedCluster(long seed, SchedulerOptions options, int coordinatorCount) {
    this.options = options;
    events = new EventQueue(seed);
    network = new SimulatedNetwork(events);
    store = new SimulatedStore(events);
    planner = new SyntheticPlanner(store);
    store.deletionListener =
        key ->
            events.checkInvariant(
                !key.startsWith(StoreKeys.RESULTS_DIRECTORY) || !getSavedKeys().contains(key),
                "the acknowledged result file %s was deleted",
                key);
    for (int index = 0; index < coordinatorCount; index++) {
      coordinators.add(new SimulatedCoordinator(this, "coordinator-" + index));
    }
  }

  /** Returns a cluster with a leader, a standby and {@code workerCount} registered workers. */
  static SimulatedCluster start(SchedulerOptions options, int workerCount, int slotCount) {
    var cluster = new SimulatedCluster(1, options, 2);
    for (int index = 0; index < workerCount; index++) {
      cluster.addWorker(slotCount);
    }
    cluster.runUntil(cluster::isStable);
    return cluster;
  }

  static SimulatedCluster start(int workerCount, int slotCount) {
    return start(SchedulerOptions.DEFAULTS, workerCount, slotCount);
  }

  static void reportOutcome(SimulatedWorker.Task task, TaskOutcome outcome) {
    task.assignment().outcomeListener().accept(outcome);
  }

  SimulatedWorker addWorker(int slotCount) {
    return startWorker("worker-" + workersByHost.size(), slotCount);
  }

  /** Crashes the worker on the host of {@code worker}, if it runs, and starts another there. */
  SimulatedWorker restartWorker(SimulatedWorker worker) {
    getWorker(worker.process.host).process.crash();
    return startWorker(worker.process.host, worker.slotCount);
  }

  void restartCoordinator(int index) {
    SimulatedProcess process = coordinators.get(index).process;
    process.crash();
    coordinators.set(index, new SimulatedCoordinator(this, process.host));
  }

  SimulatedWorker getWorker(String host) {
    return workersByHost.get(host);
  }

  List<SimulatedWorker> getWorkers() {
    return List.copyOf(workersByHost.values());
  }

  /** Returns the leader with the highest epoch, or null. */
  SimulatedCoordinator findLeader() {
    return coordinators.stream()
        .filter(SimulatedCoordinator::isLeader)
        .max(Comparator.comparingLong(SimulatedCoordinator::getEpoch))
        .orElse(null);
  }

  ClusterStatus getStatus() {
    return findLeader().getScheduler().getClusterStatus("");
  }

  long getMetric(Metric metric) {
    return findLeader().getScheduler().getMetrics().get(metric);
  }

  /** Returns the leader's current view of an unfinished query, or null if it is not yet durable. */
  QueryInfo describeQuery(SimulatedClient client) {
    return findLeader().getScheduler().getClientRequests().listQueries().stream()
        .filter(query -> query.queryId().equals(client.queryId))
        .findAny()
        .orElse(null);
  }

  List<SimulatedWorker.Task> getCompletedTasks(int planStageId) {
    return completedTasks.stream().filter(task -> task.getPlanStageId() == planStageId).toList();
  }

  /** Returns the size of the splits of {@link #completedTasks}, in files. */
  long countScannedFiles() {
    return completedTasks.stream()
            .flatMap(task -> task.assignment().input().splits().stream())
            .mapToLong(FileSplit::length)
            .sum()
        / SyntheticQuery.FILE_BYTES;
  }

  /** Returns whether there is exactly one leader and its directory holds the live workers. */
  boolean isStable() {
    return coordinators.stream().filter(SimulatedCoordinator::isLeader).count() == 1
        && getStatus().workers().stream()
            .allMatch(worker ->
                worker.status() != WorkerInfo.Status.DISCONNECTED
                    && getWorker(worker.host()).getIncarnation().equals(worker.incarnation()))
        && getStatus().workers().size()
            == workersByHost.values().stream().filter(worker -> worker.process.isAlive()).count();
  }

  SimulatedClient submitQuery(SyntheticQuery query) {
    clients.add(new SimulatedClient(this, query));
    return clients.getLast();
  }

  void runUntil(BooleanSupplier condition) {
    events.runUntil(condition, TIMEOUT_MILLIS);
  }

  QueryInfo awaitOutcome(SimulatedClient client) {
    runUntil(client::isFinished);
    return client.outcome;
  }

  /** Waits for a successful outcome, whose value the client compares with the reference. */
  QueryInfo awaitSuccess(SimulatedClient client) {
    assertThat(awaitOutcome(client).error()).isNull();
    return client.outcome;
  }

  /** Waits until no task, shuffle output or uncommitted result file remains. */
  void awaitCleanup() {
    long deadlineMillis = events.getNowMillis() + CLEANUP_TIMEOUT_MILLIS;
    do {
      events.checkInvariant(
          events.getNowMillis() < deadlineMillis, "resources were not released: %s", findLeaks());
      events.runFor(WorkerSession.HEARTBEAT_INTERVAL_MILLIS);
    } while (!findLeaks().isEmpty());
  }

  /** Drops what the simulation itself retains about finished queries. */
  void clearHistory() {
    completedTasks.clear();
    stagesByShuffleId.clear();
    incarnationsByWorkerId.clear();
    launchedIds.clear();
    planner.clearQueries();
    store
        .objects
        .keySet()
        .removeIf(key -> key.startsWith("results/") || key.startsWith("queries/"));
  }

  void checkAttemptId(AttemptId id) {
    events.checkInvariant(launchedIds.add(id), "%s was launched twice", id);
  }

  void checkWorkerIds(LocationTable table) {
    for (WorkerEntry worker : table.getWorkers()) {
      UUID incarnation =
          incarnationsByWorkerId.computeIfAbsent(worker.workerId(), _ -> worker.incarnation());
      events.checkInvariant(
          incarnation.equals(worker.incarnation()),
          "the acknowledged id of %s was assigned twice",
          worker);
    }
  }

  private SimulatedWorker startWorker(String host, int slotCount) {
    workersByHost.put(host, new SimulatedWorker(this, host, slotCount));
    return getWorker(host);
  }

  private List<String> getSavedKeys() {
    return clients.stream().flatMap(client -> client.getSavedKeys().stream()).toList();
  }

  private List<Object> findLeaks() {
    if (findLeader() == null) {
      return List.of("no coordinator leads");
    }
    List<Object> leaks = new ArrayList<>(store.listKeys(StoreKeys.RESULTS_DIRECTORY));
    leaks.removeAll(new HashSet<>(getSavedKeys()));
    leaks.addAll(store.listKeys(StoreKeys.OUTPUTS_DIRECTORY));
    workersByHost.values().stream()
        .filter(worker ->
            worker.process.isAlive()
                && !(worker.isIdle() && worker.outputs.isEmpty() && worker.openStageIds.isEmpty()))
        .forEach(worker ->
            leaks.add(
                worker.process.host + " holds " + worker.outputs.keySet() + worker.openStageIds));
    getStatus().workers().stream()
        .filter(worker -> worker.assignedTaskCount() > 0)
        .forEach(leaks::add);
    leaks.addAll(SchedulerInvariants.listStageIds(findLeader().getScheduler()));
    leaks.addAll(SchedulerInvariants.listLoggedWaveIds(findLeader().getScheduler()));
    return leaks;
  }
}
