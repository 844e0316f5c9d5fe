package dev.waybill.worker;

import com.sun.management.OperatingSystemMXBean;
import dev.waybill.protocol.ThreadKind;
import java.io.File;
import java.io.FileInputStream;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Measures the CPU time of this process by {@link ThreadKind}. Only Linux's {@code /proc} lists the
 * JVM's own threads; elsewhere all time is OTHER. So is what a thread used after its last sample.
 */
final class ThreadCpuMeter {
  private static final File THREAD_DIRECTORY = new File("/proc/self/task");
  private static final Map<String, ThreadKind> KINDS_BY_NAME_PREFIX =
      Map.of(
          "task-", ThreadKind.TASK,
          "shuffle-io", ThreadKind.NETWORK,
          "shuffle-disk", ThreadKind.NETWORK,
          "shuffle-merge", ThreadKind.MERGE,
          // The carriers of virtual threads.
          "ForkJoinPool-", ThreadKind.STORE,
          "store-", ThreadKind.STORE,
          "GC Thread", ThreadKind.COLLECTOR,
          "VM Thread", ThreadKind.COLLECTOR,
          "C1 Compiler", ThreadKind.COMPILER,
          "C2 Compiler", ThreadKind.COMPILER);

  /** A new thread has the name of its creator until it runs, so its name is read again. */
  private record Sample(ThreadKind kind, boolean isNew, long cpuNanos) {}

  private final OperatingSystemMXBean system =
      (OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();
  private final long[] cpuNanos = new long[ThreadKind.values().length];
  private Map<String, Sample> samplesByThreadId = Map.of();

  /** Returns the CPU time since the start of the process, indexed by the ordinal of the kind. */
  synchronized List<Long> measureCpuMillis() {
    Map<String, Sample> samples = new HashMap<>();
    for (String threadId : Objects.requireNonNullElse(THREAD_DIRECTORY.list(), new String[0])) {
      try {
        Sample previous = samplesByThreadId.get(threadId);
        ThreadKind kind =
            previous == null || previous.isNew()
                ? classifyThread(readAttribute(threadId, "comm"))
                : previous.kind();
        long usedNanos = kind == ThreadKind.OTHER ? 0 : readCpuNanos(threadId);
        cpuNanos[kind.ordinal()] +=
            Math.max(0, usedNanos - (previous == null ? 0 : previous.cpuNanos()));
        samples.put(threadId, new Sample(kind, previous == null, usedNanos));
      } catch (IOException _) {
        // The thread has ended since the listing.
      }
    }
    samplesByThreadId = samples;
    cpuNanos[ThreadKind.OTHER.ordinal()] +=
        Math.max(0, system.getProcessCpuTime() - Arrays.stream(cpuNanos).sum());
    return Arrays.stream(cpuNanos).mapToObj(nanos -> nanos / 1_000_000).toList();
  }

  private static ThreadKind classifyThread(String name) {
    return KINDS_BY_NAME_PREFIX.entrySet().stream()
        .filter(entry -> name.startsWith(entry.getKey()))
        .map(Map.Entry::getValue)
        .findFirst()
        .orElse(ThreadKind.OTHER);
  }

  private static long readCpuNanos(String threadId) throws IOException {
    String statistics = readAttribute(threadId, "schedstat");
    return Long.parseLong(statistics, 0, statistics.indexOf(' '), 10);
  }

  private static String readAttribute(String threadId, String name) throws IOException {
    try (var input = new FileInputStream(new File(THREAD_DIRECTORY, threadId + "/" + name))) {
      var buffer = new byte[64];
      return new String(buffer, 0, Math.max(0, input.read(buffer)), StandardCharsets.ISO_8859_1);
    }
  }
}
