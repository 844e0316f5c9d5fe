package dev.waybill.server.http;

import java.io.IOException;
import java.util.regex.Pattern;

/** An endpoint. The groups of {@code path} are the path parameters. */
record Route(String method, Pattern path, Access access, Handler handler) {
  /** The credentials that a route accepts. The client secret as a bearer token always suffices. */
  enum Access {
    /** No credentials. */
    PUBLIC,
    /** Those of {@link #CLIENT}, or a session cookie alone. */
    UI_FILE,
    /** A session cookie with its CSRF token or, for GET, the client secret as a Basic password. */
    CLIENT,
    /** Those of {@link #CLIENT}, also on a standby, which cannot check the token of a session. */
    SIGN_OUT,
    /** Only the bearer token. */
    BEARER
  }

  /** Sends the response to one request. */
  interface Handler {
    void handleCall(HttpCall call) throws IOException;
  }

  static Route of(String method, String path, Handler handler) {
    return new Route(method, Pattern.compile(path), Access.CLIENT, handler);
  }

  static Route ofProbe(String path, Handler handler) {
    return new Route("GET", Pattern.compile(path), Access.PUBLIC, handler);
  }

  Route withAccess(Access newAccess) {
    return new Route(method, path, newAccess, handler);
  }
}
