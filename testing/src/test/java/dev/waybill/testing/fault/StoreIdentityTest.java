package dev.waybill.testing.fault;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.id.QueryId;
import dev.waybill.common.setting.QuerySettings;
import dev.waybill.coordinator.CoordinatorConfig;
import dev.waybill.coordinator.CoordinatorServer;
import dev.waybill.coordinator.QueryService;
import dev.waybill.coordinator.cluster.Metric;
import dev.waybill.coordinator.query.QueryRequest;
import dev.waybill.coordinator.scheduler.context.SchedulerOptions;
import dev.waybill.protocol.MetadataMessages;
import dev.waybill.protocol.StoreKeys;
import dev.waybill.protocol.message.Registration;
import dev.waybill.protocol.message.WorkerMessage;
import dev.waybill.protocol.transport.Connection;
import dev.waybill.protocol.transport.ConnectionListener;
import dev.waybill.protocol.transport.ControlConnector;
import dev.waybill.protocol.transport.TransportSecurity;
import dev.waybill.storage.store.ObjectInfo;
import dev.waybill.storage.store.ObjectStore;
import dev.waybill.storage.store.ObjectStores;
import dev.waybill.testing.ExpectedFailure;
import dev.waybill.testing.Polling;
import dev.waybill.testing.ResultFiles;
import dev.waybill.worker.WorkerConfig;
import dev.waybill.worker.WorkerServer;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.Stream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each process reaches the store through a symbolic link, which stands for its host's mount. */
@Timeout(300)
class StoreIdentityTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final TransportSecurity SECURITY = TransportSecurity.createPlaintext("secret");

  @TempDir Path directory;
  private final List<WorkerServer> workers = new ArrayList<>();
  private CoordinatorServer coordinator;
  private QueryService service;

  @BeforeEach
  void startCoordinator() throws IOException {
    coordinator =
        CoordinatorServer.start(
            new CoordinatorConfig(
                mountDirectory("coordinator-mount", "store"),
                List.of(),
                Map.of(),
                /* allowsExternalFiles= */ false,
                List.of(),
                new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
                "test",
                SECURITY,
                "build",
                SchedulerOptions.DEFAULTS));
    service = coordinator.getQueryService();
    Polling.waitUntil("the coordinator leads", () -> service.getClusterStatus().isLeader());
  }

  @AfterEach
  void stopCluster() {
    coordinator.close();
    workers.forEach(WorkerServer::close);
  }

  @Test
  void treatsAnUnmountedStoreAsUnavailable() throws IOException {
    ObjectStore store = service.getStore();
    mountDirectory("coordinator-mount", "empty");

    Stream.<ThrowingCallable>of(
            () -> store.putIfAbsent("log/entries/1", new byte[1]),
            () -> store.readObject("queries/1"),
            () -> store.findObject("log/epochs/2"),
            () -> store.listObjects("run-ids/1"),
            () -> store.deleteDirectory("results/1"),
            () -> ObjectStores.open(store.resolveUri("results/1")).putObject("a", new byte[1]))
        .forEach(operation ->
            assertThatThrownBy(operation)
                .hasFieldOrPropertyWithValue("code", ErrorCode.STORE_UNAVAILABLE));

    mountDirectory("coordinator-mount", "store");
    startWorker("store");
    assertThat(readRows(submitQuery("SELECT 'a'"))).containsExactly(List.of("a"));
  }

  @Test
  void writesNothingToTheStoreOfAnotherCluster() throws IOException {
    Files.writeString(
        Files.createDirectory(directory.resolve("other")).resolve(StoreKeys.CLUSTER_ID), "other");
    mountDirectory("coordinator-mount", "other");

    assertThatThrownBy(() -> service.getStore().putObject("log/snapshots/1", new byte[1]))
        .hasMessageContaining("another cluster");
  }

  @Test
  void repeatsATaskWhoseWorkerHasLostTheMount() throws IOException {
    startWorker("store");
    mountDirectory("worker-mount", "empty");
    QueryId queryId = submitQuery("SELECT 'b'");
    Polling.waitUntil(
        "an attempt ends",
        () ->
            service.getMetrics().get(Metric.TASKS_FAILED) > 0
                || service.getQuery(queryId).state().isTerminal());
    mountDirectory("worker-mount", "store");

    assertThat(directory.resolve("empty")).isEmptyDirectory();
    assertThat(readRows(queryId)).containsExactly(List.of("b"));
  }

  @Test
  void refusesAWorkerOnACopyFromAnEarlierEpoch() throws IOException {
    coordinator.close();
    copyIdentity("copy");
    startCoordinator();

    assertThat(startWorker("copy").getRefusal().getNow("accepted")).contains("a copy");
  }

  @Test
  void acknowledgesNoResultOfAWorkerOnACopyFromThisEpoch() throws IOException {
    copyIdentity("copy");
    startWorker("copy");

    assertThat(service.awaitQuery(submitQuery("SELECT 3"), TIMEOUT).error())
        .hasFieldOrPropertyWithValue("code", ErrorCode.IO_ERROR);
  }

  @ParameterizedTest
  @CsvSource({"false, 0", "false, 1", "true, 1"})
  void refusesClientsIfAWorkerHasTheStoreOfAnOlderCluster(boolean hasOwnWorker, int workerId)
      throws IOException {
    if (hasOwnWorker) {
      startWorker("store");
    }

    registerForeignWorker(service.getStore().getUri(), Instant.EPOCH, workerId);

    Polling.waitUntil(
        "the coordinator refuses clients", () -> !service.getClusterStatus().isLeader());
    assertThatThrownBy(() -> submitQuery("CREATE VIEW v AS SELECT 1 AS x"))
        .hasFieldOrPropertyWithValue("code", ErrorCode.NOT_LEADER)
        .hasMessageContaining("not mounted");
  }

  @Test
  void servesBesideWorkersOfANewerClusterOrAnotherUri() throws IOException {
    registerForeignWorker("/other", Instant.EPOCH);
    startWorker("store");
    registerForeignWorker(service.getStore().getUri(), Instant.now().plusSeconds(60));

    assertThat(readRows(submitQuery("SELECT 'c'"))).containsExactly(List.of("c"));
  }

  @Test
  void acceptsQueriesBeforeItsFirstWorkerBesideUnrelatedWorkers() throws IOException {
    registerForeignWorker("/other", Instant.EPOCH);
    registerForeignWorker(service.getStore().getUri(), Instant.now().plusSeconds(60));

    QueryId queryId = submitQuery("SELECT 'e'");

    assertThat(service.getClusterStatus().isLeader()).isTrue();
    startWorker("store");
    assertThat(readRows(queryId)).containsExactly(List.of("e"));
  }

  @Test
  void servesAfterRefusingANewWorkerOnAnOlderStore() throws IOException {
    startWorker("store");

    registerForeignWorker(service.getStore().getUri(), Instant.EPOCH, /* workerId= */ 0);

    assertThat(readRows(submitQuery("SELECT 'd'"))).containsExactly(List.of("d"));
    assertThat(service.getClusterStatus().isLeader()).isTrue();
  }

  /** No host has a record of the store's mount, as on its first start. */
  @Test
  void acknowledgesNothingIfEveryProcessStartsOnAnEmptyMountPoint() throws IOException {
    coordinator.close();
    Files.move(directory.resolve("store"), directory.resolve("unmounted"));
    startCoordinator();
    startWorker("store");

    QueryId queryId = submitQuery("CREATE VIEW v AS SELECT 1 AS x");

    ExpectedFailure.verifyOutcome(
        service.awaitQuery(queryId, TIMEOUT).state().name(), "FAILED", "SUCCEEDED");
  }

  @Test
  void requestsARestartWhenAnOlderStoreIsMounted() throws IOException {
    mountOlderStore();

    assertThat(coordinator.getStoreReplacement().join()).hasMessageContaining("older cluster");
  }

  @Test
  void requestsARestartIfItsExistingStoreNeverHadAWorker() throws IOException {
    coordinator.close();
    startCoordinator();

    mountOlderStore();

    Polling.waitUntil(
        "the coordinator requests a restart", coordinator.getStoreReplacement()::isDone);
  }

  @Test
  void waitsForAnExistingStoreWhoseUnmountExposesAnOlderOne() throws IOException {
    startWorker("store");
    coordinator.close();
    startCoordinator();

    mountOlderStore();

    assertThatThrownBy(() -> coordinator.getStoreReplacement().get(3, TimeUnit.SECONDS))
        .isInstanceOf(TimeoutException.class);
  }

  private void mountOlderStore() throws IOException {
    Path idFile = Files.createDirectory(directory.resolve("older")).resolve(StoreKeys.CLUSTER_ID);
    Files.setLastModifiedTime(Files.writeString(idFile, "older"), FileTime.from(Instant.EPOCH));
    mountDirectory("coordinator-mount", "older");
  }

  private void registerForeignWorker(String storeUri, Instant creationTime) {
    registerForeignWorker(storeUri, creationTime, /* workerId= */ 1);
  }

  /** Sends what a worker sends on a host where {@code storeUri} holds another cluster. */
  private void registerForeignWorker(String storeUri, Instant creationTime, int workerId) {
    var registration =
        Registration.newBuilder()
            .setWorker(MetadataMessages.describeWorker(new UUID(1, 1), "other-host", 1, 1))
            .setWorkerId(workerId)
            .setClusterId("other")
            .setLacksStoreToken(true)
            .setStoreOrigin(MetadataMessages.describeStore(storeUri, creationTime));
    var refusal = new CompletableFuture<Connection>();
    var listener =
        new ConnectionListener() {
          @Override
          public void onConnected(Connection connection) {
            connection.send(
                WorkerMessage.newBuilder().setRegistration(registration).build().toByteArray());
            connection.flush();
          }

          @Override
          public void onFrame(Connection connection, byte[] frame) {}

          @Override
          public void onClosed(Connection connection) {
            refusal.complete(connection);
          }
        };
    var eventLoops = new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
    try (var _ =
        new ControlConnector(
            eventLoops.next(), coordinator.getControlAddress(), SECURITY, listener)) {
      refusal.join();
    } finally {
      eventLoops.shutdownGracefully(0, 5, TimeUnit.SECONDS).awaitUninterruptibly();
    }
  }

  private void copyIdentity(String targetName) {
    ObjectStore source = service.getStore();
    ObjectStore target = ObjectStores.open(directory.resolve(targetName).toString());
    Stream.concat(
            Stream.of(StoreKeys.CLUSTER_ID),
            source.listObjects("log/epochs").stream().map(ObjectInfo::key))
        .forEach(key -> target.putObject(key, source.readObject(key).orElseThrow()));
  }

  private String mountDirectory(String linkName, String targetName) throws IOException {
    Path link =
        Files.createSymbolicLink(
            directory.resolve("new-link"), Files.createDirectories(directory.resolve(targetName)));
    return Files.move(link, directory.resolve(linkName), StandardCopyOption.ATOMIC_MOVE).toString();
  }

  private WorkerServer startWorker(String storeName) throws IOException {
    var worker =
        WorkerServer.start(
            new WorkerConfig(
                List.of(coordinator.getControlAddress()),
                mountDirectory("worker-mount", storeName),
                List.of(directory.resolve("worker")),
                "127.0.0.1",
                "127.0.0.1",
                0,
                1,
                512L << 20,
                WorkerConfig.NO_DISK_LIMIT,
                0,
                SECURITY,
                "build",
                null));
    workers.add(worker);
    Polling.waitUntil("the registration ends", worker.getRegistration()::isDone);
    return worker;
  }

  private QueryId submitQuery(String sql) {
    return service.submitQuery(QueryRequest.of(sql, QuerySettings.DEFAULTS)).queryId();
  }

  private List<List<Object>> readRows(QueryId queryId) {
    return ResultFiles.readRows(
        service.awaitQuery(queryId, TIMEOUT).requireResult().files().stream()
            .map(file -> directory.resolve("store").resolve(file.key()))
            .toList());
  }
}
