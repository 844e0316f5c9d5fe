package dev.waybill.execution.python;

import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.error.WaybillException;
import dev.waybill.common.setting.SettingParsers;
import java.nio.file.Path;
import java.util.Locale;
import java.util.Map;

/**
 * How a worker starts Python.
 *
 * @param searchPath the worker's PATH, by which an interpreter finds its virtual environment
 * @param memoryBytes the limit of one process's data segment, and of each file that it writes
 */
public record PythonOptions(
    String executable, String searchPath, long memoryBytes, Isolation isolation) {
  private static final long MIN_DEFAULT_MEMORY_BYTES = 1L << 30;

  /** What a process is prevented from. */
  public enum Isolation {
    /** Opening sockets, and files other than those of Python and its own temporary ones. */
    FULL,
    /** Opening those files. It can use the network. */
    FILES,
    NONE
  }

  /** {@code slotBytes} is the worker's memory per task thread. */
  public static PythonOptions parseEnvironment(Map<String, String> environment, long slotBytes) {
    String executable = environment.getOrDefault("PYSPARK_PYTHON", "python3");
    String memory = environment.get("WAYBILL_PYTHON_MEMORY");
    String isolation = environment.getOrDefault("WAYBILL_PYTHON_ISOLATION", "full");
    if (!isolation.matches("full|files|none")) {
      throw new WaybillException(
          ErrorCode.INVALID_ARGUMENT,
          "Expected full, files or none in WAYBILL_PYTHON_ISOLATION, but found '%s'"
              .formatted(isolation));
    }
    return new PythonOptions(
        executable.contains("/") ? Path.of(executable).toAbsolutePath().toString() : executable,
        environment.getOrDefault("PATH", "/usr/bin:/bin"),
        memory == null
            ? Math.max(MIN_DEFAULT_MEMORY_BYTES, slotBytes)
            : SettingParsers.parseByteSize(memory),
        Isolation.valueOf(isolation.toUpperCase(Locale.ROOT)));
  }
}
