package dev.waybill.server.http;

import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.Map;

/** Serves the files of the web UI. */
final class UiRoutes {
  private static final Map<String, String> CONTENT_TYPES =
      Map.of("html", "text/html", "css", "text/css", "js", "text/javascript");

  private UiRoutes() {}

  static List<Route> listRoutes() {
    return List.of(
        Route.of("GET", "/", call -> sendResource(call, "index", "html")),
        Route.of(
            "GET",
            "/(\\w+)\\.(css|js)",
            call ->
                sendResource(call, call.pathParameters().get(0), call.pathParameters().get(1))));
  }

  private static void sendResource(HttpCall call, String baseName, String extension)
      throws IOException {
    try (InputStream resource =
        UiRoutes.class.getResourceAsStream("/ui/" + baseName + "." + extension)) {
      if (resource == null) {
        throw new IllegalArgumentException(
            "The web UI has no file %s.%s".formatted(baseName, extension));
      }
      call.sendBytes(
          200, CONTENT_TYPES.get(extension) + "; charset=utf-8", resource.readAllBytes());
    }
  }
}
