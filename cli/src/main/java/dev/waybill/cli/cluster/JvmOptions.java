package dev.waybill.cli.cluster;

import dev.waybill.common.simd.Simd;
import dev.waybill.worker.TaskPriority;
import dev.waybill.worker.WorkerMemory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;

/** Selects the JVM options of a server process from its memory budget. */
public final class JvmOptions {
  private static final long MIB = 1 << 20;
  public static final long DEFAULT_COORDINATOR_BYTES = 1024 * MIB;

  /** Class metadata, compiled code, thread stacks and network buffers. */
  private static final long COORDINATOR_NON_HEAP_BYTES = 320 * MIB;

  private static final long MIN_COORDINATOR_HEAP_BYTES = 64 * MIB;

  /** Workers with a smaller budget trade speed for footprint. */
  private static final long PACKED_LIMIT_BYTES = 1024 * MIB;

  /**
   * Methods that run once per batch or page. Inlining them saves no time, but makes C2 compile
   * their loops again in every caller (journal/jvm.md).
   */
  private static final List<String> PER_BATCH_METHODS =
      List.of(
          "addBatch",
          "addKeys",
          "addRows",
          "appendRange",
          "appendRows",
          "appendSelected",
          "decodeRows",
          "encodeKeys",
          "encodePage",
          "evaluate",
          "findKeys",
          "gatherValues",
          "loadPage",
          "locateKeys",
          "nextBatch",
          "packFields",
          "packValues",
          "produceSlice",
          "readColumn",
          "readRows",
          "readSpan",
          "readValues",
          "replaceNulls",
          "selectByBit",
          "selectRows",
          "sortByDigit",
          "unpackValues");

  /**
   * Makes C2 compile a method by the work that it has done, calls plus loop iterations. With the
   * defaults, a loop over one batch is compiled twice, first for on-stack replacement, and methods
   * that run once per batch or task are compiled long before that pays off (journal/jvm.md).
   */
  private static final List<String> COMPILATION_THRESHOLDS =
      List.of(
          "-XX:Tier4InvocationThreshold=40000",
          "-XX:Tier4CompileThreshold=40000",
          "-XX:Tier4MinInvocationThreshold=4",
          "-XX:Tier4BackEdgeThreshold=200000",
          "-XX:CompileCommand=quiet",
          // TLS uses the AES and GHASH intrinsics only after C2 has compiled their callers.
          "-XX:CompileCommand=CompileThresholdScaling,com.sun.crypto.provider.*::*,0.02");

  /**
   * Saves C2's time in a worker. A loop over a batch is compiled after its first calls instead of
   * on the stack, and with fewer assumptions that another query invalidates
   * (journal/worker-cpu.md). These override {@link #COMPILATION_THRESHOLDS}.
   */
  private static final List<String> WORKER_COMPILER_OPTIONS =
      List.of(
          "-XX:Tier3MinInvocationThreshold=1",
          "-XX:Tier4MinInvocationThreshold=2",
          "-XX:Tier4BackEdgeThreshold=3000000",
          "-XX:TypeProfileLevel=0",
          "-XX:-UseProfiledLoopPredicate",
          // The training run's profiles cost a night 2 to 5%. Enable them for workers that live
          // under a minute, which they save up to 2% (journal/jvm.md).
          "-XX:+UnlockDiagnosticVMOptions",
          "-XX:-AOTReplayTraining");

  /**
   * Threads that run the same profiled method contend for its counters, which makes it up to 25
   * times slower on 16 threads. A large worker therefore compiles early (journal/jvm.md). These
   * override {@link #WORKER_COMPILER_OPTIONS}.
   */
  private static final List<String> LARGE_WORKER_THRESHOLDS =
      List.of(
          "-XX:Tier4InvocationThreshold=5000",
          "-XX:Tier4CompileThreshold=15000",
          "-XX:Tier4BackEdgeThreshold=40000");

  /**
   * These slow warm string functions, so only the coordinator and a worker with few cores for C2
   * gain from them.
   */
  private static final List<String> INLINING_LIMITS =
      List.of("-XX:InlineSmallCode=1800", "-XX:FreqInlineSize=110", "-XX:LoopOptsCount=12");

  /** Permits the SIMD kernels, and compiles each of them once and early (journal/simd.md). */
  private static final List<String> SIMD_OPTIONS =
      List.of(
          "-D" + Simd.PROPERTY + "=true",
          "-XX:CompileCommand=dontinline,dev.waybill.common.simd.Simd*::*",
          "-XX:CompileCommand=CompileThresholdScaling,dev.waybill.common.simd.Simd*::*,0.01");

  private static final int MAX_SMALL_WORKER_THREAD_COUNT = 3;
  private static final int MIN_LARGE_WORKER_THREAD_COUNT = 8;

  /** Gives a task thread a third of the weight of the threads that serve and compile. */
  private static final int TASK_NICENESS = 5;

  private JvmOptions() {}

  public static String getJavaExecutable() {
    return Path.of(System.getProperty("java.home"), "bin", "java").toString();
  }

  /**
   * With GCTimeRatio=1, G1 collects instead of growing the heap. The serial collector grows it to
   * the maximum first (journal/scale-benchmark.md).
   */
  public static List<String> forCoordinator(long budgetBytes) {
    long heapBytes = Math.max(MIN_COORDINATOR_HEAP_BYTES, budgetBytes - COORDINATOR_NON_HEAP_BYTES);
    List<String> options =
        new ArrayList<>(
            List.of(
                "-XX:+UseG1GC",
                "-XX:ParallelGCThreads=4",
                "-XX:GCTimeRatio=1",
                // A buffer of half a region or more starts a marking cycle.
                "-XX:G1HeapRegionSize=4m",
                "-XX:-G1UseAdaptiveIHOP",
                "-Xms" + Math.min(heapBytes, 128 * MIB),
                "-Xmx" + heapBytes,
                "-Xmn" + Math.min(heapBytes / 4, 64 * MIB),
                "-XX:+ExitOnOutOfMemoryError",
                "-XX:CICompilerCount=2",
                "-XX:TrimNativeHeapInterval=5000"));
    // Only C2 has the AES intrinsics that TLS requires (journal/jvm.md).
    options.addAll(COMPILATION_THRESHOLDS);
    options.addAll(INLINING_LIMITS);
    return completeOptions("coordinator", options);
  }

  public static List<String> forWorker(WorkerShape shape) {
    var memory = new WorkerMemory(shape.memoryBytes(), shape.threadCount());
    long heapBytes = memory.getHeapBytes();
    List<String> options =
        new ArrayList<>(
            List.of(
                "-Xmx" + heapBytes,
                "-XX:MaxDirectMemorySize=" + memory.getDirectMemoryBytes(),
                "-XX:TrimNativeHeapInterval=2000",
                // Each growth of the class metadata below this size would cause a full collection.
                "-XX:MetaspaceSize=96m",
                "-D" + TaskPriority.NICENESS_PROPERTY + "=" + TASK_NICENESS,
                "-XX:ActiveProcessorCount=" + shape.threadCount()));
    if (shape.memoryBytes() < PACKED_LIMIT_BYTES) {
      // The smallest heaps require most of their size for long-lived objects.
      long youngBytes = heapBytes / (shape.memoryBytes() < PACKED_LIMIT_BYTES / 2 ? 8 : 4);
      options.addAll(List.of("-XX:+UseSerialGC", "-Xms" + heapBytes / 2, "-Xmn" + youngBytes));
    } else {
      // A small young generation is reused, so few of its pages are ever faulted in. Buffers
      // that survive once live as long as their task, so copying them again is wasted.
      options.addAll(
          List.of(
              "-XX:+UseParallelGC",
              "-XX:-UseAdaptiveSizePolicy",
              "-XX:InitialTenuringThreshold=1",
              "-XX:MaxTenuringThreshold=1",
              "-Xms" + heapBytes,
              "-Xmn" + Math.min(heapBytes / 4, shape.threadCount() * 256L * MIB)));
      if (System.getProperty("os.name").equals("Linux")) {
        options.add("-XX:+UseTransparentHugePages");
      }
    }
    boolean hasOptimizingCompiler =
        shape.workerCount() <= 2 * Runtime.getRuntime().availableProcessors();
    if (!hasOptimizingCompiler) {
      // With a fraction of a core, a process cannot amortize C2 compilation (journal/jvm.md).
      options.add("-XX:TieredStopAtLevel=1");
    }
    options.addAll(COMPILATION_THRESHOLDS);
    options.addAll(WORKER_COMPILER_OPTIONS);
    options.add(Simd.JVM_OPTION);
    if (hasOptimizingCompiler && !AotCache.isTraining()) {
      options.addAll(SIMD_OPTIONS);
    }
    if (shape.threadCount() <= MAX_SMALL_WORKER_THREAD_COUNT) {
      options.addAll(INLINING_LIMITS);
    } else if (shape.threadCount() >= MIN_LARGE_WORKER_THREAD_COUNT) {
      options.addAll(LARGE_WORKER_THRESHOLDS);
    }
    PER_BATCH_METHODS.forEach(
        name -> options.add("-XX:CompileCommand=dontinline,dev.waybill.*::" + name));
    return completeOptions("worker", options);
  }

  private static List<String> completeOptions(String role, List<String> roleOptions) {
    List<String> options = new ArrayList<>(roleOptions);
    options.addAll(
        List.of(
            "-XX:-UsePerfData",
            "--add-opens=java.base/java.nio=ALL-UNNAMED",
            "--enable-native-access=ALL-UNNAMED",
            "--sun-misc-unsafe-memory-access=allow"));
    options.addAll(AotCache.getJvmOptions(role));
    String overrides =
        System.getenv().getOrDefault("WAYBILL_" + role.toUpperCase(Locale.ROOT) + "_JAVA_OPTS", "");
    Pattern.compile("\\S+")
        .matcher(overrides)
        .results()
        .forEach(match -> options.add(match.group()));
    return options;
  }
}
