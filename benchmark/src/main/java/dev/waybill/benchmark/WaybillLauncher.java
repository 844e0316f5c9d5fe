package dev.waybill.benchmark;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Runs {@code bin/waybill} of the checkout, as a user does. */
public final class WaybillLauncher {
  private WaybillLauncher() {}

  /** Runs one command with this process's output, and throws unless it succeeds. */
  public static void runCommand(List<?> arguments) throws IOException, InterruptedException {
    List<String> command =
        new ArrayList<>(
            List.of(Path.of(System.getProperty("waybill.checkout"), "bin", "waybill").toString()));
    arguments.forEach(argument -> command.add(argument.toString()));
    int exitStatus = new ProcessBuilder(command).inheritIO().start().waitFor();
    if (exitStatus != 0) {
      throw new IOException(
          "%s exited with status %d".formatted(String.join(" ", command), exitStatus));
    }
  }
}
