package dev.waybill.benchmark.night;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Runs commands on one host. Failures throw UncheckedIOException.
 *
 * @param shellCommand reads a script from its standard input
 * @param directory holds all files that the benchmark creates there
 */
record Host(
    int index,
    String name,
    List<String> shellCommand,
    Path directory,
    Map<String, String> environment) {
  /** Returns the standard output of {@code command}. */
  String runCommand(List<?> command) {
    return runScript(formatCommand(command));
  }

  /** Starts a server whose output is appended to {@code processName.log}. */
  void startProcess(String processName, List<?> command) {
    var _ =
        runScript(
            "nohup %s </dev/null >>%s.log 2>&1 &\necho $! >%2$s.pid"
                .formatted(formatCommand(command), processName));
  }

  /** Sends a signal to the processes that {@code namePattern} matches, if they still run. */
  void signalProcesses(String signal, String namePattern) {
    var _ =
        runScript(
            "for file in %s.pid; do kill -s %s \"$(cat \"$file\" 2>/dev/null)\" 2>/dev/null || true; done"
                .formatted(namePattern, signal));
  }

  /** Kills the processes that {@code namePattern} matches, and waits until they have ended. */
  void killProcesses(String namePattern) {
    signalProcesses("KILL", namePattern);
    var _ =
        runScript(
            """
            for file in %s.pid; do
              while [ -f "$file" ] && ps -o stat= -p "$(cat "$file")" | grep -qv Z; do sleep 0.1; done
              rm -f "$file"
            done\
            """
                .formatted(namePattern));
  }

  /** The content does not appear among the arguments of any process. */
  void writePrivateFile(String fileName, String content) {
    var _ = runScript("umask 077; printf %%s %s >%s".formatted(quoteWord(content), fileName));
  }

  String runScript(String script) {
    List<String> lines = new ArrayList<>();
    environment.forEach((key, value) -> lines.add("export " + key + "=" + quoteWord(value)));
    lines.add("mkdir -p %s && cd %1$s".formatted(quoteWord(directory)));
    lines.add("{\n" + script + "\n} </dev/null\n");
    try {
      Process process =
          new ProcessBuilder(shellCommand).redirectError(ProcessBuilder.Redirect.INHERIT).start();
      try (OutputStream input = process.getOutputStream()) {
        input.write(("set -e\n" + String.join("\n", lines)).getBytes(UTF_8));
      }
      String output = new String(process.getInputStream().readAllBytes(), UTF_8);
      int exitStatus = process.onExit().join().exitValue();
      if (exitStatus != 0) {
        throw new IOException(
            "A command on host %s exited with status %d. Its output was:%n%s"
                .formatted(name, exitStatus, output));
      }
      return output;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** An element of {@code command} that is a list stands for its elements. */
  private static String formatCommand(List<?> command) {
    return command.stream()
        .flatMap(word -> word instanceof List<?> words ? words.stream() : Stream.of(word))
        .map(Host::quoteWord)
        .collect(Collectors.joining(" "));
  }

  private static String quoteWord(Object word) {
    return "'" + word.toString().replace("'", "'\\''") + "'";
  }
}
