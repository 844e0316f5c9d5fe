package dev.waybill.server.http;

import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.Map;

/** Serves the files of the web UI. */
final class UiRoutes {
  private static final Map<String, String> CONTENT_TYPES =
      Map.of(
          "html", "text/html", "css", "text/css", "js", "text/javascript", "svg", "image/svg+xml");

  private UiRoutes() {}

  static List<Route> listRoutes() {
    Route.Handler fileHandler =
        call -> sendResource(call, 200, call.pathParameters().get(0), call.pathParameters().get(1));
    return List.of(
        Route.of("GET", "/", call -> sendResource(call, 200, "index", "html"))
            .withAccess(Route.Access.UI_FILE),
        Route.of("GET", "/(signin|load_errors|style|icon)\\.(html|css|js|svg)", fileHandler)
            .withAccess(Route.Access.PUBLIC),
        Route.of("GET", "/(\\w+)\\.(js)", fileHandler).withAccess(Route.Access.UI_FILE));
  }

  /** Answers an unauthenticated request for the UI. */
  static void sendSignInPage(HttpCall call) throws IOException {
    sendResource(call, 401, "signin", "html");
  }

  private static void sendResource(HttpCall call, int status, String baseName, String extension)
      throws IOException {
    try (InputStream resource =
        UiRoutes.class.getResourceAsStream("/ui/" + baseName + "." + extension)) {
      if (resource == null) {
        throw new IllegalArgumentException(
            "The web UI has no file %s.%s".formatted(baseName, extension));
      }
      call.sendBytes(
          status, CONTENT_TYPES.get(extension) + "; charset=utf-8", resource.readAllBytes());
    }
  }
}
