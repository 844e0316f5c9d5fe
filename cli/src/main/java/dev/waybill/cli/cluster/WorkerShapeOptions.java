package dev.waybill.cli.cluster;

import dev.waybill.cli.support.Converters;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options for the workers of a local cluster. */
public final class WorkerShapeOptions {
  @Option(
      names = "--workers",
      paramLabel = "N",
      converter = Converters.PositiveInteger.class,
      description = "Worker processes (default: fits the machine)")
  @Nullable Integer workerCount;

  @Option(
      names = "--worker-threads",
      paramLabel = "N",
      converter = Converters.PositiveInteger.class,
      description = "Task threads of each worker")
  @Nullable Integer threadCount;

  @Option(
      names = "--worker-memory",
      paramLabel = "SIZE",
      converter = Converters.ByteSize.class,
      description = "Memory of each worker process, such as 512m or 4g")
  @Nullable Long memoryBytes;

  public boolean isSpecified() {
    return workerCount != null || threadCount != null || memoryBytes != null;
  }

  public WorkerShape resolveShape(int coordinatorCount) {
    return WorkerShape.resolve(
        HostResources.detect(), coordinatorCount, workerCount, threadCount, memoryBytes);
  }

  /** Returns {@code current} with the specified options applied. */
  WorkerShape updateShape(WorkerShape current, int coordinatorCount) {
    return WorkerShape.resolve(
        HostResources.detect(),
        coordinatorCount,
        Objects.requireNonNullElse(workerCount, current.workerCount()),
        Objects.requireNonNullElse(threadCount, current.threadCount()),
        Objects.requireNonNullElse(memoryBytes, current.memoryBytes()));
  }
}
