package dev.waybill.benchmark.process;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;

/** Runs programs to completion. A failed one throws IOException. */
public final class Commands {
  private Commands() {}

  public static Path getCheckout() {
    return Path.of(System.getProperty("waybill.checkout"));
  }

  /**
   * Returns {@code $WAYBILL_PYTHON}, or the Python that {@code testing/install-tools.sh} installs.
   */
  public static String getPython() {
    return System.getenv()
        .getOrDefault(
            "WAYBILL_PYTHON", getCheckout().resolve(".tools/python/bin/python").toString());
  }

  /** Runs {@code command} with this process's output and additional {@code environment} values. */
  public static void runCommand(List<?> command, Map<String, String> environment)
      throws IOException, InterruptedException {
    runCommand(command, environment, ProcessBuilder.Redirect.INHERIT);
  }

  public static void runCommand(
      List<?> command, Map<String, String> environment, ProcessBuilder.Redirect output)
      throws IOException, InterruptedException {
    List<String> arguments = command.stream().map(Object::toString).toList();
    ProcessBuilder builder = new ProcessBuilder(arguments).inheritIO().redirectOutput(output);
    builder.environment().putAll(environment);
    int exitStatus = builder.start().waitFor();
    if (exitStatus != 0) {
      throw new IOException(
          "%s exited with status %d".formatted(String.join(" ", arguments), exitStatus));
    }
  }
}
