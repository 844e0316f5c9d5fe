package dev.waybill.benchmark.fault;

import dev.waybill.cli.Main;
import java.util.Arrays;

/**
 * Runs {@code waybill} commands in this JVM. The servers that they start are separate processes.
 */
final class WaybillCommands {
  private WaybillCommands() {}

  static void runCommand(Object... arguments) {
    String[] texts = Arrays.stream(arguments).map(String::valueOf).toArray(String[]::new);
    int exitStatus = Main.runCommand(texts);
    if (exitStatus != 0) {
      throw new IllegalStateException(
          "waybill %s exited with status %d".formatted(String.join(" ", texts), exitStatus));
    }
  }
}
