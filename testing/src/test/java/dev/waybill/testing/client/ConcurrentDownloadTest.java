package dev.waybill.testing.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.waybill.cli.client.WaybillClient;
import dev.waybill.cli.cluster.LocalClusterStatus;
import dev.waybill.cli.support.LocalFiles;
import dev.waybill.common.id.QueryId;
import dev.waybill.common.setting.QuerySettings;
import dev.waybill.coordinator.query.QueryInfo;
import dev.waybill.coordinator.query.QueryRequest;
import dev.waybill.testing.ProcessCluster;
import dev.waybill.testing.ResultFiles;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.arrow.flight.CallOptions;
import org.apache.arrow.flight.FlightClient;
import org.apache.arrow.flight.FlightDescriptor;
import org.apache.arrow.flight.FlightStream;
import org.apache.arrow.flight.Location;
import org.apache.arrow.flight.Ticket;
import org.apache.arrow.flight.auth2.BearerCredentialWriter;
import org.apache.arrow.flight.grpc.CredentialCallOption;
import org.apache.arrow.memory.RootAllocator;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Many downloads at once, from a coordinator with little memory. */
class ConcurrentDownloadTest {
  private static final int DOWNLOAD_COUNT = 40;

  @TempDir static Path directory;
  private static ProcessCluster cluster;
  private static WaybillClient client;
  private static LocalClusterStatus.Coordinator coordinator;
  private static String secret;

  private final List<AutoCloseable> connections = new ArrayList<>();

  @BeforeAll
  static void startCluster() throws IOException {
    Files.writeString(directory.resolve("coordinator.properties"), "memory=700m");
    cluster = new ProcessCluster(directory, Files.createDirectory(directory.resolve("data")), 1);
    client = cluster.createClient();
    coordinator = cluster.getStatus().coordinators().getFirst();
    secret = LocalFiles.readSecret(directory.resolve("client.secret"));
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @AfterEach
  void closeConnections() throws Exception {
    for (AutoCloseable connection : connections.reversed()) {
      connection.close();
    }
  }

  @Test
  void servesADownloadBesideStalledOnes() throws IOException {
    QueryId largeId = runQuery("SELECT md5(i::VARCHAR) FROM range(600000) t(i)");
    for (int index = 0; index < DOWNLOAD_COUNT; index++) {
      startDownload(largeId);
    }
    Path file = directory.resolve("small.parquet");

    client.downloadResult(runQuery("SELECT 1"), file);

    assertThat(ResultFiles.readRows(List.of(file))).containsExactly(List.of(1L));
  }

  @Test
  void rewritesIntervalsWithinTheHeap() throws IOException {
    QueryId queryId =
        runQuery(
            "SELECT INTERVAL (i % 30) DAY, "
                + listColumns("i * %d", 60)
                + " FROM range(30000) t(i)");
    List<CompletableFuture<Long>> sizes = new ArrayList<>();

    for (int index = 0; index < DOWNLOAD_COUNT; index++) {
      InputStream response = startDownload(queryId);
      sizes.add(callAsync(() -> response.transferTo(OutputStream.nullOutputStream())));
    }

    assertThat(sizes.stream().map(CompletableFuture::join).distinct())
        .hasSize(1)
        .allMatch(size -> size > 1 << 20);
  }

  @Test
  void streamsAWideResultToManyFlightClients() {
    var allocator = new RootAllocator();
    String sql = "SELECT " + listColumns("(i + %d) %% 2", 500) + " FROM range(8000) t(i)";
    Ticket ticket = getTicket(allocator, secret, sql);
    List<FlightStream> streams = new ArrayList<>();
    for (int index = 0; index < DOWNLOAD_COUNT; index++) {
      streams.add(connectFlightClient(allocator).getStream(ticket, createCredential(secret)));
      connections.add(streams.getLast());
    }

    List<CompletableFuture<Long>> rowCounts =
        streams.stream().map(stream -> callAsync(() -> countRows(stream))).toList();

    assertThat(rowCounts).map(CompletableFuture::join).containsOnly(8000L);
  }

  @ParameterizedTest
  @CsvSource({"1, 60", "2, 15"})
  void streamsAResultBesideAnotherUsersUnreadStreams(int userCount, int streamCount)
      throws Exception {
    var allocator = new RootAllocator();
    List<FlightStream> unreadStreams = new ArrayList<>();
    for (int userIndex = 0; userIndex < userCount; userIndex++) {
      String user = "analyst" + userIndex;
      client.getAccess().putUser(user, List.of());
      String token = client.getAccess().createToken(user, null).secret();
      Ticket ticket =
          getTicket(allocator, token, "SELECT repeat('x', 400) || (i % 3) FROM range(200000) t(i)");
      for (int index = 0; index < streamCount; index++) {
        FlightStream stream =
            connectFlightClient(allocator).getStream(ticket, createCredential(token));
        connections.add(stream);
        // The schema directly precedes the reservation of memory.
        assertThat(stream.getSchema().getFields()).hasSize(1);
        unreadStreams.add(stream);
      }
    }

    assertSmallResultIsStreamed(allocator);
    assertThat(countRows(unreadStreams.getFirst())).isEqualTo(200_000);
  }

  @Test
  void streamsAResultBesideAnUnreadWideStreamOfTheSameUser() throws Exception {
    var allocator = new RootAllocator();
    String sql =
        "SELECT " + listColumns("repeat('x', 500) || (i + %d)", 80) + " FROM range(2000) t(i)";
    FlightStream stream =
        connectFlightClient(allocator)
            .getStream(getTicket(allocator, secret, sql), createCredential(secret));
    connections.add(stream);
    assertThat(stream.next()).isTrue();

    assertSmallResultIsStreamed(allocator);
  }

  private void assertSmallResultIsStreamed(RootAllocator allocator) throws Exception {
    try (FlightStream stream =
        connectFlightClient(allocator)
            .getStream(
                getTicket(allocator, secret, "FROM range(1000)"),
                createCredential(secret),
                CallOptions.timeout(1, TimeUnit.MINUTES))) {
      assertThat(countRows(stream)).isEqualTo(1000);
    }
  }

  private FlightClient connectFlightClient(RootAllocator allocator) {
    FlightClient flightClient =
        FlightClient.builder(
                allocator, Location.forGrpcInsecure("127.0.0.1", coordinator.flightPort()))
            .build();
    connections.add(flightClient);
    return flightClient;
  }

  private Ticket getTicket(RootAllocator allocator, String token, String sql) {
    return connectFlightClient(allocator)
        .getInfo(FlightDescriptor.command(sql.getBytes(UTF_8)), createCredential(token))
        .getEndpoints()
        .getFirst()
        .getTicket();
  }

  private static CredentialCallOption createCredential(String token) {
    return new CredentialCallOption(new BearerCredentialWriter(token));
  }

  private static long countRows(FlightStream stream) {
    long rowCount = 0;
    while (stream.next()) {
      rowCount += stream.getRoot().getRowCount();
    }
    return rowCount;
  }

  private InputStream startDownload(QueryId queryId) throws IOException {
    var socket =
        new Socket(InetAddress.getLoopbackAddress(), URI.create(coordinator.url()).getPort());
    connections.add(socket);
    socket
        .getOutputStream()
        .write(
            "GET /v1/queries/%s/result HTTP/1.0\r\nAuthorization: Bearer %s\r\n\r\n"
                .formatted(queryId, secret)
                .getBytes(UTF_8));
    return socket.getInputStream();
  }

  private static CompletableFuture<Long> callAsync(Callable<Long> work) {
    var result = new CompletableFuture<Long>();
    Thread.ofPlatform()
        .daemon()
        .start(() -> {
          try {
            result.complete(work.call());
          } catch (Exception e) {
            result.completeExceptionally(e);
          }
        });
    return result;
  }

  private static String listColumns(String format, int count) {
    return IntStream.rangeClosed(1, count)
        .mapToObj(format::formatted)
        .collect(Collectors.joining(", "));
  }

  private static QueryId runQuery(String sql) {
    QueryInfo query = client.runQuery(QueryRequest.of(sql, QuerySettings.DEFAULTS), _ -> {});
    assertThat(query.error()).isNull();
    return query.queryId();
  }
}
