package dev.waybill.execution.python;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.common.io.Resources;
import com.google.common.primitives.Bytes;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.waybill.common.error.WaybillException;
import dev.waybill.common.io.PrivateFiles;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A child process that runs {@code waybill_runner.py}. It has no environment variable of the worker
 * but PATH, and a temporary directory of its own. One thread exchanges messages, and any may stop
 * it.
 */
final class PythonProcess implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(PythonProcess.class);
  private static final List<String> SCRIPT_NAMES =
      List.of("waybill_runner.py", "waybill_sandbox.py", "waybill_calls.py", "waybill_coercion.py");
  private static final int BUFFER_BYTES = 1 << 18;
  private static final int MAX_LOG_BYTES = 1 << 14;
  private static final Duration EXIT_TIMEOUT = Duration.ofSeconds(2);

  final DataOutputStream requests;
  final DataInputStream responses;

  /** The directory of the only session whose code the process runs. */
  final String sessionKey;

  private final Path directory;
  private final Process process;
  private final Thread groupKiller;
  private final Thread logReader;
  private volatile byte[] logTail = new byte[0];

  /** The process is killed when the calling thread ends. */
  PythonProcess(PythonOptions options, Path directory, String sessionKey) throws IOException {
    this.directory = directory;
    this.sessionKey = sessionKey;
    Path scripts = directory.resolve("scripts");
    Path home = directory.resolve("home");
    try {
      PrivateFiles.createDirectories(scripts);
      PrivateFiles.createDirectories(home);
      for (String name : SCRIPT_NAMES) {
        Files.write(
            scripts.resolve(name),
            Resources.toByteArray(Resources.getResource(PythonProcess.class, name)));
      }
    } catch (IOException e) {
      deleteDirectory(directory);
      throw WaybillException.fromIoFailure("Cannot write the Python directory " + directory, e);
    }
    var builder =
        new ProcessBuilder(
                options.executable(),
                "-B",
                "-s",
                "-u",
                scripts.resolve(SCRIPT_NAMES.getFirst()).toString(),
                options.isolation().name(),
                String.valueOf(options.memoryBytes()))
            .directory(home.toFile());
    builder.environment().clear();
    builder
        .environment()
        .putAll(
            Map.of(
                "PATH",
                options.searchPath(),
                "HOME",
                home.toString(),
                "TMPDIR",
                home.toString(),
                "LANG",
                "C.UTF-8",
                // Equal strings have equal hashes in all attempts, as in Spark.
                "PYTHONHASHSEED",
                "0",
                "OMP_NUM_THREADS",
                "1",
                "OPENBLAS_NUM_THREADS",
                "1",
                // The other allocators reserve address space, which counts toward the memory limit.
                "ARROW_DEFAULT_MEMORY_POOL",
                "system",
                // Reuses the memory of a batch instead of faulting it in again.
                "MALLOC_TOP_PAD_",
                String.valueOf(32 << 20)));
    try {
      process = builder.start();
    } catch (IOException e) {
      deleteDirectory(directory);
      throw e;
    }
    requests =
        new DataOutputStream(new BufferedOutputStream(process.getOutputStream(), BUFFER_BYTES));
    responses =
        new DataInputStream(new BufferedInputStream(process.getInputStream(), BUFFER_BYTES));
    logReader = Thread.ofPlatform().daemon().name("python-log").start(this::readLog);
    groupKiller = Thread.ofPlatform().daemon().name("python-exit").start(this::killGroupAfterExit);
  }

  boolean isAlive() {
    return process.isAlive();
  }

  /** Makes the process print the stack of its function and exit, and kills it if it does not. */
  void stopProcess() {
    process.descendants().forEach(ProcessHandle::destroyForcibly);
    if (process.isAlive()) {
      sendSignal("USR1", process.pid());
    }
    CompletableFuture.delayedExecutor(EXIT_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
        .execute(() -> process.toHandle().destroyForcibly());
  }

  /** Returns whether a process that no longer responds ends without being killed by the worker. */
  boolean awaitOwnExit() {
    Uninterruptibles.joinUninterruptibly(groupKiller, EXIT_TIMEOUT);
    return !process.isAlive();
  }

  /** Kills the process unless it has ended, and returns its exit status. */
  int forceExit() {
    process.toHandle().destroyForcibly();
    Uninterruptibles.joinUninterruptibly(groupKiller);
    Uninterruptibles.joinUninterruptibly(logReader, EXIT_TIMEOUT);
    return process.exitValue();
  }

  /** Returns the end of what the process has printed. */
  String getLogTail() {
    return new String(logTail, UTF_8).strip();
  }

  @Override
  public void close() {
    process.descendants().forEach(ProcessHandle::destroyForcibly);
    process.toHandle().destroyForcibly();
    Uninterruptibles.joinUninterruptibly(groupKiller);
    deleteDirectory(directory);
  }

  /**
   * Acts as soon as the process has ended, before another group can have its id. {@link
   * Process#onExit} may not complete while a descendant keeps the error stream open.
   */
  private void killGroupAfterExit() {
    try {
      process.waitFor();
      sendSignal("KILL", -process.pid());
    } catch (InterruptedException e) {
      LOGGER.warn("Cannot kill the process group {}: {}", process.pid(), e.toString());
    }
  }

  /** A negative {@code processId} names a process group. */
  private static void sendSignal(String signalName, long processId) {
    try {
      new ProcessBuilder("/bin/sh", "-c", "kill -s %s -- %d".formatted(signalName, processId))
          .redirectError(ProcessBuilder.Redirect.DISCARD)
          .start()
          .waitFor();
    } catch (IOException | InterruptedException e) {
      LOGGER.warn("Cannot send SIG{} to process {}: {}", signalName, processId, e.toString());
    }
  }

  static void deleteDirectory(Path directory) {
    try {
      if (Files.exists(directory)) {
        MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
      }
    } catch (IOException e) {
      LOGGER.warn("Cannot delete the Python directory {}: {}", directory, e.toString());
    }
  }

  private void readLog() {
    var buffer = new byte[MAX_LOG_BYTES];
    try (InputStream log = process.getErrorStream()) {
      for (int count = log.read(buffer); count > 0; count = log.read(buffer)) {
        byte[] text = Bytes.concat(logTail, Arrays.copyOf(buffer, count));
        logTail = Arrays.copyOfRange(text, Math.max(0, text.length - MAX_LOG_BYTES), text.length);
      }
    } catch (IOException e) {
      LOGGER.debug("Cannot read the output of Python process {}", process.pid(), e);
    }
  }
}
