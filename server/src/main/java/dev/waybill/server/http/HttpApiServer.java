package dev.waybill.server.http;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.error.WaybillException;
import dev.waybill.common.id.Principal;
import dev.waybill.common.thread.ThreadPools;
import dev.waybill.coordinator.QueryService;
import dev.waybill.coordinator.query.QueryError;
import dev.waybill.server.Authenticator;
import dev.waybill.server.ListenerConfig;
import dev.waybill.server.TableAccessPolicy;
import dev.waybill.server.TlsFiles;
import java.io.IOException;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.regex.Matcher;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Authenticates and routes the HTTP requests of a coordinator, and maps errors to responses. */
public final class HttpApiServer implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(HttpApiServer.class);
  private static final int MAX_CONNECTIONS = 4096;

  static {
    System.setProperty("sun.net.httpserver.nodelay", "true");
    System.setProperty("sun.net.httpserver.maxReqTime", "120");
    System.setProperty("jdk.httpserver.maxConnections", Integer.toString(MAX_CONNECTIONS));
  }

  /** The caller of public routes. No user can have this name. */
  private static final Principal ANONYMOUS = new Principal("(anonymous)");

  private final QueryService service;
  private final HttpServer server;
  private final HttpAuthenticator authenticator;
  private final List<Route> routes = new ArrayList<>();
  private final ExecutorService executor =
      Executors.newCachedThreadPool(Thread.ofPlatform().name("http-", 0).daemon().factory());

  private HttpApiServer(ListenerConfig config, QueryService service) throws IOException {
    this.service = service.forPrincipal(ANONYMOUS);
    authenticator =
        new HttpAuthenticator(
            new Authenticator(config.secret(), service.getAccess().getUsers()),
            new BrowserSessions(InstantSource.system(), service.getStore()));
    TlsFiles tls = config.tls();
    if (tls == null) {
      server = HttpServer.create(config.address(), MAX_CONNECTIONS);
    } else {
      var httpsServer = HttpsServer.create(config.address(), MAX_CONNECTIONS);
      httpsServer.setHttpsConfigurator(new HttpsConfigurator(tls.createServerContext()));
      server = httpsServer;
    }
  }

  public static HttpApiServer start(
      ListenerConfig config,
      QueryService service,
      List<String> dataRoots,
      TableAccessPolicy tablePolicy) {
    HttpApiServer api;
    try {
      api = new HttpApiServer(config, service);
    } catch (IOException e) {
      throw WaybillException.fromIoFailure("Cannot listen on " + config.address(), e);
    }
    var summaries = new RunSummaries();
    api.routes.addAll(new QueryRoutes(tablePolicy).listRoutes());
    api.routes.addAll(new ResultRoutes(service.getStore()).listRoutes());
    api.routes.addAll(new RunRoutes(tablePolicy, summaries).listRoutes());
    api.routes.addAll(
        new MonitoringRoutes(service, dataRoots, new ScalingAdvisor(service, summaries))
            .listRoutes());
    api.routes.addAll(new IcebergRoutes().listRoutes());
    api.routes.addAll(api.authenticator.listRoutes());
    api.routes.addAll(AccessRoutes.listRoutes());
    api.routes.add(OpenApiDescription.createRoute());
    api.routes.addAll(UiRoutes.listRoutes());
    api.server.createContext("/", api::handleExchange);
    api.server.setExecutor(api.executor);
    api.server.start();
    return api;
  }

  /** Returns a pattern of {@code METHOD PATH} for each endpoint. */
  public List<String> listEndpoints() {
    return routes.stream().map(route -> route.method() + " " + route.path()).toList();
  }

  @Override
  public void close() {
    server.stop(0);
    ThreadPools.stopPools(executor);
  }

  private void handleExchange(HttpExchange exchange) throws IOException {
    exchange.getResponseHeaders().set("X-Content-Type-Options", "nosniff");
    exchange
        .getResponseHeaders()
        .set("Content-Security-Policy", "default-src 'self'; frame-ancestors 'none'");
    exchange.getResponseHeaders().set("Cache-Control", "no-store");
    try {
      routeRequest(exchange);
    } catch (RuntimeException e) {
      WaybillException error =
          e instanceof IllegalArgumentException
              ? new WaybillException(ErrorCode.INVALID_ARGUMENT, String.valueOf(e.getMessage()), e)
              : WaybillException.from(e);
      boolean hasStartedResponse = exchange.getResponseCode() != -1;
      if (hasStartedResponse || error.getCode() == ErrorCode.INTERNAL_ERROR) {
        LOGGER.warn("Request {} failed", exchange.getRequestURI(), e);
      }
      if (hasStartedResponse) {
        // Closing the exchange would end the chunked body as if it were complete.
        throw new IOException(error.getMessage(), e);
      }
      if (error.getCode() == ErrorCode.UNAUTHENTICATED
          && exchange.getRequestURI().getPath().equals("/")) {
        UiRoutes.sendSignInPage(new HttpCall(exchange, List.of(), service));
      } else {
        sendError(exchange, getStatus(error.getCode()), error.getCode(), error.getMessage());
      }
    }
    exchange.close();
  }

  private void routeRequest(HttpExchange exchange) throws IOException {
    String path = exchange.getRequestURI().getPath();
    for (Route route : routes) {
      Matcher matcher = route.path().matcher(path);
      if (route.method().equals(exchange.getRequestMethod()) && matcher.matches()) {
        Principal principal =
            route.access() == Route.Access.PUBLIC
                ? ANONYMOUS
                : authenticator.authenticateRequest(exchange, route.access()).principal();
        route
            .handler()
            .handleCall(
                new HttpCall(
                    exchange,
                    IntStream.rangeClosed(1, matcher.groupCount())
                        .mapToObj(matcher::group)
                        .toList(),
                    service.forPrincipal(principal)));
        return;
      }
    }
    authenticator.authenticateRequest(exchange, Route.Access.CLIENT);
    sendError(
        exchange,
        404,
        ErrorCode.INVALID_ARGUMENT,
        "No endpoint matches %s %s".formatted(exchange.getRequestMethod(), path));
  }

  private void sendError(HttpExchange exchange, int status, ErrorCode code, String message)
      throws IOException {
    new HttpCall(exchange, List.of(), service).sendJson(status, new QueryError(code, message));
  }

  static int getStatus(ErrorCode code) {
    return switch (code) {
      case UNAUTHENTICATED -> 401;
      case PERMISSION_DENIED -> 403;
      case QUERY_NOT_FOUND, RUN_NOT_FOUND -> 404;
      case ACCESS_VERSION_CHANGED -> 409;
      case LIMIT_EXCEEDED -> 413;
      case QUEUE_FULL -> 429;
      case INTERNAL_ERROR -> 500;
      default -> code.isRetryable() ? 503 : 400;
    };
  }
}
