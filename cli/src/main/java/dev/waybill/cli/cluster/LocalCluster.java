package dev.waybill.cli.cluster;

import com.google.gson.JsonParseException;
import dev.waybill.cli.client.LeaderConnection;
import dev.waybill.cli.client.WaybillClient;
import dev.waybill.cli.cluster.ClusterConfig.CoordinatorPorts;
import dev.waybill.cli.support.LocalFiles;
import dev.waybill.cli.support.UsageException;
import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.error.WaybillException;
import dev.waybill.common.io.PrivateFiles;
import dev.waybill.coordinator.cluster.ClusterStatus;
import dev.waybill.coordinator.cluster.WorkerInfo;
import dev.waybill.coordinator.log.LeaderLease;
import dev.waybill.server.TableAccessPolicy;
import dev.waybill.server.api.ApiJson;
import dev.waybill.storage.store.ObjectStores;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A cluster of separate processes on this host, whose files are in one directory. */
public final class LocalCluster {
  static final String DEFAULT_STORE = "store";
  static final String WORKER_SECRET_FILE = "worker.secret";

  private static final String COORDINATOR = "coordinator";
  private static final String WORKER = "worker";
  private static final String CONFIG_FILE = "cluster.json";
  private static final String COORDINATORS_FILE = "coordinators.txt";
  private static final Duration START_TIMEOUT = Duration.ofMinutes(5);
  private static final Duration STORE_TIMEOUT = Duration.ofSeconds(45);
  private static final Duration STOP_TIMEOUT = Duration.ofSeconds(60);

  private final Path directory;
  private final ClusterConfig config;
  private final boolean isTemporary;

  /** Holds the pipes whose closing ends the processes of a temporary cluster. */
  private final Map<ManagedProcess, Process> startedProcesses = new ConcurrentHashMap<>();

  /** When a coordinator first reported another leader. */
  private @Nullable Long standbyStartNanos;

  private volatile boolean startsWorkers = true;

  private LocalCluster(Path directory, ClusterConfig config, boolean isTemporary) {
    this.directory = resolveRealPath(directory);
    this.config = config.withOrigin(this.directory);
    this.isTemporary = isTemporary;
  }

  private static Path resolveRealPath(Path directory) {
    try {
      return directory.toRealPath();
    } catch (IOException e) {
      throw LocalFiles.createError("open", directory, e);
    }
  }

  static boolean exists(Path directory) {
    return Files.exists(directory.resolve(CONFIG_FILE));
  }

  /** Writes the configuration, and the secrets unless they exist. */
  static LocalCluster create(Path directory, ClusterConfig config, boolean isTemporary) {
    var cluster = new LocalCluster(directory, config, isTemporary);
    LocalFiles.createSecret(cluster.getClientSecretFile());
    LocalFiles.createSecret(cluster.getWorkerSecretFile());
    cluster.writePrivateFile(CONFIG_FILE, ApiJson.formatIndented(cluster.config));
    cluster.writePrivateFile(COORDINATORS_FILE, String.join("\n", cluster.listControlAddresses()));
    Path defaultStore = directory.resolve(DEFAULT_STORE);
    if (Files.isDirectory(defaultStore) && config.storeUri().endsWith("/" + DEFAULT_STORE)) {
      LocalFiles.runAction("restrict", defaultStore, PrivateFiles::restrictDirectory);
    }
    return cluster;
  }

  private void writePrivateFile(String name, String text) {
    LocalFiles.writeAtomically(
        directory.resolve(name),
        file -> Files.writeString(LocalFiles.createPrivateFile(file), text + "\n"));
  }

  public static LocalCluster open(Path directory) {
    if (!exists(directory)) {
      throw new UsageException(
          "%s is not a cluster directory; create one with 'waybill cluster start'"
              .formatted(directory));
    }
    Path file = directory.resolve(CONFIG_FILE);
    try {
      ClusterConfig config = ApiJson.GSON.fromJson(LocalFiles.readText(file), ClusterConfig.class);
      if (config == null
          || config.formatVersion() < 1
          || config.formatVersion() > ClusterConfig.FORMAT_VERSION) {
        throw new JsonParseException(
            "expected format_version 1 to " + ClusterConfig.FORMAT_VERSION);
      }
      return new LocalCluster(directory, config.relocateTo(resolveRealPath(directory)), false);
    } catch (JsonParseException e) {
      throw new WaybillException(
          ErrorCode.CORRUPT_FILE, "Cannot read %s: %s".formatted(file, e.getMessage()), e);
    }
  }

  public ClusterConfig getConfig() {
    return config;
  }

  public WaybillClient createClient(Duration retryTimeout) {
    return new WaybillClient(
        createConnection(config.coordinatorPorts(), retryTimeout)
            .withUrlFinder(this::findCurrentUrls));
  }

  /** Starts only the coordinators, and waits until one leads. It then cannot run any statement. */
  void startLeader() {
    startsWorkers = false;
    try {
      startMissingProcesses();
      waitUntilReady();
    } finally {
      startsWorkers = true;
    }
  }

  boolean hasExitedProcess() {
    return !startedProcesses.values().stream().allMatch(Process::isAlive);
  }

  /** Starts the processes that are not running. */
  void startMissingProcesses() {
    for (ManagedProcess process : listProcesses()) {
      if (!startsWorkers && process.role().equals(WORKER)) {
        continue;
      }
      Process child = startedProcesses.get(process);
      if (child == null ? process.isStopped() : !child.isAlive()) {
        startedProcesses.put(
            process,
            process.role().equals(WORKER) ? startWorker(process) : startCoordinator(process));
      }
    }
  }

  /**
   * Waits until a leader exists and every process is ready, or fails if a started process exits.
   */
  void waitUntilReady() {
    long startNanos = System.nanoTime();
    waitUntil(
        "ready",
        START_TIMEOUT,
        () -> {
          startedProcesses.forEach((process, child) -> {
            if (!child.isAlive()) {
              throw process.createExitError(child.exitValue());
            }
          });
          if (System.nanoTime() - startNanos > STORE_TIMEOUT.toNanos()) {
            // Coordinators wait for an unavailable store indefinitely. This reports its error.
            var _ = ObjectStores.open(config.storeUri()).listChildren("");
          }
          checkStoreIsUnused();
          // A process that was killed just before the start may have appeared to be running.
          startMissingProcesses();
          LocalClusterStatus status = getStatus();
          return startsWorkers
              ? status.isReady()
              : status.coordinators().stream().anyMatch(LocalClusterStatus.Coordinator::isLeader);
        });
  }

  /**
   * Kills all processes, which is safe because the store survives crashes, and deletes worker data.
   */
  public void stopProcesses() {
    List<ManagedProcess> processes = listProcesses();
    processes.forEach(process -> process.findProcess().ifPresent(ProcessHandle::destroyForcibly));
    // findProcess misses a child that lacks its process id file or has begun to exit.
    startedProcesses.values().forEach(child -> child.toHandle().destroyForcibly());
    waitUntil(
        "stopped",
        STOP_TIMEOUT,
        () ->
            startedProcesses.values().stream().noneMatch(Process::isAlive)
                && processes.stream().allMatch(ManagedProcess::isStopped));
    IntStream.range(0, config.workerPorts().size())
        .mapToObj(this::getWorkerDataDirectory)
        .forEach(LocalFiles::deleteRecursively);
  }

  /** Lets the coordinators shut down, so that the store's next cluster need not await the lease. */
  void releaseLease() {
    startedProcesses.forEach((process, child) -> {
      if (process.role().equals(COORDINATOR) && child.toHandle().destroy()) {
        child
            .onExit()
            .completeOnTimeout(child, LeaderLease.DEFAULT_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
            .join();
      }
    });
  }

  /** Lets the processes of a temporary cluster exit normally. */
  void closeProcessInputs() {
    startedProcesses
        .values()
        .forEach(
            child -> LocalFiles.runAction("stop", directory, _ -> child.getOutputStream().close()));
    waitUntil(
        "stopped",
        START_TIMEOUT,
        () -> startedProcesses.values().stream().noneMatch(Process::isAlive));
  }

  public LocalClusterStatus getStatus() {
    List<LocalClusterStatus.Coordinator> coordinators = new ArrayList<>();
    Map<Long, WorkerInfo> workersByProcessId = new HashMap<>();
    for (int index = 0; index < config.coordinatorPorts().size(); index++) {
      CoordinatorPorts ports = config.coordinatorPorts().get(index);
      Optional<Long> processId = getCoordinator(index).findProcess().map(ProcessHandle::pid);
      Optional<ClusterStatus> status = processId.flatMap(_ -> requestStatus(ports));
      status.stream()
          .flatMap(view -> view.workers().stream())
          .sorted(Comparator.comparingInt(WorkerInfo::workerId))
          .forEach(worker -> workersByProcessId.put(worker.processId(), worker));
      coordinators.add(
          new LocalClusterStatus.Coordinator(
              processId.orElse(null),
              status.filter(ClusterStatus::isLeader).isPresent(),
              status.isPresent(),
              getUrl(ports).toString(),
              ports.controlPort(),
              ports.flightPort(),
              ports.flightPort()));
    }
    List<LocalClusterStatus.Worker> workers = new ArrayList<>();
    for (int index = 0; index < config.workerPorts().size(); index++) {
      Optional<Long> processId = getWorker(index).findProcess().map(ProcessHandle::pid);
      Optional<WorkerInfo> worker = processId.map(workersByProcessId::get);
      workers.add(
          new LocalClusterStatus.Worker(
              processId.orElse(null),
              worker.map(WorkerInfo::workerId).orElse(null),
              worker.map(WorkerInfo::incarnation).orElse(null),
              worker.map(WorkerInfo::status).orElse(null),
              config.workerPorts().get(index),
              getWorkerDataDirectory(index).toString()));
    }
    return new LocalClusterStatus(coordinators, workers, getClientSecretFile().toString());
  }

  /** A cluster must not become the standby of another one, which may have other data roots. */
  private void checkStoreIsUnused() {
    List<ClusterStatus> views =
        config.coordinatorPorts().stream().flatMap(ports -> requestStatus(ports).stream()).toList();
    List<Integer> ownPorts =
        config.coordinatorPorts().stream().map(CoordinatorPorts::httpPort).toList();
    String leaderUrl =
        views.stream()
            .flatMap(view -> Stream.ofNullable(view.leaderUrl()))
            .filter(url -> !ownPorts.contains(URI.create(url).getPort()))
            .findAny()
            .orElse(null);
    if (leaderUrl == null || views.stream().anyMatch(ClusterStatus::isLeader)) {
      return;
    }
    standbyStartNanos = Objects.requireNonNullElse(standbyStartNanos, System.nanoTime());
    if (System.nanoTime() - standbyStartNanos > 3 * LeaderLease.DEFAULT_TIMEOUT.toNanos()) {
      stopProcesses();
      throw new UsageException(
          "The store %s is in use by the cluster at %s".formatted(config.storeUri(), leaderUrl));
    }
  }

  private Optional<ClusterStatus> requestStatus(CoordinatorPorts ports) {
    try {
      return Optional.of(
          new WaybillClient(createConnection(List.of(ports), Duration.ZERO))
              .getClusterInfo()
              .status());
    } catch (WaybillException _) {
      return Optional.empty();
    }
  }

  private LeaderConnection createConnection(
      List<CoordinatorPorts> coordinators, Duration retryTimeout) {
    return new LeaderConnection(
        coordinators.stream().map(LocalCluster::getUrl).toList(),
        LocalFiles.readSecret(getClientSecretFile()),
        null,
        retryTimeout);
  }

  /** Includes the coordinators that were added since this object was created. */
  private List<URI> findCurrentUrls() {
    return exists(directory)
        ? open(directory).config.coordinatorPorts().stream().map(LocalCluster::getUrl).toList()
        : List.of();
  }

  private void waitUntil(String state, Duration timeout, BooleanSupplier condition) {
    long startNanos = System.nanoTime();
    Duration pollInterval = Duration.ofMillis(15L + config.workerPorts().size());
    while (!condition.getAsBoolean()) {
      if (System.nanoTime() - startNanos > timeout.toNanos()) {
        throw new WaybillException(
            ErrorCode.IO_ERROR,
            "The cluster is not %s after %d s; see the logs in %s"
                .formatted(state, timeout.toSeconds(), directory));
      }
      LockSupport.parkNanos(pollInterval.toNanos());
    }
  }

  private List<ManagedProcess> listProcesses() {
    return Stream.concat(
            IntStream.range(0, config.coordinatorPorts().size()).mapToObj(this::getCoordinator),
            IntStream.range(0, config.workerPorts().size()).mapToObj(this::getWorker))
        .toList();
  }

  private ManagedProcess getCoordinator(int index) {
    return new ManagedProcess(directory.resolve("coordinator-" + index), COORDINATOR, index);
  }

  private ManagedProcess getWorker(int index) {
    return new ManagedProcess(directory.resolve("worker-" + index), WORKER, index);
  }

  private Process startCoordinator(ManagedProcess process) {
    CoordinatorPorts ports = config.coordinatorPorts().get(process.index());
    ClusterProperties properties = ClusterProperties.read(directory, COORDINATOR);
    List<String> arguments = createArguments(COORDINATOR);
    arguments.addAll(
        List.of(
            "--client-secret-file=" + getClientSecretFile(),
            "--http-port=" + ports.httpPort(),
            "--control-port=" + ports.controlPort(),
            "--flight-port="
                + (isTemporary || properties.disablesFlight() ? 0 : ports.flightPort())));
    arguments.add("--local-cluster=" + directory);
    if (!startsWorkers) {
      arguments.add("--abandoned-store");
    }
    if (!properties.hasKey("table-root")) {
      arguments.add("--table-root=" + TableAccessPolicy.ANY_LOCATION);
    }
    config.dataRoots().forEach(root -> arguments.add("--data=" + root));
    config.catalogUrls().forEach((name, url) -> arguments.add("--catalog=" + name + "=" + url));
    return process.startProcess(
        CrashReporter.addCoordinatorOptions(
            JvmOptions.forCoordinator(
                properties.findMemoryBytes().orElse(JvmOptions.DEFAULT_COORDINATOR_BYTES)),
            config.storeUri()),
        arguments,
        isTemporary);
  }

  private Process startWorker(ManagedProcess process) {
    int index = process.index();
    WorkerShape shape = config.workerShape();
    List<String> arguments = createArguments(WORKER);
    arguments.addAll(
        List.of(
            "--port=" + config.workerPorts().get(index),
            "--directory=" + getWorkerDataDirectory(index),
            "--threads=" + shape.threadCount(),
            "--memory=" + shape.memoryBytes()));
    listControlAddresses().forEach(address -> arguments.add("--coordinator=" + address));
    if (!isTemporary) {
      arguments.add("--coordinator-file=" + directory.resolve(COORDINATORS_FILE));
    }
    config.dataRoots().stream()
        .filter(ObjectStores::isRemote)
        .forEach(root -> arguments.add("--preload=" + root));
    return process.startProcess(
        CrashReporter.addWorkerOptions(JvmOptions.forWorker(shape), config.storeUri()),
        arguments,
        isTemporary);
  }

  private List<String> listControlAddresses() {
    return config.coordinatorPorts().stream()
        .map(ports -> "127.0.0.1:" + ports.controlPort())
        .toList();
  }

  private List<String> createArguments(String role) {
    List<String> arguments =
        new ArrayList<>(
            List.of(
                role,
                "--store=" + config.storeUri(),
                "--worker-secret-file=" + getWorkerSecretFile()));
    Path optionsFile = directory.resolve(role + ".properties");
    if (Files.exists(optionsFile)) {
      arguments.add("--config=" + optionsFile);
    }
    if (isTemporary) {
      arguments.add("--temporary-cluster=" + directory);
    }
    return arguments;
  }

  private static URI getUrl(CoordinatorPorts ports) {
    return URI.create("http://127.0.0.1:" + ports.httpPort());
  }

  private Path getWorkerDataDirectory(int index) {
    return directory.resolve("worker-" + index, "data");
  }

  private Path getClientSecretFile() {
    return directory.resolve("client.secret");
  }

  private Path getWorkerSecretFile() {
    return directory.resolve(WORKER_SECRET_FILE);
  }
}
