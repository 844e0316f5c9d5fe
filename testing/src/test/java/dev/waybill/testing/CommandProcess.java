package dev.waybill.testing;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.waybill.cli.Main;
import dev.waybill.cli.cluster.JvmOptions;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/** A {@code waybill} command that runs in its own process, on the test's class path. */
public final class CommandProcess implements AutoCloseable {
  private static final Duration TIMEOUT = Duration.ofMinutes(10);

  private final Process process;
  private final ByteArrayOutputStream output = new ByteArrayOutputStream();
  private final ByteArrayOutputStream errorOutput = new ByteArrayOutputStream();
  private final CompletableFuture<Void> endOfOutput;

  public record Result(int exitStatus, String output, String errorOutput) {
    public Result assertSuccess() {
      assertThat(exitStatus).as("exit status with output:%n%s%s", output, errorOutput).isZero();
      return this;
    }
  }

  public CommandProcess(ProcessBuilder builder) {
    try {
      process = builder.start();
      process.getOutputStream().close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    endOfOutput =
        CompletableFuture.allOf(
            copyAsync(process.getInputStream(), output),
            copyAsync(process.getErrorStream(), errorOutput));
  }

  /** Returns the command that stands for {@code bin/waybill}. */
  public static List<String> listLauncherWords() {
    return List.of(
        JvmOptions.getJavaExecutable(),
        "-XX:TieredStopAtLevel=1",
        "-XX:+UseSerialGC",
        "--enable-native-access=ALL-UNNAMED",
        "--sun-misc-unsafe-memory-access=allow",
        "--add-opens=java.base/java.nio=ALL-UNNAMED",
        "-cp",
        System.getProperty("java.class.path"),
        Main.class.getName());
  }

  /** Starts {@code waybill}. An argument that is a list contributes each of its elements. */
  public static CommandProcess start(Object... arguments) {
    return startWithEnvironment(Map.of(), arguments);
  }

  /** Like {@link #start}, with the additional variables {@code environment}. */
  public static CommandProcess startWithEnvironment(
      Map<String, String> environment, Object... arguments) {
    List<String> command = new ArrayList<>(listLauncherWords());
    Arrays.stream(arguments)
        .flatMap(argument -> argument instanceof List<?> list ? list.stream() : Stream.of(argument))
        .forEach(argument -> command.add(argument.toString()));
    var builder = new ProcessBuilder(command);
    // C2 would use a quarter of the CPU time of these short-lived servers. FaultCommandTest,
    // WideShuffleTest and the tests of the distribution use it.
    builder.environment().put("WAYBILL_COORDINATOR_JAVA_OPTS", "-XX:TieredStopAtLevel=1");
    builder.environment().put("WAYBILL_WORKER_JAVA_OPTS", "-XX:TieredStopAtLevel=1");
    builder.environment().putAll(environment);
    return new CommandProcess(builder);
  }

  public static Result run(Object... arguments) {
    try (CommandProcess command = start(arguments)) {
      return command.waitForExit();
    }
  }

  public ProcessHandle getHandle() {
    return process.toHandle();
  }

  public Result waitForExit() {
    int exitStatus =
        process.onExit().orTimeout(TIMEOUT.toSeconds(), TimeUnit.SECONDS).join().exitValue();
    endOfOutput.join();
    return new Result(exitStatus, output.toString(UTF_8), getErrorOutput());
  }

  /** Returns what the process has written to standard error so far. */
  public String getErrorOutput() {
    return errorOutput.toString(UTF_8);
  }

  /** Kills the command, and waits for the processes of its temporary cluster, which then exit. */
  @Override
  public void close() {
    List<ProcessHandle> servers =
        process
            .descendants()
            .filter(child -> child.info().commandLine().orElse("").contains("--temporary-cluster="))
            .toList();
    process.destroyForcibly().onExit().join();
    Polling.waitUntil(
        "the temporary cluster ends",
        () -> servers.stream().noneMatch(server -> ProcessCluster.isRunning(server.pid())));
  }

  private static CompletableFuture<Void> copyAsync(
      InputStream source, ByteArrayOutputStream target) {
    return CompletableFuture.runAsync(
        () -> {
          try {
            source.transferTo(target);
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        },
        task -> Thread.ofPlatform().daemon().start(task));
  }
}
