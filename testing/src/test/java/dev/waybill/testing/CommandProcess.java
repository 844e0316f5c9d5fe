package dev.waybill.testing;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.waybill.cli.Main;
import dev.waybill.cli.cluster.JvmOptions;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A {@code waybill} command that runs in its own process, on the test's class path. */
public final class CommandProcess implements AutoCloseable {
  private static final Duration TIMEOUT = Duration.ofMinutes(10);

  private final Process process;
  private final CompletableFuture<String> output;
  private final CompletableFuture<String> errorOutput;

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
    output = readAsync(process.inputReader(UTF_8));
    errorOutput = readAsync(process.errorReader(UTF_8));
  }

  /** Starts {@code waybill}. An argument that is a list contributes each of its elements. */
  public static CommandProcess start(Object... arguments) {
    List<String> command =
        new ArrayList<>(
            List.of(
                JvmOptions.getJavaExecutable(),
                "-XX:TieredStopAtLevel=1",
                "-XX:+UseSerialGC",
                "--enable-native-access=ALL-UNNAMED",
                "--sun-misc-unsafe-memory-access=allow",
                "-cp",
                System.getProperty("java.class.path"),
                Main.class.getName()));
    Arrays.stream(arguments)
        .flatMap(argument -> argument instanceof List<?> list ? list.stream() : Stream.of(argument))
        .forEach(argument -> command.add(argument.toString()));
    return new CommandProcess(new ProcessBuilder(command));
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
    return new Result(exitStatus, output.join(), errorOutput.join());
  }

  @Override
  public void close() {
    process.destroyForcibly();
  }

  private static CompletableFuture<String> readAsync(BufferedReader reader) {
    return CompletableFuture.supplyAsync(
        () -> reader.lines().map(line -> line + "\n").collect(Collectors.joining()),
        task -> Thread.ofPlatform().daemon().start(task));
  }
}
