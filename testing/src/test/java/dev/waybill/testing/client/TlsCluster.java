package dev.waybill.testing.client;

import dev.waybill.cli.client.LeaderConnection;
import dev.waybill.cli.client.WaybillClient;
import dev.waybill.cli.support.LocalFiles;
import dev.waybill.testing.CommandProcess;
import dev.waybill.testing.Polling;
import dev.waybill.testing.TestPorts;
import dev.waybill.testing.TestTools;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Coordinator and worker processes with TLS on every port, which a local cluster does not have. */
final class TlsCluster implements AutoCloseable {
  static final String SECRET = "client-secret-of-the-web-ui-test";

  /** The endpoints of one coordinator. */
  record Coordinator(URI url, int controlPort) {}

  private final int workerPort = TestPorts.allocatePort();
  private final List<CommandProcess> processes = new ArrayList<>();
  private final Path directory;
  private final Path dataDirectory;
  private final List<Coordinator> coordinators;

  /** Creates the credentials and allocates the ports, without starting a process. */
  TlsCluster(Path directory, Path dataDirectory, int coordinatorCount) throws IOException {
    this.directory = directory;
    this.dataDirectory = dataDirectory;
    coordinators =
        Stream.generate(() ->
                new Coordinator(
                    URI.create("https://127.0.0.1:" + TestPorts.allocatePort()),
                    TestPorts.allocatePort()))
            .limit(coordinatorCount)
            .toList();
    createCredentials();
  }

  URI getUrl(int coordinatorIndex) {
    return coordinators.get(coordinatorIndex).url();
  }

  WaybillClient createClient(String credential) {
    return new WaybillClient(
        new LeaderConnection(
            coordinators.stream().map(Coordinator::url).toList(),
            credential,
            directory.resolve("certificate.pem"),
            Duration.ofMinutes(2)));
  }

  HttpClient createHttpClient() throws IOException {
    var context =
        (JdkSslContext)
            SslContextBuilder.forClient()
                .sslProvider(SslProvider.JDK)
                .trustManager(directory.resolve("certificate.pem").toFile())
                .build();
    return HttpClient.newBuilder().sslContext(context.context()).build();
  }

  /** Starts a coordinator, and waits for its HTTP port, which opens after its control port. */
  CommandProcess startCoordinator(int index) {
    CommandProcess coordinator =
        startServer(
            "coordinator",
            "--data",
            dataDirectory,
            "--client-secret-file",
            directory.resolve("client.secret"),
            "--http-port=" + getUrl(index).getPort(),
            "--control-port=" + coordinators.get(index).controlPort(),
            "--flight-port=0");
    Polling.waitUntil("the coordinator listens", () -> acceptsConnections(getUrl(index)));
    return coordinator;
  }

  private static boolean acceptsConnections(URI url) {
    try (var _ = new Socket(InetAddress.getLoopbackAddress(), url.getPort())) {
      return true;
    } catch (IOException _) {
      return false;
    }
  }

  /** Starts the only worker, and waits for its registration. */
  CommandProcess startWorker() {
    CommandProcess worker =
        startServer(
            "worker",
            "--coordinator",
            coordinators.stream()
                .map(coordinator -> "127.0.0.1:" + coordinator.controlPort())
                .collect(Collectors.joining(",")),
            "--directory",
            directory.resolve("worker"),
            "--port=" + workerPort,
            "--threads=2",
            "--memory=512m");
    // The coordinator lists the worker earlier, but SIGTERM drains it only after the reply.
    Polling.waitUntil(
        "the worker registers", () -> worker.getErrorOutput().contains("Registered as worker"));
    return worker;
  }

  @Override
  public void close() {
    processes.forEach(CommandProcess::close);
  }

  private CommandProcess startServer(String role, Object... options) {
    processes.add(
        CommandProcess.start(
            role,
            "--store",
            directory.resolve("store"),
            "--worker-secret-file",
            directory.resolve("worker.secret"),
            "--tls-certificate",
            directory.resolve("certificate.pem"),
            "--tls-key",
            directory.resolve("key.pem"),
            List.of(options)));
    return processes.getLast();
  }

  private void createCredentials() throws IOException {
    Files.writeString(LocalFiles.createPrivateFile(directory.resolve("client.secret")), SECRET);
    LocalFiles.createSecret(directory.resolve("worker.secret"));
    String command =
        TestTools.requireProgram("openssl")
            + " req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=test -addext subjectAltName=IP:127.0.0.1 -keyout key.pem -out certificate.pem";
    try (var openssl =
        new CommandProcess(
            new ProcessBuilder(command.split(" ", -1)).directory(directory.toFile()))) {
      openssl.waitForExit().assertSuccess();
    }
  }
}
