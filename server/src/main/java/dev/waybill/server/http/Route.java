package dev.waybill.server.http;

import java.io.IOException;
import java.util.regex.Pattern;

/** An endpoint. The groups of {@code path} are the path parameters. */
record Route(String method, Pattern path, boolean requiresSecret, Handler handler) {
  /** Sends the response to one request. */
  interface Handler {
    void handleCall(HttpCall call) throws IOException;
  }

  static Route of(String method, String path, Handler handler) {
    return new Route(method, Pattern.compile(path), true, handler);
  }

  static Route ofProbe(String path, Handler handler) {
    return new Route("GET", Pattern.compile(path), false, handler);
  }
}
