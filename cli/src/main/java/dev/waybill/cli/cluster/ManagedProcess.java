package dev.waybill.cli.cluster;

import dev.waybill.cli.support.LocalFiles;
import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.error.WaybillException;
import dev.waybill.common.io.PrivateFiles;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** A process of a local cluster, with its process id file and log in {@code directory}. */
record ManagedProcess(Path directory, String role, int index) {
  private static final String MAIN_CLASS = "dev.waybill.cli.Main";
  private static final Path SETSID = Path.of("/usr/bin/setsid");
  private static final int REPORTED_LOG_LINES = 3;

  /** Returns the running process. A process that merely reuses the recorded id is not returned. */
  Optional<ProcessHandle> findProcess() {
    return findRecordedProcess()
        .filter(
            process -> process.info().commandLine().orElse("").contains(getIdentityOption() + " "));
  }

  /** Returns whether no thread of the process remains, so that its ports and files are free. */
  boolean isStopped() {
    // In this order, a process that begins to exit between the calls is not missed.
    return findProcess().isEmpty()
        && findRecordedProcess()
            .filter(process -> ProcessExit.of(process) == ProcessExit.IN_PROGRESS)
            .isEmpty();
  }

  private Optional<ProcessHandle> findRecordedProcess() {
    return Optional.of(getProcessIdFile())
        .filter(Files::exists)
        .map(file -> LocalFiles.readText(file).strip())
        .filter(text -> text.matches("\\d+"))
        .flatMap(text -> ProcessHandle.of(Long.parseLong(text)));
  }

  /** Starts the process. If {@code isAttached}, its standard input is a pipe from this process. */
  Process startProcess(List<String> jvmOptions, List<String> arguments, boolean isAttached) {
    List<String> command = new ArrayList<>();
    if (Files.isExecutable(SETSID)) {
      // In its own session, the process does not receive the terminal's SIGINT and SIGHUP.
      command.add(SETSID.toString());
    }
    command.addAll(List.of(JvmOptions.getJavaExecutable(), getIdentityOption()));
    // A crash report contains parts of the heap.
    command.add("-XX:ErrorFile=" + directory.resolve("crash-%p.log"));
    command.addAll(jvmOptions);
    command.addAll(List.of("-cp", System.getProperty("java.class.path"), MAIN_CLASS));
    command.addAll(arguments);
    var builder =
        new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.appendTo(getLogFile().toFile()));
    builder.environment().putIfAbsent("MALLOC_ARENA_MAX", "2");
    // The CrashReporter inherits it.
    builder.environment().put("CLASSPATH", System.getProperty("java.class.path"));
    if (!isAttached) {
      builder.redirectInput(new File("/dev/null"));
    }
    try {
      PrivateFiles.restrictDirectory(directory);
      Process process = builder.start();
      Files.writeString(getProcessIdFile(), process.pid() + "\n");
      return process;
    } catch (IOException e) {
      throw LocalFiles.createError("start a process in", directory, e);
    }
  }

  WaybillException createExitError(int exitStatus) {
    List<String> lines =
        LocalFiles.readText(getLogFile()).lines().filter(line -> !line.startsWith("\t")).toList();
    return new WaybillException(
        ErrorCode.IO_ERROR,
        "%s exited with status %d. %s ends with: %s"
            .formatted(
                directory.getFileName(),
                exitStatus,
                getLogFile(),
                String.join(
                    " | ",
                    lines.subList(Math.max(0, lines.size() - REPORTED_LOG_LINES), lines.size()))));
  }

  private Path getLogFile() {
    return directory.resolve("server.log");
  }

  private Path getProcessIdFile() {
    return directory.resolve("pid");
  }

  private String getIdentityOption() {
    return "-Dwaybill.process=" + directory;
  }
}
