package dev.waybill.cli.process;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.waybill.cli.client.LeaderConnection;
import dev.waybill.cli.client.WaybillClient;
import dev.waybill.cli.cluster.CrashReporter;
import dev.waybill.cli.cluster.JvmOptions;
import dev.waybill.cli.cluster.LocalTakeover;
import dev.waybill.cli.support.CatalogOptions;
import dev.waybill.cli.support.Converters;
import dev.waybill.cli.support.LocalFiles;
import dev.waybill.cli.support.UsageException;
import dev.waybill.common.environment.EnvironmentFingerprint;
import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.error.WaybillException;
import dev.waybill.connect.ConnectMethods;
import dev.waybill.coordinator.CoordinatorConfig;
import dev.waybill.coordinator.CoordinatorServer;
import dev.waybill.coordinator.TakeoverCheck;
import dev.waybill.coordinator.scheduler.context.SchedulerOptions;
import dev.waybill.server.ClientGateway;
import dev.waybill.server.ClientSecret;
import dev.waybill.server.ListenerConfig;
import dev.waybill.server.TableAccessPolicy;
import dev.waybill.server.TlsFiles;
import dev.waybill.server.flight.FlightSqlServer;
import dev.waybill.server.http.HttpApiServer;
import dev.waybill.storage.store.ObjectStores;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.URISyntaxException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code waybill coordinator}. */
@Command(
    name = "coordinator",
    description = "Runs a coordinator in the foreground. It is a standby while another one leads.")
public final class CoordinatorCommand implements Callable<Integer> {
  /**
   * Running workers connect within this time, and so reveal an unmounted store before any client
   * uses it.
   */
  private static final Duration WORKER_CONNECTION_DELAY = Duration.ofMillis(1500);

  private static final Duration MOUNT_POLL_INTERVAL = Duration.ofSeconds(3);

  @Mixin ServerOptions options = new ServerOptions();

  @Option(
      names = "--data",
      paramLabel = "DATA",
      converter = Converters.Location.class,
      description = "Path or s3:// URI of the tables")
  List<String> dataRoots = new ArrayList<>();

  @Mixin CatalogOptions catalogOptions = new CatalogOptions();

  @Option(
      names = "--external-files",
      arity = "0..1",
      paramLabel = "BOOLEAN",
      description =
          "Lets Iceberg and Delta Lake tables use files outside their directories (default: only with --table-root '*')")
  @Nullable Boolean allowsExternalFiles;

  @Option(
      names = "--table-root",
      split = ",",
      paramLabel = "URI",
      description = "Further locations below which clients may add tables; * allows any")
  List<String> tableRoots = new ArrayList<>();

  @Option(
      names = "--client-secret-file",
      required = true,
      paramLabel = "FILE",
      description = "Secret that clients present")
  Path clientSecretFile = Path.of("");

  @Option(
      names = "--http-port",
      paramLabel = "PORT",
      description = "HTTP API and web UI (default: ${DEFAULT-VALUE})")
  int httpPort = 8470;

  @Option(
      names = "--control-port",
      paramLabel = "PORT",
      description = "Port for workers (default: ${DEFAULT-VALUE})")
  int controlPort = 8471;

  @Option(
      names = "--flight-port",
      paramLabel = "PORT",
      description =
          "Arrow Flight SQL and Spark Connect; 0 disables both (default: ${DEFAULT-VALUE})")
  int flightPort = 8472;

  @Option(
      names = "--memory",
      paramLabel = "SIZE",
      converter = Converters.ByteSize.class,
      description = "Memory limit of the process (default: 1g)")
  long memoryBytes = JvmOptions.DEFAULT_COORDINATOR_BYTES;

  @Option(
      names = "--max-running-queries",
      paramLabel = "N",
      converter = Converters.PositiveInteger.class,
      description = "Further queries wait in a queue (default: ${DEFAULT-VALUE})")
  int maxRunningQueries = SchedulerOptions.DEFAULTS.maxRunningQueries();

  @Option(
      names = "--worker-timeout",
      paramLabel = "DURATION",
      converter = Converters.TimeSpan.class,
      description = "Removes a worker without heartbeats for this long (default: 10s)")
  Duration workerTimeout = SchedulerOptions.DEFAULTS.workerTimeout();

  @Option(
      names = "--worker-lifetime",
      paramLabel = "DURATION",
      converter = Converters.TimeSpan.class,
      description = "The expected time until a worker is lost (default: only as observed)")
  @Nullable Duration workerLifetime;

  @Option(
      names = "--result-retention",
      paramLabel = "DURATION",
      converter = Converters.RetentionPeriod.class,
      description = "Deletes finished queries after this long (default: never)")
  @Nullable Duration resultRetention;

  @Option(
      names = "--scale-up-time",
      paramLabel = "DURATION",
      converter = Converters.TimeSpan.class,
      description =
          "How long runs wait for an autoscaler to fill an empty cluster (default: not at all)")
  Duration scaleUpTime = Duration.ZERO;

  @Option(names = "--local-cluster", hidden = true)
  @Nullable Path localClusterDirectory;

  @Option(names = "--abandoned-store", hidden = true)
  boolean isStoreAbandoned;

  @Override
  public Integer call() throws IOException, URISyntaxException {
    if (options.printsJvmOptions) {
      CrashReporter.addCoordinatorOptions(JvmOptions.forCoordinator(memoryBytes), options.storeUri)
          .forEach(System.out::println);
      return 0;
    }
    options.watchClientProcess();
    if (dataRoots.isEmpty() && catalogOptions.getUrls().isEmpty()) {
      throw new UsageException("A coordinator requires --data or --catalog");
    }
    dataRoots.forEach(ObjectStores::preloadClient);
    var secret = new ClientSecret(LocalFiles.readSecret(clientSecretFile));
    if (secret.matchesSecret(LocalFiles.readSecret(options.workerSecretFile))) {
      throw new UsageException(
          "The client secret must differ from the worker secret, or a client could register as a worker");
    }
    TlsFiles tls = options.getTlsFiles();
    var clientUrl =
        new URI(
            tls == null ? "http" : "https",
            null,
            options.getAdvertisedHost(),
            httpPort,
            null,
            null,
            null);
    var config =
        new CoordinatorConfig(
            options.storeUri,
            dataRoots,
            catalogOptions.getUrls(),
            Objects.requireNonNullElse(
                allowsExternalFiles, tableRoots.contains(TableAccessPolicy.ANY_LOCATION)),
            tableRoots,
            new InetSocketAddress(options.bindHost, controlPort),
            clientUrl.toString(),
            options.createSecurity(),
            EnvironmentFingerprint.getCurrent().getDigest(),
            SchedulerOptions.of(maxRunningQueries, workerTimeout, resultRetention)
                .withScaleUpTime(scaleUpTime)
                .withWorkerLifetime(workerLifetime));
    var tablePolicy =
        new TableAccessPolicy(Stream.concat(dataRoots.stream(), tableRoots.stream()).toList());
    var refusal = new CompletableFuture<RuntimeException>();
    Optional<StoreMountRecord> mountRecord = findMountRecord();
    mountRecord.ifPresent(this::awaitMount);
    var coordinator =
        CoordinatorServer.start(
            config,
            localClusterDirectory == null
                ? TakeoverCheck.NONE
                : new LocalTakeover(localClusterDirectory, isStoreAbandoned, refusal::complete));
    if (options.temporaryClusterDirectory == null) {
      // Releasing the lease lets a standby take over at once.
      Runtime.getRuntime()
          .addShutdownHook(new Thread(() -> ServerOptions.closeBeforeExit(coordinator::close)));
    }
    mountRecord.ifPresent(StoreMountRecord::saveMount);
    var _ = coordinator.getStoreReplacement().thenAccept(refusal::complete);
    if (localClusterDirectory == null && !ObjectStores.isRemote(options.storeUri)) {
      Uninterruptibles.sleepUninterruptibly(WORKER_CONNECTION_DELAY);
    }
    // Coordinators share one certificate. Sharing the TLS context lets them keep their connections.
    var peerConnection =
        new LeaderConnection(
            List.of(), "", tls == null ? null : tls.certificateFile(), Duration.ZERO);
    // The HTTP port reports readiness, so it opens last.
    try (var _ =
            flightPort == 0
                ? null
                : startGrpcServer(
                    new ListenerConfig(
                        new InetSocketAddress(options.bindHost, flightPort), secret, tls),
                    new ClientGateway(
                        coordinator.getQueryService(),
                        secret,
                        (url, credential) ->
                            new WaybillClient(peerConnection.withTarget(url, credential))));
        var _ =
            HttpApiServer.start(
                new ListenerConfig(new InetSocketAddress(options.bindHost, httpPort), secret, tls),
                coordinator.getQueryService(),
                dataRoots,
                tablePolicy)) {
      LoggerFactory.getLogger(CoordinatorCommand.class)
          .info("Listening at {}, and for workers on port {}", clientUrl, controlPort);
      throw refusal.join();
    }
  }

  private static FlightSqlServer startGrpcServer(ListenerConfig config, ClientGateway gateway) {
    return FlightSqlServer.start(
        config, gateway, server -> ConnectMethods.register(server, gateway));
  }

  private Optional<StoreMountRecord> findMountRecord() {
    return options.temporaryClusterDirectory != null || ObjectStores.isRemote(options.storeUri)
        ? Optional.empty()
        : Optional.of(
            StoreMountRecord.forStore(Path.of(ObjectStores.open(options.storeUri).getUri())));
  }

  /** In a local cluster this fails instead, so that {@code cluster start} reports the cause. */
  private void awaitMount(StoreMountRecord record) {
    for (Optional<String> message = record.describeMissingMount();
        message.isPresent();
        message = record.describeMissingMount()) {
      if (localClusterDirectory != null) {
        throw new WaybillException(ErrorCode.STORE_UNAVAILABLE, message.get());
      }
      LoggerFactory.getLogger(CoordinatorCommand.class)
          .warn("Waiting for the store: {}", message.get());
      Uninterruptibles.sleepUninterruptibly(MOUNT_POLL_INTERVAL);
    }
  }
}
