package dev.waybill.cli.process;

import dev.waybill.cli.cluster.CrashReporter;
import dev.waybill.cli.cluster.HostResources;
import dev.waybill.cli.cluster.JvmOptions;
import dev.waybill.cli.cluster.WorkerShape;
import dev.waybill.cli.support.Converters;
import dev.waybill.common.environment.EnvironmentFingerprint;
import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.error.WaybillException;
import dev.waybill.storage.store.ObjectStores;
import dev.waybill.worker.WorkerConfig;
import dev.waybill.worker.WorkerServer;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code waybill worker}. */
@Command(name = "worker", description = "Runs a worker in the foreground. SIGTERM drains it.")
public final class WorkerCommand implements Callable<Integer> {
  @Mixin ServerOptions options = new ServerOptions();

  @Option(
      names = "--coordinator",
      required = true,
      split = ",",
      paramLabel = "HOST:PORT",
      converter = Converters.HostAndPort.class,
      description = "Control port of each coordinator")
  List<InetSocketAddress> coordinatorAddresses = new ArrayList<>();

  @Option(
      names = "--coordinator-file",
      paramLabel = "FILE",
      description = "Further coordinators, one HOST:PORT per line. It is read every second")
  @Nullable Path coordinatorFile;

  @Option(
      names = "--directory",
      required = true,
      paramLabel = "DIRECTORY",
      description = "Local directory for shuffle and spill files")
  Path dataDirectory = Path.of("");

  @Option(
      names = "--extra-directories",
      split = ",",
      paramLabel = "DIRECTORY",
      description = "Directories on further disks for shuffle and spill files")
  List<Path> extraDirectories = new ArrayList<>();

  @Option(
      names = "--port",
      paramLabel = "PORT",
      description = "Shuffle port; 0 selects a free one (default: ${DEFAULT-VALUE})")
  int shufflePort = 8473;

  @Option(
      names = "--threads",
      paramLabel = "N",
      converter = Converters.PositiveInteger.class,
      description = "Task threads (default: all processors)")
  @Nullable Integer threadCount;

  @Option(
      names = "--memory",
      paramLabel = "SIZE",
      converter = Converters.ByteSize.class,
      description = "Memory of the whole process (default: half of the host's)")
  @Nullable Long memoryBytes;

  @Option(
      names = "--disk-limit",
      paramLabel = "SIZE",
      converter = Converters.ByteSize.class,
      description = "Limit of shuffle files, spill files and the cache (default: none)")
  long diskLimitBytes = WorkerConfig.NO_DISK_LIMIT;

  @Option(
      names = "--cache-size",
      paramLabel = "SIZE",
      converter = Converters.ByteSize.class,
      description = "Limit of cached table data (default: most of the free disk space)")
  long cacheBytes = WorkerConfig.NO_DISK_LIMIT;

  @Option(
      names = "--drain-timeout",
      paramLabel = "DURATION",
      converter = Converters.TimeSpan.class,
      description = "How long SIGTERM waits for queries that need this worker (default: 5m)")
  Duration drainTimeout = Duration.ofMinutes(5);

  @Option(
      names = "--zone",
      paramLabel = "NAME",
      description =
          "The availability zone or rack, whose short outage discards nothing (default: none)")
  String zone = "";

  @Option(
      names = "--fetch-log",
      description = "Records each served fetch in fetches.log beside DIRECTORY, for fault tests")
  boolean recordsFetches;

  @Option(names = "--preload", hidden = true)
  List<String> preloadedUris = new ArrayList<>();

  @Override
  public Integer call() throws IOException {
    // Detection loads the management classes, which a packed worker has no memory for.
    WorkerShape shape =
        threadCount != null && memoryBytes != null
            ? new WorkerShape(1, threadCount, memoryBytes)
            : WorkerShape.resolve(HostResources.detect(), 0, 1, threadCount, memoryBytes);
    if (options.printsJvmOptions) {
      CrashReporter.addWorkerOptions(JvmOptions.forWorker(shape), options.storeUri)
          .forEach(System.out::println);
      return 0;
    }
    options.watchClientProcess();
    preloadedUris.forEach(ObjectStores::preloadClient);
    var worker =
        WorkerServer.start(
            new WorkerConfig(
                coordinatorAddresses,
                options.storeUri,
                Stream.concat(Stream.of(dataDirectory), extraDirectories.stream()).toList(),
                options.bindHost,
                options.getAdvertisedHost(),
                shufflePort,
                shape.threadCount(),
                shape.memoryBytes(),
                diskLimitBytes,
                cacheBytes,
                options.createSecurity(),
                EnvironmentFingerprint.getCurrent().getDigest(),
                recordsFetches
                    ? dataDirectory.toAbsolutePath().resolveSibling("fetches.log")
                    : null,
                zone));
    if (options.temporaryClusterDirectory == null) {
      Runtime.getRuntime().addShutdownHook(new Thread(() -> drainAndClose(worker)));
    }
    if (coordinatorFile != null) {
      CoordinatorFile.watchFile(coordinatorFile, worker::addCoordinator, worker.getRefusal());
    }
    throw new WaybillException(
        ErrorCode.INVALID_ARGUMENT,
        "The coordinator refused this worker: " + worker.getRefusal().join());
  }

  private void drainAndClose(WorkerServer worker) {
    if (worker.getRegistration().isDone() && !worker.getRefusal().isDone()) {
      LoggerFactory.getLogger(WorkerCommand.class)
          .info("Draining for at most {} s", drainTimeout.toSeconds());
      worker
          .startDraining()
          .completeOnTimeout(null, drainTimeout.toMillis(), TimeUnit.MILLISECONDS)
          .join();
    }
    ServerOptions.closeBeforeExit(worker::close);
  }
}
