package dev.waybill.testing.connect;

import dev.waybill.testing.CommandProcess;
import dev.waybill.testing.TestTools;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** Runs Python with the PySpark client. */
public final class PySpark {
  private PySpark() {}

  /** PySpark sends a token without TLS only to the host name localhost. */
  static String formatUrl(int port, String token) {
    return "sc://localhost:%d/;token=%s".formatted(port, token);
  }

  /** Returns the variables with which workers run Python functions. */
  static Map<String, String> createWorkerEnvironment(String isolation) {
    return Map.of("PYSPARK_PYTHON", findPython().toString(), "WAYBILL_PYTHON_ISOLATION", isolation);
  }

  /** Adds a user with {@code privilege} on {@code target}, and returns its token. */
  static String addUser(Path clusterDirectory, String name, String privilege, String target) {
    String token =
        CommandProcess.run("users", "add", "--cluster", clusterDirectory, name)
            .assertSuccess()
            .output()
            .strip();
    CommandProcess.run("users", "grant", "--cluster", clusterDirectory, name, privilege, target)
        .assertSuccess();
    return token;
  }

  /** Runs the test classes {@code names} of {@code script} at the same time, and waits for all. */
  static void runSuites(Map<String, String> environment, String script, String... names) {
    CompletableFuture.allOf(
            Stream.of(names)
                .map(name ->
                    CompletableFuture.supplyAsync(
                        () -> runPython(environment, script, name), Thread::startVirtualThread))
                .toArray(CompletableFuture<?>[]::new))
        .join();
  }

  private static Path findPython() {
    return TestTools.requireProgram("pyspark").resolveSibling("python").toAbsolutePath();
  }

  /** Runs in the directory of the scripts, asserts success and returns the output. */
  public static String runPython(Map<String, String> environment, Object... arguments) {
    var builder =
        new ProcessBuilder(
            Stream.concat(Stream.of(findPython(), "-B"), Stream.of(arguments))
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
