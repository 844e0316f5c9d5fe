package dev.waybill.testing.connect;

import dev.waybill.testing.CommandProcess;
import dev.waybill.testing.TestTools;
import java.nio.file.Path;
import java.util.Map;
import java.util.stream.Stream;

/** Runs Python with the PySpark client. */
public final class PySpark {
  private PySpark() {}

  /** PySpark sends a token without TLS only to the host name localhost. */
  static String formatUrl(int port, String token) {
    return "sc://localhost:%d/;token=%s".formatted(port, token);
  }

  /** Runs in the directory of the scripts, asserts success and returns the output. */
  public static String runPython(Map<String, String> environment, Object... arguments) {
    Path python = TestTools.requireProgram("pyspark").resolveSibling("python");
    var builder =
        new ProcessBuilder(
            Stream.concat(Stream.of(python, "-B"), Stream.of(arguments))
                .map(Object::toString)
                .toList());
    builder.directory(Path.of("src/test/python/connect").toFile());
    builder.environment().putAll(environment);
    builder.environment().put("TZ", "UTC");
    try (var process = new CommandProcess(builder)) {
      return process.waitForExit().assertSuccess().output();
    }
  }
}
