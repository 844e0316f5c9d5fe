package dev.waybill.testing.client;

import dev.waybill.cli.client.LeaderConnection;
import dev.waybill.cli.client.WaybillClient;
import dev.waybill.coordinator.CoordinatorConfig;
import dev.waybill.coordinator.CoordinatorServer;
import dev.waybill.coordinator.scheduler.context.SchedulerOptions;
import dev.waybill.protocol.transport.TransportSecurity;
import dev.waybill.server.ClientSecret;
import dev.waybill.server.ListenerConfig;
import dev.waybill.server.TableAccessPolicy;
import dev.waybill.server.http.HttpApiServer;
import dev.waybill.testing.Polling;
import dev.waybill.testing.TestPorts;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;

/**
 * A leader without workers, and its HTTP server, inside the test's JVM. It never has a standby, so
 * no delay can move its lease.
 */
final class UiServer implements AutoCloseable {
  static final String SECRET = "client-secret-of-the-web-ui-test";

  final URI url;

  private final CoordinatorServer coordinator;
  private final HttpApiServer server;

  UiServer(Path directory) {
    url = URI.create("http://127.0.0.1:" + TestPorts.allocatePort());
    InetAddress loopback = InetAddress.ofLiteral(url.getHost());
    coordinator =
        CoordinatorServer.start(
            new CoordinatorConfig(
                directory.resolve("store").toString(),
                List.of(directory.toString()),
                Map.of(),
                /* allowsExternalFiles= */ false,
                /* tableRoots= */ List.of(),
                new InetSocketAddress(loopback, 0),
                url.toString(),
                TransportSecurity.createPlaintext(SECRET),
                "embedded",
                SchedulerOptions.DEFAULTS));
    Polling.waitUntil(
        "the coordinator leads", () -> coordinator.getQueryService().getClusterStatus().isLeader());
    server =
        HttpApiServer.start(
            new ListenerConfig(
                new InetSocketAddress(loopback, url.getPort()), new ClientSecret(SECRET), null),
            coordinator.getQueryService(),
            List.of(),
            new TableAccessPolicy(List.of()));
  }

  WaybillClient createClient(String credential) {
    return new WaybillClient(
        new LeaderConnection(List.of(url), credential, null, Duration.ofMinutes(2)));
  }

  @Override
  public void close() {
    server.close();
    coordinator.close();
  }
}
