package dev.waybill.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpsExchange;
import dev.waybill.common.error.WaybillException;
import dev.waybill.server.Authenticator;
import dev.waybill.server.http.BrowserSessions.Session;
import dev.waybill.server.http.Route.Access;
import java.io.IOException;
import java.security.MessageDigest;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;

/**
 * Checks the credentials of requests, and signs browsers in and out.
 *
 * <p>A browser exchanges the client secret or a token for a session cookie and a CSRF token.
 * Browsers attach cookies to requests that other pages cause, and send them to every port of a
 * host. The cookie alone therefore permits only loading the UI's files; API requests, including
 * reads, need both.
 */
final class HttpAuthenticator {
  private static final String CSRF_HEADER = "X-CSRF-Token";
  private static final Pattern COOKIE_SEPARATOR = Pattern.compile(";\\s*");

  private final Authenticator authenticator;
  private final BrowserSessions sessions;

  HttpAuthenticator(Authenticator authenticator, BrowserSessions sessions) {
    this.authenticator = authenticator;
    this.sessions = sessions;
  }

  List<Route> listRoutes() {
    return List.of(
        Route.of("POST", "/v1/session", this::createSession).withAccess(Access.BEARER),
        Route.of(
            "GET",
            "/v1/session",
            call -> call.sendJson(200, call.service().getAccess().getRights())),
        Route.of("DELETE", "/v1/session", this::deleteSession).withAccess(Access.SIGN_OUT));
  }

  /**
   * Returns the caller, or throws UNAUTHENTICATED unless {@code access} accepts its credentials.
   */
  Authenticator.Caller authenticateRequest(HttpExchange exchange, Access access) {
    String authorization = exchange.getRequestHeaders().getFirst("Authorization");
    // Browsers also send Basic credentials with cross-site requests, so those permit only reading.
    // They stay cached after a sign-out, so the UI's own requests cannot use them.
    boolean acceptsBasic =
        exchange.getRequestMethod().equals("GET")
            && !exchange.getRequestHeaders().containsKey(CSRF_HEADER);
    Optional<Authenticator.Caller> caller =
        Authenticator.parseBearerToken(authorization)
            .or(() ->
                Authenticator.parseBasicPassword(authorization)
                    .filter(_ -> acceptsBasic && access != Access.BEARER))
            .flatMap(authenticator::findCaller)
            .or(() ->
                findSession(exchange)
                    .filter(session ->
                        access == Access.UI_FILE
                            || (access != Access.BEARER && hasCsrfToken(exchange, session)))
                    .map(Session::caller)
                    .filter(sessionCaller -> isValid(sessionCaller, access)));
    if (caller.isEmpty()) {
      // A Basic challenge would open the browser's password dialog over the sign-in page.
      String scheme = acceptsBasic && access == Access.CLIENT ? "Basic" : "Bearer";
      exchange.getResponseHeaders().set("WWW-Authenticate", scheme + " realm=\"Waybill\"");
      throw Authenticator.createError();
    }
    return caller.get();
  }

  /** A standby cannot check a token, but it lets its session load the UI's files and sign out. */
  private boolean isValid(Authenticator.Caller caller, Access access) {
    try {
      return authenticator.isValid(caller);
    } catch (WaybillException e) {
      if (access == Access.CLIENT || !e.getCode().isRetryable()) {
        throw e;
      }
      return true;
    }
  }

  private void createSession(HttpCall call) throws IOException {
    findSession(call.exchange()).ifPresent(sessions::deleteSession);
    Session session = sessions.createSession(authenticateRequest(call.exchange(), Access.BEARER));
    setCookie(call.exchange(), session.id());
    call.sendJson(200, Map.of("csrf_token", session.csrfToken()));
  }

  private void deleteSession(HttpCall call) throws IOException {
    findSession(call.exchange()).ifPresent(sessions::signOut);
    setCookie(call.exchange(), "; Max-Age=0");
    call.sendJson(200, Map.of());
  }

  private static boolean hasCsrfToken(HttpExchange exchange, Session session) {
    String token = exchange.getRequestHeaders().getFirst(CSRF_HEADER);
    return token != null
        && MessageDigest.isEqual(session.csrfToken().getBytes(UTF_8), token.getBytes(UTF_8));
  }

  private Optional<Session> findSession(HttpExchange exchange) {
    String prefix = getCookiePrefix(exchange);
    return exchange.getRequestHeaders().getOrDefault("Cookie", List.of()).stream()
        .flatMap(COOKIE_SEPARATOR::splitAsStream)
        .filter(cookie -> cookie.startsWith(prefix))
        .flatMap(cookie -> sessions.findSession(cookie.substring(prefix.length())).stream())
        .findFirst();
  }

  private static void setCookie(HttpExchange exchange, String valueAndAttributes) {
    exchange
        .getResponseHeaders()
        .set(
            "Set-Cookie",
            getCookiePrefix(exchange)
                + valueAndAttributes
                + "; Path=/; HttpOnly; SameSite=Lax"
                + (exchange instanceof HttpsExchange ? "; Secure" : ""));
  }

  /** The name contains the port, because the coordinators of one host share their cookies. */
  private static String getCookiePrefix(HttpExchange exchange) {
    return "waybill_session_" + exchange.getLocalAddress().getPort() + "=";
  }
}
