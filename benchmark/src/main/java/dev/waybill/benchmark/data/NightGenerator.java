package dev.waybill.benchmark.data;

import dev.waybill.benchmark.process.Commands;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * Runs the scripts in {@code benchmark/night}, which write a lake that changes every night and that
 * night's 300 queries.
 */
public record NightGenerator(double scale, long seed) {
  /** Updates both directories in place; files that {@code night} does not change stay untouched. */
  public void writeNight(int night, Path dataDirectory, Path queryDirectory)
      throws IOException, InterruptedException {
    runScript("generate.py", night, "--output=" + dataDirectory, "--scale=" + scale);
    runScript("queries.py", night, "--output=" + queryDirectory);
  }

  private void runScript(String name, int night, String... arguments)
      throws IOException, InterruptedException {
    List<Object> command = new ArrayList<>();
    command.add(Commands.getPython());
    command.add(Commands.getCheckout().resolve("benchmark/night").resolve(name));
    command.addAll(List.of("--seed=" + seed, "--night=" + night));
    command.addAll(List.of(arguments));
    Commands.runCommand(command, Map.of());
  }
}
