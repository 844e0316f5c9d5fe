package dev.waybill.server.flight;

import dev.waybill.common.error.WaybillException;
import dev.waybill.coordinator.QueryService;
import dev.waybill.coordinator.StatementService;
import dev.waybill.server.Authenticator;
import dev.waybill.server.ListenerConfig;
import dev.waybill.server.TlsFiles;
import java.io.IOException;
import java.net.URI;
import java.util.function.Function;
import org.apache.arrow.flight.CallHeaders;
import org.apache.arrow.flight.FlightServer;
import org.apache.arrow.flight.Location;
import org.apache.arrow.flight.auth2.Auth2Constants;
import org.apache.arrow.flight.auth2.CallHeaderAuthenticator.AuthResult;
import org.apache.arrow.memory.RootAllocator;

/** The Arrow Flight SQL port of a coordinator. */
public final class FlightSqlServer implements AutoCloseable {
  private static final int MAX_REQUEST_BYTES = 16 << 20;
  private static final int SEND_BUFFER_BYTES = 2 << 20;
  static final long MAX_ARROW_BYTES = 256 << 20;

  private final FlightServer server;

  /** Connects a standby to the leader at {@code url}, with the credential of a client. */
  public interface LeaderConnector {
    StatementService connect(URI url, String credential);
  }

  /** A client that authenticates with a password expects a bearer token in the response. */
  private record Authentication(String credential) implements AuthResult {
    @Override
    public String getPeerIdentity() {
      return credential;
    }

    @Override
    public void appendToOutgoingHeaders(CallHeaders headers) {
      headers.insert(
          Auth2Constants.AUTHORIZATION_HEADER, Auth2Constants.BEARER_PREFIX + credential);
    }
  }

  private FlightSqlServer(FlightServer server) {
    this.server = server;
  }

  public static FlightSqlServer start(
      ListenerConfig config, QueryService service, LeaderConnector connector) {
    var allocator = new RootAllocator(MAX_ARROW_BYTES);
    String host = config.address().getHostString();
    int port = config.address().getPort();
    TlsFiles tls = config.tls();
    var authenticator = new Authenticator(config.secret(), service.getAccess().getUsers());
    Function<String, StatementService> serviceOfCredential =
        credential -> new FailoverService(service, authenticator, connector, credential);
    try {
      FlightServer.Builder builder =
          FlightServer.builder(
                  allocator,
                  tls == null
                      ? Location.forGrpcInsecure(host, port)
                      : Location.forGrpcTls(host, port),
                  new CallerProducer(serviceOfCredential, service.getStore(), allocator))
              .headerAuthenticator(headers -> authenticateCall(serviceOfCredential, headers))
              .maxInboundMessageSize(MAX_REQUEST_BYTES)
              .backpressureThreshold(SEND_BUFFER_BYTES);
      if (tls != null) {
        builder.useTls(tls.certificateFile().toFile(), tls.privateKeyFile().toFile());
      }
      return new FlightSqlServer(builder.build().start());
    } catch (IOException e) {
      throw WaybillException.fromIoFailure("Cannot listen on " + config.address(), e);
    }
  }

  @Override
  public void close() {
    server.shutdown();
  }

  private static AuthResult authenticateCall(
      Function<String, StatementService> serviceOfCredential, CallHeaders headers) {
    String header = headers.get(Auth2Constants.AUTHORIZATION_HEADER);
    String credential =
        Authenticator.parseBearerToken(header)
            .or(() -> Authenticator.parseBasicPassword(header))
            .orElse("");
    var _ = FlightErrors.translateFailure(serviceOfCredential.apply(credential)::getPrincipal);
    return new Authentication(credential);
  }
}
