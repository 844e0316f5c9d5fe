package dev.waybill.cli.batch;

import dev.waybill.cli.support.Terminals;
import dev.waybill.cli.support.TextTable;
import dev.waybill.coordinator.profile.ProfileNumbers;
import dev.waybill.coordinator.query.RunProfile;
import dev.waybill.coordinator.query.SlotState;
import dev.waybill.coordinator.query.StageInfo;
import dev.waybill.coordinator.query.StageTasksInfo;
import java.time.Duration;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The text output of {@code runs profile}. */
final class ProfilePrinter {
  private static final int ROW_COUNT = 10;
  private static final int LAST_WORKER_COUNT = 5;
  private static final double MIN_PRINTED_SHARE = 0.02;
  private static final List<String> BYTE_UNITS = List.of("B", "kB", "MB", "GB", "TB", "PB");

  private final RunProfile profile;
  private final double capacitySeconds;

  private ProfilePrinter(RunProfile profile) {
    this.profile = profile;
    capacitySeconds = ProfileNumbers.sumSeconds(profile.slotSeconds());
  }

  static void printProfile(RunProfile profile, @Nullable Duration remainingTime) {
    var printer = new ProfilePrinter(profile);
    printer.printSummary(remainingTime);
    printer.printSlots();
    printer.printPhases();
    printer.printCosts();
    printTasks("Longest tasks", profile.longestTasks());
    printTasks("Last tasks", profile.lastTasks());
    printer.printWorkers();
  }

  private void printSummary(@Nullable Duration remainingTime) {
    printLine(
        "Run %s is %s after %s on %d task threads"
            .formatted(
                profile.submissionId(),
                profile.state(),
                Terminals.formatDuration(profile.elapsedTime()),
                profile.slotCount()));
    if (remainingTime != null) {
      printLine("Remaining: " + Terminals.formatEstimate(remainingTime));
    }
    RunProfile.Cause mainCause = profile.mainCause();
    if (mainCause == null) {
      printLine("The run has no measurements of slots");
      return;
    }
    printLine(
        "Limit: %s s, the CPU time of its useful tasks divided by the task threads"
            .formatted(formatSeconds(profile.limitSeconds())));
    printLine(
        "A query: median %s s, slowest 1%% %s s"
            .formatted(
                formatSeconds(profile.medianQuerySeconds()),
                formatSeconds(profile.p99QuerySeconds())));
    printLine(
        "Main cause: %s. %s".formatted(formatName(mainCause.kind()), mainCause.description()));
    printSection(
        "Causes",
        List.of("cause", "slot s", "share", "description"),
        profile.causes(),
        cause ->
            List.of(
                formatName(cause.kind()),
                formatSeconds(cause.slotSeconds()),
                formatShare(cause.slotSeconds(), capacitySeconds),
                cause.description()));
  }

  private void printSlots() {
    double secondsBeforeTail = ProfileNumbers.sumSeconds(profile.slotSecondsBeforeTail());
    printSection(
        "Slot states, in all and until 90% of the workers had finished",
        List.of("state", "slot s", "share", "until 90%", "meaning"),
        Arrays.stream(SlotState.values())
            .filter(state -> profile.slotSeconds().getOrDefault(state.getKey(), 0.0) > 0)
            .toList(),
        state -> {
          double seconds = profile.slotSeconds().getOrDefault(state.getKey(), 0.0);
          return List.of(
              state.getKey(),
              formatSeconds(seconds),
              formatShare(seconds, capacitySeconds),
              formatShare(
                  profile.slotSecondsBeforeTail().getOrDefault(state.getKey(), 0.0),
                  secondsBeforeTail),
              state.getDescription());
        });
    if (capacitySeconds > 0) {
      printLine("");
      printLine("Slot seconds of tasks: " + formatEntries(profile.workSeconds()));
      printLine("Discarded: " + formatEntries(profile.discardedSeconds()));
      printLine(
          "CPU seconds of the workers' threads: " + formatEntries(profile.workerCpuSeconds()));
    }
  }

  private void printPhases() {
    List<RunProfile.Phase> phases =
        profile.phases().stream().filter(phase -> !phase.slotSeconds().isEmpty()).toList();
    printSection(
        "Phases, and when their workers had finished",
        List.of("phase", "start", "half", "90%", "last", "workers", "last task"),
        phases,
        phase ->
            List.of(
                phase.name(),
                formatSeconds(phase.startSeconds()),
                formatSeconds(phase.workers().halfSeconds()),
                formatSeconds(phase.workers().p90Seconds()),
                formatSeconds(phase.workers().lastSeconds()),
                Integer.toString(phase.workers().count()),
                phase.lastTask() == null ? "" : describeTask(phase.lastTask())));
    printSection(
        "Work by phase",
        List.of(
            "phase",
            "tasks",
            "slot s",
            "downloaded",
            "shuffle read",
            "output",
            "spilled",
            "states"),
        phases,
        phase ->
            List.of(
                phase.name(),
                Long.toString(phase.taskCount()),
                formatSum(phase.slotSeconds()),
                formatBytes(phase.downloadedBytes()),
                formatBytes(phase.shuffleReadBytes()),
                formatBytes(phase.outputBytes()),
                formatBytes(phase.spilledBytes()),
                formatStates(phase.slotSeconds())));
  }

  private void printCosts() {
    printSection(
        "Costliest queries",
        List.of(
            "query",
            "state",
            "elapsed",
            "slot s",
            "downloaded",
            "shuffle read",
            "spilled",
            "recomputed",
            "states"),
        profile.queries().stream().limit(ROW_COUNT).toList(),
        query ->
            List.of(
                query.name(),
                query.state().name(),
                formatSeconds(query.elapsedTime().toMillis() / 1e3),
                formatSum(query.slotSeconds()),
                formatBytes(query.downloadedBytes()),
                formatBytes(query.shuffleReadBytes()),
                formatBytes(query.spilledBytes()),
                Long.toString(query.recomputedTaskCount()),
                formatStates(query.slotSeconds())));
    printSection(
        "Costliest stages, with the idle slots that waited for them",
        List.of(
            "query", "stage", "phase", "tasks", "start", "half", "90%", "last", "slot s", "idle s",
            "output", "spilled", "states"),
        profile.stages().stream().limit(ROW_COUNT).toList(),
        ProfilePrinter::describeStage);
  }

  private static List<String> describeStage(RunProfile.Stage listed) {
    StageInfo stage = listed.stage();
    StageTasksInfo tasks = Objects.requireNonNull(stage.tasks());
    return List.of(
        listed.queryName(),
        Integer.toString(stage.stageId()),
        formatName(Objects.requireNonNull(stage.phase())),
        stage.completedTaskCount() + "/" + stage.taskCount(),
        formatSeconds(listed.startSeconds()),
        formatSeconds(listed.startSeconds() + tasks.workers().halfSeconds()),
        formatSeconds(listed.startSeconds() + tasks.workers().p90Seconds()),
        formatSeconds(listed.startSeconds() + tasks.workers().lastSeconds()),
        formatSum(stage.slotSeconds()),
        formatSeconds(tasks.idleSlotSeconds()),
        formatBytes(stage.outputBytes()),
        formatBytes(stage.spilledBytes()),
        formatStates(stage.slotSeconds()));
  }

  private static void printTasks(String title, List<RunProfile.Task> tasks) {
    printSection(
        title + ", one per stage",
        List.of(
            "query", "stage", "task", "worker", "end", "elapsed", "median", "input", "median",
            "cause", "states"),
        tasks.stream().limit(ROW_COUNT).toList(),
        listed ->
            List.of(
                listed.queryName(),
                Integer.toString(listed.stageId()),
                Integer.toString(listed.task().taskIndex()),
                Integer.toString(listed.task().workerId()),
                listed.task().isRunning() ? "unfinished" : formatSeconds(listed.endSeconds()),
                formatSeconds(listed.task().elapsedSeconds()),
                formatSeconds(listed.medianSeconds()),
                formatBytes(listed.task().inputBytes()),
                formatBytes(listed.medianInputBytes()),
                formatName(listed.task().cause()),
                formatStates(listed.task().threadSeconds())));
  }

  private void printWorkers() {
    List<RunProfile.Worker> workers = profile.workers();
    printSection(
        "Last, slow and lost workers",
        List.of("worker", "address", "finished", "slowdown", "awaited s", "states", "cause"),
        Stream.of(
                workers.stream()
                    .sorted(Comparator.comparingDouble(worker -> -worker.finishSeconds()))
                    .limit(LAST_WORKER_COUNT),
                workers.stream()
                    .filter(RunProfile.Worker::isSlow)
                    .sorted(Comparator.comparingDouble(worker -> -worker.slowdown()))
                    .limit(ROW_COUNT),
                workers.stream().filter(worker -> worker.lossSeconds() != null).limit(ROW_COUNT))
            .flatMap(Function.identity())
            .distinct()
            .toList(),
        worker ->
            List.of(
                Integer.toString(worker.workerId()),
                worker.address(),
                formatSeconds(worker.finishSeconds()),
                String.format(Locale.ROOT, "%.2f", worker.slowdown()),
                formatSeconds(worker.awaitedSeconds()),
                formatStates(worker.slotSeconds()),
                describeCause(worker)));
  }

  private static String describeCause(RunProfile.Worker worker) {
    if (worker.lossSeconds() != null) {
      return "lost at " + formatSeconds(worker.lossSeconds());
    } else if (worker.isSlow()) {
      return "slow worker";
    }
    return worker.lastTask() == null ? "" : describeTask(worker.lastTask());
  }

  private static String describeTask(RunProfile.Task listed) {
    return "%s: %s s in stage %d of %s on worker %d"
        .formatted(
            formatName(listed.task().cause()),
            formatSeconds(listed.task().elapsedSeconds()),
            listed.stageId(),
            listed.queryName(),
            listed.task().workerId());
  }

  private static <T> void printSection(
      String title, List<String> header, List<T> rows, Function<T, List<String>> formatter) {
    if (!rows.isEmpty()) {
      printLine("");
      printLine(title);
      TextTable.printTable(header, rows.stream().map(formatter).toList());
    }
  }

  private static String formatStates(Map<String, Double> seconds) {
    double totalSeconds = ProfileNumbers.sumSeconds(seconds);
    return seconds.entrySet().stream()
        .filter(entry -> entry.getValue() >= MIN_PRINTED_SHARE * totalSeconds)
        .sorted(Map.Entry.<String, Double>comparingByValue().reversed())
        .map(entry -> entry.getKey() + " " + formatShare(entry.getValue(), totalSeconds))
        .collect(Collectors.joining(", "));
  }

  private static String formatEntries(Map<String, Double> seconds) {
    return seconds.entrySet().stream()
        .map(entry -> entry.getKey() + " " + formatSeconds(entry.getValue()))
        .collect(Collectors.joining(", "));
  }

  private static String formatSum(Map<String, Double> seconds) {
    return formatSeconds(ProfileNumbers.sumSeconds(seconds));
  }

  private static String formatSeconds(double seconds) {
    return String.format(Locale.ROOT, seconds < 10 ? "%.2f" : "%.1f", seconds);
  }

  private static String formatShare(double seconds, double totalSeconds) {
    return totalSeconds == 0 ? "" : Math.round(100 * seconds / totalSeconds) + "%";
  }

  private static String formatBytes(long byteCount) {
    int unitIndex = Math.min((Long.toString(byteCount).length() - 1) / 3, BYTE_UNITS.size() - 1);
    return String.format(
        Locale.ROOT,
        unitIndex == 0 ? "%.0f %s" : "%.1f %s",
        byteCount / Math.pow(1000, unitIndex),
        BYTE_UNITS.get(unitIndex));
  }

  private static String formatName(Enum<?> constant) {
    return constant.name().toLowerCase(Locale.ROOT).replace('_', ' ');
  }

  private static void printLine(String text) {
    System.out.println(Terminals.escapeControlCharacters(text));
  }
}
